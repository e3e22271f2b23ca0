package clock

import (
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/txtime"
)

// A time type reads 'now', 'today' and their like as the time of the store that parses them, in a constant or a parameter,
// alone or in a longer string. Most such words are only text, so a store is asked for their types. The router then writes
// the transaction's time in their place.

var timeTypes = []uint32{
	pgtype.DateOID, pgtype.TimeOID, pgtype.TimetzOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
	pgtype.DateArrayOID, pgtype.TimeArrayOID, pgtype.TimetzArrayOID, pgtype.TimestampArrayOID, pgtype.TimestamptzArrayOID,
	pgtype.DaterangeOID, pgtype.TsrangeOID, pgtype.TstzrangeOID, pgtype.DaterangeArrayOID, pgtype.TsrangeArrayOID, pgtype.TstzrangeArrayOID,
	pgtype.DatemultirangeOID, pgtype.TsmultirangeOID, pgtype.TstzmultirangeOID,
}

// wordParams lists a statement's parameters that have such a word.
func wordParams(q *wire.Query) (numbers []int) {
	for i, value := range q.Params {
		if q.ParamFormat(i) == pgtype.TextFormatCode && analyze.HasTimeWord(value) {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

// MaySpellTime says whether a statement has such a word anywhere that matters.
func MaySpellTime(plan *analyze.Plan, q *wire.Query) bool {
	return plan.Time.Words || wordParams(q) != nil || NestsWord(plan, q)
}

// NestsWord says whether a statement may have a word for a time inside another value.
func NestsWord(plan *analyze.Plan, q *wire.Query) bool {
	return plan.Time.Parses && (txtime.HasNestedWord([]byte(q.SQL)) || slices.ContainsFunc(q.Params, txtime.HasNestedWord))
}

// spellTimeWords comes before a statement that shares its transaction with others. Hidden says that it leaves such a word for a
// store to find.
func (c *Clock) spellTimeWords(r *state.Request) (hidden bool, _ error) {
	if err := c.watchCopy(r); err != nil {
		return false, err
	}
	hidden, params := NestsWord(r.Plan, &r.Query), wordParams(&r.Query)
	if hidden = hidden || r.Opaque && state.Mentions(r, quotedWord); params == nil && !r.Time.Words || !state.ParamsFit(r) {
		return hidden, nil
	}
	tree, err := r.Tree()
	if err != nil {
		return false, err
	}
	constants, params, alsoText, err := c.timesAmong(r, tree, params)
	if hidden = hidden || alsoText; err != nil || len(constants)+len(params) == 0 {
		return hidden, err
	}
	spell, err := c.timeSpeller(r)
	if err != nil {
		return false, err
	}
	r.Query.Params = slices.Clone(r.Query.Params)
	for _, i := range params {
		r.Query.Params[i] = []byte(spell(string(r.Query.Params[i])))
	}
	if len(constants) == 0 {
		return hidden, nil
	}
	for _, n := range constants {
		text := n.GetAConst().GetSval()
		text.Sval = spell(text.Sval)
	}
	q := r.Query
	if q.SQL, err = analyze.Print(tree); err != nil {
		return false, err
	}
	q.Once = true
	return hidden, c.Rewrite(r, q)
}

// quotedWord matches a value that dynamic SQL may make a time.
var quotedWord = regexp.MustCompile(`(?i)(^|')\s*(now|today|tomorrow|yesterday)[\s\d:]*('|$)`)

// watchCopy is for the words in COPY's input, which are seen too late to tell a store. The transaction must then have that store's time.
func (c *Clock) watchCopy(r *state.Request) error {
	if r.Kind != analyze.CopyIn || len(r.Writes) == 0 {
		return nil
	}
	tree, err := r.Tree()
	if err != nil {
		return err
	}
	named := tree.GetCopyStmt().GetRelation()
	if table := c.CurrentCatalog().Lookup(r.Path, named.GetSchemaname(), named.GetRelname()); table != nil {
		c.Attempt.Copied = txtime.ScanCopy(tree.GetCopyStmt(), table, func(column *catalog.Column) bool { return IsTimeType(r, column.TypeOID) })
	}
	return nil
}

// timesAmong returns the statement's constants with such a word that are of a time type, and those of params that are.
// A text that is also cast to a time must stay as it is.
func (c *Clock) timesAmong(r *state.Request, tree *pg.Node, params []int) (constants []*pg.Node, _ []int, alsoText bool, err error) {
	if r.Kind == analyze.DDL || r.Kind == analyze.CopyIn || r.Kind == analyze.CopyOut { // which take no parameters
		constants, unsure := txtime.WordsByDeclaration(tree)
		if unsure != "" && len(c.Tx.View.Seeded) > 1 {
			e := unsupported.TimeInDDL.Errorf("'%s' may be a time here, of which each store has its own", unsure)
			e.Hint = "Cast it to its type."
			return nil, nil, false, e
		}
		return constants, nil, false, nil
	}
	cast := txtime.CastToTime(tree)
	if params != nil {
		types, err := c.ParameterTypes(r, r.Query.SQL)
		if err != nil {
			return nil, nil, false, err
		}
		params = slices.DeleteFunc(params, func(i int) bool {
			if i < len(types) && IsTimeType(r, types[i]) {
				return false
			}
			asTime, otherwise := txtime.ParameterUses(tree, i+1)
			alsoText = alsoText || asTime && otherwise
			return !asTime || otherwise
		})
	}
	next := len(r.Query.Params)
	for _, n := range txtime.UncastWords(tree) {
		if slices.Contains(cast, n) {
			constants = append(constants, n)
			continue
		}
		constant := n.Node
		n.Node = pg.MakeParamRefNode(int32(next+1), 0).Node
		sql, err := analyze.Print(tree)
		if n.Node = constant; err != nil {
			return nil, nil, false, err
		}
		types, err := c.ParameterTypes(r, sql)
		if err != nil {
			return nil, nil, false, err
		}
		if next < len(types) && IsTimeType(r, types[next]) {
			constants = append(constants, n)
		}
	}
	return constants, params, alsoText, nil
}

// IsTimeType says whether a type is a time's, or may be a domain over one.
func IsTimeType(r *state.Request, oid uint32) bool {
	domain := func(c *catalog.Column) bool { return c.TypeOID == oid && c.Category == "D" }
	return slices.Contains(timeTypes, oid) ||
		slices.ContainsFunc(slices.Concat(r.Writes, r.Reads), func(rel *catalog.Relation) bool { return slices.ContainsFunc(rel.Columns, domain) })
}

// ParameterTypes describes a variant of a statement. It returns no types if the store finds fault with it, and leaves the
// transaction as it was.
func (c *Clock) ParameterTypes(r *state.Request, sql string) ([]uint32, error) {
	home, err := c.MainHome(r)
	if err != nil {
		return nil, err
	}
	d, q := &state.Description{}, &wire.Query{SQL: sql, ParamOIDs: r.Query.ParamOIDs, Once: true}
	if p := c.Tx.Participant(home); !p.Begun() && len(c.Pinned) == 0 && c.Env.Scope == c.Tx.Env.Scope {
		err = c.DescribeAside(home, q, d)
	} else if err = c.Tx.BeforeSnapshot(p); err == nil {
		err = c.describeHarmlessly(p, q, d)
	}
	if state.IsFaultOfValues(err) {
		return nil, nil
	}
	return (&wire.Fields{Rest: d.Params}).OIDs(), err
}

func (c *Clock) describeHarmlessly(p *txn.Participant, q *wire.Query, d *state.Description) error {
	if _, err := c.Tx.Exec(p, wire.Query{SQL: `SAVEPOINT cleave_describe`}); err != nil {
		return err
	}
	p.Conn().QueueDescribe(q)
	fault := c.Tx.Send(p, d)
	if _, err := c.Tx.Exec(p, wire.Query{SQL: `ROLLBACK TO cleave_describe`}, wire.Query{SQL: `RELEASE cleave_describe`}); err != nil {
		return err
	}
	return fault
}

// timeSpeller fixes the transaction's time, and returns what writes it into a string, in the session's time zone.
func (c *Clock) timeSpeller(r *state.Request) (func(string) string, error) {
	home, err := c.MainHome(r)
	if err != nil {
		return nil, err
	}
	p := c.Tx.Participant(home)
	if c.from == nil && r.Time.Needs() >= catalog.KeywordClock && !c.tooLateFor(p) { // its keyword could not be given the router's time
		c.now = nil
	}
	c.fixTime(home)
	if err := c.readClock(); err != nil {
		return nil, err
	}
	if err := c.Tx.BeforeSnapshot(p); err != nil {
		return nil, err
	}
	results, err := c.Tx.Exec(p, wire.Query{
		SQL: txtime.MeaningsSQL, Params: [][]byte{c.now}, ParamOIDs: []uint32{pgtype.TimestamptzOID}, ParamFormats: []int16{pgtype.BinaryFormatCode},
	})
	if err != nil {
		return nil, err
	}
	return func(text string) string { return txtime.Spell(text, results[0].Rows[0]) }, nil
}
