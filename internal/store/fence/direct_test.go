package fence_test

import (
	"encoding/json"
	osexec "os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/pgbin"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/testkit/pgtest"
)

func (s side) dump(options ...string) (string, error) {
	bin, err := pgbin.Find("")
	require.NoError(s.t, err)
	out, err := osexec.CommandContext(s.t.Context(), filepath.Join(string(bin), "pg_dump"), append(options, s.dsn)...).CombinedOutput()
	return string(out), err
}

func TestPgDumpRefusesTablesThatTheStoreDoesNotOwn(t *testing.T) {
	source, target := pair(t)
	exec(t, source.db, `INSERT INTO customers VALUES (4242)`)
	out, err := source.dump()
	require.NoError(t, err, out)
	require.NotContains(t, out, "FROM pg_transform", "the dump must restore")

	flip(source, target)
	for _, options := range [][]string{{}, {"--data-only"}, {"--table=orders"}, {"--table=events_1"}, {"--exclude-schema=cleave", "--inserts"}} {
		out, err := source.dump(options...)
		require.Error(t, err, "%v", options)
		assert.Regexp(t, `^pg_dump: error: .*use cleave backup`, out)
	}
	out, err = source.dump("--table=customers")
	require.NoError(t, err, out)
	require.Contains(t, out, "4242")
	_, err = target.dump("--table=customers")
	require.Error(t, err)
}

func TestAnOpenTransactionCannotReadAnOldCopy(t *testing.T) {
	source, target := pair(t)
	cached := source.app(`PREPARE cached AS TABLE orders`, `BEGIN`, `EXECUTE cached`)
	cursor := source.app(`BEGIN`, `DECLARE c CURSOR FOR TABLE events`)
	idle := source.app(`PREPARE cached AS TABLE orders`, `EXECUTE cached`)
	bystander := source.app(`BEGIN`, `TABLE customers`)
	attempt, record := source.raise()
	sequences, err := fence.HandOver(t.Context(), source.db, 1, attempt)
	require.NoError(t, err)
	require.NoError(t, fence.TakeOver(t.Context(), target.db, 1, record.Epoch, sequences)) // and the old copy is not yet retired
	for conn, sql := range map[*pgx.Conn]string{cached: `EXECUTE cached`, cursor: `FETCH c`} {
		_, err := conn.Exec(t.Context(), sql)
		require.Error(t, err, sql)
	}
	refused(t, idle, `EXECUTE cached`, `TABLE orders`)
	exec(t, bystander, `TABLE customers; COMMIT`)
}

// Routers send such a write with no read guard ahead of it.
func TestAWriteOfNoRowCannotReadAnOldCopy(t *testing.T) {
	source, _ := pair(t)
	const asRouter = `SET cleave.epochs = '1'; SELECT pg_advisory_lock_shared(1668052594, 1)` // or the hand-over would end it
	var conns []*pgx.Conn
	for _, write := range []string{`UPDATE orders SET note = '' WHERE false`, `DELETE FROM events WHERE day = 99`} {
		conns = append(conns, source.app(asRouter, `PREPARE cached AS `+write+`; EXECUTE cached; COMMIT`, `BEGIN`, `TABLE orders`, `TABLE events`))
	}
	attempt, _ := source.raise()
	_, err := fence.HandOver(t.Context(), source.db, 1, attempt)
	require.NoError(t, err)
	for _, conn := range conns {
		refused(t, conn, `EXECUTE cached`)
	}
}

func TestAProcedureThatCommitsCannotReadAFrozenCopy(t *testing.T) {
	source, _ := pair(t)
	var token string
	require.NoError(t, source.db.QueryRow(t.Context(), `SELECT key FROM cleave.meta`).Scan(&token))
	asRouter := `SELECT set_config('cleave.router', encode(sha256(convert_to(cleave.connection_name() || ' ` + token + `', 'UTF8')), 'hex'), false)`
	reader := source.app(asRouter)
	procedure := source.app(asRouter, `SET cleave.procedure = on`, `PREPARE cached AS TABLE orders`, `EXECUTE cached`)
	source.raise()
	exec(t, reader, `TABLE orders`)
	refused(t, procedure, `EXECUTE cached`, `TABLE orders`)
}

func TestSetvalOnAnOldCopyIsRefused(t *testing.T) {
	source, target := pair(t)
	setvals := []string{
		`SELECT setval('orders_id_seq', 500)`, `SELECT pg_catalog.setval('orders_id_seq', 500, false)`,
		`SELECT setval(pg_get_serial_sequence('orders', 'id'), (SELECT 500 + random())::int)`, `DO $$ DECLARE n int := setval('orders_id_seq', 500); BEGIN END $$`,
		`SET jit_above_cost = 0; SELECT setval(oid, 500) FROM pg_class WHERE relname = 'orders_id_seq'`,
	}
	early, superuser := source.app(`PREPARE cached AS SELECT setval('orders_id_seq', 7)`, `EXECUTE cached`), pgtest.Connect(t, source.dsn)
	refused(t, target.app(), setvals...)
	exec(t, early, strings.Join(setvals, "; ")+`; BEGIN; SELECT setval('orders_id_seq', 41)`)
	attempt, err := fence.Hold(t.Context(), source.db, 1, 1, "orders")
	require.NoError(t, err)
	require.ErrorIs(t, fence.Raise(t.Context(), source.db, 1, attempt, time.Millisecond), fence.ErrWriters)
	exec(t, early, `COMMIT`)
	_, err = fence.Reopen(t.Context(), source.db, 1)
	require.NoError(t, err)

	flip(source, target)
	refused(t, early, append(setvals, `EXECUTE cached`)...)
	refused(t, superuser, setvals...)
	require.EqualValues(t, 42, number(t, target.app(), `SELECT nextval('orders_id_seq')`))
	exec(t, early, `SELECT setval('customers_id_seq', 9); CREATE TEMP SEQUENCE own; SELECT setval('own', 9), setval(NULL, 9)`)
	exec(t, superuser, `REVOKE EXECUTE ON FUNCTION setval(regclass, bigint, boolean) FROM PUBLIC`)
	for _, name := range []string{"setval", "cleave_setval"} {
		_, err = early.Exec(t.Context(), `SELECT `+name+`('customers_id_seq', 9, true)`)
		require.Equal(t, "42501", sqlstate.Of(err), name)
	}
	exec(t, early, `SELECT setval('customers_id_seq', 9)`)
	out, err := source.dump("--exclude-schema=cleave", "--exclude-table=orders*", "--exclude-table=events*")
	require.NoError(t, err, out)
	require.NotContains(t, out, "cleave_se")

	exec(t, superuser, `GRANT EXECUTE ON FUNCTION setval(regclass, bigint, boolean) TO app`)
	exec(t, early, `SELECT setval('customers_id_seq', 9, true)`)

	// It outlives cleave's schema, and can be taken off.
	exec(t, superuser, `BEGIN; DROP SCHEMA cleave CASCADE; SELECT setval('customers_id_seq', 10); ROLLBACK; SELECT cleave.release_built_ins()`)
	require.EqualValues(t, 11, number(t, early, `SELECT setval('customers_id_seq', 11)`))
	require.Zero(t, number(t, superuser, `SELECT count(*) FROM pg_proc WHERE concat(proname, prosrc) ~ 'cleave_se' AND pronamespace = 'pg_catalog'::regnamespace`))
}

func TestNoDirectClientDrawsBehindTheFence(t *testing.T) {
	source, target := pair(t)
	const draw, body = `SELECT nextval('orders_id_seq')`, `SELECT count(*) FROM pg_proc WHERE proname = 'nextval' AND prosrc = 'nextval_oid'`
	idle := source.app(`PREPARE cached AS `+draw, `EXECUTE cached`)
	source.raise()
	refused(t, idle, `EXECUTE cached`, draw)
	exec(t, idle, `SELECT nextval('customers_id_seq')`)
	_, err := fence.Reopen(t.Context(), source.db, 1)
	require.NoError(t, err)
	require.NoError(t, fence.StandDown(t.Context(), source.db))
	require.EqualValues(t, 1, number(t, source.db, body))

	open := source.app(`BEGIN`, draw)
	flip(source, target)
	_, err = open.Exec(t.Context(), draw)
	require.Error(t, err)
	require.EqualValues(t, 3, number(t, target.app(), draw))
	require.NoError(t, fence.StandDown(t.Context(), source.db))
	require.EqualValues(t, 1, number(t, source.db, body))
}

func TestNoDirectClientDrawsAfterTheHandOver(t *testing.T) {
	const draw = `SELECT nextval('orders_id_seq')`
	handOver := func(t *testing.T, source side, db fence.DB) json.RawMessage {
		attempt, _ := source.raise()
		sequences, err := fence.HandOver(t.Context(), db, 1, attempt)
		require.NoError(t, err)
		return sequences
	}
	t.Run("one that connects only then", func(t *testing.T) {
		source, _ := pair(t)
		require.Eventually(t, func() bool { return number(t, source.db, `SELECT count(*) FROM cleave.direct_clients()`) == 0 }, 10*time.Second, 10*time.Millisecond)
		handOver(t, source, source.db)
		refused(t, source.app(), draw)
	})
	t.Run("one whose transaction is older than the fence", func(t *testing.T) {
		source, target := pair(t)
		open := source.app(`PREPARE cached AS `+draw, `EXECUTE cached`)
		exec(t, open, `BEGIN`)
		tx, err := source.db.Begin(t.Context())
		require.NoError(t, err)
		handOver(t, source, tx)
		require.NoError(t, tx.Rollback(t.Context()))
		record, err := fence.Reopen(t.Context(), source.db, 1)
		require.NoError(t, err)
		require.EqualValues(t, 2, number(t, source.db, draw), "a hand-over that fails leaves the sequence as it was")

		exec(t, open, `COMMIT; EXECUTE cached`)
		exec(t, open, `BEGIN`)
		sequences := handOver(t, source, source.db)
		_, err = open.Exec(t.Context(), `EXECUTE cached`)
		require.Error(t, err)
		require.NoError(t, fence.TakeOver(t.Context(), target.db, 1, record.Epoch, sequences))
		require.EqualValues(t, 4, number(t, target.app(), draw))
	})
}

func TestAProcedureFromBeforeTheFenceDrawsNothingAfterTheHandOver(t *testing.T) {
	source, _ := pair(t)
	const asRouter = `SELECT pg_advisory_lock_shared(1668052594, 1)`
	procedure := source.app(asRouter, `SELECT pg_advisory_lock_shared(1668050486, 0)`, `PREPARE cached AS SELECT nextval('orders_id_seq')`, `EXECUTE cached`)
	reader := source.app(asRouter)
	exec(t, procedure, `BEGIN`)
	exec(t, reader, `BEGIN; TABLE pg_sequences`)
	exec(t, source.db, `SELECT setval(seqrelid, seqmax - 1000) FROM pg_sequence WHERE seqrelid = 'public.orders_id_seq'::regclass`) // too near its end to do without the lock
	attempt, _ := source.raise()
	_, err := fence.HandOver(t.Context(), source.db, 1, attempt)
	require.Equal(t, sqlstate.LockNotAvailable, sqlstate.Of(err))

	exec(t, reader, `COMMIT`)
	_, err = fence.HandOver(t.Context(), source.db, 1, attempt)
	require.NoError(t, err)
	_, err = procedure.Exec(t.Context(), `EXECUTE cached`)
	require.Error(t, err)
}

func TestAHandOverUsesUpASequenceThatAnOpenTransactionHasRead(t *testing.T) {
	source, target := pair(t)
	const asRouter, draw = `SELECT pg_advisory_lock_shared(1668052594, 1)`, `SELECT nextval('public.orders_id_seq')`
	procedure := source.app(asRouter, `SELECT pg_advisory_lock_shared(1668050486, 0)`)
	source.app(asRouter, `BEGIN; TABLE pg_sequences`)
	for next := 1; next <= 2; next++ { // first uncalled, then called
		attempt, _ := source.raise()
		lost, err := source.db.Begin(t.Context())
		require.NoError(t, err)
		_, err = fence.HandOver(t.Context(), lost, 1, attempt)
		require.NoError(t, lost.Rollback(t.Context()))
		require.NoError(t, err)
		_, err = fence.Reopen(t.Context(), source.db, 1)
		require.NoError(t, err)
		require.EqualValues(t, next, number(t, source.db, draw), "after a hand-over that never committed")
	}
	require.Zero(t, number(t, source.db, `SELECT cleave.use_up_from(seq, last, called, bound)::int FROM cleave.recorded_sequences('{"public.orders_id_seq": [1, true]}')`),
		"someone has drawn since")
	record, err := fence.Read(t.Context(), source.db, 1)
	require.NoError(t, err)
	attempt, _ := source.raise()
	sequences, err := fence.HandOver(t.Context(), source.db, 1, attempt)
	require.NoError(t, err)
	_, err = procedure.Exec(t.Context(), `SELECT cleave_nextval('orders_id_seq')`)
	require.ErrorContains(t, err, "reached maximum value")
	require.NoError(t, fence.TakeOver(t.Context(), target.db, 1, record.Epoch, sequences))
	require.EqualValues(t, 3, number(t, target.app(), draw))
}

func TestAHandOverWaitsForIDsThatAClientIsSlowToTake(t *testing.T) {
	source, _ := pair(t)
	stream := source.app(`SELECT pg_advisory_lock_shared(1668052594, 1)`)
	stream.PgConn().Exec(t.Context(), `SELECT nextval('orders_id_seq'), repeat('x', 20000000), generate_series(1, 1000)`)
	require.Eventually(t, func() bool {
		return number(t, source.db, `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite' AND datname = current_database()`) == 1
	}, 10*time.Second, 10*time.Millisecond)
	attempt, _ := source.raise()
	_, err := fence.HandOver(t.Context(), source.db, 1, attempt)
	require.ErrorIs(t, err, fence.ErrLost)
	slow, err := fence.SlowWriters(t.Context(), source.db, 1, 0, true)
	require.NoError(t, err)
	require.Len(t, slow, 1)
	require.NoError(t, stream.PgConn().Conn().Close())
}

func TestATemporaryTableDoesNotKeepTheSealThatItCopies(t *testing.T) {
	_, target := pair(t)
	app := target.app(`CREATE TEMP TABLE staging (LIKE orders INCLUDING ALL)`, `INSERT INTO staging VALUES (1)`)
	require.EqualValues(t, 1, number(t, app, `SELECT count(*) FROM staging`))
	refused(t, app, `TABLE orders`)
}

func TestACyclingSequenceGivesNoValueInAPlaceholder(t *testing.T) {
	source, target := pair(t)
	const create = `SELECT cleave.broadcast(token, true) FROM cleave.meta; CREATE SEQUENCE ticket MAXVALUE 9 CYCLE; SELECT cleave.reconcile()`
	exec(t, source.db, create)
	exec(t, target.db, create)
	require.EqualValues(t, 1, number(t, source.db, `SELECT nextval('ticket')`))
	_, err := target.db.Exec(t.Context(), `SELECT nextval('ticket')`)
	require.ErrorContains(t, err, "maximum value")

	_, err = source.db.Exec(t.Context(), `ALTER SEQUENCE orders_id_seq CYCLE; SELECT cleave.reconcile()`)
	assert.Equal(t, sqlstate.Unsupported, sqlstate.Of(err))
}

func TestAnOwnerCannotTakeTheGuardOff(t *testing.T) {
	_, target := pair(t)
	app := target.app(`CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'`)
	for _, sql := range []string{
		`DROP TRIGGER cleave_guard ON orders`, `ALTER TRIGGER cleave_guard ON orders RENAME TO mine`,
		`CREATE OR REPLACE TRIGGER cleave_guard BEFORE INSERT ON orders EXECUTE FUNCTION pass()`,
	} {
		_, err := app.Exec(t.Context(), sql)
		assert.Equal(t, "42501", sqlstate.Of(err), sql)
		require.NoError(t, fence.Reconcile(t.Context(), target.db))
	}
	for _, change := range []string{`DISABLE TRIGGER USER`, `DISABLE TRIGGER cleave_guard`, `ENABLE REPLICA TRIGGER cleave_guard`} {
		exec(t, app, `ALTER TABLE orders `+change)
		refused(t, app, `INSERT INTO orders VALUES (1)`)
	}
	exec(t, app, `DROP TABLE orders CASCADE`)
}

func TestTheSchemaIsPrivateWhateverTheDefaultPrivileges(t *testing.T) {
	t.Parallel()
	c := pgtest.Cluster(t, "shared")
	exec(t, pgtest.Connect(t, c.Stores[0].External), `CREATE ROLE app LOGIN PASSWORD 'app' IN ROLE pg_read_all_data; CREATE ROLE other;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO other, PUBLIC; ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO other, PUBLIC;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO other; ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO other, PUBLIC`)
	set, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(set.Close)
	db, err := set.First().Pool(t.Context())
	require.NoError(t, err)
	require.NoError(t, fence.Enrol(t.Context(), db, 1, true))
	names := func(sql string) []string {
		rows, _ := db.Query(t.Context(), sql)
		names, err := pgx.CollectRows(rows, pgx.RowTo[string])
		require.NoError(t, err)
		return names
	}

	assert.Equal(t, []string{"any_fenced SELECT", "epoch_1 SELECT", "schema_clock SELECT"}, names(`SELECT DISTINCT relname || ' ' || privilege_type FROM pg_class, aclexplode(relacl)
		WHERE relnamespace = 'cleave'::regnamespace AND grantee <> relowner`))
	assert.Empty(t, names(`SELECT 'create' WHERE has_schema_privilege('other', 'cleave', 'CREATE')`))
	// Any other function has only its caller's rights, is a trigger, or demands the router's token.
	assert.Equal(t, []string{
		"admit_columns", "admit_last_value", "admit_log", "admit_sessions", "admit_setval", "admit_statistics",
		"admit_to_shell", "await_backend", "call_stack", "client", "client_query", "confirm_import", "connection_name", "doom", "enable_own_triggers", "end_ear", "first_id", "follows", "heed_warnings", "hide_parameters",
		"is_broadcast", "is_handing", "is_maintaining", "is_relay", "is_router", "is_skipping", "is_steady", "is_trial", "is_ungrouped_here", "last_disturbance", "last_insert", "last_lock_note",
		"latest_place", "listing", "mark_head", "mark_round", "note_draw", "note_overtaken", "pass_gate", "pg_backend_pid", "plans_ahead", "plans_for_ddl", "refuse", "refuse_partial_dump", "require_replayed",
		"require_team", "row_versions", "sees_opening", "size_of_files", "used_relations",
	}, names(`SELECT proname::text FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace AND prosecdef
		AND has_function_privilege('other', oid, 'EXECUTE') AND prorettype <> 'event_trigger'::regtype
		AND pg_get_functiondef(oid) !~ 'require_token|key_action_call' ORDER BY proname`))

	assert.Empty(t, names(`SELECT relname::text FROM pg_class WHERE relnamespace = 'cleave'::regnamespace
		AND (relkind IN ('r', 'p') AND NOT relrowsecurity OR relkind = 'v' AND reloptions IS DISTINCT FROM '{security_invoker=true}')`))

	app := side{t, db, c.Stores[0].External}.app()
	assert.Zero(t, number(t, app, `SELECT count(token) FROM cleave.meta`))
	_, err = app.Exec(t.Context(), `SELECT cleave.grouping('guess')`)
	assert.Equal(t, "42501", sqlstate.Of(err))
}

func TestAForetoldFlipDropsOnlyItsGroupsPlans(t *testing.T) {
	source, target := pair(t)
	require.NoError(t, fence.Foretell(t.Context(), source.db, 1))
	require.NoError(t, fence.StandDown(t.Context(), source.db))
	idle := source.app(`CREATE FUNCTION pg_temp.planned() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN random() * 1e15; END'`,
		`PREPARE other AS SELECT pg_temp.planned()`, `PREPARE own AS SELECT count(*) FROM orders`, `EXECUTE own`,
		`PREPARE draw AS SELECT nextval('orders_id_seq'::text::regclass)`, `EXECUTE draw`)
	before := number(t, idle, `EXECUTE other`)
	source.raise()
	refused(t, idle, `EXECUTE own`, `EXECUTE draw`)
	_, err := fence.Reopen(t.Context(), source.db, 1)
	require.NoError(t, err)
	exec(t, idle, `EXECUTE own; EXECUTE draw`)
	flip(source, target)
	refused(t, idle, `EXECUTE own`)
	require.Equal(t, before, number(t, idle, `EXECUTE other`))
}

func TestOnlyARoutersOwnQueriesArePlannedAheadInAFollower(t *testing.T) {
	_, target := pair(t)
	var token string
	require.NoError(t, target.db.QueryRow(t.Context(), `SELECT token FROM cleave.meta`).Scan(&token))
	conn := target.app(`SET cleave.pooled = on`,
		`CREATE FUNCTION pg_temp.orders() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN (SELECT count(*) FROM orders); END'`)
	ahead := `SELECT cleave.plan_ahead('` + token + `'); `
	exec(t, conn, ahead+`EXPLAIN TABLE orders`)
	refused(t, conn, `TABLE orders`, `SET cleave.plans_ahead = on; TABLE orders`, ahead+`EXPLAIN SELECT pg_temp.orders()`)
}
