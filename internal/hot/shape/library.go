package shape

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/singleflight"

	"cleave/internal/base/rpc"
	"cleave/internal/commit/barrier"
	"cleave/internal/commit/xact"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

const (
	libraryMethod = "library/1"
	libraryLimit  = 4096
	readWait      = 500 * time.Millisecond // a definition's reading queues behind a schema change
	askWait       = readWait / 2           // for a coordinator, after which a router reads for itself
)

// busiestSQL lists the tables that a sale is most likely to write.
const busiestSQL = `SELECT coalesce(json_agg(name), '[]') FROM (
	SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class, LATERAL (SELECT pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid)) s (writes)
	WHERE oid >= 16384 AND relkind = 'r' AND relpersistence = 'p' AND NOT relispartition AND relnamespace <> 'cleave'::regnamespace
	ORDER BY writes DESC, reltuples DESC LIMIT 16) t (name)`

// Library keeps what the stores have said of their tables. A router's asks a coordinator's, so that a store is asked once for all.
type Library struct {
	stores       *store.Set
	barrier      *barrier.Barrier
	coordinators *rpc.Client
	merged       []string // see config.HotRows.MergeInFeeds
	texts        *lru.Cache[Edition, []byte]
	reading      singleflight.Group
	turns        store.ByStore[chan struct{}] // see Consult
}

// Edition names a table's definition.
type Edition struct {
	Store  string
	Table  string // empty for the list of the busiest
	Schema int64  // of the catalog
	Epoch  int64  // at which the store owns it
}

type enquiry struct {
	Edition
	Anew bool
}

// NewLibrary returns an empty one.
func NewLibrary(stores *store.Set, b *barrier.Barrier, coordinators *rpc.Client, merged []string) *Library {
	l := &Library{stores: stores, barrier: b, coordinators: coordinators, merged: merged}
	l.texts, _ = lru.New[Edition, []byte](libraryLimit)
	l.turns.Init = func(_ *store.Store, turn *chan struct{}) { *turn = make(chan struct{}, 1) }
	return l
}

// Serve has a coordinator answer the routers.
func (l *Library) Serve(server *rpc.Server) {
	server.Handle(libraryMethod, func(_ context.Context, request []byte) ([]byte, error) {
		var want enquiry
		if err := json.Unmarshal(request, &want); err != nil {
			return nil, err
		}
		return l.text(want, l.read)
	})
}

// Table returns a definition. Anew says that the last one has turned out Stale.
func (l *Library) Table(rel *catalog.Relation, e Edition, anew bool) (*Table, error) {
	e.Table = rel.Qualified
	text, err := l.text(enquiry{e, anew}, l.ask)
	if err != nil {
		return nil, fmt.Errorf("read the definition of %s: %w", rel, err)
	}
	return decodeTable(text, rel, e.Store, rel.Matches(l.merged))
}

// Busiest names the tables that a store has written most.
func (l *Library) Busiest(e Edition) (tables []string, _ error) {
	text, err := l.text(enquiry{Edition: e}, l.ask)
	if err == nil {
		err = json.Unmarshal(text, &tables)
	}
	return tables, err
}

func (l *Library) text(want enquiry, fetch func(enquiry) ([]byte, error)) ([]byte, error) {
	found, err, _ := l.reading.Do(fmt.Sprint(want), func() (any, error) {
		if text, known := l.texts.Get(want.Edition); known && !want.Anew {
			return text, nil
		}
		text, err := fetch(want)
		if err == nil {
			l.texts.Add(want.Edition, text)
		}
		return text, err
	})
	text, _ := found.([]byte)
	return text, err
}

func (l *Library) ask(want enquiry) ([]byte, error) {
	at, err := l.stores.Get(want.Store)
	if err != nil {
		return nil, err
	}
	wait, crowded := askWait, at.Peers() > store.FewRouters
	if crowded { // if each read for itself, none would end in time
		wait = 2 * readWait
	}
	ctx, cancel := context.WithTimeout(l.stores.Context(), wait)
	defer cancel()
	request, _ := json.Marshal(want) //nolint:errchkjson // nothing in it can fail
	text, err := l.coordinators.Call(ctx, at.Index, libraryMethod, request)
	if err == nil || crowded && !errors.Is(err, rpc.ErrNotSent) && !errors.Is(err, rpc.ErrLost) {
		return text, err
	}
	return l.read(want)
}

func (l *Library) read(want enquiry) (text []byte, _ error) {
	at, err := l.stores.Get(want.Store)
	if err != nil {
		return nil, err
	}
	err = l.Consult(at, func(ctx context.Context, conn *pgxpool.Conn) error {
		if want.Table == "" {
			return conn.QueryRow(ctx, busiestSQL).Scan(&text)
		}
		if xact.SchemaCrossed(at.Last().State) { // the store's share of the schema's last change may still be prepared
			if err := l.barrier.Wait(ctx, at, []string{xact.Schema}); err != nil {
				return err
			}
		}
		queries := &pgx.Batch{}
		queries.Queue(`SELECT set_config('plan_cache_mode', 'force_generic_plan', true), set_config('jit', 'off', true)`) // planning takes most of its time
		queries.Queue(tableSQL, want.Table).QueryRow(func(row pgx.Row) error { return row.Scan(&text) })
		return conn.SendBatch(ctx, queries).Close()
	})
	return text, err
}

// Consult lends one of cleave's own connections for a query of the catalogs. Such queries take turns if they can, since
// a backend that is new to them takes ten times as long.
func (l *Library) Consult(at *store.Store, query func(context.Context, *pgxpool.Conn) error) error {
	select {
	case *l.turns.Of(at) <- struct{}{}:
		defer func() { <-*l.turns.Of(at) }()
	case <-time.After(readWait / 8):
	}
	ctx, cancel := context.WithTimeout(l.stores.Context(), readWait)
	defer cancel()
	db, err := at.Pool(ctx)
	if err != nil {
		return err
	}
	return db.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return query(ctx, conn) })
}
