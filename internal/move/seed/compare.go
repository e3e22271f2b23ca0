package seed

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// describeSQL lists the application's objects: those of group $1's tables, or all for null. Facts are the same in
// every version of PostgreSQL; printed definitions are not.
const describeSQL = `
	WITH schemas AS (
		SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'cleave')
	), extras AS (
		SELECT objid FROM pg_depend WHERE deptype = 'e'
		UNION ALL SELECT typrelid FROM pg_depend JOIN pg_type ON oid = objid WHERE deptype = 'e' AND classid = 'pg_type'::regclass
	), rels AS (
		SELECT c.*, c.oid::regclass::text AS name FROM pg_class c
		WHERE relnamespace IN (TABLE schemas) AND relkind IN ('r', 'p', 'v', 'S', 'c', 'f') AND oid NOT IN (TABLE extras)
			AND ($1::int IS NULL OR oid IN (SELECT relation FROM cleave.placements WHERE group_id = $1))
	)
	SELECT 'relation ' || name, concat_ws(' ', relkind, relowner::regrole, relrowsecurity, relforcerowsecurity, (
			SELECT string_agg(DISTINCT grantee::regrole || ':' || privilege_type, ',') FROM aclexplode(relacl)
			WHERE grantee <> relowner AND privilege_type <> 'MAINTAIN')),
		concat(pg_get_expr(relpartbound, oid), CASE WHEN relkind = 'v' THEN pg_get_viewdef(oid) END)
	FROM rels
	UNION ALL
	SELECT 'range of ' || name, concat_ws(' ', seqincrement, seqmin, seqmax), '' FROM rels JOIN pg_sequence ON seqrelid = oid
	UNION ALL
	SELECT format('column %s.%I', name, attname),
		concat_ws(' ', rank() OVER (PARTITION BY r.oid ORDER BY attnum), format_type(atttypid, atttypmod), attnotnull,
			attidentity, attgenerated, attcollation::regcollation),
		coalesce(pg_get_expr(adbin, adrelid), '')
	FROM rels r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped
	LEFT JOIN pg_attrdef ON adrelid = r.oid AND adnum = attnum
	UNION ALL
	SELECT 'index ' || indexrelid::regclass, concat_ws(' ', name, indisunique, indnatts, indexrelid IN (SELECT indexrelid FROM cleave.failed_indexes)),
		pg_get_indexdef(indexrelid)
	FROM rels JOIN pg_index ON indrelid = oid
	UNION ALL
	SELECT format('constraint %I on %s', conname, name), concat_ws(' ', contype, condeferrable), pg_get_constraintdef(k.oid)
	FROM rels r JOIN pg_constraint k ON conrelid = r.oid WHERE contype NOT IN ('n', 't') AND conparentid = 0
	UNION ALL
	SELECT format('trigger %I on %s', tgname, name), concat_ws(' ', tgfoid::regproc, tgtype, tgenabled), pg_get_triggerdef(t.oid)
	FROM rels r JOIN pg_trigger t ON tgrelid = r.oid WHERE NOT tgisinternal AND tgname !~ '^~?cleave_'
	UNION ALL
	SELECT format('policy %I on %s', polname, name), concat_ws(' ', polcmd, polpermissive, polroles::regrole[]),
		concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
	FROM rels r JOIN pg_policy ON polrelid = r.oid
	UNION ALL
	SELECT 'function ' || oid::regprocedure, concat_ws(' ', md5(cleave.unshared(prosrc)), prorettype::regtype, prosecdef, provolatile, proconfig),
		coalesce(pg_get_function_sqlbody(oid), '')
	FROM pg_proc WHERE $1 IS NULL AND pronamespace IN (TABLE schemas) AND oid NOT IN (TABLE extras)
	UNION ALL
	SELECT 'enum ' || enumtypid::regtype, string_agg(enumlabel, ',' ORDER BY enumsortorder), '' FROM pg_enum
	WHERE $1 IS NULL AND enumtypid NOT IN (TABLE extras) GROUP BY enumtypid
	UNION ALL
	SELECT 'domain ' || t.oid::regtype, concat_ws(' ', format_type(typbasetype, typtypmod), typnotnull),
		concat((SELECT string_agg(pg_get_constraintdef(k.oid), ',' ORDER BY conname) FROM pg_constraint k WHERE contypid = t.oid))
	FROM pg_type t WHERE $1 IS NULL AND typtype = 'd' AND typnamespace IN (TABLE schemas) AND t.oid NOT IN (TABLE extras)
	UNION ALL
	SELECT 'extension ' || extname, '', '' FROM pg_extension WHERE $1 IS NULL AND extname <> 'pg_prewarm'`

type definition struct{ facts, printed string }

// noise is what changes when a definition is printed and parsed again, as seeding does: casts, aliases and brackets.
var noise = regexp.MustCompile(`::[a-z_][a-z0-9_. ]*(\[\])?| AS [a-z0-9_"?]+|[()\s]`)

func (d definition) gist() string { return noise.ReplaceAllString(d.printed, "") }

type description struct {
	store   string
	major   int
	objects map[string]definition
}

func describe(ctx context.Context, s *store.Store, group *int) (description, error) {
	d := description{store: s.Name, objects: map[string]definition{}}
	db, err := s.Pool(ctx)
	if err != nil {
		return d, err
	}
	err = pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
		err := tx.QueryRow(ctx, `SELECT current_setting('server_version_num')::int / 10000 FROM set_config('search_path', 'pg_catalog', true) p,
			set_config('TimeZone', 'UTC', true) z, set_config('DateStyle', 'ISO', true) d`).Scan(&d.major)
		if err != nil {
			return err
		}
		var name string
		var def definition
		rows, _ := tx.Query(ctx, `SELECT name, facts, cleave.unshared(printed) FROM (`+describeSQL+`) d (name, facts, printed)`, group)
		_, err = pgx.ForEachRow(rows, []any{&name, &def.facts, &def.printed}, func() error { d.objects[name] = def; return nil })
		return err
	})
	return d, err
}

// DriftError reports stores whose schemas differ, or may differ.
type DriftError struct {
	Findings []string
	Advice   string
}

func (e *DriftError) Error() string {
	return fmt.Sprintf("the stores' schemas may have drifted apart:\n  %s\n%s", strings.Join(e.Findings, "\n  "), e.Advice)
}

// abridged keeps the first few of one store's findings.
func abridged(findings []string, s *store.Store) []string {
	const most = 10
	if len(findings) <= most {
		return findings
	}
	return append(findings[:most], fmt.Sprintf("and %d more for store %s", len(findings)-most, s.Name))
}

// compare returns a DriftError if any of the others differs from one: in a group's tables, or for nil in anything.
func compare(ctx context.Context, group *int, one *store.Store, others ...*store.Store) error {
	a, err := describe(ctx, one, group)
	if err != nil {
		return err
	}
	var findings []string
	for _, other := range others {
		b, err := describe(ctx, other, group)
		if err != nil {
			return err
		}
		findings = append(findings, abridged(a.differences(b), other)...)
	}
	if findings == nil {
		return nil
	}
	advice := "Connect to each store with `cleave psql STORE`, make them agree, and run `cleave reconcile`."
	if group != nil {
		advice += " But if a `cleave group` command was cut short, just repeat it."
	}
	return &DriftError{findings, advice}
}

func (d description) differences(other description) (findings []string) {
	all := maps.Clone(d.objects)
	maps.Copy(all, other.objects)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		x, here := d.objects[name]
		y, there := other.objects[name]
		switch {
		case !here:
			findings = append(findings, fmt.Sprintf("%s is in store %s but not in store %s", name, other.store, d.store))
		case !there:
			findings = append(findings, fmt.Sprintf("%s is in store %s but not in store %s", name, d.store, other.store))
		case x.facts != y.facts || d.major == other.major && x.gist() != y.gist():
			findings = append(findings, fmt.Sprintf("%s differs between stores %s and %s", name, d.store, other.store))
		}
	}
	return findings
}

// CheckDrift returns a DriftError unless a group can pass between two stores with its schema unchanged.
func CheckDrift(ctx context.Context, stores *store.Set, group int, source, target *store.Store) error {
	var findings []string
	for _, s := range stores.All() {
		if s != source && s != target && s != stores.First() {
			continue
		}
		strays, err := Strays(ctx, s)
		if err != nil {
			return err
		}
		findings = append(findings, abridged(strays, s)...)
	}
	if findings != nil {
		return &DriftError{findings, "Run `cleave reconcile`, which lists what differs."}
	}
	return CompareGroup(ctx, stores, group, source, target)
}

// Strays describes the DDL that reached one store alone and has not been reconciled, oldest first.
func Strays(ctx context.Context, s *store.Store) ([]string, error) {
	db, err := s.Pool(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := db.Query(ctx, `SELECT format('%s %s, by %s at %s, reached only store %s', command, object, role, date_trunc('second', at), $1::text)
		FROM cleave.strays ORDER BY at`, s.Name)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// CompareGroup returns a DriftError if a group's tables are defined differently in two stores.
func CompareGroup(ctx context.Context, stores *store.Set, group int, source, target *store.Store) error {
	if compare(ctx, &group, source, target) == nil {
		return nil
	}
	// A router's DDL may have been halfway through its commit.
	return WithoutDDL(ctx, stores, func(ctx context.Context, _ *store.Grant) error { return compare(ctx, &group, source, target) })
}

// Reconcile forgives the DDL that bypassed the routers, if all seeded stores now have the same schema. It calls
// distrust before that, since such DDL may also have changed rows that the outbox did not see.
func Reconcile(ctx context.Context, stores *store.Set, distrust func(context.Context) error) error {
	return WithoutDDL(ctx, stores, func(ctx context.Context, _ *store.Grant) error {
		strays := map[*store.Grant][]time.Time{} // the strays that were there before the comparison
		var seeded []*store.Store
		for _, s := range stores.All() {
			g, err := s.Refresh(ctx)
			if err != nil {
				return err
			}
			if !g.State.Seeded {
				continue
			}
			rows, _ := g.Pool.Query(ctx, `SELECT at FROM cleave.strays`)
			if strays[g], err = pgx.CollectRows(rows, pgx.RowTo[time.Time]); err != nil {
				return err
			}
			seeded = append(seeded, s)
		}
		if err := compare(ctx, nil, seeded[0], seeded[1:]...); err != nil {
			return err
		}
		for g := range strays {
			if err := fence.Reconcile(ctx, g.Pool); err != nil {
				return err
			}
			if err := fence.ShareTime(ctx, g.Pool); err != nil {
				return err
			}
		}
		if err := distrust(ctx); err != nil {
			return err
		}
		for g, at := range strays {
			if _, err := g.Pool.Exec(ctx, `DELETE FROM cleave.strays WHERE at = ANY ($1)`, at); err != nil {
				return err
			}
		}
		return nil
	})
}
