package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/store/catalogedit"
	"cleave/internal/testkit/pgtest"
)

// A store of an earlier release may have objects that call the functions, and privileges on them.
func TestGuardsTakeThePlaceOfTheOriginals(t *testing.T) {
	conn := pgtest.Connect(t, pgtest.Start(t).DSN)
	_, err := conn.Exec(t.Context(), `CREATE ROLE warden;
		CREATE VIEW public.v AS SELECT pg_cancel_backend(1), pg_terminate_backend(1);
		CREATE FUNCTION public.f() RETURNS boolean RETURN pg_terminate_backend(1, timeout => 5);
		REVOKE ALL ON FUNCTION pg_terminate_backend FROM PUBLIC; GRANT ALL ON FUNCTION pg_terminate_backend TO warden;
		CREATE FUNCTION public.refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no DDL'; END $$;
		CREATE EVENT TRIGGER refuse ON ddl_command_start EXECUTE FUNCTION public.refuse(); ALTER EVENT TRIGGER refuse ENABLE ALWAYS`)
	require.NoError(t, err)
	describe := func() (text string) {
		require.NoError(t, conn.QueryRow(t.Context(), `SELECT concat(pg_get_viewdef('public.v'), pg_get_functiondef('public.f'::regproc),
			(SELECT array_agg(t) FROM pg_event_trigger t), ARRAY(SELECT pg_describe_object(classid, objid, 0) FROM pg_shdepend WHERE refobjid = 'warden'::regrole),
			ARRAY(SELECT (proacl, pg_get_function_arguments(oid), obj_description(oid)) FROM pg_proc
				WHERE oid IN (to_regproc('pg_cancel_backend'), to_regproc('pg_terminate_backend')) ORDER BY proname))`).Scan(&text))
		return text
	}
	before := describe()
	for range 2 {
		_, err = conn.Exec(t.Context(), catalogedit.GuardSignals)
		require.NoError(t, err)
		require.Equal(t, before, describe())
	}
	_, err = conn.Exec(t.Context(), `TABLE public.v; SELECT public.f(); DO $$ BEGIN
		ASSERT (SELECT prosqlbody IS NOT NULL FROM pg_proc WHERE oid = 'pg_cancel_backend'::regproc); END $$`)
	require.NoError(t, err)

	_, err = conn.Exec(t.Context(), `SET ROLE pg_read_all_data`) // which may use every schema
	require.NoError(t, err)
	for _, call := range []string{"pg_terminate_backend(0)", "pg_toast.pg_terminate_backend(0)", "pg_toast.pg_terminate_backend('0', 0)"} {
		_, err = conn.Exec(t.Context(), `SELECT `+call)
		require.Error(t, err, call)
	}
}
