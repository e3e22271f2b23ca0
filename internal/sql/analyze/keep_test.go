package analyze_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/catalog/catalogtest"
)

func TestOnlyThePlansThatAChangeSparesOutlastIt(t *testing.T) {
	known, conn := catalogtest.Load(t, `
		CREATE SCHEMA early; CREATE TABLE alone (id serial PRIMARY KEY, at timestamptz DEFAULT now()); CREATE TABLE other (id int PRIMARY KEY);
		CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent); CREATE TABLE loose (id int);
		CREATE VIEW shown AS TABLE loose; CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM other; RETURN NEW; END'`)
	const alone, other, parent, child = "INSERT INTO alone DEFAULT VALUES", "SELECT * FROM other WHERE id = $1", "DELETE FROM parent", "INSERT INTO child VALUES (1)"
	statements, path, cache := []string{alone, other, parent, child, "TABLE shown"}, []string{"early", "public"}, analyze.NewCache(known)
	planOf := func(c *analyze.Cache, sql string) *analyze.Plan {
		found, err := c.Get(sql, path)
		require.NoError(t, err)
		return found[0].Plan
	}
	for _, step := range []struct {
		ddl  string
		kept []string
	}{
		{`ALTER TABLE loose ADD n int`, []string{alone, other, parent, child}},
		{`ALTER TABLE other ADD n int`, []string{alone, parent, child}},
		{`UPDATE pg_proc SET procost = 2 WHERE proname = 'now'; ALTER TABLE other ADD m int`, []string{alone, parent, child}},
		{`UPDATE pg_proc SET proisstrict = false WHERE proname = 'now'; ALTER TABLE other ADD k int`, []string{parent, child}},
		{`ALTER TABLE child ADD n int`, []string{alone, other}},
		{`ALTER SEQUENCE alone_id_seq CACHE 5`, nil},
		{`ALTER TABLE loose ADD FOREIGN KEY (id) REFERENCES other ON DELETE CASCADE`, []string{alone, parent, child}},
		{`CREATE TABLE early.other (id int)`, []string{alone, parent, child}},
		{`ALTER TABLE early.other RENAME TO alone`, []string{parent, child}},
		{`CREATE TRIGGER t BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION f()`, nil},
		{`ALTER TABLE loose ADD m int`, []string{alone, parent}},
		{`ALTER TABLE loose ADD k int; CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`, nil},
	} {
		for _, sql := range statements {
			planOf(cache, sql).PointMemo.Store(true)
		}
		var text []byte
		_, err := conn.Exec(t.Context(), step.ddl)
		require.NoError(t, err)
		require.NoError(t, conn.QueryRow(t.Context(), catalog.LoadSQL, "", known.Stamps()).Scan(&text))
		known, err = catalog.Decode(text, known)
		require.NoError(t, err)
		whole, err := catalog.Load(t.Context(), conn)
		require.NoError(t, err)
		require.True(t, reflect.DeepEqual(whole.Relations, known.Relations) && reflect.DeepEqual(whole.ForeignKeys, known.ForeignKeys), step.ddl)
		for _, key := range known.ForeignKeys {
			require.True(t, known.Keeps(key.Child) && known.Keeps(key.Parent) && slices.Contains(key.Parent.ReferencedBy, key), step.ddl)
		}

		cache = cache.Next(known)
		var kept []string
		for _, sql := range statements {
			plan := *planOf(cache, sql)
			if plan.PointMemo.Load() != nil {
				kept, plan.PointMemo = append(kept, sql), analyze.Plan{}.PointMemo
			}
			fresh := planOf(analyze.NewCache(known), sql)
			assert.True(t, reflect.DeepEqual(fresh, &plan) && slices.Equal(fresh.Reads, plan.Reads) && slices.Equal(fresh.Writes, plan.Writes), "%s after %s", sql, step.ddl)
		}
		assert.Equal(t, step.kept, kept, step.ddl)
	}
}
