// Package store reaches the stores as cleave's system user: it follows each store's primary, holds a lease on it
// and reads its state.
package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/config"
	"cleave/internal/base/timing"
)

// Lease is how long a grant lasts, and LeaseWait how long others wait one out.
const (
	Lease     = timing.Lease
	LeaseWait = timing.LeaseWait
)

// Router is told of each state before the lease that came with it takes effect.
type Router interface {
	// ID is the process's name, a slash, and something that is unique to this run.
	ID() string
	// Observe must not block. Lapsed says that the previous lease ran out, so changes may have gone on unacknowledged.
	Observe(s *Store, state *State, lapsed bool)
	// Ack returns the last version that the router has acted on, and the groups that it holds at that version.
	Ack(s *Store) (seen int64, held []int32)
}

// Set is all the stores of a cluster.
type Set struct {
	cluster *config.Cluster
	router  Router
	ctx     context.Context
	stop    context.CancelFunc
	done    sync.WaitGroup

	members  atomic.Pointer[members]
	changing sync.Mutex
	first    *State // the first store's latest, for its roll

	proxy    atomic.Pointer[Proxy]
	activity activity
	reach    reach
	outdated chan struct{}
	installs bool // cleave's schema, where it is missing
}

// Open starts to follow every store, and does not wait for any. Router is nil in every other role.
func Open(c *config.Cluster, router Router) (*Set, error) { return open(c, router, true) }

// Inspect is Open for a command that only reads. It refuses a database that cleave has never used, which may be a mistyped one.
func Inspect(c *config.Cluster) (*Set, error) { return open(c, nil, false) }

func open(c *config.Cluster, router Router, installs bool) (*Set, error) {
	ctx, stop := context.WithCancel(context.Background())
	set := &Set{cluster: c, router: router, ctx: ctx, stop: stop, installs: installs, outdated: make(chan struct{}, 1), reach: reach{lost: make(chan struct{})}}
	set.members.Store(&members{replaced: make(chan struct{})})
	set.changing.Lock()
	defer set.changing.Unlock()
	if err := set.align(); err != nil {
		stop()
		return nil, err
	}
	if c.Edited() != nil {
		set.done.Go(set.followFile)
	}
	if router != nil {
		set.done.Go(func() { set.watchReach(ctx) })
	}
	return set, nil
}

// Close ends every connection.
func (set *Set) Close() {
	set.stop()
	set.done.Wait()
}

// Context ends when the set is closed.
func (set *Set) Context() context.Context { return set.ctx }

// RouterID names the router that holds the set's leases, and is empty in every other role.
func (set *Set) RouterID() string {
	if r := set.First().router; r != nil {
		return r.ID()
	}
	return ""
}

// First returns the store that defines the groups and holds the tables that are in none.
func (set *Set) First() *Store { return set.All()[0] }

// Get finds a store by name.
func (set *Set) Get(name string) (*Store, error) {
	for _, s := range set.All() {
		if s.Name == name {
			return s, nil
		}
	}
	return nil, fmt.Errorf("there is no store %q in the cluster file", name)
}

// Store is one store, whichever of its nodes is the primary.
type Store struct {
	Name     string
	Index    int // its number in this process, which is 0 for the first store
	External bool
	Config   config.Store

	ctx, membership context.Context // the first outlasts the second for a while, unless the set is closed
	stop, leave     context.CancelFunc

	set        *Set
	key        atomic.Value // string
	router     Router
	routers    int         // in the cluster
	peers      int         // see Peers
	answered   atomic.Bool // see NoteAnswer
	nodes      nodeList
	kick       chan struct{}
	grant      atomic.Pointer[Grant]
	wanted     atomic.Bool // since the last renewal
	everWanted atomic.Bool
	flow       flow
	calls      calls
	extensions extensions
	down       atomic.Pointer[chan struct{}]

	searchWidened chan struct{} // closed by widenSearch, once a node has turned out not to be the primary
	widenSearch   func()

	mu        sync.Mutex
	changed   chan struct{} // closed and replaced by each renewal
	failure   error         // why the last attempt to renew failed
	changedAt time.Time     // when the present primary took another's place
	outage    time.Duration // since the last renewal, as far as this process has run

	heirs     map[*pgxpool.Config]*heir // by node
	standbys  standbys
	preparers []func(*Primary)

	activity   *activity
	lastWanted time.Time
	woke       atomic.Pointer[time.Time] // when the last rest ended; nil during it
}

// Grant is the result of one renewal.
type Grant struct {
	*Primary
	State *State

	// Since is when the present run of leases began. None has lapsed since.
	Since time.Time
	// System is PostgreSQL's identifier, which a managed store's nodes share. One that starts without its disks has another.
	System int64
	// Connections is how many the server allows to roles that are no superusers.
	Connections int

	sent    time.Time
	lasts   time.Duration
	givenUp bool
	idle    bool // it was given up because the router has no work, and not because it does not use the store
}

// Valid says whether the lease still runs.
func (g *Grant) Valid() bool {
	return g != nil && !g.givenUp && time.Since(g.sent) < g.lasts && g.ctx.Err() == nil
}

// Last returns the latest grant, which may have run out, or nil before the first.
func (s *Store) Last() *Grant { return s.grant.Load() }

// Await returns a valid grant, waiting for one if need be.
func (s *Store) Await(ctx context.Context) (*Grant, error) {
	if g := s.Want(); g.Valid() {
		return g, nil
	}
	return s.await(ctx, (*Grant).Valid)
}

// HoldLimit is how long a client's work waits for a store or a group before it is refused.
const HoldLimit = 10 * time.Second

// AwaitBriefly is Await, but gives up after HoldLimit.
func (s *Store) AwaitBriefly(ctx context.Context) (*Grant, error) {
	if g := s.Want(); g.Valid() {
		return g, nil
	}
	ctx, cancel := context.WithTimeout(ctx, HoldLimit)
	defer cancel()
	return s.Await(ctx)
}

// Refresh returns a valid grant whose renewal began after the call.
func (s *Store) Refresh(ctx context.Context) (*Grant, error) {
	return s.renewedSince(ctx, time.Now())
}

func (s *Store) renewedSince(ctx context.Context, moment time.Time) (*Grant, error) {
	good := func(g *Grant) bool { return g.Valid() && g.sent.After(moment) }
	if !good(s.Want()) {
		s.Kick()
	}
	return s.await(ctx, good)
}

func (s *Store) await(ctx context.Context, good func(*Grant) bool) (*Grant, error) {
	var impatient <-chan time.Time
	var cutOff <-chan struct{}
	for _, limited := ctx.Deadline(); ; {
		s.mu.Lock()
		g, changed := s.Want(), s.changed
		s.mu.Unlock()
		if good(g) {
			return g, nil
		}
		if s.router == nil { // a command is told of a wrong store or format, and does not wait for it
			impatient = time.After(mismatchPatience)
		}
		if limited { // any other wait is not a client's
			cutOff = s.set.CutOff()
		}
		select {
		case <-changed:
		case <-s.membership.Done():
			return nil, fmt.Errorf("store %s has been taken out of the cluster", s.Name)
		case <-cutOff:
			return nil, ErrCutOff
		case <-impatient:
			if mismatch := s.mismatch(); mismatch != nil {
				return nil, mismatch
			}
		case <-ctx.Done():
			return nil, s.noPrimary(context.Cause(ctx))
		}
	}
}

const mismatchPatience = 2 * time.Second

// mismatch returns why the store refused this process at the last try, if it did.
func (s *Store) mismatch() *MismatchError {
	s.mu.Lock()
	defer s.mu.Unlock()
	mismatch, _ := errors.AsType[*MismatchError](s.failure)
	return mismatch
}

func (s *Store) noPrimary(cause error) error {
	if mismatch := s.mismatch(); mismatch != nil {
		return fmt.Errorf("%w: %w", mismatch, cause)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return fmt.Errorf("store %s has no primary (%v): %w", s.Name, s.failure, cause) //nolint:errorlint // a node's error is not the caller's
	}
	return fmt.Errorf("store %s has no primary: %w", s.Name, cause)
}

// Routers is how many the cluster has.
func (s *Store) Routers() int { return s.routers }

// Hosts is how many servers may be the store's primary.
func (s *Store) Hosts() int { return len(s.nodes.all()) }

// Kick asks for a renewal now.
func (s *Store) Kick() {
	select {
	case s.kick <- struct{}{}:
	default:
	}
}

// Pool returns the system user's connections to the primary. They all fail once another node takes over.
func (s *Store) Pool(ctx context.Context) (*pgxpool.Pool, error) {
	g, err := s.Await(ctx)
	if err != nil {
		return nil, err
	}
	return g.Pool, nil
}

// NodeURL is the system user's connection URL for a managed node.
func NodeURL(c *config.Cluster, addr string) string {
	u := url.URL{Scheme: "postgres", User: url.UserPassword(config.SystemUser, c.Secret.Password()), Host: addr, Path: c.Database}
	u.RawQuery = "sslmode=require&channel_binding=require" // a node's certificate is self-signed, so SCRAM vouches for it
	if IsLoopback(addr) {
		u.RawQuery = "sslmode=disable"
	}
	return u.String()
}

// IsLoopback says whether host:port names this machine's loopback interface.
func IsLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// nodeConfigs returns one configuration for each host that may be the store's primary.
func nodeConfigs(c *config.Cluster, sc config.Store) ([]*pgxpool.Config, error) {
	urls := []string{sc.External}
	if sc.External == "" {
		urls = urls[:0]
		for _, n := range sc.Nodes {
			urls = append(urls, NodeURL(c, n.Postgres))
		}
	}
	var nodes []*pgxpool.Config
	skipsTriggers := new(atomic.Bool)
	for _, u := range urls {
		parsed, err := ParseURL(u)
		if err != nil {
			return nil, err
		}
		parsed.MaxConns = 64
		parsed.MaxConnIdleTime = time.Minute
		maps.Copy(parsed.ConnConfig.RuntimeParams, ownSettings())
		parsed.ConnConfig.OnNotice = noteUnreplicated
		parsed.ConnConfig.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error { return greet(ctx, conn, sc.External != "") }
		if sc.External == "" {
			UseSecrets(&parsed.ConnConfig.Config, c)
			skipLoginTriggers(&parsed.ConnConfig.Config, skipsTriggers)
		}
		nodes = append(nodes, splitHosts(parsed)...)
	}
	return nodes, nil
}

// splitHosts turns a list of hosts into one configuration each, keeping a host's attempts with and without TLS together.
func splitHosts(all *pgxpool.Config) []*pgxpool.Config {
	node := all.Copy()
	node.ConnConfig.Fallbacks = nil
	nodes := []*pgxpool.Config{node}
	for _, f := range all.ConnConfig.Fallbacks {
		if cc := node.ConnConfig; f.Host == cc.Host && f.Port == cc.Port {
			cc.Fallbacks = append(cc.Fallbacks, f)
			continue
		}
		node = node.Copy()
		cc := node.ConnConfig
		cc.Host, cc.Port, cc.TLSConfig, cc.Fallbacks = f.Host, f.Port, f.TLSConfig, nil
		nodes = append(nodes, node)
	}
	return nodes
}

func addrOf(c *pgx.ConnConfig) string { return net.JoinHostPort(c.Host, strconv.Itoa(int(c.Port))) }
