// Package drift tells routers what DDL on a direct connection has made of their picture of the schema.
//
// Routers plan by the first store's catalog. While a store has such DDL on record, its catalog is compared with that one after each
// schema change, and the differences become part of what routers load. They then refuse a statement between stores that could tell, and
// take no shortcut through code that they do not know.
package drift

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// ErrOvertaken reports a survey during which the schema has changed.
var ErrOvertaken = errors.New("a schema change has overtaken the comparison of the stores")

// Survey compares the first store with those others that are given, and records the differences.
func Survey(ctx context.Context, first *store.Grant, others []*store.Grant) error {
	grants := append([]*store.Grant{first}, others...)
	before := make([]standing, len(grants))
	for i, g := range grants {
		if err := before[i].read(ctx, g); err != nil {
			return err
		}
	}
	var ours *schema
	var bodies []string
	for _, s := range before {
		bodies = append(bodies, s.bodies...)
	}
	found := map[string][]catalog.Drift{}
	for i, g := range others {
		if found[g.Store.Name] = []catalog.Drift{}; !before[0].strayed && !before[i+1].strayed {
			continue
		}
		var err error
		if ours == nil {
			if ours, err = load(ctx, first, bodies); err != nil {
				return err
			}
		}
		differences, err := ours.compareWith(ctx, g, before[i+1], slices.Concat(before[0].views, before[i+1].views))
		if err != nil {
			return err
		}
		found[g.Store.Name] = append(found[g.Store.Name], differences...)
	}
	news := slices.ContainsFunc(before, func(s standing) bool { return len(s.unsurveyed) > 0 })
	var version *int64
	if err := first.Pool.QueryRow(ctx, `SELECT cleave.record_drift($1, $2, $3)`, before[0].version, found, news).Scan(&version); err != nil {
		return err
	} else if version == nil {
		return ErrOvertaken
	}
	for i, g := range grants {
		if len(before[i].unsurveyed) > 0 {
			if _, err := g.Pool.Exec(ctx, `SELECT cleave.note_surveyed($1, $2)`, before[i].unsurveyed, version); err != nil {
				return err
			}
		}
	}
	return nil
}

// standing is where a store's schema stands.
type standing struct {
	version    int64
	changing   bool // a router's DDL is committing
	strayed    bool
	unsurveyed []time.Time
	views      []string // that such DDL may have replaced: all, once the record is full
	bodies     []string // the same for functions with a standard body
}

func (s *standing) read(ctx context.Context, g *store.Grant) error {
	return g.Pool.QueryRow(ctx, `SELECT version, cleave.is_running(xmax), EXISTS (SELECT FROM cleave.strays),
		ARRAY(SELECT at FROM cleave.strays WHERE NOT surveyed),
		ARRAY(SELECT name FROM pg_class, format('%s.%I', relnamespace::regnamespace, relname) name WHERE relkind = 'v' AND oid >= 16384
			AND (SELECT count(*) >= 100 OR bool_or(command IN ('CREATE VIEW', 'CREATE RULE') AND strpos(object, name) > 0) FROM cleave.strays)),
		ARRAY(SELECT proname::text FROM pg_proc WHERE oid >= 16384 AND prosqlbody IS NOT NULL
			AND (SELECT count(*) >= 100 OR bool_or(strpos(object, '.' || quote_ident(proname) || '(') > 0) FROM cleave.strays))
		FROM cleave.catalog`).Scan(&s.version, &s.changing, &s.strayed, &s.unsurveyed, &s.views, &s.bodies)
}

type schema struct {
	*catalog.Catalog
	from      *store.Grant
	functions map[string]function // the application's, by signature
	bodies    []string            // the functions whose standard body counts; versions of PostgreSQL print one differently
	types     map[string]userType // by qualified name
}

type function struct {
	oid   uint32
	code  string
	types []uint32
}

func load(ctx context.Context, g *store.Grant, bodies []string) (s *schema, err error) {
	s = &schema{from: g, bodies: bodies, functions: map[string]function{}}
	if s.Catalog, err = catalog.Load(ctx, g.Pool); err != nil {
		return nil, err
	}
	if s.types, err = loadTypes(ctx, g); err != nil {
		return nil, err
	}
	var signature string
	var f function
	rows, _ := g.Pool.Query(ctx, `SELECT oid::regprocedure::text, oid,
			md5(cleave.unshared(concat(prosrc, CASE WHEN proname = ANY ($1) THEN pg_get_function_sqlbody(oid) END, pg_get_function_arguments(oid),
				ROW(provolatile, prorettype::regtype, proconfig, prosecdef, proisstrict)))),
			prorettype || proargtypes::oid[]
		FROM pg_proc f
		WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^(pg_|cleave$)'
			AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (f.tableoid, f.oid, 'e'))`, bodies)
	_, err = pgx.ForEachRow(rows, []any{&signature, &f.oid, &f.code, &f.types}, func() error { s.functions[signature] = f; return nil })
	return s, err
}

// rewritten returns those of some views whose text is not the same in another store. Reading a view's text waits for its tables' DDL.
func (ours *schema) rewritten(ctx context.Context, other *store.Grant, views []string) (differ []string, err error) {
	var texts [2][]string
	for i, g := range []*store.Grant{ours.from, other} {
		const sql = `SELECT ARRAY(SELECT coalesce(cleave.unshared(pg_get_viewdef(to_regclass(v))), '') FROM unnest($1::text[]) v)`
		if err := g.Pool.QueryRow(ctx, sql, views).Scan(&texts[i]); err != nil {
			return nil, err
		}
	}
	for i, view := range views {
		if texts[0][i] != texts[1][i] {
			differ = append(differ, view)
		}
	}
	return differ, nil
}

// compareWith fails if it may have seen a router's DDL in only one of the two stores.
func (ours *schema) compareWith(ctx context.Context, g *store.Grant, before standing, views []string) ([]catalog.Drift, error) {
	theirs, err := load(ctx, g, ours.bodies)
	if err != nil {
		return nil, err
	}
	if views, err = ours.rewritten(ctx, g, views); err != nil {
		return nil, err
	}
	var after standing
	if err := after.read(ctx, g); err != nil {
		return nil, err
	} else if before.changing || after.changing || after.version != before.version || before.version > ours.Version {
		return nil, ErrOvertaken
	}
	retyped := compareTypes(ours.types, theirs.types)
	found := compare(ours.Catalog, theirs.Catalog, views, retyped, func(group int) bool {
		a, known := g.State.Group(group)
		return known && a.State != store.Follower
	})
	for _, signature := range slices.Sorted(maps.Keys(ours.functions)) {
		f := ours.functions[signature]
		if other, there := theirs.functions[signature]; there && (other.code != f.code || slices.ContainsFunc(f.types, func(t uint32) bool { return retyped[t] != "" })) {
			found = append(found, catalog.Drift{OID: f.oid, Function: true})
		}
	}
	for _, name := range slices.Sorted(maps.Values(retyped)) {
		found = append(found, catalog.Drift{Type: name})
	}
	return found, nil
}
