package pgtest

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// ownObjectsSQL describes schema cleave and what hangs on its functions. Column order is left out, as ADD COLUMN has no say in it.
const ownObjectsSQL = `
	WITH rels AS (SELECT * FROM pg_class WHERE relnamespace = 'cleave'::regnamespace),
	funcs AS (SELECT * FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace)
	SELECT 'schema', nspacl::text FROM pg_namespace WHERE nspname = 'cleave'
	UNION ALL SELECT 'function ' || oid::regprocedure, concat_ws(' ', proowner::regrole, coalesce(proacl, acldefault('f', proowner)),
		CASE WHEN prokind <> 'a' THEN pg_get_functiondef(oid) END) FROM funcs
	UNION ALL SELECT 'relation ' || relname, concat_ws(' ', relkind, relpersistence, reloptions, relrowsecurity, relreplident,
		coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)), pg_get_viewdef(oid), pg_get_indexdef(oid),
		(SELECT (seqtypid, seqstart, seqincrement, seqmax, seqmin, seqcache, seqcycle) FROM pg_sequence WHERE seqrelid = oid)) FROM rels
	UNION ALL SELECT format('column %s.%s', relname, attname), concat_ws(' ', format_type(atttypid, atttypmod), attnotnull, attidentity, attgenerated,
		attcollation::regcollation, attstorage, attacl, pg_get_expr(adbin, adrelid))
		FROM rels r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
	UNION ALL SELECT format('constraint %s of %s', conname, conrelid::regclass), pg_get_constraintdef(oid) FROM pg_constraint
		WHERE connamespace = 'cleave'::regnamespace
	UNION ALL SELECT 'type ' || typname, concat_ws(' ', typtype, typbasetype::regtype, (SELECT array_agg(enumlabel ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
		FROM pg_type t WHERE typnamespace = 'cleave'::regnamespace AND typtype IN ('d', 'e', 'r')
	UNION ALL SELECT format('policy %s on %s', policyname, tablename), p::text FROM pg_policies p WHERE schemaname = 'cleave'
	UNION ALL SELECT format('trigger %s on %s', tgname, tgrelid::regclass), concat_ws(' ', tgenabled, pg_get_triggerdef(oid)) FROM pg_trigger
		WHERE tgfoid IN (SELECT oid FROM funcs)
	UNION ALL SELECT 'event trigger ' || evtname, concat_ws(' ', evtevent, evtfoid::regproc, evtenabled, evttags) FROM pg_event_trigger
		WHERE evtfoid IN (SELECT oid FROM funcs)
	UNION ALL SELECT 'statistics ' || stxname, concat_ws(' ', stxstattarget, pg_get_statisticsobjdef(oid)) FROM pg_statistic_ext
		WHERE stxnamespace = 'cleave'::regnamespace
	UNION ALL SELECT pg_describe_object(classid, objid, 0), '' FROM pg_depend
		WHERE refobjid = 'cleave'::regnamespace AND classid NOT IN ('pg_proc'::regclass, 'pg_class'::regclass, 'pg_statistic_ext'::regclass)`

// OwnObjects returns the definition of each object that cleave has made in a store, by its kind and name.
func OwnObjects(t testing.TB, conn *pgx.Conn) map[string]string {
	t.Helper()
	objects := map[string]string{}
	var name, definition string
	rows, _ := conn.Query(t.Context(), ownObjectsSQL)
	_, err := pgx.ForEachRow(rows, []any{&name, &definition}, func() error {
		objects[name] = strings.TrimSpace(definition)
		return nil
	})
	require.NoError(t, err)
	return objects
}
