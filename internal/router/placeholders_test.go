package router_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// Group far has moved for good, and group roaming is reversible. Every other table is in the first store.
func TestNoPlaceholderIsTakenForItsTable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}})
	routed, plain := c.Connect(0).PgConn(), pgtest.Connect(t, pgtest.Start(t).DSN+"&timezone=UTC").PgConn()
	schema, err := os.ReadFile("testdata/placeholders_schema.sql")
	require.NoError(t, err)
	mustRun(t, routed, string(schema))
	mustRun(t, plain, string(schema))

	t.Run("before a split", func(t *testing.T) {
		play(t, routed, plain, "unsplit.sql")
		assert.Empty(t, mustRun(t, c.Connect(0).PgConn(), `SELECT current_setting('shop.tenant', true)`)[0][0])
	})

	for _, group := range []string{"far", "roaming"} {
		c.Run("group", "create", group, "--owner", "team", "--tables", group+"*")
		c.Run("move", group, "--to", "other")
		c.Run("flip", group)
	}
	c.Run("finish", "far", "--yes")
	for _, script := range []string{"placeholders.sql", "hidden_ddl.sql", "temp_functions.sql"} {
		t.Run(script, func(t *testing.T) { play(t, routed, plain, script) })
	}
	c.Run("reconcile") // the stores' schemas agree

	t.Run("sequences by parameter", func(t *testing.T) {
		for _, sql := range []string{`SELECT nextval($1)`, `SELECT setval($1::regclass, 900)`, `SELECT nextval($1::text), $1::text`} {
			name := [][]byte{[]byte("far_id_seq")}
			want, got := plain.ExecParams(t.Context(), sql, name, nil, nil, nil).Read(), routed.ExecParams(t.Context(), sql, name, nil, nil, nil).Read()
			require.NoError(t, got.Err, sql)
			assert.Equal(t, want.Rows, got.Rows, sql)
		}
	})

	t.Run("no handler outlives a refusal", func(t *testing.T) {
		for handler, code := range map[string]string{"OTHERS": "P0004", "SQLSTATE 'CL001'": "P0004", "OTHERS OR assert_failure": "57P01"} {
			block := `DO $$ BEGIN EXECUTE 'DELETE FROM far'; EXCEPTION WHEN ` + handler + ` THEN INSERT INTO near (code) VALUES ('caught'); END $$`
			_, err := pgtest.Connect(t, c.StoreDSN("shared")).Exec(t.Context(), block)
			assert.Equal(t, code, sqlstate.Of(err), block)
			assert.Contains(t, transcript(t.Context(), c.Connect(0).PgConn(), block), "error 0A000", block)
		}
		assert.Empty(t, mustRun(t, routed, `SELECT FROM near WHERE code = 'caught'`))
	})

	t.Run("a table's owner cannot get round a key without a router", func(t *testing.T) {
		mustRun(t, routed, `
			CREATE TABLE bin (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE bin_1 PARTITION OF bin FOR VALUES IN (1);
			CREATE TABLE box (far int REFERENCES far) PARTITION BY LIST (far); CREATE TABLE box_0 (far int);
			INSERT INTO bin VALUES (1); INSERT INTO box_0 VALUES (0);
			ALTER TABLE far ADD bin int; UPDATE far SET bin = 1; ALTER TABLE far ADD FOREIGN KEY (bin) REFERENCES bin;
			ALTER TABLE bin OWNER TO maker; ALTER TABLE bin_1 OWNER TO maker; ALTER TABLE box OWNER TO maker; ALTER TABLE box_0 OWNER TO maker`)
		direct := pgtest.Connect(t, c.StoreDSN("shared")).PgConn()
		for sql, code := range map[string]string{
			`DELETE FROM bin`: "55000",
			`SET cleave.catalog = 999999; DELETE FROM bin`:                         "55000",
			`ALTER TABLE bin DISABLE TRIGGER USER; DELETE FROM bin`:                "55000",
			`DO $$ BEGIN DELETE FROM bin; EXCEPTION WHEN OTHERS THEN NULL; END $$`: "P0004",
			`ALTER TABLE bin DETACH PARTITION bin_1`:                               sqlstate.StaleEpoch,
			`ALTER TABLE box ATTACH PARTITION box_0 FOR VALUES IN (0)`:             sqlstate.StaleEpoch,
			`TRUNCATE bin_1`:   sqlstate.Unsupported,
			`DROP TABLE bin_1`: "2BP01",
		} {
			assert.Contains(t, transcript(t.Context(), direct, `SET LOCAL ROLE maker; `+sql), "error "+code, sql)
		}
	})

	t.Run("check names what would be refused", func(t *testing.T) {
		mustRun(t, routed, `
			CREATE TABLE crate (id int PRIMARY KEY); CREATE TABLE label (crate int REFERENCES crate ON DELETE CASCADE);
			CREATE TRIGGER direct BEFORE DELETE ON label FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION pass();
			CREATE PROCEDURE upkeep() LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'DROP TABLE crate'; COMMIT; END $$;
			CREATE FUNCTION count_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM public.label; END $$;
			CREATE TEMP TABLE heir () INHERITS (label)`)
		c.Run("group", "create", "label", "--owner", "team", "--tables", "label")
		out, err := c.Try("check", "label", "--to", "other", "--json")
		require.Error(t, err)
		for _, cause := range []string{"pg_trigger_depth", "upkeep", "count_ddl", "temporary table inherits"} {
			assert.Contains(t, out, cause)
		}
	})
}

func TestPostGISWorksInEveryStore(t *testing.T) {
	t.Parallel()
	plain := pgtest.Connect(t, pgtest.Start(t).DSN+"&timezone=UTC").PgConn()
	if len(mustRun(t, plain, `SELECT FROM pg_available_extensions WHERE name = 'postgis'`)) == 0 {
		pgtest.Lacks(t, "PostGIS is not installed")
	}
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}})
	routed := c.Connect(0).PgConn()
	const schema = `CREATE EXTENSION postgis; CREATE TABLE stops (id int PRIMARY KEY, at geometry(Point, 4326));
		INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900001, '+proj=utm +zone=32 +datum=WGS84')`
	mustRun(t, routed, schema)
	mustRun(t, plain, schema)
	c.Run("group", "create", "stops", "--owner", "team", "--tables", "stops")
	c.Run("move", "stops", "--to", "other")
	c.Run("flip", "stops")
	play(t, routed, plain, "postgis.sql")
	_, err := pgtest.Connect(t, c.StoreDSN("other")).Exec(t.Context(), `DELETE FROM spatial_ref_sys`)
	assert.Equal(t, sqlstate.Unsupported, sqlstate.Of(err))
}
