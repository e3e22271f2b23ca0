package check

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// planners puts questions to the stores' planners. It implements join.Stores.
//
// It asks about no query whose planning could run the application's code. Extensions' code is left, so EXPLAIN runs in a
// function of a role that can only read, where the role cannot be changed, and all that it has done is rolled back before anything else runs.
type planners struct {
	stores *store.Set
	began  time.Time
	sizes  map[*catalog.Relation]int64
	path   []string
	conns  []*pgx.Conn // by store
}

func newPlanners(stores *store.Set) *planners {
	return &planners{stores: stores, began: time.Now(), sizes: map[*catalog.Relation]int64{}, conns: make([]*pgx.Conn, len(stores.Names()))}
}

const explainer = `BEGIN;
	SET LOCAL statement_timeout = '5s'; SET LOCAL lock_timeout = '100ms';
	SELECT set_config('session_replication_role', 'replica', true) FROM pg_roles WHERE rolname = current_user AND rolsuper;
	CREATE FUNCTION pg_temp.explained(query text, path text, OUT plan text) LANGUAGE plpgsql SECURITY DEFINER AS $$
	BEGIN
		PERFORM pg_catalog.set_config('search_path', path, true);
		EXECUTE query INTO plan;
	END $$;
	DO $$ BEGIN
		IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
			ALTER FUNCTION pg_temp.explained OWNER TO pg_read_all_data;
		END IF;
	END $$;
	SET TRANSACTION READ ONLY`

// conn returns a connection that no other work will get.
func (p *planners) conn(ctx context.Context, at int) (*pgconn.PgConn, error) {
	if at >= len(p.conns) {
		return nil, errors.New("the store is down")
	}
	if p.conns[at] == nil {
		db, err := p.stores.At(at).Pool(ctx)
		if err != nil {
			return nil, err
		}
		lent, err := db.Acquire(ctx)
		if err != nil {
			return nil, err
		}
		conn := lent.Hijack()
		if _, err := conn.Exec(ctx, explainer); err != nil {
			return nil, errors.Join(err, conn.Close(ctx))
		}
		p.conns[at] = conn
	}
	return p.conns[at].PgConn(), nil
}

func (p *planners) close(ctx context.Context) {
	for _, conn := range p.conns {
		if conn != nil {
			_ = conn.Close(ctx) // the server rolls back either way
		}
	}
}

// undone runs work in a store, and rolls it back with its locks.
func (p *planners) undone(ctx context.Context, at int, work func(*pgconn.PgConn) error) error {
	conn, err := p.conn(ctx, at)
	if err == nil {
		err = conn.Exec(ctx, `SAVEPOINT asked`).Close()
	}
	if err != nil {
		return err
	}
	return errors.Join(work(conn), conn.Exec(ctx, `ROLLBACK TO asked; RELEASE asked`).Close())
}

// size returns the bytes of a table and its children. One that cannot be measured is taken to be large.
func (p *planners) size(ctx context.Context, at int, r *catalog.Relation) int64 {
	if size, ok := p.sizes[r]; ok {
		return size
	}
	var size int64
	if p.undone(ctx, at, func(conn *pgconn.PgConn) (err error) {
		result := conn.ExecParams(ctx, `SELECT pg_table_size($1::regclass)`, [][]byte{[]byte(r.Qualified)}, nil, nil, nil).Read()
		if err = result.Err; err == nil {
			size, err = strconv.ParseInt(string(result.Rows[0][0]), 10, 64)
		}
		return err
	}) != nil {
		size = math.MaxInt32
	}
	for _, child := range r.Children {
		size += p.size(ctx, at, child)
	}
	p.sizes[r] = size
	return size
}

func (p *planners) searchPath() []byte {
	var names []string
	for _, schema := range p.path {
		names = append(names, pgx.Identifier{schema}.Sanitize())
	}
	return []byte(strings.Join(names, ", "))
}

// Exec sends an EXPLAIN to the given store, and cleave's own questions about the schema to the first.
func (p *planners) Exec(ctx context.Context, at int, queries ...wire.Query) (results []wire.Result, _ error) {
	for _, q := range queries {
		to := p.stores.First().Index
		if strings.HasPrefix(q.SQL, "EXPLAIN") {
			if err := p.vet(ctx, at, q.SQL); err != nil {
				return nil, err
			}
			to, q = at, wire.Query{SQL: `SELECT pg_temp.explained($1, $2)`, Params: [][]byte{[]byte(q.SQL), p.searchPath()}}
		}
		if err := p.undone(ctx, to, func(conn *pgconn.PgConn) error {
			result := conn.ExecParams(ctx, q.SQL, q.Params, q.ParamOIDs, nil, nil).Read()
			results = append(results, wire.Result{Rows: result.Rows})
			return result.Err
		}); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (p *planners) vet(ctx context.Context, at int, query string) error {
	return p.undone(ctx, at, func(*pgconn.PgConn) error { return refuseForeignCode(ctx, p.conns[at], query) })
}

// ParamTypes only parses, and the statement has no string whose type could run code to read it.
func (p *planners) ParamTypes(ctx context.Context, _ int, q wire.Query) ([]uint32, error) {
	described, err := p.describe(ctx, q.SQL)
	if err != nil {
		return nil, err
	}
	return described.ParamOIDs, nil
}

func (p *planners) describe(ctx context.Context, sql string) (described *pgconn.StatementDescription, _ error) {
	err := p.underPath(ctx, func(conn *pgconn.PgConn) (err error) {
		described, err = conn.Prepare(ctx, "", sql, nil)
		return err
	})
	return described, err
}

// underPath is undone for the first store, with the application's search_path.
func (p *planners) underPath(ctx context.Context, work func(*pgconn.PgConn) error) error {
	return p.undone(ctx, p.stores.First().Index, func(conn *pgconn.PgConn) error {
		if err := conn.ExecParams(ctx, `SELECT set_config('search_path', $1, true)`, [][]byte{p.searchPath()}, nil, nil, nil).Read().Err; err != nil {
			return err
		}
		return work(conn)
	})
}
