package foreignkey_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// stage is two sessions, and a view of the servers in which they may wait.
type stage struct {
	t        *testing.T
	sessions map[string]*pgx.Conn
	servers  []*pgx.Conn
}

func routedStage(t *testing.T, c *clustertest.Cluster) stage {
	s := stage{t: t, sessions: map[string]*pgx.Conn{"A": c.Connect(0), "B": c.Connect(1)}}
	for _, name := range []string{"a", "b", "c"} {
		s.servers = append(s.servers, pgtest.Connect(t, c.StoreDSN(name)))
	}
	return s
}

func (s stage) someoneWaits() bool {
	for _, server := range s.servers {
		if count(s.t, server, `SELECT count(*) FROM pg_stat_activity
			WHERE wait_event_type = 'Lock' AND wait_event <> 'extend' AND application_name NOT LIKE 'cleave%' AND pg_blocking_pids(pid) <> '{}'
				AND query !~ 'try_exclude'`) > 0 {
			return true
		}
	}
	return false
}

// play runs a case, and tells what each statement gave and whether it had to wait.
func (s stage) play(lines []string) (story []string) {
	running := map[string]chan string{}
	settle := func() {
		for name, done := range running {
			eventually(s.t, "a statement to end or wait", func() bool { return len(done) > 0 || s.someoneWaits() })
			if len(done) > 0 {
				story = append(story, name+": "+<-done)
				delete(running, name)
			}
		}
	}
	for _, line := range lines {
		name, sql, _ := strings.Cut(line, " ")
		done, others := make(chan string, 1), running
		running = map[string]chan string{name: done}
		go func() { done <- sql + " -> " + outcome(s.t.Context(), s.sessions[name], sql) }()
		if len(others) > 0 { // this statement ends the other's wait, and cannot wait itself
			story, running = append(story, name+": "+<-done), others
		}
		settle()
	}
	require.Empty(s.t, running, "%v", story)
	return story
}

func TestRacesMatchPostgreSQL(t *testing.T) {
	routed, dsn := routedStage(t, split(t)), plain(t)
	reference := stage{t, map[string]*pgx.Conn{"A": pgtest.Connect(t, dsn), "B": pgtest.Connect(t, dsn)}, []*pgx.Conn{pgtest.Connect(t, dsn)}}
	for _, text := range strings.Split(read(t, "races.sql"), "-- case: ")[1:] {
		name, script, _ := strings.Cut(strings.TrimSpace(text), "\n")
		lines := append([]string{"A INSERT INTO a_plain VALUES (1), (2), (3)"}, strings.Split(script, "\n")...)
		for _, table := range []string{"c_grandchild", "b_cascade", "b_no_action", "b_restrict", "a_plain"} {
			lines = append(lines, "A SELECT count(*), min(t::text) FROM "+table+" t", "A DELETE FROM "+table)
		}
		assert.Equal(t, reference.play(lines), routed.play(lines), name)
	}
	portalHoldsOffChildren(t, routed.sessions["A"], routed.sessions["B"])
}

// A portal locks a row at each read, and holds off the children of those rows alone.
func portalHoldsOffChildren(t *testing.T, locker, writer *pgx.Conn) {
	exec(t, locker, `INSERT INTO a_plain VALUES (1), (2)`)
	exec(t, locker, `BEGIN`)
	exec(t, writer, `SET lock_timeout = '200ms'`)
	front := locker.PgConn().Frontend()
	front.Send(&pgproto3.Parse{Query: `SELECT id FROM a_plain WHERE id > $1 ORDER BY id FOR UPDATE`})
	front.Send(&pgproto3.Bind{DestinationPortal: "p", Parameters: [][]byte{[]byte("0")}})
	for _, want := range [][]string{{sqlstate.LockNotAvailable, ""}, {sqlstate.LockNotAvailable, sqlstate.LockNotAvailable}} {
		front.Send(&pgproto3.Execute{Portal: "p", MaxRows: 1})
		front.Send(&pgproto3.Sync{})
		require.NoError(t, front.Flush())
		for ready := false; !ready; {
			message, err := locker.PgConn().ReceiveMessage(t.Context())
			require.NoError(t, err)
			require.IsNotType(t, &pgproto3.ErrorResponse{}, message)
			_, ready = message.(*pgproto3.ReadyForQuery)
		}
		for i, code := range want {
			_, err := writer.Exec(t.Context(), fmt.Sprintf(`INSERT INTO b_cascade VALUES (%d, %d)`, rand.Int32(), i+1))
			assert.Equal(t, code, sqlstate.Of(err), "parent %d: %v", i+1, err)
		}
	}
}

// The child's store decides here, so it gives up the key's lock while the parent's store still shows the parent.
func TestChildInsideTheWindowOfADelete(t *testing.T) {
	c := split(t)
	deleter, writer := c.Connect(0), c.Connect(1)
	exec(t, deleter, `INSERT INTO a_plain VALUES (1)`)
	exec(t, deleter, `BEGIN; DELETE FROM a_plain; SELECT pg_notify('x', '') FROM b_log`)
	trap := c.Arm("commit/decided", clustertest.Kill)
	go func() { _, _ = deleter.Exec(t.Context(), `COMMIT`) }()
	trap.Wait()
	_, err := writer.Exec(t.Context(), `INSERT INTO b_no_action VALUES (1, 1)`)
	require.Equal(t, "23503", sqlstate.Of(err), "%v", err)
}

func TestAMoverKilledBetweenStandIns(t *testing.T) {
	c := start(t)
	conn := c.Connect(0)
	moved := make(chan error, 1)
	traps := []*clustertest.Trap{c.Arm("keys/listed", clustertest.Kill), c.Arm("keys/installed", clustertest.Kill)}
	go func() { _, err := c.Try("move", "b", "--to", "b"); moved <- err }()
	for _, trap := range traps {
		mover := trap.Wait()
		_, err := conn.Exec(t.Context(), `INSERT INTO b_no_action VALUES (1, 1)`)
		require.Equal(t, "23503", sqlstate.Of(err), "%v", err)
		c.Restart(mover)
	}
	require.NoError(t, <-moved)
	c.Run("flip", "b")
	_, err := conn.Exec(t.Context(), `INSERT INTO b_no_action VALUES (1, 1)`)
	require.Equal(t, "23503", sqlstate.Of(err), "%v", err)
}

// A new move can reach its target while the last one's keys are being restored, and so before the first store hears of it.
func TestAMoveThatBeginsWhileKeysAreRestored(t *testing.T) {
	c := start(t)
	c.Run("move", "b", "--to", "b")
	trap, aborted := c.Arm("keys/restored", clustertest.Pause), make(chan error, 1)
	target := pgtest.Connect(t, c.StoreDSN("b"))
	go func() { _, err := c.Try("abort", "b"); aborted <- err }()
	mover := trap.Wait()
	paired, err := target.Exec(t.Context(), `UPDATE cleave.authority SET peer = 'a'`)
	require.NoError(t, err)
	require.Positive(t, paired.RowsAffected())
	c.Resume(mover)
	require.NoError(t, <-aborted)
	exec(t, target, `UPDATE cleave.authority SET peer = ''`)

	c.Run("move", "b", "--to", "b")
	c.Run("flip", "b")
	_, err = c.Connect(0).Exec(t.Context(), `INSERT INTO b_no_action VALUES (1, 1)`)
	require.Equal(t, "23503", sqlstate.Of(err), "%v", err)
}

// churn has many sessions add and remove a few parents and their children. A parent's key is never used again, so an
// orphan stays one. It returns a function that stops them and counts the outcomes by SQLSTATE.
func churn(t *testing.T, c *clustertest.Cluster) (stop func() map[string]int) {
	ctx, cancel := context.WithCancel(t.Context())
	var mu sync.Mutex
	var sessions sync.WaitGroup
	outcomes, newest := map[string]int{}, 0
	for i := range 8 {
		sessions.Go(func() {
			for conn := (*pgx.Conn)(nil); ctx.Err() == nil; {
				if conn = reconnect(ctx, conn, c.DSN(i%2)); conn == nil {
					continue
				}
				mu.Lock()
				statement := rand.IntN(len(churnStatements))
				key := newest - rand.IntN(2)
				if statement == 0 {
					newest++
					key = newest
				}
				mu.Unlock()
				sql := strings.NewReplacer("$key", fmt.Sprint(key), "$id", fmt.Sprint(rand.Int32())).Replace(churnStatements[statement])
				_, err := conn.Exec(ctx, sql)
				if conn.PgConn().TxStatus() != 'I' {
					_, _ = conn.Exec(ctx, `ROLLBACK`)
				}
				mu.Lock()
				if ctx.Err() == nil {
					outcomes[outcomeOf(err)]++
				}
				mu.Unlock()
			}
		})
	}
	stop = func() map[string]int { cancel(); sessions.Wait(); return outcomes }
	t.Cleanup(func() { stop() })
	return stop
}

// reconnect returns an open connection that ends with ctx, or nil while the router is down.
func reconnect(ctx context.Context, conn *pgx.Conn, dsn string) *pgx.Conn {
	if conn != nil && !conn.IsClosed() {
		return conn
	}
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		time.Sleep(20 * time.Millisecond)
		return nil
	}
	context.AfterFunc(ctx, func() { _ = conn.PgConn().Conn().Close() })
	return conn
}

func outcomeOf(err error) string {
	if err == nil {
		return "done"
	}
	return cmp.Or(sqlstate.Of(err), "lost")
}

var churnStatements = []string{
	`INSERT INTO a_plain VALUES ($key)`,
	`INSERT INTO b_no_action VALUES ($id, $key)`,
	`INSERT INTO b_cascade VALUES ($id, $key); INSERT INTO c_grandchild VALUES ($id, $id)`,
	`INSERT INTO b_deferred VALUES ($id, $key)`,
	`BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO b_cascade VALUES ($id, $key); COMMIT`,
	`DELETE FROM a_plain WHERE id = $key`,
	`BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM a_plain WHERE id = $key; COMMIT`,
}

func orphans(t *testing.T, conn *pgx.Conn) (n int) {
	for child, parent := range map[string]string{"b_no_action": "a_plain", "b_deferred": "a_plain", "b_cascade": "a_plain", "c_grandchild": "b_cascade"} {
		n += count(t, conn, fmt.Sprintf(`SELECT count(*) FROM %s c WHERE NOT EXISTS (SELECT FROM %s p WHERE p.id = c.p)`, child, parent))
	}
	return n
}

func awaitChildren(t *testing.T, conn *pgx.Conn) {
	const children = `SELECT count(*) FROM b_no_action`
	before := count(t, conn, children)
	eventually(t, "more children", func() bool { return count(t, conn, children) > before+20 })
}

func TestNoOrphanThroughFaults(t *testing.T) {
	c := startWith(t, 3)
	forEachGroup(c, "move")
	forEachGroup(c, "flip")
	stop := churn(t, c)
	for _, fault := range []func(){
		func() { c.Kill(c.Primary("a").Name) },
		func() { c.Kill(c.Primary("b").Name) },
		func() { c.Pause(c.Primary("a").Name) },
		func() { c.Pause(c.Primary("b").Name) },
		func() { c.Arm("commit/prepared", clustertest.Kill).Wait() },
		func() { c.Arm("commit/decided", clustertest.Kill).Wait() },
	} {
		awaitChildren(t, c.Connect(0))
		fault()
		time.Sleep(3 * store.Lease) // long enough to be taken for dead
		c.Heal()
	}
	conn := c.Connect(0)
	awaitChildren(t, conn)
	t.Log(stop())
	require.Zero(t, orphans(t, conn))
}

func TestNoOrphanThroughAMove(t *testing.T) {
	c := start(t)
	conn, stop := c.Connect(0), churn(t, c)
	for _, command := range []string{"move", "flip", "reverse", "abort", "move", "flip", "finish"} {
		forEachGroup(c, command)
		awaitChildren(t, conn)
		require.Zero(t, orphans(t, conn), "after %s", command)
	}
	outcomes := stop()
	t.Log(outcomes)
	require.Zero(t, orphans(t, conn))
	require.NotZero(t, outcomes["23503"])
	for code := range outcomes {
		assert.Contains(t, []string{"done", "23503", "23505", sqlstate.Retry, sqlstate.Deadlock}, code)
	}
}

func TestChurnFindsAMissingLock(t *testing.T) {
	c := split(t)
	exec(t, pgtest.Connect(t, c.StoreDSN("b")), `SET application_name = cleave; DO $do$ DECLARE id int; BEGIN
		FOR id IN SELECT s.id FROM cleave.stand_ins s LOOP
			EXECUTE format('CREATE OR REPLACE FUNCTION cleave.key_%s_exclude(text, text[]) RETURNS void LANGUAGE sql AS $$ $$', id);
		END LOOP; END $do$`)
	churn(t, c)
	conn := c.Connect(0)
	eventually(t, "an orphan", func() bool { return orphans(t, conn) > 0 })
}
