package replicate

import (
	"context"
	"fmt"
	"sync"

	"cleave/internal/pg/literal"
)

// A large index takes hours, and needs nothing of the source. So it has a session of its own, in the target alone, which outlasts
// the source's failover. It writes no row, and so needs no term: it commits if its load has not started again.

// sortMegabytes lets a process sort 300 million narrow keys in one pass.
const sortMegabytes = 64

// builder is the build of one large index.
type builder struct {
	backend uint32
	done    chan struct{}
	err     error
}

// builders has those that are under way, by their index's name.
type builders struct {
	mu sync.Mutex
	of map[string]*builder
}

// backends lists the builders' in the target, and none in the source.
func (all *builders) backends(inTarget bool) []uint32 {
	all.mu.Lock()
	defer all.mu.Unlock()
	backends := []uint32{}
	for _, b := range all.of {
		if inTarget {
			backends = append(backends, b.backend)
		}
	}
	return backends
}

func (all *builders) find(index string) *builder {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.of[index]
}

func (all *builders) start(index string, backend uint32, build func() error) *builder {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.of == nil {
		all.of = map[string]*builder{}
	}
	b := &builder{backend: backend, done: make(chan struct{})}
	all.of[index] = b
	go func() {
		defer close(b.done)
		b.err = build()
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.of, index)
	}()
	return b
}

func (b *builder) await(ctx context.Context) error {
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// buildIndex builds one of a table's indexes, of which so many are due. It takes its turn, unless the index is large and its machine has no clients
// to disturb, and the operator has set no limit.
func (s *session) buildIndex(t *table, l *load, index string, due int) error {
	if earlier := s.builders.find(index); earlier != nil {
		return earlier.await(s.ctx)
	}
	var bytes int64
	if err := s.from.pool.QueryRow(s.ctx, `SELECT coalesce(pg_relation_size(to_regclass($1)), 0)`, index).Scan(&bytes); err != nil {
		return err
	}
	places := int64(1)
	if s.throttle.rowsPerSecond() > 0 { // a build cannot be slowed, but it can go alone
		places = int64(s.options.Workers)
	}
	if err := s.builds.Acquire(s.ctx, places); err != nil {
		return err
	}
	defer s.builds.Release(places)
	large := bytes > s.options.chunkBytes
	unused := large && s.throttle.rowsPerSecond() == 0 && !hasClients(s.ctx, s.target.Last())
	spared := unused && s.from.host != s.to.host
	return s.pass(l, cost{bytes: bytes, spared: spared, whole: true}, func() (int64, error) {
		return 0, s.build(s.latest(t), l, index, large, s.buildSettings(due, unused, spared))
	})
}

// buildSettings gives a build its helpers and its memory.
func (s *session) buildSettings(due int, unused, spared bool) string {
	width, idle := s.throttle.width(), s.throttle.idleWidth()
	if spared {
		width, idle = s.options.Workers, s.options.Workers
	}
	processes, together := (width+1)/2, min(due, width)
	if unused { // helpers add no writes, and each chunk that there is room for stands for two cores
		processes = min(max(2*idle/together, 1), idle)
	}
	// A build that found the server's workers all taken would be the last to end, by far.
	return fmt.Sprintf(`SELECT set_config('max_parallel_maintenance_workers', least(%d, ceil(least(current_setting('max_parallel_workers')::int,
		greatest(current_setting('max_worker_processes')::int - 1, 0)) / %d.0))::text, true); SET LOCAL maintenance_work_mem = '%dMB'; `,
		processes-1, together, max(processes, 4)*sortMegabytes)
}

func (s *session) build(t *table, l *load, index string, large bool, settings string) error {
	sql := settings + t.take("SHARE") + patiently +
		fmt.Sprintf(`SELECT cleave.rebuild_index(%s); SELECT cleave.note_whole(%[1]s::regclass, NULL); `, literal.Text(index))
	if !large {
		return s.writeStep(l, sql)
	}
	watcher, err := s.target.Pool(s.ctx) // a new term ends the stream's other connections
	if err != nil {
		return err
	}
	own := s.newSession(s.life)
	if own.to, err = own.connectTo(s.target); err != nil {
		own.close(err)
		return err
	}
	return s.builders.start(index, own.to.lead.PgConn().PID(), func() error {
		defer own.close(nil)
		return own.writeLong(&side{pool: watcher}, own.to.lead, l.Relation, func() bool { return s.holds(l) }, sql,
			l.require()+fmt.Sprintf(`SELECT cleave.require_follower(%d); COMMIT`, s.group))
	}).await(s.ctx)
}
