package catalog_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/sql/catalog"
	"cleave/internal/sql/catalog/catalogtest"
)

func TestLoadingWhatChangedGivesTheWholeCatalog(t *testing.T) {
	known, conn := catalogtest.Load(t, `
		CREATE SCHEMA s; CREATE TYPE s.mood AS ENUM ('sad'); CREATE DOMAIN s.code AS text; CREATE DOMAIN s.label AS s.code;
		CREATE COLLATION s.plain FROM "C"; CREATE ROLE keeper; CREATE TABLE pair (a int); CREATE SEQUENCE tickets;
		CREATE TABLE a (id serial PRIMARY KEY, mood s.mood, label s.label, name text COLLATE s.plain, pairs pair[]);
		CREATE TABLE b (id int) PARTITION BY LIST (id); CREATE TABLE c (id int); ALTER TABLE a OWNER TO keeper;
		CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; CREATE EXTENSION citext;
		DO $$ BEGIN FOR i IN 1..50 LOOP EXECUTE format('CREATE TABLE bystander_%s (id serial PRIMARY KEY)', i); END LOOP; END $$`)
	load := func(known *catalog.Catalog) (text []byte) {
		require.NoError(t, conn.QueryRow(t.Context(), catalog.LoadSQL, "", known.Stamps()).Scan(&text))
		return text
	}
	local := []string{
		`ALTER TABLE a ADD n int DEFAULT 1`, `ALTER TABLE a ALTER n SET DEFAULT nextval('tickets')`, `ALTER TABLE a ALTER n DROP DEFAULT`,
		`ALTER TABLE a ADD CONSTRAINT positive CHECK (n > 0)`, `ALTER TABLE a DROP CONSTRAINT positive`, `ALTER TABLE a RENAME n TO m`,
		`CREATE UNIQUE INDEX u ON a (m)`, `ALTER INDEX u RENAME TO v`, `DROP INDEX v`, `ALTER TABLE a DROP m`, `ALTER SEQUENCE tickets CACHE 5`,
		`ALTER TABLE c ADD CONSTRAINT k FOREIGN KEY (id) REFERENCES a NOT VALID`, `ALTER TABLE c VALIDATE CONSTRAINT k`, `ALTER TABLE a RENAME TO z`,
		`ALTER TABLE b ATTACH PARTITION c DEFAULT`, `ALTER TABLE b DETACH PARTITION c`, `ALTER TABLE c INHERIT bystander_1`,
		`ALTER TABLE c NO INHERIT bystander_1`, `CREATE TRIGGER t BEFORE INSERT ON c EXECUTE FUNCTION f()`, `ALTER TABLE c DISABLE TRIGGER t`,
		`CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'`, `CREATE POLICY p ON c USING (id IN (SELECT id FROM z))`,
		`DROP POLICY p ON c`, `CREATE VIEW w AS TABLE c`, `CREATE OR REPLACE VIEW w AS SELECT id FROM b`, `CREATE RULE r AS ON INSERT TO c DO NOTHING`,
		`DROP RULE r ON c`, `CREATE TABLE fresh (id serial)`, `DROP TABLE fresh`, `DROP FUNCTION f CASCADE`,
		`CREATE FUNCTION g() RETURNS int RETURN 1`, `ALTER EXTENSION citext ADD FUNCTION g`,
	}
	for _, ddl := range slices.Concat([]string{`ALTER TABLE c ALTER id SET NOT NULL`}, local, []string{
		`ALTER TYPE s.mood RENAME TO temper`, `ALTER SCHEMA s RENAME TO q`, `ALTER DOMAIN q.label SET DEFAULT 'x'`, `ALTER TABLE pair RENAME TO couple`,
		`ALTER COLLATION q.plain RENAME TO bare`, `ALTER ROLE keeper RENAME TO holder`, `ALTER FUNCTION abs(int) VOLATILE`,
	}) {
		_, err := conn.Exec(t.Context(), ddl)
		require.NoError(t, err, ddl)
		changes, all := load(known), load(nil)
		whole, err := catalog.Decode(all, nil)
		require.NoError(t, err)
		if ddl == `ALTER ROLE keeper RENAME TO holder` || ddl == `ALTER FUNCTION abs(int) VOLATILE` {
			require.NotContains(t, string(changes), "pg_advisory_lock", ddl)
		}
		if slices.Contains(local, ddl) {
			require.NotContains(t, string(changes), "bystander_2", ddl)
			_, err = catalog.Decode(changes, nil)
			require.ErrorIs(t, err, catalog.ErrIncomplete, ddl)
		}
		known, err = catalog.Decode(changes, known)
		require.NoError(t, err, ddl)
		require.True(t, reflect.DeepEqual(whole.Relations, known.Relations) && reflect.DeepEqual(whole.AllFunctions(), known.AllFunctions()), ddl)
	}
}
