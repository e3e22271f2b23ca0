package join

import (
	"fmt"
	"math"
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// slot is one result of one fetch: its count of rows, or from 1 on an array.
type slot struct{ scan, result int }

func (s slot) setting() string { return fmt.Sprintf("cleave.join_%d_%d", s.scan, s.result) }

// extra is a parameter that the router adds after the client's.
type extra int

const (
	clockParam     extra = iota // the transaction's start
	factorParam                 // of a guessed top
	budgetParam                 // the bytes that the statement may still fetch
	allowanceParam              // the bytes that the router has room for in this fetch
	listParam                   // a second pass lists the prepared participants
	versionParam                // of the catalog, which a plan may outlast
	tokenParam
	turnParam  // see sealed
	proofParam // likewise
	extras
)

// statement is SQL whose parameters are, in order: the client's, the extras, and its slots.
type statement struct {
	sql   string
	uses  map[int]bool // by number
	slots []slot
	types []uint32 // of the client's parameters, if it uses them without a cast

	// PostgreSQL plans a statement anew each time if its LIMIT has a parameter. So the plan's own factor is written out.
	usual       string
	usualFactor int
}

func (c *compiler) number(e extra) int { return len(c.Query.Params) + 1 + int(e) }

func (c *compiler) param(e extra, typ string) string {
	if c.blind && e == factorParam {
		return fmt.Sprint(firstFactor)
	}
	return fmt.Sprintf("$%d::%s", c.number(e), typ)
}

func (c *compiler) statement(sql string, slots ...slot) statement {
	if c.number(extras)+len(slots) > math.MaxUint16 {
		tooMany := sqlstate.Errorf(sqlstate.TooLarge, "the statement spans stores, and has too many parameters for that")
		tooMany.Hint = "Pass the values in arrays."
		c.fail(tooMany)
	}
	s := statement{sql: sql, uses: map[int]bool{}, slots: slots}
	for number := range analyze.ParamsIn(sql) {
		s.uses[number] = true
	}
	if s.uses[c.number(factorParam)] {
		s.usualFactor = c.lessons.factor()
		s.usual = analyze.Inline(sql, c.number(factorParam), fmt.Sprint(s.usualFactor))
	}
	return s
}

// asParams passes slots as parameters, and lists them.
func (c *compiler) asParams(slots *[]slot) arraySource {
	return func(s slot, typ string) string {
		if !slices.Contains(*slots, s) {
			*slots = append(*slots, s)
		}
		return c.param(extras+extra(slices.Index(*slots, s)), typ)
	}
}

// asSettings passes slots in settings, and lists the statements that put them there.
func (c *compiler) asSettings(setters *[]statement) arraySource {
	return func(s slot, typ string) string {
		var slots []slot
		value := c.asParams(&slots)(s, typ)
		*setters = append(*setters, c.statement(setSQL(s.setting(), "cleave.exact_text("+value+")"), slots...))
		// The subquery keeps the planner from reading the setting before it is set.
		return "(SELECT " + exactValue("nullif(pg_catalog.current_setting('"+s.setting()+"'), '')", typ) + ")"
	}
}

// setSQL changes a setting until the transaction ends, and returns nothing.
func setSQL(name, value string) string {
	return fmt.Sprintf("SELECT WHERE pg_catalog.set_config('%s', %s, true) IS NULL", name, value)
}

// fetch gets one scan's rows.
type fetch struct {
	table       *catalog.Relation
	store, step int
	width       int       // of its row, up to the size
	query       statement // returns them, unless it opens a cursor that does
	cursor      string
	onCut       bool        // the cursor is opened during the cut, before the keys are known
	lingers     bool        // and outlasts the statement, so that its snapshot keeps the rows' old versions
	sealed      bool        // its row ends with its proof
	before      []statement // the cursor is read
	after       []statement
	optimistic  *optimisticFetch
	tally       *tallyFetch // nil if it can have none
	patience    int64       // see scan.patience
	drivers     []int
	parents     []int // scans without whose rows it does not matter
}

func (c *compiler) writeFetches(p *plan) {
	p.fetches = make([]*fetch, len(c.scans))
	for _, s := range c.scans {
		if c.Cut != nil && s.live {
			s.useIdentity()
			c.findUnderlying(s)
		} else if s.live && s.top != nil {
			s.useKey()
		}
	}
	for _, s := range c.scans {
		if s.fetched && s.definition == nil {
			c.addFetch(p, s, c.tableFetch(s))
		}
	}
	c.writeOpenings(p)
}

func (c *compiler) addFetch(p *plan, s *scan, f *fetch) {
	f.table, f.store, f.step, f.width = s.real(), s.store, s.step, len(s.results())+2
	f.patience, p.rows = s.patience(), p.rows+s.rows
	f.drivers, f.parents = indexes(s.drivers), indexes(s.parents)
	p.fetches[s.index], p.steps = f, max(p.steps, s.step+1)
	p.usesClock = p.usesClock || f.query.uses[c.number(clockParam)]
}

func indexes(scans []*scan) (list []int) {
	for _, s := range scans {
		list = append(list, s.index)
	}
	return list
}

func (s *scan) cursor() string { return fmt.Sprint("cleave_join_", s.index) }

func (s *scan) declare(query string) string {
	return "DECLARE " + s.cursor() + " NO SCROLL CURSOR FOR " + query
}

func (c *compiler) tableFetch(s *scan) *fetch {
	f := &fetch{onCut: c.Cut != nil, lingers: s.placed}
	var slots []slot
	source := c.asParams(&slots)
	if f.onCut {
		source = c.asSettings(&f.before)
	}
	query := func(list string) string { return s.query(list, source) }
	switch {
	case c.Optimistic != nil:
		c.writeOptimistic(f, s, source, &slots)
	case s.within != nil:
		c.seal(f, s, query, &slots)
	case f.onCut:
		f.cursor, f.query = s.cursor(), c.statement("SELECT "+c.opening(s.cursor(), c.fetchSQL(s, query, s.fetchedVersions()...)))
	default:
		sql := c.fetchSQL(s, query)
		f.query = c.statement(sql, slots...)
	}
	return f
}
