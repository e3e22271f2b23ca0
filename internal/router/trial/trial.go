package trial

import (
	"context"
	"errors"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"
	"time"

	"cleave/internal/cross/join"
	"cleave/internal/cross/oidmap"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/view"
	"cleave/internal/serve"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

const (
	// Page is where a router runs a trial. Its query has the group's number, and the ID of each timing that the caller has.
	Page = "/trial"

	budget = time.Minute
	runs   = 5 // of which the quickest counts, since the first makes the plans
	enough = time.Second
)

// Timing is the outcome for one statement.
type Timing struct {
	ID          string  `json:"id"`
	Statement   string  `json:"statement"` // its shape
	Application string  `json:"application"`
	NowMS       float64 `json:"now_ms"`
	AfterMS     float64 `json:"after_ms"`
	PerSecond   float64 `json:"per_second"`
	Fails       string  `json:"fails,omitempty"`   // the SQLSTATE that it would get; a message could have values
	Untimed     string  `json:"untimed,omitempty"` // why it has no times
}

// Runner is a router's part in a trial.
type Runner struct {
	Samples Samples
	Tracker *view.Tracker
	Pools   *pool.Pools
	OIDs    *oidmap.Maps
	Token   func() string
}

func (r Runner) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	group, _ := strconv.Atoi(request.FormValue("group"))
	r.Tracker.Stores.WakeAll()
	v, err := r.Tracker.Current(request.Context())
	var follower *store.Store
	if err == nil {
		follower, err = r.Tracker.Stores.Get(v.Place(max(group, 0)).Peer)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	timings, began, memory := []Timing{}, time.Now(), join.NewMemory()
	for _, s := range slices.Backward(r.Samples.byShape.Values()) {
		statements, err := v.Analyzer.Get(s.Query.SQL, s.Path)
		if err != nil || len(statements) != 1 || !onlyReads(statements[0].Plan) {
			continue
		}
		now := placing{Runner: r, Sample: s, view: v, statement: statements[0], memory: memory, group: group, at: v.Place(group).Store}
		after := now
		after.at = follower
		t := Timing{Statement: now.statement.Shape, Application: s.Application, Untimed: "the trial ran out of time"}
		t.ID = strconv.FormatUint(uint64(crc32.ChecksumIEEE([]byte(t.Statement))), 36)
		if !after.isDivided() || slices.Contains(request.Form["have"], t.ID) {
			continue
		}
		if time.Since(began) < budget {
			t.measure(request.Context(), now, after)
		}
		timings = append(timings, t)
	}
	serve.WriteJSON(w, timings)
}

func (t *Timing) measure(ctx context.Context, now, after placing) {
	var err error
	if t.NowMS, err = now.time(ctx); err != nil {
		t.Untimed = "it fails when it is run again " + sqlstate.Of(err)
		return
	}
	t.AfterMS, err = after.time(ctx)
	switch code := sqlstate.Of(err); {
	case err == nil, code == sqlstate.Unsupported, code == sqlstate.TooLarge, code == sqlstate.Canceled:
		t.Fails, t.Untimed = code, ""
	default:
		t.Untimed = "the follower did not answer " + code
	}
}

// placing is a sample with its group in one store. It implements join.Stores.
type placing struct {
	Runner
	Sample
	view      *view.View
	statement analyze.Statement
	memory    *join.Memory
	group     int
	at        *store.Store
	conns     map[int]*pool.Conn
}

func (p *placing) storeOf(rel *catalog.Relation) *store.Store {
	if rel.Group == p.group {
		return p.at
	}
	return p.view.Place(rel.Group).Store
}

func (p *placing) isDivided() bool {
	reads := p.statement.Reads
	return slices.ContainsFunc(reads, func(r *catalog.Relation) bool { return r.Group == p.group }) &&
		slices.ContainsFunc(reads, func(r *catalog.Relation) bool { return p.storeOf(r) != p.at })
}

func (p *placing) time(ctx context.Context) (milliseconds float64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, budget/2)
	defer cancel()
	p.conns = map[int]*pool.Conn{}
	defer func() {
		for _, conn := range p.conns {
			conn.Release()
		}
	}()
	for _, rel := range p.statement.Reads {
		if err := p.connect(ctx, p.storeOf(rel)); err != nil {
			return 0, err
		}
	}
	var times []time.Duration
	for first := time.Now(); len(times) < 2 || len(times) < runs && time.Since(first) < enough; {
		began := time.Now()
		if err := p.run(ctx); err != nil {
			return 0, err
		}
		times = append(times, time.Since(began))
	}
	return 1000 * slices.Min(times).Seconds(), nil
}

// connect takes a connection that is closed afterwards, since its plans have passed the read guards.
func (p *placing) connect(ctx context.Context, at *store.Store) error {
	if at == nil {
		return errors.New("a table has no owner")
	} else if p.conns[at.Index] != nil {
		return nil
	}
	conn, err := p.Pools.Get(ctx, at, p.Login, p.Settings, pool.Aside)
	if err != nil {
		return err
	}
	conn.Pin()
	if p.conns[at.Index] = conn; at.Index > 0 {
		if conn.Translator, err = p.OIDs.Get(ctx, at, uint64(p.view.Catalog.Schema)); err != nil {
			return err
		}
	}
	conn.ForgetPrepared()
	if _, err := conn.Exec(ctx, pool.HideParameters); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, wire.Query{SQL: `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY`},
		wire.Text(`SELECT cleave.begin_trial($1), pg_catalog.set_config('statement_timeout', '5s', true)`, p.Token()))
	return err
}

func (p *placing) run(ctx context.Context) (err error) {
	home, q := p.at.Index, p.Query
	if len(p.conns) > 1 {
		memory := join.Reservation{Memory: p.memory}
		defer memory.Release()
		home, q, err = join.Rewrite(ctx, join.Request{
			Cache: p.view.Analyzer, Statement: p.statement, Query: q, Role: p.Role, Token: p.Token(), Stores: p, Home: join.Anywhere,
			Owner: func(rel *catalog.Relation) int { return p.storeOf(rel).Index }, Limit: join.DefaultLimit, Memory: &memory, Mark: func(bool) {},
		})
	}
	if err == nil {
		p.conns[home].QueueSilent(&q)
		_, err = p.conns[home].Exec(ctx)
	}
	return err
}

func (p *placing) Exec(ctx context.Context, at int, queries ...wire.Query) ([]wire.Result, error) {
	return p.conns[at].Exec(ctx, queries...)
}

func (p *placing) ParamTypes(_ context.Context, at int, q wire.Query) ([]uint32, error) {
	return p.conns[at].ParamTypes(q)
}
