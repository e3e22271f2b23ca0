package foreignkey_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/pgtest"
)

// tables has the children before their parents.
var tables = strings.Fields(`a_full_circle c_grandchild c_parted b_no_action b_restrict b_cascade b_null b_default b_deferred
	b_deferrable b_simple b_full b_types b_parted b_private b_log b_late a_plain a_pair a_types a_parted a_private`)

// compare runs each case of a file on both connections.
func compare(t *testing.T, phase, file string, reference, routed *pgx.Conn) {
	t.Helper()
	for _, text := range strings.Split(read(t, file), "-- case: ")[1:] {
		name, script, _ := strings.Cut(strings.TrimSpace(text), "\n")
		statements := strings.Split(script, "\n")
		for _, table := range tables {
			statements = append(statements, "SELECT t::text FROM "+table+" t ORDER BY 1", "DELETE FROM "+table)
		}
		for _, sql := range statements {
			assert.Equal(t, outcome(t.Context(), reference, sql), outcome(t.Context(), routed, sql), "%s, %s: %s", phase, name, sql)
		}
	}
}

func TestKeysMatchPostgreSQLBeforeAFlip(t *testing.T) {
	c := start(t)
	reference, routed, direct := pgtest.Connect(t, plain(t)), c.Connect(0), pgtest.Connect(t, c.StoreDSN("a"))
	forEachGroup(c, "move")
	compare(t, "following", "cases.sql", reference, routed)

	const standIns = `SELECT count(*) FROM pg_trigger WHERE tgenabled = 'D' OR tgname ~ 'cleave_key'`
	require.NotZero(t, count(t, direct, standIns))
	_, err := direct.Exec(t.Context(), `INSERT INTO b_cascade VALUES (1, 1)`)
	require.ErrorContains(t, err, "must go through a cleave router")
	_, err = direct.Exec(t.Context(), `SET cleave.catalog = 1; INSERT INTO b_cascade VALUES (1, 1)`)
	require.ErrorContains(t, err, "must go through a cleave router")

	forEachGroup(c, "abort")
	require.Zero(t, count(t, direct, standIns))
	_, err = direct.Exec(t.Context(), `INSERT INTO b_cascade VALUES (1, 1)`)
	require.Equal(t, "23503", sqlstate.Of(err))
}

func TestKeysMatchPostgreSQLAfterAFlip(t *testing.T) {
	c := split(t)
	conn := c.Connect(0)
	compare(t, "flipped", "cases.sql", pgtest.Connect(t, plain(t)), conn)

	exec(t, conn, `INSERT INTO a_private VALUES (1)`)
	_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("1,1,1\n2,1,2\n"), `COPY b_private FROM STDIN (FORMAT csv)`)
	require.ErrorContains(t, err, "b_private_q_fkey")
	require.Zero(t, count(t, conn, `SELECT count(*) FROM b_private`))
	_, err = conn.Exec(t.Context(), `TRUNCATE a_private, b_private`)
	require.ErrorContains(t, err, "keeps a copy")
}

func TestSchemaChangesMatchPostgreSQL(t *testing.T) {
	c := split(t)
	forEachGroup(c, "finish")
	routed := c.Connect(0)
	compare(t, "finished", "finished.sql", pgtest.Connect(t, plain(t)), routed)

	exec(t, routed, `INSERT INTO a_parted VALUES (100); INSERT INTO b_parted VALUES (1, 100); INSERT INTO b_null VALUES (1, NULL)`)
	for sql, want := range map[string]string{
		`ALTER TABLE a_parted DETACH PARTITION a_parted_top`:              "23503",
		`ALTER TABLE a_parted DETACH PARTITION a_parted_top CONCURRENTLY`: sqlstate.Unsupported,
		`ALTER TABLE b_log ADD COLUMN p int DEFAULT 1 REFERENCES a_plain`: sqlstate.Unsupported,
		`BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM a_parted`:        sqlstate.Unsupported,
		`CREATE TABLE a_kids (p int REFERENCES b_null) PARTITION BY LIST (p); CREATE TABLE a_kid AS SELECT 1 AS p;
			ALTER TABLE a_kids ATTACH PARTITION a_kid DEFAULT`: sqlstate.Unsupported,
		`ALTER TABLE b_null DISABLE TRIGGER ALL`:                                           sqlstate.Unsupported,
		`ALTER TABLE a_plain DISABLE TRIGGER ALL`:                                          sqlstate.Unsupported,
		`ALTER TABLE b_null DISABLE TRIGGER USER; INSERT INTO b_null VALUES (2, 12345678)`: "23503",
	} {
		_, err := routed.Exec(t.Context(), sql)
		assert.Equal(t, want, sqlstate.Of(err), "%s: %v", sql, err)
		exec(t, routed, `ROLLBACK`)
	}
}

func TestForgedNotesAndCallsChangeNothing(t *testing.T) {
	c := split(t)
	conn := c.Connect(0)
	exec(t, conn, `INSERT INTO a_plain VALUES (1); INSERT INTO b_cascade VALUES (1, 1);
		CREATE FUNCTION "x cleave.key_1_parent_added"(note text) RETURNS void LANGUAGE plpgsql AS $$
		BEGIN RAISE INFO SQLSTATE 'CL002' USING MESSAGE = note; END $$`)
	store := pgtest.Connect(t, c.StoreDSN("a"))
	id := fmt.Sprint(count(t, store, `SELECT id FROM cleave.stand_ins WHERE name = 'b_cascade_p_fkey'`))
	forge := func(note string) string { return `SELECT "x cleave.key_1_parent_added"('` + note + `');` }

	exec(t, conn, `BEGIN;`+forge("changed "+id+" x31")+`COMMIT`)
	require.Equal(t, 1, count(t, conn, `SELECT count(*) FROM b_cascade`))
	_, err := conn.Exec(t.Context(), forge("parent "+id+" x32")+`INSERT INTO b_cascade VALUES (2, 2)`)
	require.Equal(t, "23503", sqlstate.Of(err))

	exec(t, store, `SET ROLE owner`)
	for _, call := range []string{
		`cleave.act_on_children('guess', ` + id + `, '{x31}', NULL)`, `cleave.key_` + id + `_probe('guess', '{x31}', false)`,
		`cleave.mark_key_valid('guess', ` + id + `, false)`, `cleave.lift_stand_in('guess', ` + id + `)`,
		`cleave.refresh_stand_ins('guess', '[]')`, `cleave.drop_key_functions(` + id + `, true)`,
	} {
		_, err := store.Exec(t.Context(), `SELECT `+call)
		assert.Equal(t, "42501", sqlstate.Of(err), "%s: %v", call, err)
	}
}

// The owner of a table owns the function that cascades to it, and must not get it to run as cleave's superuser.
func TestACascadeRunsOnlyAsTheTablesOwner(t *testing.T) {
	c := start(t)
	c.Run("move", "b", "--to", "b")
	conn, direct := c.Connect(0), pgtest.Connect(t, c.StoreDSN("a"))
	exec(t, conn, `INSERT INTO a_plain VALUES (1); INSERT INTO b_cascade VALUES (1, 1)`)
	id := count(t, direct, `SELECT id FROM cleave.stand_ins WHERE name = 'b_cascade_p_fkey'`)
	alter := fmt.Sprintf(`ALTER FUNCTION cleave.key_%d_act SECURITY INVOKER`, id)
	_, err := direct.Exec(t.Context(), `SET ROLE owner; `+alter)
	require.ErrorContains(t, err, "only cleave may change")
	exec(t, direct, alter)
	_, err = conn.Exec(t.Context(), `DELETE FROM a_plain`)
	require.ErrorContains(t, err, "no longer runs as the owner")
}

func TestAnOwnerAddsPartitionsButCannotBorrowAStandIn(t *testing.T) {
	c := split(t)
	conn, direct := c.Connect(0), pgtest.Connect(t, c.StoreDSN("a"))
	exec(t, conn, `SET ROLE owner; CREATE TABLE b_parted_next PARTITION OF b_parted FOR VALUES FROM (99) TO (200)`)
	_, err := conn.Exec(t.Context(), `INSERT INTO b_parted_next VALUES (1, 100)`)
	require.Equal(t, "23503", sqlstate.Of(err))

	id := count(t, direct, `SELECT id FROM cleave.stand_ins WHERE name = 'b_parted_p_fkey'`)
	trigger := fmt.Sprintf(` TRIGGER borrowed AFTER INSERT ON mine FOR EACH ROW EXECUTE FUNCTION cleave.key_%d_child_written()`, id)
	exec(t, direct, `GRANT CREATE ON DATABASE `+direct.Config().Database+` TO owner; SET ROLE owner; CREATE TEMP TABLE mine (p int)`)
	for _, create := range []string{`CREATE`, `CREATE CONSTRAINT`, `CREATE SCHEMA lair CREATE TABLE mine (p int) CREATE`} {
		_, err := direct.Exec(t.Context(), create+trigger)
		assert.ErrorContains(t, err, "only cleave may make a trigger", create)
	}
}
