// Package check tells what a move would cut through before anything is copied, and proposes groups.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"

	"cleave/internal/base/sleep"
	"cleave/internal/cross/routine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/dialect"
	"cleave/internal/store"
	"cleave/internal/store/group"
)

// move is the cluster as it would be after a flip.
type move struct {
	refills map[*catalog.Relation]analyze.Statement // what a router would run for the REFRESH of a view that spans stores
	*schema
	stores         *store.Set
	group          int
	source, target *store.Store
	owners         map[int]*store.Store // by group
	report         *Report
	survey         *routine.Survey
	failure        error // of a query that the survey has needed
}

// Run checks a move of a group, from the catalogs, the stores' settings and the traffic. It begins again after a failover.
func Run(ctx context.Context, stores *store.Set, groupName, target string) (*Report, error) {
	for {
		report, err := runOnce(ctx, stores, groupName, target)
		if !lostConnection(err) || !sleep.For(ctx, store.Lease) {
			return report, err
		}
	}
}

func lostConnection(err error) bool {
	if errors.Is(err, context.DeadlineExceeded) { // a store has stayed down
		return false
	}
	_, broken := errors.AsType[*net.OpError](err)
	return broken || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.Canceled) || errors.Is(err, store.ErrDeposed) ||
		strings.HasPrefix(sqlstate.Of(err), "57P")
}

func runOnce(ctx context.Context, stores *store.Set, groupName, target string) (*Report, error) {
	m, err := plan(ctx, stores, groupName, target)
	if err != nil {
		return nil, err
	}
	defer m.beginSurvey(ctx)()
	m.checkBonds()
	m.checkUnread()
	m.checkNumbers()
	m.checkViews()
	for _, step := range []func(context.Context) error{
		m.awaitStores, m.checkFunctions, m.checkForeignKeys, m.checkTables, m.checkMaterializedViews, m.checkHidden, m.checkDispatchedLocks, m.checkEventTriggers, m.checkStores, m.checkFeeds, m.checkTraffic, m.checkHot,
		m.checkDirectClients, m.estimate,
	} {
		if err := cmp.Or(step(ctx), m.failure); err != nil {
			return nil, fmt.Errorf("check group %s: %w", groupName, err)
		}
	}
	m.report.sort()
	m.report.nameBlockers()
	m.priceBorders()
	return m.report, nil
}

// Flip returns a BlockedError if anything that works now would fail once the group is in the target.
func Flip(ctx context.Context, stores *store.Set, groupName, target string) error {
	report, err := Run(ctx, stores, groupName, target)
	if err != nil {
		return err
	}
	return report.FlipErr()
}

func unknownStore(stores *store.Set, id int, groupName string) *store.Store {
	return &store.Store{Name: "of group " + groupName, Index: len(stores.Names()) + id}
}

// plan takes no target for a store that has nothing else.
func plan(ctx context.Context, stores *store.Set, groupName, target string) (*move, error) {
	g, err := group.Get(ctx, stores, groupName)
	if err != nil {
		return nil, err
	}
	m := &move{stores: stores, group: g.ID, owners: map[int]*store.Store{0: stores.First()}}
	if m.target, err = stores.Get(target); target == "" {
		m.target = unknownStore(stores, g.ID, g.Name)
	} else if err != nil {
		return nil, err
	}
	c, err := loadCatalog(ctx, stores)
	if err != nil {
		return nil, err
	}
	if err := joinViews(ctx, stores, c, g.ID); err != nil {
		return nil, err
	}
	places := group.Places(ctx, stores)
	for id, name := range c.Groups {
		// A store that is down is neither the first nor the target, and that is all that the findings depend on.
		m.owners[id] = cmp.Or(places[id].Store, unknownStore(stores, id, name))
	}
	place, ok := places[g.ID]
	if !ok {
		if place, err = group.Locate(ctx, stores, g); err != nil {
			return nil, err
		}
	}
	m.source, m.owners[g.ID] = place.Store, m.target
	m.report = &Report{Group: g.Name, From: m.source.Name, To: target, Findings: []Finding{}}
	m.schema, err = newSchema(ctx, stores, c, func(k *catalog.ForeignKey) bool { return m.storeOf(k.Child) != m.storeOf(k.Parent) })
	return m, err
}

func loadCatalog(ctx context.Context, stores *store.Set) (*catalog.Catalog, error) {
	db, err := stores.First().Pool(ctx)
	if err != nil {
		return nil, err
	}
	if err := dialect.Learn(ctx, db); err != nil {
		return nil, err
	}
	return catalog.Load(ctx, db)
}

// schema is a catalog of check's own, in which the keys that would join two stores have stand-ins already.
type schema struct {
	*catalog.Catalog
	analyzer *analyze.Cache
	path     []string // for functions that set none: the database's, and then every other schema
	byName   map[string]*catalog.Relation
}

func newSchema(ctx context.Context, stores *store.Set, c *catalog.Catalog, separated func(*catalog.ForeignKey) bool) (*schema, error) {
	db, err := stores.First().Pool(ctx)
	if err != nil {
		return nil, err
	}
	s := &schema{Catalog: c, byName: map[string]*catalog.Relation{}}
	if err := db.QueryRow(ctx, `SELECT array_remove(current_schemas(false), 'cleave')::text[]`).Scan(&s.path); err != nil {
		return nil, err
	}
	for _, r := range c.Relations {
		s.byName[r.Qualified] = r
		if !slices.Contains(s.path, r.Schema) {
			s.path = append(s.path, r.Schema)
		}
	}
	for _, k := range c.ForeignKeys {
		k.StandIn = k.StandIn || separated(k)
	}
	s.analyzer = analyze.NewCache(c)
	return s, nil
}

// named returns those of the tables that still exist.
func (s *schema) named(lists ...[]string) (tables []*catalog.Relation) {
	for _, name := range slices.Concat(lists...) {
		if r := s.byName[name]; r != nil {
			tables = append(tables, r)
		}
	}
	return tables
}

func (m *move) add(f Finding) { m.report.Findings = append(m.report.Findings, f) }

func (m *move) storeOf(r *catalog.Relation) *store.Store { return m.owners[r.Group] }

func (m *move) moves(r *catalog.Relation) bool { return r.Group == m.group }

// cuts says whether the move leaves some of the tables in the target and some elsewhere.
func (m *move) cuts(tables []*catalog.Relation) bool {
	return slices.ContainsFunc(tables, m.moves) && slices.ContainsFunc(tables, func(r *catalog.Relation) bool { return m.storeOf(r) != m.target })
}

// where says which of the tables would be in which store.
func (m *move) where(tables []*catalog.Relation) string {
	byStore := map[string][]string{}
	for _, r := range tables {
		if at := m.storeOf(r).Name; !slices.Contains(byStore[at], r.Qualified) {
			byStore[at] = append(byStore[at], r.Qualified)
		}
	}
	var parts []string
	for _, at := range slices.Sorted(maps.Keys(byStore)) {
		parts = append(parts, strings.Join(byStore[at], ", ")+" in store "+at)
	}
	return strings.Join(parts, " and ")
}
