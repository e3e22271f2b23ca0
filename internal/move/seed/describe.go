package seed

import (
	"context"

	"github.com/jackc/pgx/v5"

	"cleave/internal/sql/dialect"
	"cleave/internal/store"
)

// describeSQL lists the application's objects: those of group $1's tables, or all for null. Facts are the same in
// every version of PostgreSQL. A printed definition is a statement, whose text depends on the version and on how often it
// has been printed and parsed. Unless $2 is true, it lists no index and prints nothing that takes a lock, but for the objects $3.
// $4 has the words that only some versions would quote.
//
// Left out is what only tunes a store (storage, statistics, tablespaces), comments, the versions of extensions, and whether an
// inherited check has been validated, which pg_dump does not keep.
const describeSQL = `
	WITH schemas AS (
		SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'cleave')
	), extras AS (
		SELECT objid FROM pg_depend WHERE deptype = 'e'
		UNION ALL SELECT typrelid FROM pg_depend JOIN pg_type ON oid = objid WHERE deptype = 'e' AND classid = 'pg_type'::regclass
	), supplies AS (` + suppliesSQL + `
	), rels AS (
		SELECT c.*, c.oid::regclass::text AS name FROM pg_class c
		WHERE relnamespace IN (SELECT oid FROM schemas) AND relkind IN ('r', 'p', 'v', 'm', 'S', 'c', 'f') AND oid NOT IN (TABLE extras)
			AND ($1::int IS NULL OR oid IN (SELECT relation FROM cleave.placements WHERE group_id = $1))
	), functions AS (
		SELECT * FROM pg_proc WHERE $1 IS NULL AND pronamespace IN (SELECT oid FROM schemas) AND oid NOT IN (TABLE extras)
	), types AS (
		SELECT * FROM pg_type WHERE $1 IS NULL AND typnamespace IN (SELECT oid FROM schemas) AND oid NOT IN (TABLE extras) AND typtype IN ('d', 'e', 'r')
	), operators AS (
		SELECT classid, objid, string_agg(DISTINCT refobjid::regoperator::text, ' ') AS used FROM pg_depend
		WHERE refclassid = 'pg_operator'::regclass AND refobjid >= 16384 GROUP BY classid, objid
	), objects (name, class, oid, owner, acl, facts, printed) AS (
		SELECT 'relation ' || name, 'pg_class'::regclass, oid, relowner, relacl, concat_ws(' ', relkind, relowner::regrole, relrowsecurity, relforcerowsecurity,
				(SELECT array_agg(inhparent::regclass ORDER BY inhseqno) FROM pg_inherits WHERE inhrelid = r.oid),
				(SELECT array_agg(o ORDER BY o) FROM unnest(reloptions) o WHERE relkind = 'v'),
				CASE WHEN relkind = 'c' OR EXISTS ( -- other rows hold values of its type
					SELECT FROM pg_type t JOIN pg_depend d ON refclassid = t.tableoid AND refobjid IN (t.oid, typarray) AND deptype = 'n'
					WHERE t.oid = reltype AND (classid = t.tableoid OR classid = 'pg_class'::regclass AND objid IN (SELECT oid FROM rels))
				) THEN (SELECT count(*) FROM pg_attribute WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped) END),
			CASE WHEN $2 THEN concat('CREATE TABLE t PARTITION OF p ' || pg_get_expr(relpartbound, oid) || ';', 'CREATE TABLE t () PARTITION BY ' || pg_get_partkeydef(oid)) END
		FROM rels r
		UNION ALL
		SELECT CASE ev_type WHEN '1' THEN 'query of ' || name ELSE format('rule %I on %s', rulename, name) END, w.tableoid, w.oid, 0, NULL,
			concat_ws(' ', ev_type, ev_enabled, is_instead), CASE WHEN NOT ($2 OR w.oid = ANY ($3::oid[])) THEN '' WHEN ev_type = '1' THEN pg_get_viewdef(r.oid) ELSE pg_get_ruledef(w.oid) END
		FROM rels r JOIN pg_rewrite w ON ev_class = r.oid
		UNION ALL
		SELECT 'range of ' || name, 0, 0, 0, NULL, concat_ws(' ', seqincrement, seqmin, seqmax, seqstart, seqtypid::regtype, relpersistence), ''
		FROM rels JOIN pg_sequence ON seqrelid = oid
		UNION ALL
		SELECT format(CASE WHEN attname = ANY ($4::name[]) THEN 'column %s.%s' ELSE 'column %s.%I' END, name, attname), d.tableoid, d.oid, relowner, attacl,
			concat_ws(' ', rank() OVER (PARTITION BY r.oid ORDER BY attnum), format_type(atttypid, atttypmod), attnotnull,
				CASE WHEN NOT relispartition THEN attidentity END, attgenerated, attcollation::regcollation),
			CASE WHEN $2 OR d.oid = ANY ($3) THEN 'SELECT ' || pg_get_expr(adbin, adrelid) END
		FROM rels r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped
		LEFT JOIN pg_attrdef d ON adrelid = r.oid AND adnum = attnum
		UNION ALL
		SELECT 'index ' || indexrelid::regclass, 'pg_class'::regclass, indexrelid, 0, NULL,
			concat_ws(' ', name, indisunique, indnatts, indexrelid IN (SELECT indexrelid FROM cleave.failed_indexes)), pg_get_indexdef(indexrelid)
		FROM rels JOIN pg_index ON indrelid = oid WHERE $2
		UNION ALL
		SELECT format('constraint %I on %s', conname, name), k.tableoid, k.oid, 0, NULL, concat_ws(' ', contype, condeferrable, condeferred),
			CASE WHEN $2 OR k.oid = ANY ($3) THEN 'ALTER TABLE t ADD ' || regexp_replace(pg_get_constraintdef(k.oid), CASE WHEN coninhcount > 0 THEN ' NOT VALID$' ELSE '$' END, '') END
		FROM rels r JOIN pg_constraint k ON conrelid = r.oid WHERE contype NOT IN ('n', 't') AND conparentid = 0
		UNION ALL
		SELECT format('trigger %I on %s', tgname, name), t.tableoid, t.oid, 0, NULL, concat_ws(' ', tgfoid::regproc, tgtype, tgenabled), CASE WHEN $2 OR t.oid = ANY ($3) THEN pg_get_triggerdef(t.oid) END
		FROM rels r JOIN pg_trigger t ON tgrelid = r.oid JOIN pg_proc f ON f.oid = tgfoid WHERE NOT tgisinternal AND pronamespace <> 'cleave'::regnamespace
		UNION ALL
		SELECT format('policy %I on %s', polname, name), p.tableoid, p.oid, 0, NULL,
			concat_ws(' ', polcmd, polpermissive, (SELECT array_agg(o::regrole::text ORDER BY o::regrole::text) FROM unnest(polroles) o)),
			CASE WHEN $2 OR p.oid = ANY ($3) THEN concat('ALTER POLICY p ON t', ' USING (' || pg_get_expr(polqual, polrelid) || ')', ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')') END
		FROM rels r JOIN pg_policy p ON polrelid = r.oid
		UNION ALL
		SELECT 'function ' || oid::regprocedure, 'pg_proc'::regclass, oid, proowner, coalesce(proacl, acldefault('f', proowner)),
			concat_ws(' ', md5(cleave.unshared(prosrc)), prorettype::regtype, proretset, prokind, prosecdef, provolatile, proisstrict, proleakproof, proconfig,
				proowner::regrole, proargnames, pronargdefaults, (SELECT lanname FROM pg_language l WHERE l.oid = prolang),
				(SELECT concat_ws(' ', aggtransfn, aggfinalfn, agginitval) FROM pg_aggregate WHERE aggfnoid = f.oid)),
			CASE WHEN $2 OR oid = ANY ($3) THEN concat('SELECT ' || pg_get_expr(proargdefaults, 0) || ';', 'CREATE FUNCTION f() RETURNS int ' || pg_get_function_sqlbody(oid)) END
		FROM functions f
		UNION ALL
		SELECT CASE typtype WHEN 'e' THEN 'enum ' WHEN 'd' THEN 'domain ' ELSE 'range type ' END || oid::regtype, 'pg_type'::regclass, oid,
			typowner, coalesce(typacl, acldefault('T', typowner)),
			concat_ws(' ', typowner::regrole, format_type(typbasetype, typtypmod), typnotnull, typcollation::regcollation,
				(SELECT count(*) FROM pg_constraint WHERE contypid = t.oid AND contype = 'c'),
				(SELECT array_agg(enumlabel ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid), (SELECT rngsubtype::regtype FROM pg_range WHERE rngtypid = t.oid)),
			'SELECT ' || pg_get_expr(typdefaultbin, 0)
		FROM types t
		UNION ALL
		SELECT format('constraint %I on domain %s', conname, contypid::regtype), k.tableoid, k.oid, 0, NULL, '', 'ALTER TABLE t ADD ' || pg_get_constraintdef(k.oid)
		FROM types t JOIN pg_constraint k ON contypid = t.oid WHERE contype = 'c'
		UNION ALL
		SELECT 'schema ' || quote_ident(nspname), 0, 0, nspowner, nspacl, nspowner::regrole::text, '' FROM schemas WHERE $1 IS NULL AND oid NOT IN (TABLE extras)
		UNION ALL
		SELECT format('default privileges of %s for %s in %s', defaclrole::regrole, defaclobjtype, defaclnamespace::regnamespace), 0, 0, defaclrole, defaclacl, '', ''
		FROM pg_default_acl WHERE $1 IS NULL AND defaclnamespace <> 'cleave'::regnamespace
		UNION ALL
		SELECT 'operator ' || oid::regoperator, 0, 0, 0, NULL, oprcode::text, ''
		FROM pg_operator WHERE $1 IS NULL AND oprnamespace IN (SELECT oid FROM schemas) AND oid NOT IN (TABLE extras)
		UNION ALL
		SELECT format('cast from %s to %s', castsource::regtype, casttarget::regtype), 0, 0, 0, NULL, concat_ws(' ', castfunc::regproc, castcontext, castmethod), ''
		FROM pg_cast WHERE $1 IS NULL AND oid >= 16384 AND oid NOT IN (TABLE extras) AND NOT EXISTS (
			SELECT FROM pg_type WHERE oid IN (castsource, casttarget) AND (oid IN (TABLE extras) OR typnamespace::regnamespace::text ~ '^(pg_temp|cleave$)'))
		UNION ALL
		SELECT 'collation ' || oid::regcollation, 0, 0, 0, NULL, concat_ws(' ', collprovider, collisdeterministic, collcollate, collctype), ''
		FROM pg_collation WHERE $1 IS NULL AND collnamespace IN (SELECT oid FROM schemas) AND oid NOT IN (TABLE extras)
		UNION ALL
		SELECT concat(CASE WHEN oid < 16384 OR oid IN (TABLE extras) THEN '` + supplied + `' END, 'text search configuration ', oid::regconfig), 0, 0, 0, NULL,
			concat_ws(' ', (SELECT prsname FROM pg_ts_parser p WHERE p.oid = cfgparser),
				ARRAY(SELECT (maptokentype, mapdict::regdictionary) FROM pg_ts_config_map WHERE mapcfg = c.oid ORDER BY maptokentype, mapseqno)), ''
		FROM pg_ts_config c WHERE $1 IS NULL AND cfgnamespace::regnamespace::text !~ '^pg_temp'
		UNION ALL
		SELECT concat(CASE WHEN oid < 16384 OR oid IN (TABLE extras) THEN '` + supplied + `' END, 'text search dictionary ', oid::regdictionary), 0, 0, 0, NULL,
			concat_ws(' ', (SELECT tmplname FROM pg_ts_template t WHERE t.oid = dicttemplate), dictinitoption), ''
		FROM pg_ts_dict WHERE $1 IS NULL AND dictnamespace::regnamespace::text !~ '^pg_temp'
		UNION ALL
		SELECT format('` + supplied + `%s in PostgreSQL %s', name, current_setting('server_version_num')::int / 10000), 0, 0, 0, NULL, concat(common, code), ''
		FROM supplies WHERE $1 IS NULL AND $2
		UNION ALL
		SELECT '` + supplied + `' || name, 0, 0, 0, NULL, grants::text, '' FROM supplies WHERE $1 IS NULL AND $2
		UNION ALL
		SELECT 'extension ' || extname, 0, 0, 0, NULL, extnamespace::regnamespace::text, '' FROM pg_extension WHERE $1 IS NULL AND extname <> 'pg_prewarm'
	)
	SELECT name, concat_ws(' ', facts, used, (
			SELECT string_agg(DISTINCT concat_ws(':', grantee::regrole, privilege_type, is_grantable, nullif(grantor, owner)::regrole), ',')
			FROM aclexplode(nullif(acl, '{}')) WHERE grantee <> owner AND privilege_type <> 'MAINTAIN')),
		cleave.unshared(coalesce(printed, '')), coalesce(oid, 0), u.objid IS NOT NULL
	FROM objects LEFT JOIN operators ON (classid, objid) = (class, oid) LEFT JOIN cleave.unwitnessed u ON (u.classid, u.objid) = (class, oid)`

// supplied begins the name of an object that comes with PostgreSQL or an extension, and can be altered. Another version may lack it.
const supplied = "the supplied "

// A scope says how much of a schema to describe.
type scope struct {
	group *int // only its tables

	// An outline has only the facts, and no indexes. So it waits for no lock, and a concurrent build does not change it.
	outline bool
	print   []uint32 // these all the same
}

var (
	everything = scope{}
	outline    = scope{outline: true}
)

type definition struct {
	facts, printed string
	oid            uint32
	unwitnessed    bool // no event trigger saw it made
}

type description struct {
	store   string
	major   int
	objects map[string]definition
}

func describe(ctx context.Context, s *store.Store, in scope) (d description, err error) {
	db, err := s.Pool(ctx)
	if err != nil {
		return d, err
	}
	const begin = `BEGIN; SET LOCAL idle_in_transaction_session_timeout = '10s'; SET LOCAL lock_timeout = '` + TablePatience + `'` // a paused caller keeps no lock
	err = pgx.BeginTxFunc(ctx, db, pgx.TxOptions{BeginQuery: begin}, func(tx pgx.Tx) error {
		d, err = describeIn(ctx, tx, s.Name, in)
		return err
	})
	return d, StartOverIfLocked(err)
}

func describeIn(ctx context.Context, tx pgx.Tx, storeName string, in scope) (description, error) {
	d := description{store: storeName, objects: map[string]definition{}}
	err := tx.QueryRow(ctx, `SELECT current_setting('server_version_num')::int / 10000 FROM set_config('search_path', 'pg_catalog, pg_temp', true) p,
		set_config('TimeZone', 'UTC', true) z, cleave.print_exactly() d, set_config('jit', 'off', true) j`).Scan(&d.major)
	if err != nil {
		return d, err
	}
	var name string
	var def definition
	rows, _ := tx.Query(ctx, describeSQL, in.group, !in.outline, append([]uint32{}, in.print...), dialect.Words())
	_, err = pgx.ForEachRow(rows, []any{&name, &def.facts, &def.printed, &def.oid, &def.unwitnessed}, func() error { d.objects[name] = def; return nil })
	return d, err
}
