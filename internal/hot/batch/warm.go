package batch

import (
	"context"
	"math"
	"time"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

const (
	expectMethod = "expect/1"
	warmEvery    = time.Second
	warmConns    = 7 // for a lane's batches and its scouts
	warmOwnConns = 4 // for draws, barriers, marks and watches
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
		go WarmOwn(at, warmOwnConns)
		s.warm(at, c.origin, e.Tables)
	}
	return nil, err
}

// warm opens connections for batches, and has their backends get to know some tables.
func (s *Service) warm(at *store.Store, o *origin, tables []string) {
	queries := []wire.Query{wire.Text(`SELECT cleave.begin_batch($1, '', '', '{}')`, s.Token), OpenTables(tables)}
	for _, table := range tables {
		queries = append(queries, digestQuery(shape.Target{Table: table, Width: math.MaxInt16}))
	}
	s.Pools.Warm(s.Stores.Context(), at, o.login, o.settings, warmConns, func(conn *pool.Conn) { _, _ = conn.Exec(s.Stores.Context(), queries...) })
}

// OpenTables returns a query that has a backend load what it keeps of some tables and their indexes. It takes no privilege on those.
func OpenTables(tables []string) wire.Query {
	return wire.Text(`SELECT pg_catalog.pg_total_relation_size(rel), cleave.table_digest(rel, 32767)
		FROM pg_catalog.unnest($1::pg_catalog.text[]) name, pg_catalog.to_regclass(name) rel`, literal.Array(tables))
}

// WarmOwn has n of cleave's own connections to a store be open, with the code for draws and watches loaded.
func WarmOwn(at *store.Store, n int) {
	ctx, cancel := context.WithTimeout(context.Background(), warmEvery)
	defer cancel()
	db, err := at.Pool(ctx)
	if err != nil {
		return
	}
	for range n {
		conn, err := db.Acquire(ctx)
		if err != nil {
			return
		}
		defer conn.Release()
		_, _ = conn.Exec(ctx, `SELECT cleave.begin_rehearsals(''), cleave.watch_inserts('{}')`)
	}
}
