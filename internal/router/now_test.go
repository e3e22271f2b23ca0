package router_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// compared is a cluster whose tables b and c are in stores of their own, and one PostgreSQL with the same schema.
type compared struct {
	*clustertest.Cluster
	t             *testing.T
	plainDSN      string
	routed, plain *pgx.Conn
}

func compare(t *testing.T, schema string) *compared {
	t.Helper()
	t.Parallel()
	c := &compared{Cluster: clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "b", "c"}, Routers: 2}), t: t}
	c.plainDSN = pgtest.Start(t).DSN + "&timezone=UTC"
	c.reconnect()
	c.same(`CREATE TABLE gone (n int); DROP TABLE gone`) // so that the stores' OIDs differ
	c.ok(schema)
	for _, name := range []string{"b", "c"} {
		c.Run("group", "create", name, "--owner", "team", "--tables", name+","+name+"_log")
		c.Run("move", name, "--to", name)
		c.Run("flip", name)
	}
	return c
}

func (c *compared) reconnect() { c.routed, c.plain = c.Connect(0), pgtest.Connect(c.t, c.plainDSN) }

// same requires the same answers of both, and returns the last.
func (c *compared) same(statements ...string) (answer string) {
	c.t.Helper()
	for _, sql := range statements {
		answer = transcript(c.t.Context(), c.plain.PgConn(), sql)
		if got := transcript(c.t.Context(), c.routed.PgConn(), sql); got != answer {
			_, err := c.routed.Exec(c.t.Context(), `ROLLBACK`)
			require.NoError(c.t, err)
			_, err = c.routed.Exec(c.t.Context(), sql)
			require.Equal(c.t, answer, got, "%s\nby itself: %v", sql, err)
		}
	}
	return answer
}

// ok is same for statements that must succeed.
func (c *compared) ok(statements ...string) {
	c.t.Helper()
	for _, sql := range statements {
		require.Contains(c.t, c.same(sql), "error ,", "%s", sql)
	}
}

// routedCode runs statements through the router until one fails, and returns its SQLSTATE.
func (c *compared) routedCode(statements ...string) string {
	for _, sql := range statements {
		if _, err := c.routed.Exec(c.t.Context(), sql); err != nil {
			_, _ = c.routed.Exec(c.t.Context(), `ROLLBACK`)
			return sqlstate.Of(err)
		}
	}
	return ""
}

// forEach repeats SQL for tables a, b and c, which it calls @.
func forEach(sql string) (all string) {
	for _, name := range []string{"a", "b", "c"} {
		all += strings.ReplaceAll(sql, "@", name)
	}
	return all
}

var timedSchema = `CREATE EXTENSION moddatetime; CREATE DOMAIN moment AS timestamptz DEFAULT transaction_timestamp();
	CREATE TABLE parents (id int PRIMARY KEY, at timestamptz DEFAULT now());
	CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		NEW.at := CURRENT_TIMESTAMP; -- it's not now()
		NEW.note := 'now() ' || $x$ localtime $x$ || (SELECT (r.now = pg_catalog.now() AND r.localtimestamp = LOCALTIMESTAMP(6))::text FROM (SELECT now(), localtimestamp) r);
		RETURN NEW;
	END $$;` + forEach(`
	CREATE TABLE @ (id int, parent int REFERENCES parents ON DELETE SET NULL, note text, at timestamptz DEFAULT now() CHECK (at <= now()));
	CREATE TABLE @_log (id int, at timestamptz DEFAULT now(), since moment, day date DEFAULT CURRENT_DATE);
	CREATE TRIGGER touch BEFORE UPDATE ON @ FOR EACH ROW EXECUTE FUNCTION touch();
	CREATE TRIGGER touch BEFORE UPDATE ON @_log FOR EACH ROW EXECUTE FUNCTION moddatetime(at);
	CREATE VIEW @_fresh WITH (security_barrier) AS SELECT id, CURRENT_TIMESTAMP, CURRENT_DATE FROM @ WHERE at = now();
	CREATE FUNCTION @_add(n int) RETURNS void LANGUAGE sql SET search_path = public AS 'INSERT INTO @ (id) VALUES (n)';
	CREATE FUNCTION @_dynamic(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		DELETE FROM @ WHERE false; EXECUTE 'INSERT INTO @ (id, at) VALUES ($1, now()), ($1, CURRENT_TIMESTAMP)' USING n; END $$;
	CREATE FUNCTION @_own(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO @ (id) VALUES (n); PERFORM query_to_xml('SELECT CURRENT_TIMESTAMP', true, true, ''); END $$;
	CREATE PROCEDURE @_put(n int, t timestamptz) BEGIN ATOMIC INSERT INTO @ (id, at) VALUES (n, t), (n, now()); END;`)

func TestOneNowInEveryStore(t *testing.T) {
	c := compare(t, timedSchema)
	c.Run("reconcile") // the stores' schemas still count as the same
	id := 0
	oneTime := func(statements ...string) {
		t.Helper()
		id++
		for _, sql := range statements {
			c.ok(strings.ReplaceAll(sql, "#", fmt.Sprint(id)))
		}
		rows := forEach(`SELECT id, at FROM @ UNION ALL SELECT id, at FROM @_log UNION ALL `) + `TABLE parents`
		require.Contains(t, c.same(fmt.Sprintf(`SELECT count(DISTINCT at) FROM (%s) r WHERE id = %d`, rows, id)), `[["1"]]`, "%q", statements)
	}
	for _, way := range []string{
		`INSERT INTO @ (id) VALUES (#)`,
		`INSERT INTO @ (id, at) VALUES (#, '2001-01-01'); UPDATE @ SET id = id WHERE id = # RETURNING note`,
		`INSERT INTO @_log (id) VALUES (#) RETURNING since = at`,
		`INSERT INTO @_log VALUES (#, NULL); UPDATE @_log SET id = id WHERE id = #`,
		`SELECT @_add(#)`,
		`SELECT @_dynamic(#)`,
		`CALL @_put(#, now())`,
		`INSERT INTO @ (id) SELECT # UNION SELECT #`,
		`WITH w AS (INSERT INTO @ (id) VALUES (#)) SELECT`,
		`MERGE INTO @ USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT (id) VALUES (#)`,
		`COPY @ (id) FROM PROGRAM 'echo #'`,
		`SAVEPOINT s; SELECT @_add(#); ROLLBACK TO s; SELECT @_add(#); SELECT count(*) FROM @_fresh`,
		`SELECT @_add(#); DECLARE @ CURSOR FOR SELECT bool_and(at = now()) FROM @ WHERE id = #; FETCH @`,
	} {
		for _, order := range []string{"abc", "bca", "cb"} {
			for _, begin := range []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"} {
				statements := []string{begin}
				for _, table := range order {
					statements = append(statements, strings.ReplaceAll(way, "@", string(table)))
				}
				oneTime(append(statements, "COMMIT")...)
			}
		}
	}
	oneTime(`INSERT INTO parents VALUES (-1)`, forEach(`INSERT INTO @ (id, parent) VALUES (#, -1);`), `DELETE FROM parents WHERE id = -1`)
	oneTime(`BEGIN`, `CREATE FUNCTION later() RETURNS timestamptz LANGUAGE sql RETURN now()`, `INSERT INTO b (id) VALUES (#)`,
		`INSERT INTO c (id, at) VALUES (#, later()), (#, now())`, `INSERT INTO a (id) VALUES (#)`, `COMMIT`)
	// A store's own time is BEGIN's only if its statement follows at once, which separate messages cannot ensure.
	oneTime(`BEGIN; SELECT b_dynamic(#)`, `INSERT INTO parents (id) VALUES (#)`, `SELECT c_add(#)`, `COMMIT`)
	c.ok(`CREATE VIEW spanning AS SELECT b.id, now() FROM b JOIN c USING (id) WHERE b.at = now() AND c.at = CURRENT_TIMESTAMP`,
		`BEGIN`, `INSERT INTO a (id) VALUES (-5)`, `INSERT INTO b (id) VALUES (-5)`, `INSERT INTO c (id) VALUES (-5)`,
		`SELECT id, now = now() FROM spanning`, `COMMIT`)
	c.Run("finish", "b")
	c.ok(`BEGIN`, `ALTER TABLE b ADD since timestamptz DEFAULT CURRENT_TIMESTAMP`, `SELECT bool_and(since = now()) FROM b`, `COMMIT`,
		`SELECT prosrc FROM pg_proc WHERE oid = 'touch'::regproc`, `SELECT pg_get_viewdef('b_fresh')`)
	c.Run("reconcile")

	t.Run("code that reads its own store's time", func(t *testing.T) {
		late := []string{`BEGIN`, `INSERT INTO c (note) VALUES ('late')`, `SELECT b_own(0)`, `COMMIT`}
		require.Equal(t, sqlstate.Retry, c.routedCode(late...))
		require.Empty(t, c.routedCode(late...))
		require.Equal(t, sqlstate.Unsupported, c.routedCode(`BEGIN; SELECT c_own(0)`, `SELECT b_own(0)`))
		direct := pgtest.Connect(t, c.StoreDSN("c"))
		moment := func() string { return "'" + time.Now().Format(time.RFC3339Nano) + "'" }
		for range 2 { // a time from after the pause would divide by zero
			before := moment()
			require.Empty(t, c.routedCode(`BEGIN`))
			time.Sleep(300 * time.Millisecond)
			awaitBackend(t, direct, `state = 'idle in transaction' AND application_name <> 'cleave' AND xact_start > `+before)
			require.Empty(t, c.routedCode(`SELECT c_own(0) AS slowly, 1 / (now() < least(`+moment()+`, `+before+`::timestamptz + '1.7 s'))::int`, `COMMIT`))
		}
	})

	t.Run("a client cannot choose the time", func(t *testing.T) {
		direct := pgtest.Connect(t, c.StoreDSN("b"))
		var signed string
		c.ok(`BEGIN`, `SELECT a_add(0)`, `SELECT b_add(0)`)
		require.NoError(t, c.routed.QueryRow(t.Context(), `SELECT current_setting('cleave' || '.now') FROM b LIMIT 1`).Scan(&signed))
		c.ok(`COMMIT`)
		require.NotEmpty(t, signed)
		var own bool
		require.NoError(t, direct.QueryRow(t.Context(), `SELECT now() = CURRENT_TIMESTAMP FROM set_config('cleave.now', $1, true)`, signed).Scan(&own))
		require.True(t, own)
		require.NoError(t, direct.QueryRow(t.Context(), `SELECT now() = CURRENT_TIMESTAMP FROM cleave.set_step_time('2001-01-01')`).Scan(&own))
		require.True(t, own, "only a batch may leave its time unsigned")
	})
}

// The transaction chooses its clock while there is one store, and its first statement then runs in another.
func TestTheFirstFlipLeavesATransactionTheFirstStoresTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "b"}, Nodes: 1})
	conn := c.Connect(0)
	runAll(t, conn, timedSchema, `INSERT INTO a (id) VALUES (1)`)
	c.Run("group", "create", "b", "--owner", "team", "--tables", "b_log")
	c.Run("move", "b", "--to", "b")
	trap := c.Arm("flip/hand-over", clustertest.Pause) // the router finishes that flip half a second later
	flipped := make(chan error, 1)
	go func() { _, err := c.Try("flip", "b"); flipped <- err }()
	mover := trap.Wait()
	runAll(t, conn, `BEGIN; INSERT INTO b_log (id) VALUES (1)`, `UPDATE a SET id = id`, `COMMIT`)
	c.Resume(mover)
	require.NoError(t, <-flipped)
	require.Equal(t, 1, number(t, conn, `SELECT count(*) FROM a JOIN b_log USING (at)`))
}

func TestTimeWordsGiveTheTransactionsTime(t *testing.T) {
	c := compare(t, timedSchema)
	c.ok(forEach(`INSERT INTO @ (id) VALUES (0);`), `SET timezone = 'Asia/Kathmandu'`)
	const query = `SELECT %s FROM @ WHERE id = 0`
	for _, order := range []string{"abc", "cba", "bc"} {
		c.ok(`BEGIN`)
		for _, table := range order {
			at := func(sql string) string { return strings.ReplaceAll(sql, "@", string(table)) }
			c.ok(at(fmt.Sprintf(query, `'2001-01-01'::timestamptz < '2002-01-01'`)), // no plan of a fixed time is reused
				at(`INSERT INTO @_log (id, at) VALUES (1, '2001-01-01'::timestamptz)`), at(`INSERT INTO @_log (id, at) VALUES (2, 'now'::timestamptz)`),
				at(`SELECT id, at = now() FROM @_log ORDER BY id, 2`))
			for _, columns := range []string{
				`'now'::timestamptz = now(), timestamp ' NOW' = localtimestamp, CAST(E'now' AS time(2)) = localtime(2), $$now$$::timetz = current_time`,
				`date 'now', 'today'::timestamptz, 'tomorrow'::date, timestamp(0) 'Yesterday', 'now'::text, 'today'`,
			} {
				c.ok(at(fmt.Sprintf(query, columns)))
			}
		}
		c.ok(`SELECT count(*) FROM b_log, c_log WHERE b_log.at = 'now'::timestamptz AND c_log.at = 'now'::timestamptz`, `COMMIT`)
	}
	c.same(`BEGIN`, `SELECT now() = now() FROM c`, `SELECT 'today'::time, now() FROM b`, `ROLLBACK`)
}

func TestNowIsTheTimeOfBegin(t *testing.T) {
	c := compare(t, timedSchema)
	clock := c.Connect(1)
	for _, table := range []string{"a", "b", "b", "c"} {
		for _, write := range []string{`INSERT INTO @ (id) VALUES (1)`, `SELECT @_add(1)`} {
			if table == "a" {
				c.reconnect()
			}
			c.ok(forEach(`DELETE FROM @;`), `BEGIN`)
			var after string
			require.NoError(t, clock.QueryRow(t.Context(), `SELECT (clock_timestamp() - interval '200 ms')::text FROM pg_sleep(0.6)`).Scan(&after))
			c.ok(strings.ReplaceAll(write, "@", table))
			require.Contains(t, c.same(`SELECT at = now(), at < '`+after+`' FROM `+table), `[["t" "t"]]`)
			c.ok(`COMMIT`)
		}
	}
}

// The client is slow to follow BEGIN, and its statement then waits long for a connection.
func TestAWaitForAConnectionLeavesATransactionItsStoresTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 1, Edit: func(c *config.Cluster) { c.Pool.Size = 1 }})
	holder := c.Connect(0)
	runAll(t, holder, timedSchema, `INSERT INTO a (id) VALUES (1)`)
	play := func(client *pgx.Conn, pause time.Duration, kind int) string {
		runAll(t, holder, `BEGIN; TABLE a`)
		runAll(t, client, `BEGIN`)
		time.Sleep(pause)
		done := start(client, fmt.Sprintf(`SELECT 1 AS kind%d FROM b`, kind))
		time.Sleep(300 * time.Millisecond)
		runAll(t, holder, `ROLLBACK`)
		require.NoError(t, <-done)
		_, err := client.Exec(t.Context(), `UPDATE a SET id = id`)
		runAll(t, client, `ROLLBACK`)
		return sqlstate.Of(err)
	}
	for kind := 1; play(c.Connect(0), 20*time.Millisecond, kind) != ""; kind++ {
		require.Less(t, kind, 20) // a busy machine can stretch a pause past the limit
	}
	slow := c.Connect(0)
	require.Contains(t, []string{"", sqlstate.Retry}, play(slow, 500*time.Millisecond, 0))
	for range 2 {
		require.Empty(t, play(slow, 500*time.Millisecond, 0), "the next try succeeds, however busy the pool stays")
	}
}

func TestOneNowInAHotBatch(t *testing.T) {
	c := compare(t, plainSchema+`ALTER TABLE b ADD n int DEFAULT 0, ADD at timestamptz, ADD logged timestamptz, ADD apart int DEFAULT 0;
		ALTER TABLE c_log ADD at timestamptz DEFAULT now();
		CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.at := CURRENT_TIMESTAMP; RETURN NEW; END $$;
		CREATE TRIGGER stamp BEFORE UPDATE ON b FOR EACH ROW EXECUTE FUNCTION stamp()`)
	var clients errgroup.Group
	deadline := time.Now().Add(clustertest.Timeout)
	told := make([][]time.Time, 16) // by client, for the transactions that committed
	for client := range told {
		conn := c.Connect(0)
		clients.Go(func() error {
			for c.Metric("router-1", `cleave_hot_deferred_total\{table="public.b"\}`) < 300 {
				if time.Now().After(deadline) {
					return errors.New("the updates are not deferred")
				}
				var logged time.Time // each update compares the one before it with that transaction's log
				err := pgx.BeginFunc(t.Context(), conn, func(tx pgx.Tx) error {
					inserting := tx.QueryRow(t.Context(), `INSERT INTO c_log (id) VALUES ($1) RETURNING at`, 1).Scan(&logged)
					_, updating := tx.Exec(t.Context(), `UPDATE b SET n = n + 1, logged = $2,
						apart = apart + CASE WHEN at IS DISTINCT FROM logged THEN 1 ELSE 0 END WHERE id = $1`, 1, logged)
					return cmp.Or(inserting, updating)
				})
				if err == nil {
					told[client] = append(told[client], logged)
				} else if sqlstate.Of(err) != sqlstate.Retry {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	var updates, apart, logs int
	var lastIsLogged bool
	require.NoError(t, c.routed.QueryRow(t.Context(), `SELECT n, apart, (SELECT count(*) FROM c_log), at = logged AND at IN (SELECT at FROM c_log)
		FROM b WHERE id = 1`).Scan(&updates, &apart, &logs, &lastIsLogged))
	require.NotZero(t, logs)
	require.Equal(t, logs, updates)
	require.Zero(t, apart)
	require.True(t, lastIsLogged)
	var stored []time.Time
	require.NoError(t, c.routed.QueryRow(t.Context(), `SELECT array_agg(at ORDER BY at) FROM c_log`).Scan(&stored))
	require.Equal(t, slices.SortedFunc(slices.Values(slices.Concat(told...)), time.Time.Compare), stored)
}

func TestLateDDLFillsAMovedTableWithTheTransactionsTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "b"}, Nodes: 1})
	conn := c.Connect(0)
	runAll(t, conn, `CREATE TABLE far (at timestamptz)`)
	c.Run("group", "create", "b", "--owner", "team", "--tables", "far")
	c.Run("move", "b", "--to", "b")
	c.Run("flip", "b")
	c.Run("finish", "b", "--yes")
	runAll(t, conn, `BEGIN; INSERT INTO far VALUES (now())`, `ALTER TABLE far ADD one timestamptz DEFAULT now()`,
		`ALTER TABLE far ADD two timestamptz DEFAULT CURRENT_TIMESTAMP`, `COMMIT`)
	require.Equal(t, 1, number(t, conn, `SELECT count(*) FROM far WHERE one = at AND two = at`))
}
