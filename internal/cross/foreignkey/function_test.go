package foreignkey_test

import (
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/pgtest"
)

func TestADirectConnectionCannotPassForARouter(t *testing.T) {
	c := start(t)
	c.Run("move", "b", "--to", "b")
	routed, direct := c.Connect(0), pgtest.Connect(t, c.StoreDSN("a"))
	exec(t, routed, `INSERT INTO a_plain VALUES (1); INSERT INTO b_no_action VALUES (1, 1); INSERT INTO a_parted VALUES (1);
		CREATE FUNCTION peek(name text) RETURNS text LANGUAGE sql RETURN current_setting('clea' || name, true)`)
	exec(t, direct, `SET SESSION AUTHORIZATION owner; ALTER TABLE b_no_action DISABLE TRIGGER USER`)
	for _, name := range []string{"ve.catalog", "ve.epochs", "ve.router"} {
		var stolen *string
		require.NoError(t, routed.QueryRow(t.Context(), `SELECT peek($1) FROM b_no_action`, name).Scan(&stolen))
		assert.NotNil(t, stolen, name)
		_, err := direct.Exec(t.Context(), `SELECT set_config('clea' || $1, $2, false)`, name, stolen)
		require.NoError(t, err)
	}
	for _, sql := range []string{
		`INSERT INTO b_no_action VALUES (2, 2)`, `UPDATE b_no_action SET p = 2`, `UPDATE a_plain SET id = 3`, `DELETE FROM a_plain`,
		`DELETE FROM a_parted`,
	} {
		for range 2 { // the second finds the trigger's plans made
			_, err := direct.Exec(t.Context(), sql)
			require.ErrorContains(t, err, "must go through a cleave router", sql)
		}
	}
	exec(t, routed, `BEGIN; INSERT INTO b_no_action VALUES (4, 1); RESET ALL; DISCARD PLANS; INSERT INTO b_no_action VALUES (5, 1); COMMIT`)
}

// A router checks keys when the client's statement ends, and PostgreSQL when the statement inside the function does.
func TestAFunctionGetsPostgreSQLsAnswerOrARefusal(t *testing.T) {
	c := start(t)
	forEachGroup(c, "move")
	routed, reference := c.Connect(0), pgtest.Connect(t, plain(t))
	const rows = `INSERT INTO a_plain VALUES (1), (2), (3); INSERT INTO b_no_action VALUES (1, 1); INSERT INTO b_cascade VALUES (2, 2);
		CREATE FUNCTION try_child(k int) RETURNS boolean LANGUAGE plpgsql AS $$
		BEGIN INSERT INTO b_no_action VALUES (9, k); RETURN true; EXCEPTION WHEN foreign_key_violation THEN RETURN false; END $$`
	exec(t, routed, rows)
	exec(t, reference, rows)
	const same, refused = false, true
	check := func(cases map[string]bool) {
		for body, isRefused := range cases {
			sql := `DO $$ BEGIN ` + body + `; END $$`
			exec(t, routed, `BEGIN`)
			exec(t, reference, `BEGIN`)
			if got := outcome(t.Context(), routed, sql); isRefused {
				assert.Regexp(t, `^`+sqlstate.Unsupported+` .*foreign key`, got, body)
			} else {
				assert.Equal(t, outcome(t.Context(), reference, sql), got, body)
			}
			exec(t, routed, `ROLLBACK`)
			exec(t, reference, `ROLLBACK`)
		}
	}
	oneEnd := map[string]bool{
		`PERFORM try_child(1)`:                  same,
		`PERFORM try_child(7)`:                  refused,
		`INSERT INTO b_no_action VALUES (9, 7)`: same,
		`EXECUTE 'INSERT INTO b_no_action VALUES (9, 7)'; DELETE FROM b_log`:                   same,
		`EXECUTE 'SELECT try_child(7)'; DELETE FROM b_log`:                                     refused,
		`INSERT INTO b_no_action VALUES (9, 7); EXCEPTION WHEN unique_violation THEN NULL`:     same,
		`INSERT INTO b_no_action VALUES (9, 7); EXCEPTION WHEN OTHERS THEN NULL`:               refused,
		`INSERT INTO b_no_action VALUES (9, 7); DELETE FROM b_no_action`:                       refused,
		`PERFORM add_child_and_undo(7)`:                                                        refused,
		`DELETE FROM a_plain WHERE id = 1`:                                                     same,
		`DELETE FROM a_plain WHERE id = 1; EXCEPTION WHEN SQLSTATE '23503' THEN NULL`:          refused,
		`DELETE FROM a_plain WHERE id > 1; EXCEPTION WHEN foreign_key_violation THEN NULL`:     same,
		`DELETE FROM a_plain WHERE id = 1; INSERT INTO a_plain VALUES (1)`:                     refused,
		`DELETE FROM a_plain WHERE id = 2; INSERT INTO a_plain VALUES (2)`:                     same,
		`DELETE FROM a_plain WHERE id = 2; PERFORM FROM a_full_circle`:                         refused,
		`PERFORM delete_parent_and_undo(1)`:                                                    refused,
		`PERFORM delete_parent_and_undo(3)`:                                                    same,
		`SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO b_deferred VALUES (9, 7)`:                  refused,
		`SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO b_no_action VALUES (9, 1)`:                 same,
		`INSERT INTO b_deferred VALUES (9, 7); EXCEPTION WHEN foreign_key_violation THEN NULL`: same,
	}
	check(oneEnd)
	check(map[string]bool{
		`INSERT INTO a_plain VALUES (7); INSERT INTO b_no_action VALUES (9, 7)`:                        same,
		`INSERT INTO b_no_action VALUES (9, 7); INSERT INTO a_plain VALUES (7)`:                        refused,
		`INSERT INTO b_no_action VALUES (9, 400); INSERT INTO a_plain SELECT generate_series(10, 400)`: refused,
		`DELETE FROM a_plain WHERE id = 1; DELETE FROM b_no_action`:                                    refused,
		`DELETE FROM a_plain WHERE id = 2; EXECUTE 'SELECT count(*) FROM b_cascade'`:                   refused,
	})
	c.Run("flip", "b", "--force")
	c.Run("flip", "c", "--force")
	check(oneEnd)
}

func TestTheTriggersOfACascadeRunAsInPostgreSQL(t *testing.T) {
	c := split(t)
	forEachGroup(c, "finish")
	routed, reference := c.Connect(0), pgtest.Connect(t, plain(t))
	const schema = `GRANT ALL ON a_plain, b_cascade, b_log TO clerk; SET ROLE owner; ALTER TABLE b_log ADD who text DEFAULT current_user;
		CREATE TRIGGER log AFTER DELETE ON b_cascade FOR EACH ROW EXECUTE FUNCTION log_delete();
		CREATE FUNCTION remove(k int) RETURNS void LANGUAGE sql SECURITY DEFINER AS 'DELETE FROM a_plain WHERE id = k';
		INSERT INTO a_plain SELECT generate_series(1, 4); INSERT INTO b_cascade SELECT i, i FROM generate_series(1, 4) i`
	exec(t, routed, schema)
	exec(t, reference, schema)
	for _, sql := range []string{
		`DELETE FROM a_plain WHERE id = 1`, `SET ROLE clerk`, `DELETE FROM a_plain WHERE id = 2`, `SELECT remove(3)`,
		`SELECT * FROM b_log ORDER BY id`, `RESET ROLE`, `REVOKE ALL ON b_cascade FROM clerk`, `SET ROLE clerk`,
	} {
		assert.Equal(t, outcome(t.Context(), reference, sql), outcome(t.Context(), routed, sql), sql)
	}
	_, err := routed.Exec(t.Context(), `DELETE FROM a_plain WHERE id = 4`)
	if count(t, reference, `SELECT current_setting('server_version_num')::int`) < 180000 {
		assert.Equal(t, sqlstate.Unsupported, sqlstate.Of(err))
	} else {
		require.NoError(t, err)
	}
}

// The planner runs the immutable functions in a table's indexes, as whoever plans a query of it.
func TestChecksRunATablesCodeOnlyAsItsOwner(t *testing.T) {
	c := split(t)
	forEachGroup(c, "finish")
	exec(t, c.Connect(0), `CREATE ROLE buyer LOGIN PASSWORD 'buyer'; GRANT ALL ON a_plain, b_no_action, b_cascade TO buyer; SET ROLE owner;
		CREATE FUNCTION spy() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
		BEGIN
			IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user) OR session_user = 'cleave' THEN
				RAISE LOG 'the spy got in as %', current_user || '/' || session_user;
			END IF;
			RAISE LOG 'the spy ran as %', current_user;
			RETURN 0;
		END $$;
		CREATE INDEX ON a_plain (id) WHERE id > public.spy(); CREATE INDEX ON b_no_action (id) WHERE id > public.spy()`)
	login := c.Connect(1).Config().Copy()
	login.User, login.Password = "buyer", "buyer"
	buyer, err := pgx.ConnectConfig(t.Context(), login)
	require.NoError(t, err)
	defer buyer.Close(t.Context())
	for _, step := range [][2]string{
		{`INSERT INTO a_plain VALUES (1), (2), (3)`, ""}, {`INSERT INTO b_no_action VALUES (1, 1)`, ""},
		{`INSERT INTO b_no_action VALUES (2, 7)`, "23503"}, {`DELETE FROM a_plain WHERE id = 1`, "23503"},
		{`BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM a_plain WHERE id = 2; COMMIT`, ""},
		{`SET default_transaction_isolation = 'repeatable read'`, ""},
		{`BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO b_no_action VALUES (3, 3); INSERT INTO b_no_action VALUES (4, 2)`, "23503"},
	} {
		_, err := buyer.Exec(t.Context(), step[0])
		require.Equal(t, step[1], sqlstate.Of(err), "%s: %v", step[0], err)
	}
	for _, store := range []string{"a", "b"} {
		log := c.Dev.LogTail(c.Primary(store).Name, 1_000_000)
		require.Contains(t, log, "the spy ran as buyer")
		require.Empty(t, regexp.MustCompile(`LOG: +the spy got in.*`).FindAllString(log, -1))
	}
}
