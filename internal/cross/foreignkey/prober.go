package foreignkey

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/combine"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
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

// Client is whose pooled connections a query outside the transaction may use.
type Client struct {
	Login    auth.Login
	Settings *pool.Settings
}

// Prober looks for parents for all the transactions of a router. It uses their users' connections and never cleave's
// own, because a query runs code of the table's owner, which can leave things behind in a session.
type Prober struct {
	token func() string
	pools *pool.Pools

	mu    sync.Mutex
	lanes map[route]*combine.Lane[sharedProbe]
}

type route struct {
	store *store.Store
	key   int
	user  string
}

// sharedProbe is the job of one round: the keys of all who joined it, and what the store said of them.
type sharedProbe struct {
	client   Client // the first to join
	tokens   []string
	doubtful map[string]bool // whether the parent is present
	settled  bool
}

type round struct{ *combine.Round[sharedProbe] }

// NewProber returns a Prober that calls the stand-ins' functions with the cluster's token.
func NewProber(token func() string, pools *pool.Pools) *Prober {
	return &Prober{token: token, pools: pools, lanes: map[route]*combine.Lane[sharedProbe]{}}
}

func (p *Prober) probe(ctx context.Context, c Client, s *store.Store, key *catalog.ForeignKey, tokens []string) (doubts, error) {
	return p.join(c, s, key, tokens, true).await(ctx, tokens)
}

func (r *round) await(ctx context.Context, tokens []string) (doubts, error) {
	select {
	case <-r.Done:
	case <-ctx.Done():
		return doubts{}, context.Cause(ctx)
	}
	mine := doubts{settled: r.Job.settled}
	for _, token := range tokens {
		if present, doubtful := r.Job.doubtful[token]; doubtful {
			mine.keys = append(mine.keys, doubt{token, present})
		}
	}
	return mine, r.Err
}

func (p *Prober) join(c Client, s *store.Store, key *catalog.ForeignKey, tokens []string, hurried bool) *round {
	lane := p.lane(s, key, c.Login.User)
	joined := lane.Join(func(shared *sharedProbe) {
		if shared.doubtful == nil {
			shared.client, shared.doubtful = c, map[string]bool{}
		}
		shared.tokens = append(shared.tokens, tokens...)
	})
	if hurried {
		lane.Hurry(joined)
	}
	return &round{joined}
}

func (p *Prober) lane(s *store.Store, key *catalog.ForeignKey, user string) *combine.Lane[sharedProbe] {
	p.mu.Lock()
	defer p.mu.Unlock()
	way := route{s, key.StandInID, user}
	if p.lanes[way] == nil {
		sql := callSQL(key, "probe", 4)
		p.lanes[way] = &combine.Lane[sharedProbe]{Width: probesAtOnce, Run: func(shared *sharedProbe) (combine.Pace, error) {
			return combine.Pace{Unhurried: combine.CrowdGap}, p.run(shared, s, sql)
		}}
	}
	return p.lanes[way]
}

func (p *Prober) run(shared *sharedProbe, s *store.Store, sql string) error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	probes.WithLabelValues("shared").Inc()
	before, err := s.Await(ctx)
	if err != nil {
		return err
	}
	rows, err := p.query(ctx, shared.client, s, wire.Text(sql, p.token(), literal.Array(shared.tokens), "true", before.State.Replicated))
	if err == nil {
		rows, err = awaitYoungParents(ctx, s, before, rows)
	}
	for _, row := range rows {
		shared.doubtful[string(row[0])], shared.settled = isTrue(row[1]), isTrue(row[2])
	}
	return err
}

// query reads a store's newest rows, outside any client's transaction. They are those of the one query that has no handler.
func (p *Prober) query(ctx context.Context, c Client, s *store.Store, queries ...wire.Query) ([][][]byte, error) {
	g, err := s.Await(ctx)
	if err != nil {
		return nil, err
	}
	conn, err := p.pools.Get(ctx, s, c.Login, c.Settings, pool.Aside)
	if err != nil {
		return nil, err
	}
	results, err := conn.Exec(ctx, queries...)
	deposed := conn.Primary != g.Primary
	conn.Release()
	if err != nil {
		return nil, err
	} else if deposed {
		return nil, sqlstate.Errorf(sqlstate.Retry, "store %s has a new primary", s.Name)
	}
	return results[0].Rows, s.Vouch(ctx, g)
}
