package fence_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/testkit/pgtest"
)

const schema = `
	CREATE ROLE app LOGIN PASSWORD 'app';
	GRANT CREATE ON SCHEMA public TO app;
	SET ROLE app;
	CREATE TABLE orders (id serial PRIMARY KEY, note text);
	CREATE TABLE events (id int, day int) PARTITION BY RANGE (day);
	CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10);
	CREATE TABLE customers (id serial PRIMARY KEY);
	CREATE VIEW recent AS SELECT * FROM orders;
	RESET ROLE`

// side is one store of a pair in which group 1, orders and events, is ready to flip.
type side struct {
	t   *testing.T
	db  *pgxpool.Pool
	dsn string
}

func pair(t *testing.T) (source, target side) {
	t.Parallel()
	c := pgtest.Cluster(t, "shared", "orders")
	set, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(set.Close)
	var sides []side
	for i, s := range set.All() {
		db, err := s.Pool(t.Context())
		require.NoError(t, err)
		db = pgtest.InPublic(t, db)
		exec(t, db, schema+`; INSERT INTO cleave.groups (name, owner) VALUES ('orders', 'team');
			INSERT INTO cleave.members VALUES ('orders', 1), ('events', 1); INSERT INTO cleave.split DEFAULT VALUES`)
		require.NoError(t, fence.Enrol(t.Context(), db, 1, i == 0))
		record, err := fence.Read(t.Context(), db, 1)
		require.NoError(t, err)
		require.NoError(t, fence.Pair(t.Context(), db, record, c.Stores[1-i].Name))
		require.NoError(t, fence.Reconcile(t.Context(), db))
		sides = append(sides, side{t, db, c.Stores[i].External})
	}
	return sides[0], sides[1]
}

func (s side) app(setup ...string) *pgx.Conn {
	conn := pgtest.Connect(s.t, strings.Replace(s.dsn, pgtest.User+":"+pgtest.Password, "app:app", 1))
	exec(s.t, conn, strings.Join(setup, ";"))
	return conn
}

func exec(t *testing.T, db store.Execer, sql string) {
	t.Helper()
	_, err := db.Exec(t.Context(), sql)
	require.NoError(t, err, sql)
}

func refused(t *testing.T, db store.Execer, statements ...string) {
	t.Helper()
	for _, sql := range statements {
		_, err := db.Exec(t.Context(), sql)
		require.Equal(t, sqlstate.StaleEpoch, sqlstate.Of(err), "%s: %v", sql, err)
	}
}

func number(t *testing.T, db fence.DB, sql string) (n int64) {
	t.Helper()
	require.NoError(t, db.QueryRow(t.Context(), sql).Scan(&n))
	return n
}

func (s side) raise() (attempt int64, record fence.Record) {
	record, err := fence.Read(s.t.Context(), s.db, 1)
	require.NoError(s.t, err)
	attempt, err = fence.Hold(s.t.Context(), s.db, 1, record.Epoch, record.Peer)
	require.NoError(s.t, err)
	require.NoError(s.t, fence.Raise(s.t.Context(), s.db, 1, attempt, time.Minute))
	return attempt, record
}

func flip(source, target side) json.RawMessage {
	t := source.t
	attempt, record := source.raise()
	sequences, err := fence.HandOver(t.Context(), source.db, 1, attempt)
	require.NoError(t, err)
	require.NoError(t, fence.TakeOver(t.Context(), target.db, 1, record.Epoch, sequences))
	require.NoError(t, fence.RetireCopy(t.Context(), source.db, 1, record.Epoch))
	return sequences
}

var (
	writes = []string{
		`INSERT INTO orders DEFAULT VALUES`, `UPDATE orders SET note = 'x'`, `DELETE FROM orders`, `TRUNCATE orders`,
		`INSERT INTO events VALUES (1, 1)`, `INSERT INTO events_1 VALUES (1, 1)`, `TRUNCATE events_1`,
		`MERGE INTO orders USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES`,
		`INSERT INTO recent DEFAULT VALUES`, `SELECT cleave.enter(1)`,
	}
	reads = []string{
		`TABLE orders`, `TABLE recent`, `TABLE events`, `TABLE events_1`, `SELECT count(*) FROM orders WHERE id = 1`,
		`DO $$ BEGIN EXECUTE 'TABLE orders'; END $$`, `COPY (TABLE orders) TO STDOUT`,
	}
)

func TestPlaceholderRefusesEveryoneButTheRelay(t *testing.T) {
	_, target := pair(t)
	superuser := pgtest.Connect(t, target.dsn)
	exec(t, superuser, `SET session_replication_role = replica`)
	for _, conn := range []*pgx.Conn{superuser, target.app(), target.app(`SET cleave.epochs = '0'`), target.app(`SET cleave.relay = on`, `SET cleave.ddl = guess`)} {
		refused(t, conn, writes...)
		refused(t, conn, reads...)
		refused(t, conn, `TABLE customers`, `INSERT INTO customers VALUES (1)`, `SELECT cleave.enter(0)`)
		_, err := conn.CopyFrom(t.Context(), pgx.Identifier{"events"}, []string{"id", "day"}, pgx.CopyFromRows([][]any{{1, 1}}))
		require.Equal(t, sqlstate.StaleEpoch, sqlstate.Of(err))
		_, err = conn.Exec(t.Context(), `SELECT nextval('customers_id_seq')`)
		require.ErrorContains(t, err, "maximum value")
		for _, upkeep := range []string{`ANALYZE orders, events, customers`, `VACUUM FULL ANALYZE orders`, `CREATE INDEX ON events (id)`, `REINDEX TABLE orders`} {
			exec(t, conn, upkeep)
		}
	}
	exec(t, superuser, `SET cleave.relay = on; INSERT INTO orders VALUES (7); ANALYZE orders`)
	require.EqualValues(t, 7, number(t, superuser, `SELECT id FROM orders`))
	refused(t, superuser, `INSERT INTO customers VALUES (1)`)
}

func TestEpochsAcrossAFlipAndItsReversal(t *testing.T) {
	source, target := pair(t)
	direct, router := source.app(), source.app(`SET cleave.epochs = '1'`, `PREPARE cached AS TABLE orders`, `EXECUTE cached`)
	for _, conn := range []*pgx.Conn{direct, router} {
		exec(t, conn, strings.Join(writes, ";")+`; INSERT INTO customers DEFAULT VALUES; SELECT cleave.enter(0)`)
	}
	last := number(t, direct, `SELECT nextval('orders_id_seq')`)
	early := target.app(`BEGIN ISOLATION LEVEL REPEATABLE READ`, `SELECT 1`)
	sleeper := source.app(`BEGIN ISOLATION LEVEL REPEATABLE READ`, `SELECT 1`)

	sequences := flip(source, target)
	refused(t, direct, writes...)
	refused(t, direct, reads...)
	refused(t, router, `EXECUTE cached`)
	refused(t, sleeper, writes[0])
	refused(t, early, `TABLE orders`)
	refused(t, target.app(`SET cleave.epochs = '1'`), writes...)
	require.Equal(t, last+1, number(t, target.app(`SET cleave.epochs = '2'`), `INSERT INTO orders DEFAULT VALUES RETURNING id`))

	require.NoError(t, fence.TakeOver(t.Context(), target.db, 1, 1, sequences))
	require.Equal(t, last+2, number(t, target.app(), `SELECT nextval('orders_id_seq')`), "a late mover must not rewind it")

	flip(target, source)
	refused(t, router, writes...)
	require.Equal(t, last+3, number(t, direct, `INSERT INTO orders DEFAULT VALUES RETURNING id`))
	require.NoError(t, fence.TakeOver(t.Context(), target.db, 1, 1, sequences))
	refused(t, target.app(), writes...)
}

func TestFenceWaitsForOpenAndPreparedWriters(t *testing.T) {
	source, _ := pair(t)
	writer := source.app(`BEGIN`, `INSERT INTO events_1 VALUES (1, 1)`)
	attempt, err := fence.Hold(t.Context(), source.db, 1, 1, "orders")
	require.NoError(t, err)
	require.ErrorIs(t, fence.Raise(t.Context(), source.db, 1, attempt, 20*time.Millisecond), fence.ErrWriters)
	exec(t, writer, `PREPARE TRANSACTION 'p'`)
	require.ErrorIs(t, fence.Raise(t.Context(), source.db, 1, attempt, 20*time.Millisecond), fence.ErrWriters)
	slow, err := fence.SlowWriters(t.Context(), source.db, 1, 0, false)
	require.NoError(t, err)
	require.Len(t, slow, 1)
	require.Contains(t, slow[0].Description, "prepared transaction 'p'")
	exec(t, writer, `COMMIT PREPARED 'p'`)
	require.NoError(t, fence.Raise(t.Context(), source.db, 1, attempt, time.Minute))
	refused(t, writer, writes...)
	refused(t, source.app(`SET cleave.epochs = '1'`), writes...)
	refused(t, source.app(`SET cleave.epochs = '-1'`), writes...)
	refused(t, writer, `TABLE orders`)
	var proof string
	require.NoError(t, source.db.QueryRow(t.Context(), `SELECT key FROM cleave.meta`).Scan(&proof))
	exec(t, writer, `SELECT set_config('cleave.router', encode(sha256(convert_to(cleave.connection_name() || ' `+proof+`', 'UTF8')), 'hex'), false)`)
	exec(t, writer, `TABLE orders`) // as a router, which finds out for itself whether the target has opened
}

func TestReopeningBeatsALateHandOver(t *testing.T) {
	source, _ := pair(t)
	attempt, _ := source.raise()
	exec(t, source.db, `BEGIN; SELECT cleave.reopen(1); ROLLBACK`) // as after a crash: only the sequence moved
	_, err := fence.HandOver(t.Context(), source.db, 1, attempt)
	require.ErrorIs(t, err, fence.ErrLost)

	record, err := fence.Reopen(t.Context(), source.db, 1)
	require.NoError(t, err)
	require.Equal(t, store.Authority{Group: 1, Epoch: 2, State: store.Owner, Peer: "orders"}, record.Authority)
	source.raise()
	_, err = fence.HandOver(t.Context(), source.db, 1, attempt)
	require.ErrorIs(t, err, fence.ErrLost, "the drain of an earlier attempt proves nothing")
}

func TestOpeningEvictsAPausedRelay(t *testing.T) {
	source, target := pair(t)
	paused, late := pgtest.Connect(t, target.dsn), pgtest.Connect(t, target.dsn)
	exec(t, paused, `SET cleave.relay = on; BEGIN; INSERT INTO orders VALUES (7)`)
	flip(source, target)
	_, err := paused.Exec(t.Context(), `COMMIT`)
	require.Error(t, err)
	refused(t, late, `SET cleave.relay = on; INSERT INTO orders VALUES (8)`)
	require.Zero(t, number(t, target.app(), `SELECT count(*) FROM orders`))
}

func TestBroadcastDDLKeepsPlaceholdersSealed(t *testing.T) {
	_, target := pair(t)
	var token string
	require.NoError(t, target.db.QueryRow(t.Context(), `SELECT token FROM cleave.meta`).Scan(&token))
	app := target.app()
	_, err := app.Exec(t.Context(), `SELECT cleave.reconcile()`)
	require.ErrorContains(t, err, "only a cleave router")
	exec(t, app, `SELECT cleave.broadcast('`+token+`', true);
		CREATE TABLE fresh (LIKE orders INCLUDING ALL);
		CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (10) TO (20);
		DROP VIEW recent;
		ALTER TABLE orders DROP COLUMN note, ADD COLUMN n serial, ALTER id TYPE bigint, DISABLE TRIGGER USER;
		ALTER TABLE fresh ADD FOREIGN KEY (id) REFERENCES customers;
		TRUNCATE customers, fresh;
		SELECT cleave.reconcile()`)
	refused(t, app, `TABLE fresh`, `INSERT INTO fresh VALUES (1)`, `TABLE events_2`, `INSERT INTO events_2 VALUES (1, 11)`,
		`TABLE orders`, `INSERT INTO orders VALUES (1)`)
	require.Zero(t, number(t, target.db, `SELECT count(*) FROM cleave.strays`))
	require.Zero(t, number(t, target.db, `SELECT count(*) FROM cleave.repairs()`))
	require.EqualValues(t, 1, number(t, target.db, `SELECT group_id FROM cleave.members WHERE relation = 'orders_n_seq'::regclass`))
}

func TestDirectDDLIsNoticed(t *testing.T) {
	source, _ := pair(t)
	const noticed = `SELECT (SELECT version FROM cleave.catalog) + (SELECT count(*) FROM cleave.strays)`
	before := number(t, source.db, noticed)
	app := source.app(`CREATE TEMP TABLE scratch (id serial PRIMARY KEY)`, `CREATE INDEX ON scratch (id)`, `DROP TABLE scratch`)
	require.Equal(t, before, number(t, source.db, noticed))
	for i, ddl := range []string{`DO $$ BEGIN ALTER TABLE orders ADD n int; END $$`, `DROP VIEW recent`, `GRANT SELECT ON orders TO PUBLIC`} {
		exec(t, app, ddl)
		require.Equal(t, before+2*int64(i+1), number(t, source.db, noticed), ddl)
	}
}

func TestASurveyRewindsTheSchemaClock(t *testing.T) {
	_, target := pair(t)
	const ahead = `SELECT pg_sequence_last_value('cleave.schema_clock') - version FROM cleave.catalog`
	target.app(`CREATE TABLE stray ()`)
	require.Positive(t, number(t, target.db, ahead))
	exec(t, target.db, `SELECT cleave.note_surveyed(ARRAY(SELECT at FROM cleave.strays), (SELECT version + 1 FROM cleave.catalog))`)
	require.Zero(t, number(t, target.db, ahead))
}

func TestAutovacuumAnalyzesAPlaceholder(t *testing.T) {
	_, target := pair(t)
	relay := pgtest.Connect(t, target.dsn)
	exec(t, relay, `SET cleave.relay = on; INSERT INTO orders SELECT generate_series(1, 1000)`)
	exec(t, relay, `ALTER SYSTEM SET autovacuum_naptime = 1`)
	exec(t, relay, `SELECT pg_reload_conf(), pg_stat_force_next_flush()`)
	require.Eventually(t, func() bool {
		return number(t, target.db, `SELECT pg_stat_get_autoanalyze_count('orders'::regclass)`) > 0
	}, time.Minute, 50*time.Millisecond)
}

// A transaction that has locked rows and is about to write them must not be a deadlock's victim.
func TestRemovingAGuardLetsARowLockerGoOn(t *testing.T) {
	source, _ := pair(t)
	locker := source.app(`BEGIN; SELECT FROM orders FOR UPDATE`)
	exec(t, source.db, `UPDATE cleave.authority SET peer = ''; SET LOCAL lock_timeout = '1ms'; SELECT cleave.repair('orders')`)
	exec(t, locker, `UPDATE orders SET note = 'x'; COMMIT`)
	require.Zero(t, number(t, source.db, `SELECT count(*) FROM pg_trigger WHERE tgrelid = 'orders'::regclass`))
}
