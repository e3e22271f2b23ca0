package batch

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/commit/xact"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

const (
	expectMethod = "expect/1"
	warmEvery    = time.Second
	growWithin   = 5 * time.Second
	growEvery    = 40 * time.Millisecond // a login takes a processor for a quarter of that
	warmConns    = 7                     // for a lane's batches and its inspectors
	warmOwnConns = 4                     // for draws, barriers, marks and watches
)

// expectation says that batches may soon write some tables.
type expectation struct {
	_      struct{} `cbor:",toarray"`
	Store  string
	Tables []string
	Origin Ref
	Body   []byte
}

// Expect has the coordinator open the connections that batches would need. It does not wait.
func (c *Client) Expect(at *store.Store, origin *Interned, tables []string) {
	if peer := c.coordinators.Choose(at.Index); peer != nil {
		peer.Tell(expectMethod, encode(&expectation{Store: at.Name, Tables: tables, Origin: origin.Ref, Body: origin.body}))
	}
}

func (s *Service) expect(_ context.Context, request []byte) ([]byte, error) {
	var e expectation
	if err := decoding.Unmarshal(request, &e); err != nil {
		return nil, err
	}
	at, err := s.Stores.Get(e.Store)
	if c := (&call{Request: Request{Origin: e.Origin, Bodies: map[Ref][]byte{e.Origin: e.Body}}}); err == nil && s.resolve(c) {
		contain.Go(func() { WarmOwn(at, warmOwnConns, warmOwnConns) })
		s.warm(at, c.origin, e.Tables)
	}
	return nil, err
}

// warm opens connections for batches, and has their backends get to know some tables.
func (s *Service) warm(at *store.Store, o *origin, tables []string, plans ...wire.Query) {
	queries := []wire.Query{
		wire.Text(`SELECT cleave.begin_batch($1, '', '', '{}')`, s.Token()), OpenTables(tables),
		wire.Text(`SELECT cleave.load_batches($1, $2)`, s.Token(), literal.Array(tables)),
	}
	for _, table := range tables {
		queries = append(queries, digestQuery(shape.Target{Table: table, Width: math.MaxInt16}))
	}
	s.Pools.Warm(s.Stores.Context(), at, o.login, o.settings, warmConns, func(conn *pool.Conn) { PlanAhead(conn, s.Token(), queries, plans...) })
}

// PlanAhead has a follower's backend plan queries that it may not run until it owns their tables. They must be ones that only an owner is sent.
func PlanAhead(conn *pool.Conn, token string, setUp []wire.Query, queries ...wire.Query) {
	conn.QueueSilent(new(wire.Text(`SELECT cleave.plan_ahead($1)`, token)))
	for i := range setUp {
		conn.QueueSilent(&setUp[i])
	}
	for i := range queries {
		conn.QueueRelay(&queries[i], wire.Portal{BindOnly: true}, nil)
	}
	if _, err := conn.Exec(context.Background()); err != nil {
		slog.Debug("cannot plan ahead of a flip", "error", err)
	}
}

// OpenTables returns a query that has a backend load what it keeps of some tables and their indexes. It takes no privilege on those.
func OpenTables(tables []string) wire.Query {
	return wire.Text(`SELECT pg_catalog.pg_total_relation_size(rel), cleave.table_digest(rel, 32767)
		FROM pg_catalog.unnest($1::pg_catalog.text[]) name, pg_catalog.to_regclass(name) rel`, literal.Array(tables))
}

// WarmOwn has n of cleave's own connections to a store be open, with the code for barriers and draws loaded, and in some that for watches.
func WarmOwn(at *store.Store, n, watchers int) {
	ctx, cancel := context.WithTimeout(context.Background(), warmEvery)
	defer cancel()
	db, err := at.Pool(ctx)
	if err != nil {
		return
	}
	var all contain.Tasks // at once, so that each takes another, and none is kept from other work for long
	for i := range n {
		all.Go(func() { warmOne(ctx, db, i < watchers) })
	}
	all.Wait()
}

// GrowOwn is WarmOwn for a store that is at work, or shares its processors with one. It opens one connection at a time.
func GrowOwn(ctx context.Context, at *store.Store, n int) {
	ctx, cancel := context.WithTimeout(ctx, growWithin)
	defer cancel()
	db, err := at.Pool(ctx)
	for i := 0; err == nil && i < n && int(db.Stat().TotalConns()) < n && ctx.Err() == nil; i++ {
		idle := db.AcquireAllIdle(ctx) // or the pool would lend one of those
		contain.AfterFunc(time.Millisecond, func() {
			for _, conn := range idle {
				conn.Release()
			}
		})
		warmOne(ctx, db, false)
		sleep.For(ctx, growEvery)
	}
}

// warmOne ignores errors, since whoever needs the store will be told.
func warmOne(ctx context.Context, db *pgxpool.Pool, watcher bool) {
	_ = db.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		_, _ = xact.Prepared(ctx, conn)
		_, err := conn.Exec(ctx, `SELECT cleave.begin_rehearsals(''), cleave.decided('{}', '{}'), cleave.load_draws(), CASE WHEN $1 THEN cleave.watch_inserts('{}') OR cleave.feeders('{}', NULL) = '{}' END`, watcher)
		return err
	})
}
