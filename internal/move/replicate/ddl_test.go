package replicate

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store/fence"
)

const pastGuards = `SELECT cleave.broadcast(token, true) FROM cleave.meta; `

// migrate runs DDL as a router does: it holds its locks in one store while it takes them in the other.
func (m *move) migrate(ddl string) {
	m.t.Helper()
	ctx := m.t.Context()
	var err error
	m.await("the follower's locks", func() bool {
		err = CatchUp(ctx, 1, m.tables, m.owner.Store, m.follower.Store, time.Now().Add(CatchUpLimit))
		return sqlstate.Of(err) != sqlstate.LockNotAvailable // which a router takes for no failure
	})
	require.NoError(m.t, err)
	var open []pgx.Tx
	for _, p := range map[bool]*place{true: m.owner, false: m.follower} { // in either order
		tx, err := p.app.Begin(ctx)
		require.NoError(m.t, err)
		defer func() { _ = tx.Rollback(ctx) }()
		m.exec(tx, pastGuards+ddl+`; SELECT cleave.reconcile()`)
		open = append(open, tx)
	}
	for _, tx := range open {
		require.NoError(m.t, tx.Commit(ctx))
	}
}

// expandAndContract is a series of migrations, each followed by writes that use it.
var expandAndContract = [][2]string{
	{`ALTER TABLE stock ADD price int DEFAULT 5`, `UPDATE stock SET price = id WHERE id % 3 = 0; INSERT INTO stock VALUES (-1, 0)`},
	{`ALTER TABLE history ADD tags text[] DEFAULT '{a,"b c"}'`, `UPDATE history SET tags = NULL WHERE id = 2`},
	{`ALTER TABLE history ALTER tags SET DEFAULT '{}'`, `INSERT INTO history (id) VALUES (-3)`},
	{`ALTER TABLE history DROP at`, `DELETE FROM history WHERE id = 3`},
	{`ALTER TABLE stock ADD note text`, `UPDATE stock SET note = 'n' || id WHERE id < 0`},
	{`ALTER TABLE stock ADD CONSTRAINT dear CHECK (price > 5 OR id > 0) NOT VALID, ALTER price SET DEFAULT 9`, `SELECT`},
	{`ALTER TABLE stock DROP CONSTRAINT dear`, `UPDATE stock SET price = 6 WHERE price <= 5`},
	{`ALTER TABLE stock ADD CHECK (price > 5)`, `SELECT`},
	{`CREATE UNIQUE INDEX ON stock (note)`, `UPDATE stock SET note = id`},
	{`DROP INDEX stock_qty_idx`, `SELECT`},
	{`CREATE TYPE mood AS ENUM ('a'); ALTER TABLE stock ADD mood mood`, `UPDATE stock SET mood = 'a' WHERE id < 50`},
	{`ALTER TYPE mood ADD VALUE 'b'`, `UPDATE stock SET mood = 'b' WHERE id < 20`},
	{`ALTER TABLE stock RENAME note TO remark`, `UPDATE stock SET remark = NULL WHERE id < 50`},
	{`ALTER TABLE days RENAME id TO code`, `UPDATE days SET code = code + 1000`},
	{`CREATE TABLE day2 PARTITION OF days FOR VALUES IN (2)`, `UPDATE days SET day = 2 WHERE code % 2 = 0`},
	{`CREATE TABLE day3 (LIKE days); ALTER TABLE days ATTACH PARTITION day3 FOR VALUES IN (3)`, `UPDATE days SET day = 3 WHERE code % 5 = 0`},
	{`ALTER TABLE days DETACH PARTITION day3`, `UPDATE day3 SET code = code + 1000 WHERE code % 2 = 0`},
	{`ALTER TABLE days ATTACH PARTITION day3 FOR VALUES IN (3)`, `DELETE FROM days WHERE code % 25 = 0`},
	{`ALTER TABLE days DETACH PARTITION day3`, `UPDATE day3 SET day = 4`},
	{`ALTER TABLE day1 RENAME TO "Day 1"`, `DELETE FROM days WHERE code % 7 = 0`},
	{`ALTER TABLE days DROP CONSTRAINT days_pkey`, `INSERT INTO days TABLE days`},
	{`DROP TABLE "Day 1"`, `DELETE FROM days a USING days b WHERE a.code = b.code AND a.ctid > b.ctid`},
	{`ALTER TABLE days ALTER code TYPE numeric(10, 2)`, `UPDATE days SET code = code + 0.5`},
	{`ALTER TABLE days ADD PRIMARY KEY (day, code)`, `UPDATE days SET code = -code`},
}

const (
	daysSchema = `; CREATE TABLE days (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
		CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1)`
	daysRows = `; INSERT INTO days SELECT generate_series(1, 500), 1`
)

func TestSchemaChangesWhileFollowingAndReversible(t *testing.T) {
	t.Parallel()
	for _, flipped := range []bool{false, true} {
		t.Run(map[bool]string{false: "following", true: "reversible"}[flipped], func(t *testing.T) {
			m := newMove(t, stockSchema+daysSchema, stockRows+daysRows)
			m.follow()
			if flipped {
				m.flip()
			}
			stop := m.churn()
			for _, step := range expandAndContract {
				m.migrate(step[0])
				m.write(step[1])
				m.drain()
			}
			stop()
			m.requireSame()
			m.flip()
			m.write(`UPDATE stock SET price = price + 1; DELETE FROM history WHERE id < 50; UPDATE days SET code = code + 0.25`)
			m.requireSame()
		})
	}
}

func TestSchemaChangesInTheMiddleOfACopy(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"backfill/rows-copied", "backfill/indexed"} {
		t.Run(point, func(t *testing.T) {
			m := newMove(t, stockSchema+daysSchema, stockRows+daysRows)
			release := make(chan struct{})
			m.options.at = func(here string) {
				if here == point {
					select {
					case <-release:
					case <-t.Context().Done():
					}
				}
			}
			m.install()
			m.run()
			m.await("the rows", func() bool { return m.stream.Progress().RowsCopied == 10500 })
			for _, step := range expandAndContract[:len(expandAndContract)-1] {
				m.migrate(step[0])
				m.write(step[1])
			}
			close(release)
			m.requireSame()
		})
	}
}

// The outbox holds whole rows of each layout, and they must cancel out.
func TestABacklogCrossesSchemaChanges(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	_ = m.stop()
	for _, ddl := range []string{`ADD a text DEFAULT 'it''s'`, `DROP at`, `ADD at int`, `ALTER a SET DEFAULT 'b'`, `RENAME delta TO d`} {
		m.write(`INSERT INTO history (id) VALUES (7), (7); UPDATE history SET id = id + 1 WHERE id < 10`)
		for _, p := range []*place{m.owner, m.follower} {
			m.exec(p.app, `ALTER TABLE history `+ddl)
		}
	}
	m.run()
	m.requireSame()
}

func TestDDLInOneStoreBlocksTheDrainUntilBothHaveIt(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	for i, ddl := range []string{
		`ALTER TABLE stock ADD at timestamptz DEFAULT now()`, `ALTER TABLE stock ADD luck float8 DEFAULT random()`, `ALTER TABLE stock DROP id`,
	} {
		places := []*place{m.owner, m.follower}
		m.exec(places[i%2].app, pastGuards+ddl)
		m.write(`UPDATE stock SET qty = 1 WHERE sku = 'sku1'`)
		var differs *SchemaError
		require.ErrorAs(t, m.stream.Drain(t.Context()), &differs)
		require.Equal(t, "public.stock", differs.Table)
		m.await("the problem to show", func() bool { return m.stream.Progress().Problem == differs.Error() })
		m.exec(places[1-i%2].app, pastGuards+ddl)
		m.requireSame()
	}
}

func TestRowsOlderThanACheckArrive(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	for _, p := range []*place{m.owner, m.follower} {
		m.exec(p.app, `ALTER TABLE stock ADD CHECK (qty < 100) NOT VALID; ALTER TABLE history ADD CHECK (id > 50) NOT VALID`)
	}
	m.follow()
	m.requireSame()
	m.flip()
	_, err := m.owner.app.Exec(t.Context(), `INSERT INTO stock VALUES (0, 100)`)
	require.Equal(t, sqlstate.CheckViolation, sqlstate.Of(err))
}

func TestAnIndexBuildGivesWayToDDL(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE SEQUENCE gate;
		CREATE FUNCTION slow(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
			BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN i; END $$;
		CREATE INDEX slow ON t (slow(id))`, `INSERT INTO t SELECT generate_series(1, 100)`)
	gate := m.inside(m.follower)
	m.exec(gate, `SELECT pg_advisory_lock(7)`)
	m.install()
	m.run()
	m.await("the build", func() bool {
		return len(m.strings(gate, `SELECT mode FROM pg_locks WHERE locktype = 'advisory' AND NOT granted`)) > 0
	})
	m.write(`DELETE FROM t WHERE id < 10`)
	m.migrate(`DROP INDEX slow`)
	m.requireSame()
}

func TestTriggersOfTheReplicaRoleAreRefused(t *testing.T) {
	m := newMove(t, stockSchema+`; CREATE TRIGGER eager BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		ALTER TABLE stock ENABLE ALWAYS TRIGGER eager`, stockRows)
	require.ErrorContains(t, Install(t.Context(), 1, m.owner.Store, m.follower.Store), "trigger eager on public.stock")
}

func TestAllowsDDL(t *testing.T) {
	check := func(sql string) error {
		tree, err := pg_query.Parse(sql)
		require.NoError(t, err)
		return AllowsDDL(tree.GetStmts()[len(tree.GetStmts())-1].GetStmt())
	}
	for _, step := range expandAndContract {
		require.NoError(t, check(step[0]), step[0])
	}
	for _, ddl := range []string{
		`ADD a int[] DEFAULT ARRAY[-1]::int[]`, `ADD a int GENERATED ALWAYS AS (b + 1) STORED`, `ALTER a SET DEFAULT now()`,
		`ADD a int, ADD b uuid DEFAULT gen_random_uuid()`, `ADD a bigserial`, `ALTER a TYPE int USING random()`,
	} {
		require.NoError(t, check(`ALTER TABLE t `+ddl), ddl)
	}
	for _, ddl := range []string{
		`ALTER TABLE t ENABLE ALWAYS TRIGGER x`, `ALTER TABLE t SET UNLOGGED`, `ALTER TABLE t DETACH PARTITION p CONCURRENTLY`,
		`CREATE TABLE u () INHERITS (t)`, `ALTER TYPE c ADD ATTRIBUTE a int`,
	} {
		require.Equal(t, sqlstate.Unsupported, sqlstate.Of(check(ddl)), ddl)
	}
}

func TestTheRelayIsNeverPartOfADeadlock(t *testing.T) {
	m := newMove(t, `CREATE TABLE p (k int PRIMARY KEY) PARTITION BY LIST (k); CREATE TABLE t PARTITION OF p DEFAULT`, `INSERT INTO p VALUES (1)`)
	m.follow()
	_ = m.stop()
	relay, ddl := m.inside(m.follower), m.inside(m.follower)
	const open = `BEGIN; SELECT cleave.open_table(relation, version, 'ROW EXCLUSIVE', false) FROM cleave.captured`

	m.exec(ddl, `BEGIN; LOCK ONLY p`)
	_, err := relay.Exec(t.Context(), open)
	require.Equal(t, sqlstate.LockNotAvailable, sqlstate.Of(err), "it would wait for the parent later, with the partition in hand")
	m.exec(relay, `ROLLBACK`)

	m.exec(ddl, `ROLLBACK; BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE`)
	m.exec(relay, open)
	emptied := make(chan error, 1)
	pid := relay.PgConn().PID()
	go func() {
		_, err := relay.Exec(t.Context(), `SET search_path = pg_catalog; SELECT cleave.empty_table('public.t'::regclass)`)
		emptied <- err
	}()
	m.exec(ddl, fmt.Sprintf(`DO $$ BEGIN
		WHILE EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d AND state !~ 'aborted' AND coalesce(wait_event, '') NOT IN ('relation', 'PgSleep')) LOOP
			PERFORM pg_stat_clear_snapshot();
		END LOOP;
		LOCK t IN SHARE ROW EXCLUSIVE MODE;
	END $$`, pid))
	err = <-emptied
	require.Equal(t, sqlstate.LockNotAvailable, sqlstate.Of(err), "%v", err)
}

// A hand-over names the sequences.
func TestASchemaWithASequenceIsNotRenamedInAFlip(t *testing.T) {
	m := newMove(t, `CREATE SCHEMA ids; CREATE SEQUENCE ids.t; CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('ids.t'))`, `INSERT INTO t DEFAULT VALUES`)
	m.follow()
	m.requireFenceKeepsOut(`ALTER SCHEMA ids RENAME TO numbers`)
}

// requireFenceKeepsOut sees that a fence waits for DDL that is open, and refuses it afterwards.
func (m *move) requireFenceKeepsOut(ddl string) {
	t, ctx, source := m.t, m.t.Context(), m.system(m.owner)
	open, err := m.owner.app.Begin(ctx)
	require.NoError(t, err)
	defer func() { _ = open.Rollback(ctx) }()
	_, err = open.Exec(ctx, ddl)
	require.NoError(t, err)
	attempt, err := fence.Hold(ctx, source, 1, 1, m.follower.Name)
	require.NoError(t, err)
	require.Error(t, fence.Raise(ctx, source, 1, attempt, 50*time.Millisecond))
	require.NoError(t, open.Rollback(ctx))
	require.NoError(t, fence.Raise(ctx, source, 1, attempt, patience))
	_, err = m.owner.app.Exec(ctx, ddl)
	require.Equal(t, sqlstate.StaleEpoch, sqlstate.Of(err))
}

func TestAnExtensionsScriptDoesNotReviewEveryTableForEachCommand(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	var functions, reviews int
	require.NoError(t, pgx.BeginFunc(t.Context(), m.owner.app, func(tx pgx.Tx) error {
		if _, err := tx.Exec(t.Context(), `SET LOCAL track_functions = pl; CREATE EXTENSION btree_gist`); err != nil {
			return err
		}
		return tx.QueryRow(t.Context(), `SELECT count(*), pg_stat_get_xact_function_calls('cleave.recapture'::regproc) FROM pg_proc WHERE proname ^@ 'gbt_'`).
			Scan(&functions, &reviews)
	}))
	t.Log(functions, "functions,", reviews, "reviews")
	require.Less(t, reviews, functions/2)
	m.write(`INSERT INTO history VALUES (-1)`)
	m.requireSame()
}

// A hand-over would miss its value, and the follower has used up its own copy.
func TestAFlipWaitsForANewSequenceOfItsGroup(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY)`, `INSERT INTO t VALUES (1)`)
	m.follow()
	m.requireFenceKeepsOut(pastGuards + `CREATE SEQUENCE ids OWNED BY t.id; SELECT cleave.reconcile()`)
}

func TestPartitionsThatAreLookedAtTogetherGetTheirOwnLayouts(t *testing.T) {
	m := newMove(t, `SELECT`+daysSchema+`; CREATE FUNCTION sound(int) RETURNS boolean IMMUTABLE RETURN true;
		CREATE TABLE day2 PARTITION OF days FOR VALUES IN (2); CREATE TABLE day3 PARTITION OF days FOR VALUES IN (3);
		CREATE TABLE day4 PARTITION OF days FOR VALUES IN (4); CREATE TABLE day5 (day int NOT NULL, id int NOT NULL);
		ALTER TABLE days ATTACH PARTITION day5 FOR VALUES IN (5)`, `INSERT INTO days SELECT i, i % 5 + 1 FROM generate_series(1, 50) i`)
	m.follow()
	for _, ddl := range []string{
		`ALTER TABLE days ADD n int DEFAULT 7`, `ALTER TABLE days ADD at timestamptz DEFAULT now()`, `ALTER TABLE days RENAME id TO k`,
		`LOCK days; CREATE UNIQUE INDEX ON day2 (k)`, `LOCK days; ALTER TABLE day3 ADD CHECK (sound(k))`, `LOCK days; ALTER TABLE day4 RENAME TO fourth`,
	} {
		m.migrate(ddl)
		for _, p := range []*place{m.owner, m.follower} {
			require.Empty(t, m.strings(p.app, `SELECT relation::regclass::text FROM cleave.captured WHERE layout <> cleave.layout(relation, layout)`), ddl)
		}
		m.write(`UPDATE days SET n = n + 1`)
	}
	m.requireSame()
}

func TestLabelsThatAreSwappedWhileRowsAreOnTheirWayKeepTheirMeaning(t *testing.T) {
	m := newMove(t, `CREATE TYPE e AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, v e); CREATE TABLE keyed (v e PRIMARY KEY, n int); CREATE TABLE bare (v e[])`,
		`INSERT INTO t VALUES (1, 'a'); INSERT INTO keyed VALUES ('a', 1), ('b', 2); INSERT INTO bare VALUES ('{a}')`)
	const swap = `ALTER TYPE e RENAME VALUE 'a' TO 'c'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; ALTER TYPE e RENAME VALUE 'c' TO 'b'`
	m.follow()
	relay := m.inside(m.follower)
	m.exec(relay, `BEGIN; SELECT cleave.open_table(relation, version, 'ROW EXCLUSIVE', false) FROM cleave.captured WHERE relation = 't'::regclass`)
	_, err := m.follower.app.Exec(t.Context(), pastGuards+`SET LOCAL lock_timeout = 50; `+swap)
	require.Equal(t, sqlstate.LockNotAvailable, sqlstate.Of(err))
	m.exec(relay, `ROLLBACK`)

	_ = m.stop()
	m.write(`INSERT INTO t VALUES (2, 'a'); UPDATE keyed SET n = 5 WHERE v = 'a'; INSERT INTO bare VALUES ('{a,b}')`)
	for _, p := range []*place{m.owner, m.follower} {
		m.exec(p.app, pastGuards+swap)
	}
	m.run()
	m.requireSame()
}
