package join

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// plan is how to run one statement under one placement of its tables. Sessions share it.
type plan struct {
	made     time.Time
	renewing atomic.Bool
	values   uint64 // a digest of the parameters that it was made for

	home      int
	listTypes []uint32
	usesClock bool
	admit     []wire.Query      // fail a session that may not use it
	alike     []wire.Query      // are true as long as the caller may read the tables of the views that it has inlined
	fetches   []*fetch          // by scan; nil for one that is not fetched
	openings  map[int]statement // of their cursors on the cut, by store
	steps     int
	rows      float64                 // that the fetches are expected to have
	sizes     atomic.Pointer[[]int64] // of the fetches in its last run
	factor    int                     // that its guessed tops start at
	enough    *statement              // tells whether they were enough
	setters   []statement             // of the settings that the final statement reads
	final     statement
	origins   []wire.Origin // of its results, unless they depend on the session
	fallible  bool          // a fetch may have a filter that isFallible
	steady    *steadiness   // nil if no policy needs it

	// For doing without a cut.
	harmless  bool              // see isHarmless
	glances   bool              // the versions of all its rows can be read
	listsRows bool              // it has rows that are not fetched, or uses some twice
	seconds   map[int]statement // the second pass, by store
	mayRead   *wire.Query       // see writeVoid
	misses    atomic.Int32      // see maxMisses
	restless  atomic.Int32      // runs that are yet to do without a glance

	needsQuiet       bool // several of its fetches are open
	glancing, streak atomic.Int64

	tallies       bool // see tally.go
	failedTallies atomic.Int32
	talliedUnder  atomic.Int64 // the catalog's version
}

// compiler makes one plan.
type compiler struct {
	*Request
	catalog    *catalog.Catalog
	path       []string
	tree       *pg.Node
	paramTypes []string // empty for a parameter that cannot go to another store
	paramOIDs  []uint32 // that the home is told
	listTypes  []uint32 // of the values of each long list
	viewQuery  func(*catalog.Relation) (*pg.Node, error)
	askOfView  func(q wire.Query, otherwise bool) bool // runs a test, if there are stores to ask

	lessons lessons

	scans                []*scan
	targets              []*scan // of its writes
	items                int
	tested               map[*pg.SelectStmt]pg.SubLinkType // how each subquery in an expression is used
	pages                map[*pg.SelectStmt]page
	views                []inlined
	checks, alike        []wire.Query // see plan
	rechecks             []recheck
	groupings            []grouping
	readsBehindFunctions bool
	fallible             bool
	inspectedBy          string   // as in a scan, for values that may be any scan's
	within               *scan    // the sealed view whose query is being read
	assigned             *pg.Node // the source of the latest SET (a, b) = ...
	err                  error    // the first
}

func (c *compiler) fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *compiler) analyze(sql string) *analyze.Plan {
	statements, err := c.Cache.Get(sql, c.path)
	if err != nil {
		c.fail(err)
		return &analyze.Plan{}
	}
	return statements[0].Plan
}

func (c *compiler) tables() []*catalog.Relation {
	p := c.Statement.Plan
	return slices.Concat(p.Reads, p.Writes, p.Locks)
}

// read returns a compiler that has read the statement and narrowed its scans, and the home that the statement needs.
func read(ctx context.Context, r *Request) (c *compiler, home int, err error) {
	c = &compiler{Request: r, catalog: r.Cache.Catalog(), path: r.Statement.Path}
	ask := r.AskOfView
	if ask == nil {
		ask = r.Stores.Exec
	}
	c.viewQuery = func(view *catalog.Relation) (*pg.Node, error) {
		results, err := ask(ctx, r.anyStore(), wire.Text(`SELECT cleave.view_text(cleave.relation($1, $2))`, view.Schema, view.Name))
		if err != nil {
			return nil, err
		}
		return parseStatement(string(results[0].Rows[0][0]))
	}
	c.askOfView = func(q wire.Query, otherwise bool) bool {
		results, err := ask(ctx, r.anyStore(), q)
		if c.fail(err); err != nil {
			return otherwise
		}
		return isTrue(results[0])
	}
	if c.tree, err = parseStatement(r.Query.SQL); err != nil {
		return nil, 0, err
	}
	if err := c.loadParamTypes(ctx); err != nil {
		return nil, 0, err
	}
	c.aliasNamesakes()
	c.query(&scope{}, innerQuery(c.tree), nil)
	c.checkSettings()
	c.passEqualities()
	domains, unrounded := c.tellsDomains(), c.hasUnroundedTimes()
	for _, s := range c.scans {
		s.domains, s.unrounded, s.ownCasts = domains, unrounded, c.catalog.Operators(catalog.Conversions) != nil
	}
	home = c.requiredHome()
	return c, home, c.err
}

func compile(ctx context.Context, r *Request, learnt lessons) (*plan, error) {
	c, home, err := read(ctx, r)
	if err != nil {
		return nil, err
	}
	if c.checkDrift(); c.err != nil {
		return nil, c.err
	}
	c.lessons = learnt
	p := &plan{made: time.Now(), harmless: c.isHarmless(), values: r.digest(), factor: learnt.factor(), listTypes: c.listTypes}
	if c.Optimistic != nil && !c.mayBeOptimistic() {
		p.misses.Store(maxMisses)
		return p, nil
	}
	if !r.mayUseTemporary() {
		if p.origins, err = r.origins(ctx); err != nil {
			return nil, err
		}
	}
	identified := slices.DeleteFunc(slices.Clone(c.scans), func(s *scan) bool { return c.Optimistic == nil && (c.Cut == nil && s.top == nil || !s.live) })
	if err := c.findAnonymous(ctx, identified...); err != nil {
		return nil, err
	}
	c.dropUnplacedTops()
	if err := c.findPrivate(ctx); err != nil {
		return nil, err
	}
	if err := c.checkUnreadTargets(ctx); err != nil {
		return nil, err
	}
	if err := c.estimate(ctx); err != nil {
		return nil, err
	}
	p.home = c.schedule(home)
	p.sizes.Store(new(make([]int64, len(c.scans))))
	if err := c.findSteady(ctx, p); err != nil {
		return nil, err
	}
	p.fallible = c.fallible
	c.writeFetches(p)
	c.writeFinal(p)
	if c.Optimistic != nil && c.err == nil {
		p.glances = every(c.scans, func(s *scan) bool { return !s.anonymous })
		p.listsRows = contains(func(n *pg.SelectStmt) bool { return n.ValuesLists != nil || n.Larg != nil || n.WithClause != nil }, c.tree)
		c.writeSeconds(p)
		c.writeVoid(p, home)
	}
	if c.Optimistic != nil && (c.err != nil || !c.suitsOptimistic(p)) { // with a cut, less may be fetched and so less refused
		p.misses.Store(maxMisses)
		return p, nil
	}
	p.tallies = c.Optimistic != nil && p.takesCompanions() && every(p.fetches, func(f *fetch) bool { return f.tally != nil })
	return p, c.err
}

// Refusal returns the error that a statement would get for spanning stores, as far as can be told without them.
func Refusal(cache *analyze.Cache, s analyze.Statement, owner func(*catalog.Relation) int) error {
	if s.Kind == analyze.Lock || s.Kind == analyze.Truncate {
		return nil
	}
	tree, err := s.Tree()
	if err != nil {
		return err
	}
	c := &compiler{
		Request: &Request{Cache: cache, Statement: s, Owner: owner, Home: Anywhere},
		catalog: cache.Catalog(), path: s.Path, tree: tree, paramTypes: make([]string, s.Params),
		viewQuery: func(*catalog.Relation) (*pg.Node, error) { return selectOf(nil, nil), nil },
		askOfView: func(_ wire.Query, otherwise bool) bool { return otherwise },
	}
	c.aliasNamesakes()
	c.query(&scope{}, innerQuery(tree), nil)
	c.checkSettings()
	c.requiredHome()
	return c.err
}

func innerQuery(tree *pg.Node) *pg.Node {
	switch n := analyze.Unwrap(tree).(type) {
	case *pg.ExplainStmt:
		return innerQuery(n.Query)
	case *pg.DeclareCursorStmt:
		return n.Query
	case *pg.CopyStmt:
		return n.Query
	case *pg.CreateTableAsStmt:
		return n.Query
	}
	return tree
}

// firstUserOID is where the OIDs begin that differ from store to store.
const firstUserOID = 16384

// A value in binary holds OIDs if it is an array or row of a type that is not built in.
const paramTypesSQL = `
	SELECT CASE WHEN (t.typtype = 'e' OR t.typtype IN ('b', 'r', 'm') AND t.typname NOT LIKE '%reg%'
		AND (t.oid < 16384 OR t.typcategory <> 'A' AND t.typtype = 'b'))
		AND pg_catalog.has_schema_privilege(t.typnamespace, 'USAGE') THEN
		CASE WHEN t.oid < 16384 THEN pg_catalog.format_type(t.oid, -1) ELSE pg_catalog.format('%s.%I', t.typnamespace::regnamespace, t.typname) END END
	FROM pg_catalog.unnest($1::oid[]) WITH ORDINALITY p (oid, n) JOIN pg_catalog.pg_type t USING (oid) ORDER BY n`

func (c *compiler) loadParamTypes(ctx context.Context) error {
	if len(c.Query.Params) == 0 {
		return nil
	}
	oids, err := c.Stores.ParamTypes(ctx, c.anyStore(), c.Query)
	if err != nil {
		return err
	}
	list := "{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(oids), "[]"), " ", ",") + "}"
	results, err := c.Stores.Exec(ctx, c.anyStore(), wire.Text(paramTypesSQL, list))
	if err != nil {
		return err
	}
	c.paramTypes, c.paramOIDs = make([]string, len(c.Query.Params)), slices.Clone(c.Query.ParamOIDs)
	for i, row := range results[0].Rows[:min(len(c.paramTypes), len(results[0].Rows))] {
		c.paramTypes[i] = string(row[0])
		if oids[i] < firstUserOID { // the rewritten statement may lack the place that gave it its type
			c.paramOIDs[i] = oids[i]
		}
	}
	c.compareWithArrays(oids)
	return c.err
}

// functions returns those that the statement may call, by name, by an operator, as a field or by a cast.
func (c *compiler) functions() (all []*catalog.Function) {
	for _, call := range find[*pg.FuncCall](c.tree) {
		all = append(all, c.overloads(call)...)
	}
	for _, e := range find[*pg.A_Expr](c.tree) {
		_, op := analyze.SplitName(e.Name)
		all = append(all, c.catalog.Operators(op)...)
	}
	for _, link := range find[*pg.SubLink](c.tree) {
		_, op := analyze.SplitName(link.OperName)
		all = append(all, c.catalog.Operators(op)...)
	}
	return append(all, c.Cache.CalledUnseen(c.tree, c.Statement.Plan)...)
}

// requiredHome returns the store of the tables that cannot be fetched, or Anywhere.
func (c *compiler) requiredHome() int {
	p := c.Statement.Plan
	fixed := slices.Concat(p.Writes, p.Locks, p.Sequences)
	for _, f := range c.functions() {
		routine := c.Cache.Routine(f, c.path)
		reads, dynamic := routine.Reads, routine.Opaque && f.Language == "plpgsql" && !f.Drifted
		fixed, c.readsBehindFunctions = append(fixed, reads...), c.readsBehindFunctions || reads != nil
		if (reads != nil || dynamic) && !f.Volatile && c.Cut != nil {
			c.fail(refusal(unsupported.StableRead, hintRepeatable,
				"function %s reads %s, and under READ COMMITTED would not see the same moment as the other stores",
				f.Name, cmp.Or(names(reads), "by dynamic SQL")))
		}
	}
	if p.Steady != nil && c.Cut != nil {
		c.fail(refusal(unsupported.StableRead, hintRepeatable,
			"a default, check, rule or view that the statement writes through reads %s, and under READ COMMITTED would not see the same moment as the other stores",
			names(p.Steady)))
	}
	switch stores := c.owners(fixed); {
	case len(stores) > 1 && p.Writes == nil && len(c.owners(p.Locks)) > 1:
		c.fail(refusal(unsupported.TwoStores, "Name one store's tables with FOR UPDATE OF, and lock the others in a statement of their own.",
			"one statement cannot lock rows in several stores: %s", names(p.Locks)))
	case len(stores) > 1:
		c.fail(refusal(unsupported.TwoStores, hintOneStore,
			"what one statement writes, locks or reaches through functions must be in one store: %s", names(fixed)))
	case len(stores) == 1 && c.Home != Anywhere && c.Home != stores[0]:
		c.fail(refusal(unsupported.FirstStoreOnly, hintOneStore, "a statement that uses temporary tables, system catalogs or advisory locks "+
			"cannot also write, lock or call functions on another store's tables: %s", names(fixed)))
	case len(stores) == 1:
		return stores[0]
	}
	return c.Home
}

// checkSettings refuses a statement that changes a setting which its fetches could depend on, since they come first. A call
// in its own select list follows the rows in PostgreSQL too.
func (c *compiler) checkSettings() {
	hidden := slices.ContainsFunc(c.scans, func(s *scan) bool { return s.real().RowSecurity || s.real().Kind == catalog.View })
	sets := func(call *pg.FuncCall) bool {
		return slices.ContainsFunc(c.overloads(call), func(f *catalog.Function) bool {
			return f.Name == "set_config" || hidden && !f.Builtin && c.Cache.Routine(f, c.path).SessionState
		})
	}
	var last []*pg.FuncCall
	if list := innerQuery(c.tree).GetSelectStmt().GetTargetList(); find[*pg.SubLink](list...) == nil {
		last = find[*pg.FuncCall](list...)
	}
	if contains(func(call *pg.FuncCall) bool { return sets(call) && !slices.Contains(last, call) }, c.tree) {
		c.fail(refusal(unsupported.LateSetting, "Change the setting in a statement of its own.", "a statement that spans stores cannot change a setting before it has read its rows"))
	}
}
