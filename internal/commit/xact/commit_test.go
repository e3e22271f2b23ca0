package xact_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/commit/xact"
	"cleave/internal/commit/xact/xacttest"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
)

var (
	applied   = []int64{-2, 1, 1}
	untouched = []int64{0, 0, 0}
)

// transfer is an open transaction on one account in three stores.
type transfer struct {
	*xacttest.Bank
	router  *xacttest.Router
	a, b, c *xacttest.Conn
}

func (x transfer) participants(t *testing.T, name string) []xact.GID {
	participants, err := xact.Prepared(t.Context(), x.Primary(name).Pool)
	require.NoError(t, err)
	return participants
}

func (x transfer) settle(t *testing.T, name string) xact.Outcome {
	outcome, err := xact.Settle(t.Context(), x.Primary(name), x.System.First(), x.participants(t, name)[0])
	require.NoError(t, err)
	return outcome
}

// execFunc is a connection that meddles.
type execFunc func(context.Context, ...wire.Query) ([]wire.Result, error)

func (f execFunc) Exec(ctx context.Context, queries ...wire.Query) ([]wire.Result, error) {
	return f(ctx, queries...)
}

var schedules = []struct {
	name     string
	code     string // what the client is told
	balances []int64
	run      func(*testing.T, transfer) error
}{
	{"plain", "", applied, func(_ *testing.T, x transfer) error { return x.a.CommitWith(x.b, x.c) }},
	{"a participant refuses to prepare", "23505", untouched, func(t *testing.T, x transfer) error {
		require.NoError(t, x.c.Run(`INSERT INTO tickets VALUES (1), (1)`))
		return x.a.CommitWith(x.b, x.c)
	}},
	{"a participant had failed", "25P02", untouched, func(t *testing.T, x transfer) error {
		require.Error(t, x.b.Run(`SELECT 1/0`))
		return x.a.CommitWith(x.b, x.c)
	}},
	{"the decider refuses to commit", "23505", untouched, func(t *testing.T, x transfer) error {
		require.NoError(t, x.a.Run(`INSERT INTO tickets VALUES (1), (1)`))
		return x.a.CommitWith(x.b, x.c)
	}},
	{"the reply to PREPARE is lost", sqlstate.Retry, untouched, func(t *testing.T, x transfer) error {
		participant := x.c.Participant()
		participant.Conn = execFunc(func(ctx context.Context, queries ...wire.Query) ([]wire.Result, error) {
			_, _ = x.c.Exec(ctx, queries...)
			return nil, io.EOF
		})
		return x.router.Commit(t.Context(), []xact.Participant{x.b.Participant(), participant}, x.a.Store, x.a.Decide)
	}},
	{"PREPARE arrives after the rollback", sqlstate.Retry, untouched, func(t *testing.T, x transfer) error {
		var late []wire.Query
		participant := x.c.Participant()
		participant.Conn = execFunc(func(_ context.Context, queries ...wire.Query) ([]wire.Result, error) {
			late = queries
			return nil, io.EOF
		})
		told := x.router.Commit(t.Context(), []xact.Participant{x.b.Participant(), participant}, x.a.Store, x.a.Decide)
		serial := string(late[0].Params[0])
		x.Await("the abort is on record", func() bool {
			return x.Number("a", `SELECT count(*) FROM cleave.decisions WHERE NOT committed AND serial = `+serial) == 1
		})
		_, err := x.c.Exec(t.Context(), late...)
		require.NoError(t, err)
		for _, participant := range x.participants(t, "c") { // unless the router's rollback was later still
			outcome, err := xact.Settle(t.Context(), x.Primary("c"), x.System.First(), participant)
			require.NoError(t, err)
			require.Equal(t, xact.Aborted, outcome)
		}
		return told
	}},
	{"the reply to the decision is lost", "", applied, func(t *testing.T, x transfer) error {
		s := x.a.Stall(x.b, x.c)
		require.NoError(t, x.a.Decide(t.Context(), s.ID))
		return s.Resume(io.EOF)
	}},
	{"the decision arrives after the router gave up", sqlstate.Retry, untouched, func(t *testing.T, x transfer) error {
		s := x.a.Stall(x.b, x.c)
		told := s.Resume(io.EOF)
		require.Equal(t, sqlstate.Retry, sqlstate.Of(x.a.Decide(t.Context(), s.ID)))
		return told
	}},
	{"the decision is half done when the router asks", "", applied, func(t *testing.T, x transfer) error {
		s := x.a.Stall(x.b, x.c)
		_, err := x.a.Exec(t.Context(), x.router.Decide(s.ID))
		require.NoError(t, err)
		told := xacttest.Go(func() error { return s.Resume(io.EOF) })
		x.AwaitWaiters("a", "Lock", 1)
		require.NoError(t, x.a.Run("COMMIT"))
		return <-told
	}},
	{"recovery aborts one participant before the router decides", sqlstate.Retry, untouched, func(t *testing.T, x transfer) error {
		s := x.a.Stall(x.b, x.c)
		require.Equal(t, xact.Aborted, x.settle(t, "b"))
		return s.Resume(x.a.Decide(t.Context(), s.ID))
	}},
	{"recovery commits one participant before the router does", "", applied, func(t *testing.T, x transfer) error {
		s := x.a.Stall(x.b, x.c)
		require.NoError(t, x.a.Decide(t.Context(), s.ID))
		require.Equal(t, xact.Committed, x.settle(t, "b"))
		return s.Resume(nil)
	}},
	{"someone rolls a decided participant back by hand", sqlstate.OutcomeUnknown, []int64{-2, 0, 1}, func(t *testing.T, x transfer) error {
		s := x.a.Stall(x.b, x.c)
		require.NoError(t, x.a.Decide(t.Context(), s.ID))
		x.Exec("b", `ROLLBACK PREPARED '`+x.participants(t, "b")[0].String()+`'`)
		return s.Resume(nil)
	}},
	{"an old snapshot cannot miss an abort", sqlstate.Retry, untouched, func(t *testing.T, x transfer) error {
		old := x.router.Connect("a", "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE accounts")
		defer old.Close()
		s := old.Stall(x.b, x.c)
		x.settle(t, "b")
		return s.Resume(old.Decide(t.Context(), s.ID))
	}},
	{"an old snapshot cannot miss that the abort was dropped", sqlstate.Retry, untouched, func(t *testing.T, x transfer) error {
		old := x.router.Connect("a", "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE accounts")
		defer old.Close()
		s := old.Stall(x.b, x.c)
		x.settle(t, "b")
		x.Age("a", 100)
		x.Exec("a", `DELETE FROM cleave.decisions`)
		return s.Resume(old.Decide(t.Context(), s.ID))
	}},
	{"a dropped commit is not reported as an abort", sqlstate.OutcomeUnknown, applied, func(t *testing.T, x transfer) error {
		s := x.a.Stall(x.b, x.c)
		require.NoError(t, x.a.Decide(t.Context(), s.ID))
		x.settle(t, "b")
		x.settle(t, "c")
		x.Age("a", 100)
		x.Exec("a", `DELETE FROM cleave.decisions`)
		return s.Resume(io.EOF)
	}},
	{"one statement decides many, with and without participants", "", applied, func(t *testing.T, x transfer) error {
		first, second, third := x.a.Stall(x.b), x.a.Stall(x.c), x.a.Stall()
		require.NoError(t, x.a.CommitAfter(t.Context(), x.router.Decide(first.ID, second.ID, third.ID)))
		require.NoError(t, first.Resume(nil))
		require.NoError(t, second.Resume(io.EOF))
		return third.Resume(io.EOF)
	}},
	{"the client's search_path hides PostgreSQL's functions", "", applied, func(t *testing.T, x transfer) error {
		for _, conn := range []*xacttest.Conn{x.a, x.b} {
			require.NoError(t, conn.Run(`SET LOCAL search_path = public, pg_catalog`,
				`CREATE FUNCTION set_config(text, text, bool) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RAISE 'called'; END $$`,
				`CREATE FUNCTION same(text, text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RAISE 'called'; END $$`,
				`CREATE OPERATOR = (FUNCTION = same, LEFTARG = text, RIGHTARG = text)`))
		}
		return x.a.CommitWith(x.b, x.c)
	}},
	{"only a router may decide", "42501", untouched, func(t *testing.T, x transfer) error {
		s := x.a.Stall(x.b, x.c)
		return s.Resume(x.a.CommitAfter(t.Context(), xact.NewCommitter(x.System, func() string { return "guess" }).Decide(s.ID)))
	}},
	{"a table is renamed during a PREPARE", sqlstate.Retry, untouched, func(t *testing.T, x transfer) error {
		participant := x.c.Participant()
		participant.Conn = execFunc(func(ctx context.Context, queries ...wire.Query) ([]wire.Result, error) {
			waits, err := xact.NewMarker(x.System).AnnounceRenames(ctx, x.System.All()[2], map[string]string{xacttest.Accounts: "new.accounts"})
			if err != nil {
				return nil, sqlstate.Errorf(sqlstate.NotInState, "cannot announce: %v", err)
			}
			assert.Empty(t, waits)
			return x.c.Exec(ctx, queries...)
		})
		return x.router.Commit(t.Context(), []xact.Participant{x.b.Participant(), participant}, x.a.Store, x.a.Decide)
	}},
	{"a table was renamed before", "", applied, func(t *testing.T, x transfer) error {
		_, err := xact.NewMarker(x.System).AnnounceRenames(t.Context(), x.System.All()[1], map[string]string{xacttest.Accounts: "newer.accounts"})
		require.NoError(t, err)
		return x.router.Commit(t.Context(), []xact.Participant{x.b.Participant(), x.c.Participant()}, x.a.Store, func(ctx context.Context, id xact.ID) error {
			assert.Equal(t, xact.MaskOf([]string{xacttest.Accounts, "newer.accounts"}), x.participants(t, x.b.Store.Name)[0].Wrote)
			return x.a.Decide(ctx, id)
		})
	}},
}

func TestCommitSchedules(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b", "c")
	r := bank.Router()
	for i, schedule := range schedules {
		t.Run(schedule.name, func(t *testing.T) {
			_, err := r.Store("a").Refresh(t.Context())
			require.NoError(t, err)
			account := i + 1
			x := transfer{bank, r, r.Begin("a", account, -2), r.Begin("b", account, 1), r.Begin("c", account, 1)}
			told := schedule.run(t, x)
			require.Equal(t, schedule.code, sqlstate.Of(told), "%v", told)
			if schedule.code == "" {
				require.NoError(t, told)
				require.Zero(t, bank.Prepared(), "the client was answered early")
			}
			for _, conn := range []*xacttest.Conn{x.a, x.b, x.c} {
				conn.Close()
			}
			bank.Await("nothing is prepared", func() bool { return bank.Prepared() == 0 })
			require.Equal(t, schedule.balances, bank.Balances(account))
		})
	}
}

func TestMarkThatShowsIsNotYetKnownToAll(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b")
	first, second, deaf := bank.Router(), bank.Router(), bank.Router()
	deaf.Deaf.Store(true)
	a1, b1 := first.Begin("a", 1, -1), first.Begin("b", 1, 1)
	one := xacttest.Go(func() error { return a1.CommitWith(b1) })
	bank.Await("the second router sees the mark", func() bool { return xact.Crossed(second.Store("b").Last().State, xacttest.Accounts) })

	a2, b2 := second.Begin("a", 2, -1), second.Begin("b", 2, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	require.Equal(t, sqlstate.Retry, sqlstate.Of(second.Commit(ctx, []xact.Participant{b2.Participant()}, a2.Store, a2.Decide)))
	require.Equal(t, []int64{0, 0}, bank.Balances(1))

	deaf.Deaf.Store(false)
	require.NoError(t, <-one)
	require.Equal(t, []int64{-1, 1}, bank.Balances(1))
}

func TestClientCannotSkipOrHideTheWaitForStandbys(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b")
	r := bank.Router()
	require.NoError(t, r.Begin("a", 1, -1).CommitWith(r.Begin("b", 1, 1)))
	careless := []string{"BEGIN", "SET synchronous_commit = off", "SET client_min_messages = error"}
	var conns []*xacttest.Conn
	for account := range 4 {
		conns = append(conns, r.Connect("b", append(careless, xacttest.Add(account+2, 1))...))
	}
	decider, stalled := r.Connect("a", "BEGIN"), conns[3].Stall()

	admin, err := bank.Primary("b").Connect(t.Context())
	require.NoError(t, err)
	configure := func(standbys string) {
		for _, sql := range []string{`ALTER SYSTEM SET synchronous_standby_names = '` + standbys + `'`, `SELECT pg_reload_conf()`} {
			_, err := admin.Exec(t.Context(), sql)
			require.NoError(t, err)
		}
	}
	configure("absent")
	defer configure("")
	bank.AwaitWaiters("b", "SyncRep", 1)
	for i, commit := range []func(*xacttest.Conn) error{
		func(c *xacttest.Conn) error { return c.CommitAfter(t.Context(), r.BeforeCommit(false)) },
		func(c *xacttest.Conn) error { return c.CommitAfter(t.Context(), r.BeforeCommit(true)) },
		func(c *xacttest.Conn) error { return decider.CommitWith(c) },
		func(c *xacttest.Conn) error { return c.Decide(t.Context(), stalled.ID) },
	} {
		told := xacttest.Go(func() error { return commit(conns[i]) })
		bank.Await("the commit waits for a standby", func() bool {
			var waiting bool
			require.NoError(t, admin.QueryRow(t.Context(),
				`SELECT wait_event IS NOT DISTINCT FROM 'SyncRep' FROM pg_stat_activity WHERE pid = $1`, conns[i].PID).Scan(&waiting))
			return waiting
		})
		conns[i].Cancel()
		require.Error(t, <-told, "way of committing %d", i)
	}
}
