package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/store"
)

// load writes to a group as routers do, records what was acknowledged, and reads from every node that grants a lease.
type load struct {
	g       *group
	store   *store.Store
	stop    func()
	checked bool // the test has checked the record itself
	next    atomic.Int64
	pause   atomic.Int64 // between one writer's writes, in nanoseconds

	mu        sync.Mutex
	committed []int64
	prepared  []int64 // acknowledged as prepared, and left so
	times     []time.Time
	stale     []string
}

const writers = 8

func startLoad(g *group) *load {
	l := &load{g: g, store: g.follow(g.nodes...)}
	l.pause.Store(int64(20 * time.Millisecond))
	l.exec(`CREATE TABLE public.written (id bigint PRIMARY KEY, filler text DEFAULT repeat('x', 500))`)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	repeat := func(work func(ctx context.Context)) {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Duration(l.pause.Load())) {
				work(ctx)
			}
		})
	}
	for range writers {
		repeat(l.write)
	}
	for _, n := range g.nodes {
		alone := g.follow(n)
		repeat(func(ctx context.Context) { l.read(ctx, alone) })
	}
	l.stop = func() {
		cancel()
		running.Wait()
	}
	g.Cleanup(func() {
		defer l.stop()
		if !g.Failed() && !l.checked {
			l.flowing()
			l.stop()
			require.NoError(g, l.check())
		}
	})
	l.flowing()
	return l
}

// follow holds leases on whichever of some nodes is the primary.
func (g *group) follow(nodes ...config.Node) *store.Store {
	c := *g.cluster
	c.Stores = []config.Store{{Name: "s", Nodes: nodes}}
	set, err := store.Open(&c, nil)
	require.NoError(g, err)
	g.Cleanup(set.Close)
	return set.First()
}

func (l *load) exec(sql string) {
	ctx, cancel := context.WithTimeout(context.Background(), longWait)
	defer cancel()
	pool, err := l.store.Pool(ctx)
	require.NoError(l.g, err)
	_, err = pool.Exec(ctx, sql)
	require.NoError(l.g, err)
}

func (l *load) write(ctx context.Context) {
	grant, err := l.store.Await(ctx)
	if err != nil {
		return
	}
	id := l.next.Add(1)
	sql, record := fmt.Sprintf(`INSERT INTO public.written VALUES (%d)`, id), &l.committed
	if id%50 == 0 && id <= 2500 {
		sql, record = fmt.Sprintf(`BEGIN; %s; PREPARE TRANSACTION '%d'`, sql, id), &l.prepared
	}
	// The context is not passed on: a cancelled wait for the standbys would look like an acknowledgment.
	done := make(chan error, 1)
	go func() {
		_, err := grant.Pool.Exec(grant.Context(), sql)
		done <- err
	}()
	select {
	case <-ctx.Done():
	case err := <-done:
		l.mu.Lock()
		defer l.mu.Unlock()
		if err == nil {
			*record, l.times = append(*record, id), append(l.times, time.Now())
		}
	}
}

// read looks for the last acknowledged write on a node whose lease is valid.
func (l *load) read(ctx context.Context, alone *store.Store) {
	l.mu.Lock()
	last := slices.Clone(l.committed[max(0, len(l.committed)-1):])
	l.mu.Unlock()
	grant := alone.Last()
	if len(last) == 0 || !grant.Valid() {
		time.Sleep(5 * time.Millisecond)
		return
	}
	var found bool
	if grant.Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM public.written WHERE id = $1)`, last[0]).Scan(&found) == nil && !found {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.stale = append(l.stale, fmt.Sprintf("%s did not show write %d", grant.Addr, last[0]))
	}
}

// flowing waits until writes that began after the call have been acknowledged.
func (l *load) flowing() {
	l.g.Helper()
	wanted := l.next.Load() + 50
	l.g.await("writes to flow", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return len(l.committed) > 0 && l.committed[len(l.committed)-1] > wanted
	})
}

// longestGap is the longest time without an acknowledgment since a moment.
func (l *load) longestGap(since time.Time) (gap time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, at := range l.times {
		if at.After(since) {
			gap, since = max(gap, at.Sub(since)), at
		}
	}
	return gap
}

// check compares the record of a stopped load with the store.
func (l *load) check() error {
	ctx, cancel := context.WithTimeout(context.Background(), longWait)
	defer cancel()
	var problems []error
	err := l.store.Retry(ctx, func(grant *store.Grant) error {
		problems = nil
		for kind, query := range map[*[]int64]string{
			&l.committed: `SELECT unnest($1::bigint[]) EXCEPT SELECT id FROM public.written`,
			&l.prepared:  `SELECT unnest($1::bigint[]) EXCEPT SELECT gid::bigint FROM pg_prepared_xacts`,
		} {
			rows, _ := grant.Pool.Query(ctx, query, *kind)
			lost, err := pgx.CollectRows(rows, pgx.RowTo[int64])
			if err != nil {
				return err
			}
			if len(lost) > 0 {
				problems = append(problems, fmt.Errorf("%d of %d acknowledged writes are lost, such as %d", len(lost), len(*kind), lost[0]))
			}
		}
		return nil
	})
	if len(l.stale) > 0 {
		problems = append(problems, fmt.Errorf("%d stale reads under a valid lease; %s", len(l.stale), l.stale[0]))
	}
	return errors.Join(append(problems, err)...)
}
