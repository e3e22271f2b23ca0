package analyze

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/catalog/catalogtest"
)

func TestDynamicSQLIsComputedOnlyIfARowOrAFunctionCanNameAColumn(t *testing.T) {
	c, _ := catalogtest.Load(t, `CREATE TABLE jobs (id int, name text, day date);
		CREATE FUNCTION run(q text, note text DEFAULT '') RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE q USING note; END';
		CREATE FUNCTION pass(text) RETURNS void LANGUAGE sql AS 'SELECT run($1)';
		CREATE FUNCTION version_of(int) RETURNS xid LANGUAGE sql AS 'SELECT xmin FROM jobs';
		CREATE PROCEDURE fill(INOUT q text) LANGUAGE sql AS 'SELECT name FROM jobs';
		CREATE PROCEDURE note(q text) LANGUAGE sql AS ''`)
	cache := NewCache(c)
	for computed, blocks := range map[bool][]string{
		false: {
			`q := 'SELECT id FROM jobs'; IF n > 0 THEN q := q || ' WHERE id = ' || n; END IF; CALL note(q); EXECUTE q`,
			`SELECT name INTO q FROM jobs; EXECUTE format('SELECT count(*) FROM %I.%I WHERE a = %L', q, q, q)`,
			`SELECT quote_ident(name) || '.' || quote_ident(name) INTO q FROM jobs; EXECUTE 'DELETE FROM ' || q`,
			`FOR r IN SELECT * FROM jobs LOOP EXECUTE 'DELETE FROM jobs_' || to_char(r.day, 'YYYY') || ' WHERE id = ' || r.id; END LOOP`,
			`FOR r IN SELECT table_name t, column_name c FROM information_schema.columns LOOP EXECUTE format('SELECT max(%I) FROM %s', r.c, r.t); END LOOP`,
			`SELECT string_agg(quote_ident(attname), ',') INTO q FROM pg_attribute WHERE attnum > 0; EXECUTE 'SELECT ' || q || ' FROM jobs'`,
			`FOREACH q IN ARRAY ARRAY['id', 'day'] LOOP EXECUTE format('SELECT %1$I FROM jobs', q); END LOOP`,
			`EXECUTE 'TABLE jobs_' || replace(current_date::text, '-', '_') || lpad(n::text, 2, '0')`,
			`SELECT name INTO q FROM jobs; EXECUTE 'TABLE jobs ORDER BY ' || CASE q WHEN 'a' THEN 'id' ELSE 'day' END`,
			`SELECT name INTO q FROM jobs; EXECUTE format('SELECT ($1).%I', q) USING r`,
			`PERFORM run('SELECT $1', name), pass('TABLE jobs') FROM jobs`,
		},
		true: {
			`SELECT name INTO q FROM jobs; EXECUTE format('SELECT %I FROM jobs', q)`,
			`SELECT name INTO q FROM jobs; EXECUTE format('SELECT 1 IS DISTINCT FROM %I FROM jobs', q)`,
			`SELECT name INTO q FROM jobs; EXECUTE 'SELECT 1 FROM ' || q`,
			`FOR r IN SELECT * FROM jobs LOOP EXECUTE r.name; END LOOP`,
			`FOR r IN SELECT name AS id FROM jobs LOOP EXECUTE r.id; END LOOP`,
			`FOR r IN SELECT 'a' AS a UNION SELECT name FROM jobs LOOP EXECUTE r.a; END LOOP`,
			`SELECT id INTO q FROM jobs j (a, id); EXECUTE q`,
			`SELECT attname INTO q FROM pg_attribute WHERE attnum = -2; EXECUTE 'SELECT ' || q || ' FROM jobs'`,
			`q := 'nimx'; q := reverse(q); EXECUTE q`,
			`EXECUTE chr(120) || 'min'`,
			`EXECUTE current_setting('app.query')`,
			`EXECUTE 'SELECT name FROM jobs' INTO q; EXECUTE q`,
			`CALL fill(q); EXECUTE q`,
			`PERFORM pass(name) FROM jobs`,
			`PERFORM run(note => 'a', q => name) FROM jobs`,
			`PERFORM query_to_xml(name, true, true, '') FROM jobs`,
			`EXECUTE 'SELECT version_of(1)'`,
		},
	} {
		for _, block := range blocks {
			got, err := cache.Get(`DO $$ DECLARE q text; n int; r record; BEGIN `+block+`; END $$`, []string{"pg_catalog", "public"})
			require.NoError(t, err)
			assert.Equal(t, computed, got[0].State.ComputesSQL, block)
		}
	}
}
