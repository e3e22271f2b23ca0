package foreignkey

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/catalog"
	"cleave/internal/store"
)

const (
	maxShared    = 256 // keys that one transaction may add to a shared probe
	probesAtOnce = 2   // for one foreign key, so that a probe need not wait a whole round trip to begin
	probeTimeout = 2 * time.Second
)

var probes = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_foreign_key_probes_total",
	Help: "Queries for the parents of new children, on a transaction's own connection or shared between transactions.",
}, []string{"connection"})

// doubts is the keys of a probe whose parent is not simply there.
type doubts struct {
	keys    []doubt
	settled bool // the store had no prepared transaction, so a barrier would change nothing
}

type doubt struct {
	token   string
	present bool // but deleted, changed or locked by a transaction that may have committed elsewhere
}

func (d doubts) where(present bool) (tokens []string) {
	for _, k := range d.keys {
		if k.present == present {
			tokens = append(tokens, k.token)
		}
	}
	return tokens
}

// Prober looks for parents on the system user's connections, for all the transactions of a router.
type Prober struct {
	token string

	mu    sync.Mutex
	lanes map[route]*lane
}

type route struct {
	store *store.Store
	key   int
}

// A lane gathers keys while earlier probes run. Whoever joins gets a probe that has not begun.
type lane struct {
	next    *round
	running int
}

type round struct {
	tokens   []string
	done     chan struct{}
	doubtful map[string]bool // whether the parent is present
	settled  bool
	err      error
}

// NewProber returns a Prober that calls the stand-ins' functions with the cluster's token.
func NewProber(token string) *Prober { return &Prober{token: token, lanes: map[route]*lane{}} }

func (p *Prober) probe(ctx context.Context, s *store.Store, key *catalog.ForeignKey, tokens []string) (doubts, error) {
	return p.join(s, key, tokens).await(ctx, tokens)
}

func (r *round) await(ctx context.Context, tokens []string) (doubts, error) {
	select {
	case <-r.done:
	case <-ctx.Done():
		return doubts{}, context.Cause(ctx)
	}
	mine := doubts{settled: r.settled}
	for _, token := range tokens {
		if present, doubtful := r.doubtful[token]; doubtful {
			mine.keys = append(mine.keys, doubt{token, present})
		}
	}
	return mine, r.err
}

func (p *Prober) join(s *store.Store, key *catalog.ForeignKey, tokens []string) *round {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.lanes[route{s, key.StandInID}]
	if l == nil {
		l = &lane{}
		p.lanes[route{s, key.StandInID}] = l
	}
	if l.next == nil {
		l.next = &round{done: make(chan struct{}), doubtful: map[string]bool{}}
		if l.running < probesAtOnce {
			l.running++
			go p.serve(l, s, callSQL(key, "probe", 3))
		}
	}
	l.next.tokens = append(l.next.tokens, tokens...)
	return l.next
}

func (p *Prober) serve(l *lane, s *store.Store, sql string) {
	for {
		p.mu.Lock()
		shared := l.next
		l.next = nil
		if shared == nil {
			l.running--
			p.mu.Unlock()
			return
		}
		p.mu.Unlock()
		shared.err = p.run(shared, s, sql)
		close(shared.done)
	}
}

func (p *Prober) run(shared *round, s *store.Store, sql string) error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	g, err := s.Await(ctx)
	if err != nil {
		return err
	}
	probes.WithLabelValues("shared").Inc()
	var d doubt
	rows, _ := g.Pool.Query(ctx, sql, p.token, shared.tokens, true)
	_, err = pgx.ForEachRow(rows, []any{&d.token, &d.present, &shared.settled}, func() error {
		shared.doubtful[d.token] = d.present
		return nil
	})
	if err != nil {
		return err
	}
	return s.Vouch(ctx, g)
}
