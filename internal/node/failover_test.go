package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/crashpoint"
	"cleave/internal/base/sleep"
	"cleave/internal/node"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

// A fault takes a primary away, and returns what brings it back.
type fault func(g *group, primary int) (undo func())

func pausing(processes func(*group, int) []int) fault {
	return func(g *group, primary int) func() {
		later := send(syscall.SIGSTOP, processes(g, primary))
		return func() { later(syscall.SIGCONT) }
	}
}

func ending(sig syscall.Signal) fault {
	return func(g *group, primary int) func() {
		if err := g.end(primary, sig); sig == syscall.SIGTERM {
			require.NoError(g, err)
		}
		return func() { g.start(primary) }
	}
}

func delaying(by time.Duration) fault {
	return func(g *group, primary int) func() {
		g.network.slow.Store(primary, by)
		return g.network.heal
	}
}

// stuttering keeps pausing a machine, and lets it run for a moment in between.
func stuttering(pause time.Duration) fault {
	return func(g *group, primary int) func() {
		later, done := send(syscall.SIGSTOP, g.machine(primary)), make(chan struct{})
		ctx, stop := context.WithCancel(g.Context())
		go func() {
			defer close(done)
			defer later(syscall.SIGCONT)
			for sleep.For(ctx, pause) {
				later(syscall.SIGCONT)
				time.Sleep(5 * time.Millisecond)
				later(syscall.SIGSTOP)
			}
		}()
		return func() { stop(); <-done }
	}
}

var faults = map[string]fault{
	"machine killed": func(g *group, primary int) func() {
		g.kill(primary)
		return func() { g.start(primary) }
	},
	"supervisor killed":  ending(syscall.SIGKILL),
	"supervisor stopped": ending(syscall.SIGTERM),
	"PostgreSQL killed": func(g *group, primary int) func() {
		send(syscall.SIGKILL, g.postgres(primary))
		return func() {}
	},
	"machine paused":    pausing((*group).machine),
	"machine stutters":  stuttering(300 * time.Millisecond),
	"PostgreSQL paused": pausing((*group).postgres),
	"senders paused":    pausing(senders),
	"cut off": func(g *group, primary int) func() {
		g.network.partition([]int{primary}, g.except(primary))
		return g.network.heal
	},
	"cannot send": func(g *group, primary int) func() {
		g.network.block([]int{primary}, g.except(primary))
		return g.network.heal
	},
	"cannot hear": func(g *group, primary int) func() {
		g.network.block(g.except(primary), []int{primary})
		return g.network.heal
	},
	"slow network":              delaying(250 * time.Millisecond),
	"switchover":                switchingOver,
	"slow switchover":           slowToShutDown(switchingOver),
	"supervisor stopped slowly": slowToShutDown(ending(syscall.SIGTERM)),
}

// senders returns the processes that send a primary's log.
func senders(g *group, primary int) (pids []int) {
	conn := pgtest.Connect(g, store.NodeURL(g.cluster, g.nodes[primary].Postgres))
	require.NoError(g, conn.QueryRow(g.Context(), `SELECT array_agg(pid) FROM pg_stat_replication`).Scan(&pids))
	return pids
}

func switchingOver(g *group, _ int) func() {
	_, err := node.Switchover(g.Context(), g.cluster, "s", "")
	require.NoError(g, err)
	return func() {}
}

// slowToShutDown pauses an idle backend for a while, which delays the shutdown's checkpoint as a busy disk would.
func slowToShutDown(inflict fault) fault {
	return func(g *group, primary int) func() {
		conn := pgtest.Connect(g, store.NodeURL(g.cluster, g.nodes[primary].Postgres))
		later := send(syscall.SIGSTOP, []int{int(conn.PgConn().PID())})
		time.AfterFunc(800*time.Millisecond, func() { later(syscall.SIGCONT) })
		return inflict(g, primary)
	}
}

// groupFor connects the nodes directly, unless a fault needs links to cut.
func groupFor(t testing.TB, fault string) (*group, *load) {
	g := newGroup(t, 3, nil)
	g.network.direct = !slices.Contains([]string{"cut off", "cannot send", "cannot hear", "slow network"}, fault)
	return g.underLoad()
}

// survive inflicts a fault on the primary, and returns once the group has a new one and is whole again.
func survive(g *group, l *load, inflict fault) {
	old := g.healthy()
	term, witness := g.status(old).Term, g.except(old)[0]
	undo := inflict(g, old)
	g.await("a new term", func() bool { return g.status(witness).Term > term })
	l.flowing()
	undo()
	g.healthy()
	l.flowing()
}

func TestLossOfThePrimary(t *testing.T) {
	t.Parallel()
	for name, inflict := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, l := groupFor(t, name)
			survive(g, l, inflict)
			survive(g, l, inflict)
		})
	}
}

func TestPrimaryWhoseSupervisorStaysPausedIsReplaced(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	survive(g, l, pausing((*group).supervisor))
}

func TestPostmasterThatTakesNoConnectionsIsReplaced(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	survive(g, l, pausing(func(g *group, i int) []int { return []int{g.status(i).PostgresPID} }))
}

func TestFiveNodesSurviveTheLossOfTwo(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 5, nil)
	first := g.healthy()
	g.kill(first)
	second := g.healthy(g.except(first)...)
	l.flowing()
	g.network.partition([]int{second}, g.except(second))
	g.healthy(g.except(first, second)...)
	l.flowing()
	g.start(first) // it can hear three of its four peers, which is enough to learn the term
	g.healthy(g.except(second)...)
	g.network.heal()
	g.healthy()
}

func TestFurthestStandbyWins(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	primary := g.healthy()
	behind, ahead := g.except(primary)[0], g.except(primary)[1] // a tie would go to the first
	g.network.partition([]int{behind}, []int{primary})
	l.flowing()
	g.kill(primary)
	assert.Equal(t, ahead, g.healthy(behind, ahead))
}

func TestWinnerDiesDuringTheElection(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"failover/sealed", "failover/won", "failover/promoted"} {
		for _, action := range []string{"kill", "pause"} {
			t.Run(point+"/"+action, func(t *testing.T) {
				t.Parallel()
				g, l := startGroup(t, 3, nil)
				primary := g.healthy()
				armed := crashpoint.File(g.dir, point)
				require.NoError(t, os.WriteFile(armed, []byte(action), 0o644))
				g.network.partition([]int{primary}, g.except(primary))
				victim := g.victim(armed)
				g.network.heal()
				if action == "pause" {
					g.healthy(g.except(victim)...)
					l.flowing()
					send(syscall.SIGCONT, g.supervisor(victim))
				} else {
					g.kill(victim)
					g.start(victim)
				}
				g.healthy()
			})
		}
	}
}

// victim waits for a node to reach an armed crash point.
func (g *group) victim(armed string) (victim int) {
	g.await("the crash point", func() bool {
		for victim = range g.nodes {
			if hit, _ := filepath.Glob(armed + "." + g.pid(victim)); len(hit) > 0 {
				return true
			}
		}
		return false
	})
	return victim
}

func TestStandbyTroubleLeavesThePrimaryAlone(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	primary := g.healthy()
	term, standby := g.status(primary).Term, g.except(primary)[0]
	for _, name := range []string{"machine killed", "PostgreSQL killed", "machine paused", "cut off", "cannot hear"} {
		undo := faults[name](g, standby)
		assert.Never(t, func() bool { return g.status(primary).Term > term }, 2*time.Second, 50*time.Millisecond, name)
		undo()
		g.healthy()
		l.flowing()
	}
	assert.Equal(t, term, g.status(primary).Term)
}

func TestSwitchoverToANamedNode(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	for _, to := range []int{2, 1, 1} {
		done, err := node.Switchover(t.Context(), g.cluster, "s", g.nodes[to].Name)
		require.NoError(t, err)
		assert.Equal(t, g.nodes[to].Name, done.To)
		assert.Equal(t, to, g.healthy())
		l.flowing()
	}
	_, err := node.Switchover(t.Context(), g.cluster, "s", "nobody")
	require.ErrorContains(t, err, "has no node")
	g.kill(0)
	_, err = node.Switchover(t.Context(), g.cluster, "s", "")
	require.ErrorContains(t, err, "too few standbys")
}

func TestTheCheckNoticesALostWrite(t *testing.T) {
	t.Parallel()
	_, l := startGroup(t, 1, nil)
	l.stop()
	require.NoError(t, l.check())
	l.exec(`DELETE FROM public.written WHERE id = 1`)
	require.ErrorContains(t, l.check(), "acknowledged writes are lost")
	l.checked = true
}

func TestNewUnloggedSequencesSurviveAPromotion(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	l.exec(`CREATE UNLOGGED SEQUENCE public.tickets START 70; CREATE UNLOGGED TABLE public.scratch (id serial PRIMARY KEY)`)
	l.exec(`BEGIN; CREATE UNLOGGED SEQUENCE public.late START 5; PREPARE TRANSACTION '-1'`)
	l.exec(`CREATE UNLOGGED SEQUENCE public.drawn`)
	l.exec(`BEGIN; SELECT nextval('public.drawn'); PREPARE TRANSACTION '-2'`)
	primary := g.healthy()
	var checkpointers []int // paused, as if they had much to write
	for _, i := range g.except(primary) {
		var pid int
		require.NoError(t, pgtest.Connect(t, store.NodeURL(g.cluster, g.nodes[i].Postgres)).QueryRow(t.Context(),
			`SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'`).Scan(&pid))
		checkpointers = append(checkpointers, pid)
	}
	later := send(syscall.SIGSTOP, checkpointers)
	g.kill(primary)
	url := store.NodeURL(g.cluster, g.nodes[g.healthy(g.except(primary)...)].Postgres)
	l.flowing()
	var readers errgroup.Group
	for _, sequence := range []string{"tickets", "drawn"} {
		conn := pgtest.Connect(t, url)
		readers.Go(func() error {
			_, err := conn.Exec(t.Context(), `TABLE public.`+sequence)
			return err
		})
	}
	time.Sleep(300 * time.Millisecond)
	later(syscall.SIGCONT)
	require.NoError(t, readers.Wait())
	l.exec(`COMMIT PREPARED '-1'`)
	l.exec(`COMMIT PREPARED '-2'`)
	g.await("the sequences to work", func() bool {
		_, err := l.store.Last().Pool.Exec(t.Context(), `SELECT FROM public.tickets, public.late, public.scratch_id_seq`)
		require.NotContains(t, fmt.Sprint(err), "bad magic number")
		return err == nil
	})
	l.exec(`SET LOCAL search_path = public; INSERT INTO scratch DEFAULT VALUES;
		DO $$ BEGIN ASSERT (nextval('tickets'), nextval('late'), (TABLE public.scratch)) = (70, 5, 1); END $$`)
}

func TestStandbyWhoseStreamStandsStillIsNotReady(t *testing.T) {
	t.Parallel()
	g, _ := startGroup(t, 3, map[string]string{"wal_receiver_timeout": "0"})
	primary := g.healthy()
	standby := g.except(primary)[0]
	var sender int
	require.NoError(t, pgtest.Connect(t, store.NodeURL(g.cluster, g.nodes[primary].Postgres)).QueryRow(t.Context(),
		`SELECT pid FROM pg_stat_replication WHERE application_name = $1`, g.nodes[standby].Name).Scan(&sender))
	later := send(syscall.SIGSTOP, []int{sender})
	g.await("the standby to say so", func() bool { return g.status(standby).Detail == "no log is arriving from the primary" })
	require.Error(t, node.Ready(t.Context(), g.cluster, g.nodes[standby].Name))
	later(syscall.SIGCONT)
	g.healthy()
}
