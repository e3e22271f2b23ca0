package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/sqlstate"
)

// The stores define again, as a superuser, whatever reads the time. That must run none of the application's code.
func TestSharingTheTimeRunsNoCodeAsSuperuser(t *testing.T) {
	c := compare(t, plainSchema+`CREATE ROLE tenant; GRANT CREATE ON SCHEMA public TO tenant`)
	c.ok(`SET ROLE tenant`, `CREATE FUNCTION as_tenant() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			ASSERT current_user = 'tenant', 'runs as ' || current_user; RETURN true; END $$`,
		`CREATE DOMAIN guarded AS int CHECK (public.as_tenant())`, `CREATE TYPE pair AS (x guarded, y int)`, `CREATE TYPE plain AS (x int, y int)`)

	c.ok(`CREATE TABLE checked (at timestamptz CHECK (public.as_tenant() AND at <= now()))`,
		`ALTER TABLE checked ADD CONSTRAINT later CHECK (at > now() - interval '1 day') NOT VALID`,
		`CREATE VIEW harmless AS SELECT now(), '(1,2)'::plain, '1'::guarded, ARRAY[1]::guarded[], NULL::pair`)
	for _, sql := range []string{
		`CREATE VIEW v AS SELECT now(), '{1}'::guarded[]`,
		`CREATE TABLE t (v text DEFAULT now()::text || ('(1,2)'::pair).y)`,
		`CREATE FUNCTION f(p pair[] DEFAULT '{"(1,2)"}') RETURNS timestamptz LANGUAGE sql AS 'SELECT now()'`,
	} {
		require.Equal(t, sqlstate.Unsupported, c.routedCode(sql), sql)
	}
	c.Run("reconcile")
}
