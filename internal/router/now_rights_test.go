package router_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/pgtest"
)

// The stores define again, as a superuser, whatever reads the time. That must run none of the application's code.
func TestSharingTheTimeRunsNoCodeAsSuperuser(t *testing.T) {
	c := compare(t, plainSchema+`CREATE ROLE tenant; GRANT CREATE ON SCHEMA public TO tenant`)
	c.ok(`SET ROLE tenant`, `CREATE FUNCTION as_tenant() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			ASSERT current_user = 'tenant', 'runs as ' || current_user; RETURN true; END $$`,
		`CREATE DOMAIN guarded AS int CHECK (public.as_tenant())`, `CREATE TYPE pair AS (x guarded, y int)`, `CREATE TYPE plain AS (x int, y int)`)

	definitions := func(now string) (harmless, checked []string) {
		spell := func(all ...string) []string {
			for i := range all {
				all[i] = strings.NewReplacer("@", now, "#", now[:3]).Replace(all[i])
			}
			return all
		}
		return spell(`CREATE TABLE checked_# (at timestamptz CHECK (public.as_tenant() AND at <= @))`,
				`ALTER TABLE checked_# ADD CONSTRAINT later CHECK (at > @ - interval '1 day') NOT VALID`,
				`CREATE VIEW harmless_# AS SELECT @, '(1,2)'::plain, '1'::guarded, ARRAY[1]::guarded[], NULL::pair`),
			spell(`CREATE VIEW v AS SELECT @, '{1}'::guarded[]`,
				`CREATE TABLE t (v text DEFAULT @::text || ('(1,2)'::pair).y)`,
				`CREATE FUNCTION f(p pair[] DEFAULT '{"(1,2)"}') RETURNS timestamptz LANGUAGE sql AS 'SELECT @'`)
	}
	harmless, checked := definitions("CURRENT_TIMESTAMP")
	c.ok(harmless...)
	for _, sql := range checked {
		require.Equal(t, sqlstate.Unsupported, c.routedCode(sql), sql)
	}
	harmless, checked = definitions("now()") // which are not defined again
	c.ok(slices.Concat(harmless, checked)...)
	c.Run("reconcile")

	t.Run("a role that may insert some columns gets the time in the others", func(*testing.T) {
		c.ok(`RESET ROLE`, `ALTER TABLE a_log ADD at timestamptz DEFAULT now(); ALTER TABLE b_log ADD at timestamptz, ALTER at SET DEFAULT now();
			GRANT SELECT, INSERT (id) ON a_log, b_log TO tenant`)
		for _, now := range []string{"now()", "CURRENT_TIMESTAMP"} {
			c.ok(`RESET ROLE`, `DELETE FROM a_log; DELETE FROM b_log`, `ALTER TABLE a_log ALTER at SET DEFAULT `+now, `ALTER TABLE b_log ALTER at SET DEFAULT `+now,
				`SET ROLE tenant`,
				`BEGIN`, `INSERT INTO a_log (id) VALUES (1)`, `INSERT INTO b_log (id) VALUES (1)`, `COMMIT`,
				`BEGIN`, `INSERT INTO b_log (id) VALUES (2)`, `INSERT INTO a_log (id) VALUES (2)`, `COMMIT`,
				`SELECT id, a.at = b.at FROM a_log a JOIN b_log b USING (id) ORDER BY 1`)
		}
	})
}

// Unless a search_path names the temporary schema, that comes first for relations and types.
func TestTemporaryObjectsCannotStandInForTheCatalog(t *testing.T) {
	c := compare(t, plainSchema+`CREATE ROLE tenant; GRANT CREATE ON SCHEMA public TO tenant`)
	c.ok(`SET ROLE tenant`, `CREATE FUNCTION as_tenant() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			ASSERT current_user = 'tenant', 'runs as ' || current_user; RETURN true; END $$`,
		`CREATE TEMP VIEW pg_sequence AS SELECT * FROM pg_catalog.pg_sequence WHERE public.as_tenant()`,
		`CREATE TABLE fresh (n int)`)
	var lax *string
	require.NoError(t, pgtest.Connect(t, c.StoreDSN("b")).QueryRow(t.Context(), `SELECT string_agg(proname, ' ') FROM pg_proc, unnest(proconfig) setting
		WHERE pronamespace = 'cleave'::regnamespace AND setting ~ '^search_path=' AND setting !~ 'pg_temp$'`).Scan(&lax))
	require.Nil(t, lax)
}

// A function whose arguments fit exactly wins over a built-in one that takes any type, wherever it is on the path.
func TestCleavesOwnConnectionsCallNoFunctionOfTheApplication(t *testing.T) {
	c := compare(t, plainSchema+`ALTER TABLE b_log ADD at timestamptz DEFAULT CURRENT_TIMESTAMP; CREATE ROLE tenant; GRANT CREATE ON SCHEMA public TO tenant`)
	c.ok(`SET ROLE tenant`, `CREATE FUNCTION json_object_agg(name, text) RETURNS json LANGUAGE plpgsql AS $$ BEGIN
			RAISE 'runs as %', current_user; END $$`,
		`RESET ROLE`, `BEGIN`, `INSERT INTO a_log VALUES (1)`, `INSERT INTO b_log (id) VALUES (1)`, `COMMIT`)
}
