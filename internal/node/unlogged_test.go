package node_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

func TestUnloggedRowsSurviveACleanRestartAndNoCrash(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	run := func(sql string) (rows int64) {
		g.start(0)
		g.healthy()
		tag, err := pgtest.Connect(t, store.NodeURL(g.cluster, g.nodes[0].Postgres)).Exec(t.Context(), sql)
		require.NoError(t, err)
		return tag.RowsAffected()
	}
	const addAndFind = `INSERT INTO scratch DEFAULT VALUES; SET enable_seqscan = off; SELECT FROM scratch WHERE id > 0`
	run(`CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY); ` + addAndFind)
	require.NoError(t, g.end(0, syscall.SIGTERM))
	require.EqualValues(t, 2, run(addAndFind))
	g.kill(0)
	require.EqualValues(t, 1, run(addAndFind))
}

// Each round stops the primary in another state of the store, and then adds to every kind of relation.
func TestUnloggedRowsOutliveTheirPrimary(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	g.start(g.all()...)
	exec := func(primary int, sql string) {
		t.Helper()
		_, err := pgtest.Connect(t, store.NodeURL(g.cluster, g.nodes[primary].Postgres)).Exec(t.Context(), `SET statement_timeout = '1min'; `+sql)
		require.NoError(t, err)
	}
	rows := 0
	addAndFind := func(primary int) {
		t.Helper()
		rows += 5000
		exec(primary, `INSERT INTO scratch (at) SELECT point(random(), random()) FROM generate_series(1, 5000)`)
		exec(primary, fmt.Sprintf(`SET enable_seqscan = off; SET enable_bitmapscan = off; DO $$ BEGIN
			ASSERT (SELECT count(*) FROM scratch WHERE id > 0) = %[1]d;
			ASSERT (SELECT count(*) FROM scratch WHERE at <@ box '(0,0),(1,1)') = %[1]d;
			ASSERT (SELECT length(body) FROM notes) = 320000; END $$`, rows))
	}
	stop := func(i int) { require.NoError(t, g.end(i, syscall.SIGTERM)) }
	primary := g.healthy()
	exec(primary, `CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY, at point); CREATE INDEX ON scratch USING gist (at);
		CREATE UNLOGGED TABLE notes AS SELECT string_agg(md5(n::text), '') body FROM generate_series(1, 10000) n`)
	addAndFind(primary)

	stop(primary) // and it stays away
	addAndFind(g.healthy(g.except(primary)...))
	g.start(primary)

	primary = g.healthy() // whose shutdown would wait for a paused standby
	later := send(syscall.SIGSTOP, g.machine(g.except(primary)[0]))
	stop(primary)
	later(syscall.SIGCONT)
	addAndFind(g.healthy(g.except(primary)...))

	stop(g.healthy(g.except(primary)...)) // with one standby
	for i, running := range g.running {
		if running == nil {
			g.start(i)
		}
	}
	primary = g.healthy()
	addAndFind(primary)

	primary = stopWhileUnheard(g, primary)
	addAndFind(primary)

	// A session that ends drops its temporary tables, and that commit waits for the standbys.
	for _, atOnce := range []bool{false, true} {
		primary = g.healthy()
		exec(primary, `CREATE TEMP TABLE open ()`)
		closed := pgtest.Connect(t, store.NodeURL(g.cluster, g.nodes[primary].Postgres))
		_, err := closed.Exec(t.Context(), `CREATE TEMP TABLE closed ()`)
		require.NoError(t, err)
		began := time.Now()
		for _, i := range g.all() {
			if atOnce {
				send(syscall.SIGTERM, g.supervisor(i))
			}
		}
		for _, i := range g.except(primary) {
			stop(i)
		}
		_ = closed.Close(t.Context())
		stop(primary) // with no standby
		require.Less(t, time.Since(began), 25*time.Second)
		g.start(g.all()...)
		addAndFind(g.healthy())
	}

	primary = g.healthy()
	for _, i := range append(g.except(primary), primary) { // and with no such session
		stop(i)
	}
	g.start(g.all()...)
	addAndFind(g.healthy())
}

// The shutdown takes longer than any of the supervisor's timers.
func TestUnloggedRowsSurviveASlowShutdown(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, size, nil)
			g.start(g.all()...)
			primary := g.healthy()
			conn := pgtest.Connect(t, store.NodeURL(g.cluster, g.nodes[primary].Postgres))
			_, err := conn.Exec(t.Context(), `CREATE UNLOGGED TABLE scratch AS SELECT 1`)
			require.NoError(t, err)
			later := send(syscall.SIGSTOP, []int{int(conn.PgConn().PID())})
			defer time.AfterFunc(35*time.Second, func() { later(syscall.SIGCONT) }).Stop()
			require.NoError(t, g.end(primary, syscall.SIGTERM))
			g.start(primary)
			tag, err := pgtest.Connect(t, store.NodeURL(g.cluster, g.nodes[g.healthy()].Postgres)).Exec(t.Context(), `TABLE scratch`)
			require.NoError(t, err)
			require.EqualValues(t, 1, tag.RowsAffected())
		})
	}
}

// stopWhileUnheard stops a primary whose standbys get no log just then, and returns the next.
func stopWhileUnheard(g *group, primary int) int {
	var receivers []int
	for _, i := range g.except(primary) {
		receivers = append(receivers, slices.DeleteFunc(g.postgres(i), func(pid int) bool {
			title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
			return !bytes.Contains(title, []byte("walreceiver"))
		})...)
	}
	const begun = "handing over the unlogged tables"
	before := strings.Count(g.log(primary), begun)
	send(syscall.SIGTERM, g.supervisor(primary))
	for end := time.Now().Add(longWait); strings.Count(g.log(primary), begun) == before; {
		require.True(g, time.Now().Before(end))
	}
	send(syscall.SIGSTOP, receivers) // their supervisors end them at the next election
	require.NoError(g, g.end(primary, 0))
	next := g.healthy(g.except(primary)...)
	g.start(primary)
	return next
}
