// Package xacttest drives cross-store transactions on real stores by hand, so that tests can stop them at any step.
package xacttest

import (
	"context"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

// Accounts is the table that every store has: rows 1 to 100 of (id, balance), with balances of 0.
const Accounts = "public.accounts"

// Bank is a set of stores, and a user without privileges who owns their tables.
type Bank struct {
	Config *config.Cluster
	// System reaches the stores as a process that is no router.
	System *store.Set

	t      testing.TB
	login  auth.Login
	public map[string]*pgxpool.Pool // by store
}

// Start runs one server for each name.
func Start(t testing.TB, stores ...string) *Bank {
	t.Helper()
	b := &Bank{t: t, Config: pgtest.Cluster(t, stores...)}
	b.System = b.open(nil)
	var verifier string
	b.login, verifier = newLogin(t, "app")
	b.public = map[string]*pgxpool.Pool{}
	for _, name := range stores {
		b.public[name] = pgtest.InPublic(t, b.Primary(name).Pool)
		b.Exec(name, fmt.Sprintf(`CREATE ROLE app LOGIN PASSWORD '%s'; GRANT CREATE ON SCHEMA public TO app; SET LOCAL ROLE app;
			CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0);
			INSERT INTO accounts SELECT generate_series(1, 100);
			CREATE TABLE tickets (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)`, verifier))
	}
	return b
}

func newLogin(t testing.TB, user string) (login auth.Login, verifier string) {
	salt := []byte(rand.Text())
	salted, err := pbkdf2.Key(sha256.New, rand.Text(), salt, 1, sha256.Size)
	require.NoError(t, err)
	key := func(name string) []byte {
		mac := hmac.New(sha256.New, salted)
		mac.Write([]byte(name))
		return mac.Sum(nil)
	}
	login = auth.Login{User: user, ClientKey: key("Client Key"), ServerKey: key("Server Key")}
	stored, text := sha256.Sum256(login.ClientKey), base64.StdEncoding.EncodeToString
	return login, fmt.Sprintf("SCRAM-SHA-256$1:%s$%s:%s", text(salt), text(stored[:]), text(login.ServerKey))
}

func (b *Bank) open(router store.Router) *store.Set {
	set, err := store.Open(b.Config, router)
	require.NoError(b.t, err)
	b.t.Cleanup(set.Close)
	for _, s := range set.All() {
		_, err := s.Await(b.t.Context())
		require.NoError(b.t, err)
	}
	return set
}

func (b *Bank) grant(set *store.Set, name string) (*store.Store, *store.Grant) {
	s, err := set.Get(name)
	require.NoError(b.t, err)
	return s, s.Last()
}

// Primary returns a store's primary for the system user.
func (b *Bank) Primary(name string) *store.Primary {
	_, g := b.grant(b.System, name)
	return g.Primary
}

// Exec runs a script as the system user.
func (b *Bank) Exec(name, sql string) {
	b.t.Helper()
	_, err := b.public[name].Exec(b.t.Context(), sql)
	require.NoError(b.t, err, sql)
}

// Number runs a query for one number as the system user.
func (b *Bank) Number(name, sql string, args ...any) (n int64) {
	b.t.Helper()
	require.NoError(b.t, b.public[name].QueryRow(context.Background(), sql, args...).Scan(&n), sql)
	return n
}

// Balances returns an account's balance in each store.
func (b *Bank) Balances(account int) (balances []int64) {
	for _, s := range b.Config.Stores {
		balances = append(balances, b.Number(s.Name, `SELECT balance FROM accounts WHERE id = $1`, account))
	}
	return balances
}

// Prepared counts the prepared transactions of all stores.
func (b *Bank) Prepared() (n int64) {
	for _, s := range b.Config.Stores {
		n += b.Number(s.Name, `SELECT count(*) FROM pg_prepared_xacts`)
	}
	return n
}

// Await waits for a condition.
func (b *Bank) Await(what string, done func() bool) {
	b.t.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		require.Less(b.t, time.Since(start), time.Minute, "waited in vain until %s", what)
	}
}

// AwaitWaiters waits until at least n backends of a store are in a wait of that type or name.
func (b *Bank) AwaitWaiters(name, wait string, n int64) {
	b.t.Helper()
	b.Await("backends wait for "+wait, func() bool {
		return b.Number(name, `SELECT count(*) FROM pg_stat_activity WHERE $1 IN (wait_event_type, wait_event)`, wait) >= n
	})
}

// Age takes a store past the decision epochs in which anything under way could commit.
func (b *Bank) Age(name string, epochs int) {
	b.Exec(name, `SELECT setval('cleave.era', last_value + `+strconv.Itoa(epochs)+`) FROM cleave.era`)
}

// Router stands in for a router: it holds leases and commits.
type Router struct {
	*xact.Committer
	Stores *store.Set
	// Deaf keeps it from acknowledging new versions.
	Deaf atomic.Bool

	bank    *Bank
	id      string
	seen    sync.Map // store name -> version
	running sync.RWMutex
}

// Router starts a router.
func (b *Bank) Router() *Router {
	r := &Router{bank: b, id: rand.Text()}
	r.Stores = b.open(r)
	r.Committer = xact.NewCommitter(r.Stores, b.Config.Token)
	return r
}

// ID implements store.Router.
func (r *Router) ID() string { return r.id }

// Observe implements store.Router.
func (r *Router) Observe(s *store.Store, state *store.State, _ bool) {
	if !r.Deaf.Load() {
		r.seen.Store(s.Name, state.Version)
	}
}

// Ack implements store.Router.
func (r *Router) Ack(s *store.Store) (int64, []int32) {
	r.running.RLock()
	defer r.running.RUnlock()
	seen, _ := r.seen.Load(s.Name)
	version, _ := seen.(int64)
	return version, nil
}

// Silence stops the router's renewals, and leaves its connections open, until the returned function or the test's end.
func (r *Router) Silence() (wake func()) {
	r.running.Lock()
	wake = sync.OnceFunc(r.running.Unlock)
	r.bank.t.Cleanup(wake)
	return wake
}

// Store finds a store by name.
func (r *Router) Store(name string) *store.Store {
	s, _ := r.bank.grant(r.Stores, name)
	return s
}

// Conn is an application's connection.
type Conn struct {
	*wire.Conn
	Store  *store.Store
	router *Router
}

// Connect opens a connection and runs the statements on it.
func (r *Router) Connect(name string, statements ...string) *Conn {
	t := r.bank.t
	t.Helper()
	s, g := r.bank.grant(r.Stores, name)
	conn, err := wire.Dial(t.Context(), &g.ConnConfig().Config, r.bank.login)
	require.NoError(t, err)
	c := &Conn{conn, s, r}
	require.NoError(t, c.Run(xact.Enlist(r.id).SQL))
	require.NoError(t, c.Run(statements...))
	return c
}

// Add is the statement that changes an account's balance.
func Add(account int, amount int64) string {
	return fmt.Sprintf(`UPDATE public.accounts SET balance = balance + %d WHERE id = %d`, amount, account)
}

// Begin opens a connection whose transaction has added to an account.
func (r *Router) Begin(name string, account int, amount int64) *Conn {
	return r.Connect(name, "BEGIN", Add(account, amount))
}

// Run sends statements in one pipeline.
func (c *Conn) Run(statements ...string) error {
	queries := make([]wire.Query, len(statements))
	for i, sql := range statements {
		queries[i] = wire.Query{SQL: sql, Once: true}
	}
	_, err := c.Exec(context.Background(), queries...)
	return err
}

// Number runs a query for one number.
func (c *Conn) Number(sql string) (int64, error) {
	results, err := c.Exec(context.Background(), wire.Query{SQL: sql})
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(results[0].Rows[0][0]), 10, 64)
}

// Participant describes the connection's transaction as one that wrote Accounts.
func (c *Conn) Participant() xact.Participant {
	return xact.Participant{Store: c.Store, Conn: c, Wrote: []string{Accounts}, Release: func() {}}
}

// CommitAfter commits the connection's transaction with one last query.
func (c *Conn) CommitAfter(ctx context.Context, last wire.Query) error {
	var commit wire.Result
	_, err := c.Exec(ctx, last, wire.Query{SQL: "COMMIT"}.To(&commit))
	return xact.CheckCommit(commit, err)
}

// Decide commits the connection's transaction as the decider.
func (c *Conn) Decide(ctx context.Context, id xact.ID) error {
	return c.CommitAfter(ctx, c.router.Decide(id))
}

// CommitWith commits the connection's transaction as the decider, together with the others.
func (c *Conn) CommitWith(others ...*Conn) error {
	return c.router.Commit(context.Background(), participants(others), c.Store, c.Decide)
}

func participants(conns []*Conn) (participants []xact.Participant) {
	for _, c := range conns {
		participants = append(participants, c.Participant())
	}
	return participants
}

// Stalled is a commit whose participants are prepared, and whose router is stuck in decide.
type Stalled struct {
	ID     xact.ID
	answer chan error
	result chan error
}

// Stall prepares the others for a transaction that c's store decides, and goes no further.
func (c *Conn) Stall(others ...*Conn) *Stalled {
	t := c.router.bank.t
	t.Helper()
	s := &Stalled{answer: make(chan error), result: make(chan error, 1)}
	prepared := make(chan xact.ID)
	go func() {
		s.result <- c.router.Commit(context.Background(), participants(others), c.Store, func(_ context.Context, id xact.ID) error {
			prepared <- id
			return <-s.answer
		})
	}()
	select {
	case s.ID = <-prepared:
	case err := <-s.result:
		t.Fatalf("the commit ended before its decision: %v", err)
	}
	return s
}

// Resume makes decide return err, and returns what the client is told.
func (s *Stalled) Resume(err error) error {
	s.answer <- err
	return <-s.result
}

// Go runs work in the background, and returns where its result will be.
func Go(work func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- work() }()
	return result
}
