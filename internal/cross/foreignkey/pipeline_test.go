package foreignkey_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/pgtest"
)

const pipelineSchema = `
CREATE TABLE a_buyer (id int PRIMARY KEY, name text UNIQUE, n int DEFAULT 0);
CREATE TABLE b_order (id int PRIMARY KEY, buyer int REFERENCES a_buyer, at timestamptz DEFAULT now(), CHECK (buyer <> 13));
CREATE TABLE b_line (id int, "order" int REFERENCES b_order);
CREATE TABLE b_named (id int, name text REFERENCES a_buyer (name));
CREATE TABLE b_later (id int, buyer int REFERENCES a_buyer INITIALLY DEFERRED);
CREATE TABLE c_bill (id serial, "order" bigint REFERENCES b_order, buyer int REFERENCES a_buyer, at timestamptz DEFAULT now());
CREATE TABLE a_review (id int, "order" int REFERENCES b_order);
CREATE FUNCTION speak() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'line %', NEW.id; RETURN NEW; END $$;
CREATE TRIGGER speak BEFORE INSERT ON b_line FOR EACH ROW EXECUTE FUNCTION speak();
INSERT INTO a_buyer SELECT n, n FROM generate_series(1, 2000) n;
INSERT INTO b_order SELECT n, 1 FROM generate_series(1, 20) n;
`

type piped struct {
	sql  string
	a, b int
}

// pipe sends statements with one Sync, as JDBC does, and describes the replies.
func pipe(ctx context.Context, conn *pgx.Conn, statements []piped) string {
	front := conn.PgConn().Frontend()
	for _, st := range statements {
		front.Send(&pgproto3.Parse{Query: st.sql})
		front.Send(&pgproto3.Bind{Parameters: [][]byte{[]byte(strconv.Itoa(st.a)), []byte(strconv.Itoa(st.b))}})
		front.Send(&pgproto3.Describe{ObjectType: 'P'})
		if strings.Contains(st.sql, "RETURNING") {
			front.Send(&pgproto3.Execute{})
		} else {
			front.Send(&pgproto3.Execute{MaxRows: 1})
		}
	}
	front.Send(&pgproto3.Sync{})
	var out strings.Builder
	for err := front.Flush(); err == nil; {
		var m pgproto3.BackendMessage
		m, err = conn.PgConn().ReceiveMessage(ctx)
		switch m := m.(type) {
		case *pgproto3.CommandComplete:
			fmt.Fprintf(&out, "%s\n", m.CommandTag)
		case *pgproto3.DataRow:
			fmt.Fprintf(&out, "%s\n", m.Values)
		case *pgproto3.NoticeResponse:
			fmt.Fprintln(&out, m.Message)
		case *pgproto3.ErrorResponse:
			detail, _, _ := strings.Cut(m.Detail, "Failing row") // which has a time
			fmt.Fprintln(&out, m.Code, m.Message, detail)
		case *pgproto3.ReadyForQuery:
			return out.String() + string(m.TxStatus)
		}
		if _, refused := errors.AsType[*pgconn.PgError](err); refused {
			err = nil
		}
	}
	return out.String() + "lost"
}

func TestPipelinedWrites(t *testing.T) {
	c := start(t)
	routed, direct := c.Connect(0), pgtest.Connect(t, pgtest.Start(t).DSN)
	exec(t, routed, pipelineSchema)
	exec(t, direct, pipelineSchema)
	both := func(sql string) {
		require.Equal(t, outcome(t.Context(), direct, sql), outcome(t.Context(), routed, sql), sql)
	}
	random := rand.New(rand.NewPCG(3, 4))
	compare := func(rounds int) {
		for range rounds {
			both(`BEGIN`)
			for range 1 + random.IntN(3) {
				both(`SAVEPOINT s`)
				statements := randomPipeline(random)
				want := pipe(t.Context(), direct, statements)
				require.Equal(t, want, pipe(t.Context(), routed, statements), "%v", statements)
				if strings.HasSuffix(want, "E") {
					both(`ROLLBACK TO s`)
				}
			}
			both(`SET CONSTRAINTS ALL IMMEDIATE`)
			for _, rows := range []string{`id, buyer FROM b_order`, `"order", buyer FROM c_bill`, `* FROM b_line`, `* FROM a_review`} {
				both(`SELECT ` + rows + ` ORDER BY 1, 2`)
			}
			both(`ROLLBACK`)
		}
	}
	forEachGroup(c, "move")
	compare(30)
	forEachGroup(c, "flip")
	compare(300)

	// Each store gets one round trip, and each key one probe unless the pipeline has made the parents.
	var children, alternating, updates []piped
	for i := range 1000 {
		children = append(children, piped{`INSERT INTO b_order VALUES ($1, $2)`, 1000 + i, 20 + i})
		alternating = append(alternating, piped{`INSERT INTO b_order VALUES ($1, $2)`, 3000 + i, 1}, piped{`INSERT INTO a_review VALUES ($1, $2)`, i, 3000 + i})
		updates = append(updates, piped{`UPDATE b_order SET buyer = $2 WHERE id = $1`, 1000 + i, 21 + i})
	}
	counts := func() (trips, probes int) {
		return c.Metric("router-1", "cleave_write_pipelines_total"), c.Metric("router-1", "cleave_foreign_key_probes_total")
	}
	for _, shape := range []struct {
		statements []piped
		stores     int
	}{{children, 1}, {alternating, 2}, {updates, 1}} {
		trips, probes := counts()
		require.Equal(t, pipe(t.Context(), direct, shape.statements), pipe(t.Context(), routed, shape.statements))
		tripsAfter, probesAfter := counts()
		const pieces = 5 // a busy machine can keep part of a pipeline back
		require.LessOrEqual(t, tripsAfter-trips, pieces*shape.stores)
		require.GreaterOrEqual(t, tripsAfter-trips, shape.stores)
		require.LessOrEqual(t, probesAfter-probes, pieces)
	}

	require.NotContains(t, pipe(t.Context(), routed, []piped{
		{`INSERT INTO a_review VALUES ($1, $2)`, 0, 1}, {`INSERT INTO b_order VALUES ($1, $2)`, 9000, 1},
		{`INSERT INTO c_bill ("order", buyer) VALUES ($1, $2)`, 9000, 1}, {`INSERT INTO b_order VALUES ($1, $2)`, 9001, 1},
	}), "\n2")
	require.Equal(t, 2, count(t, routed, `SELECT count(*) FROM b_order o JOIN c_bill b USING (at)`), "they have one now()")
}

// randomPipeline draws keys from small ranges, so that parents are old, new, still to come or missing.
func randomPipeline(random *rand.Rand) []piped {
	key := func(old, fresh int) int {
		if random.IntN(8) == 0 {
			return fresh + random.IntN(4)
		}
		return 1 + random.IntN(old)
	}
	buyer, order := func() int { return key(14, 5000) }, func() int { return key(20, 100) }
	inserts := []func() piped{
		func() piped {
			return piped{`INSERT INTO a_buyer VALUES ($1, $2)`, 5000 + random.IntN(5), 5000 + random.IntN(9)}
		},
		func() piped {
			return piped{`INSERT INTO b_order VALUES ($1, $2) RETURNING id`, 100 + random.IntN(8), buyer()}
		},
		func() piped { return piped{`INSERT INTO b_line VALUES ($1, $2)`, random.IntN(99), order()} },
		func() piped { return piped{`INSERT INTO c_bill ("order", buyer) VALUES ($1, $2)`, order(), buyer()} },
		func() piped { return piped{`INSERT INTO a_review VALUES ($1, $2)`, 0, order()} },
		func() piped { return piped{`INSERT INTO b_named VALUES ($1, $2)`, 0, buyer()} },
		func() piped { return piped{`INSERT INTO b_later VALUES ($1, $2)`, 0, buyer()} },
	}
	others := []func() piped{
		func() piped { return piped{`UPDATE b_order SET buyer = $2 WHERE id = $1`, key(2, 100), buyer()} },
		func() piped {
			return piped{`INSERT INTO b_order VALUES ($1, $2) ON CONFLICT DO NOTHING`, order(), buyer()}
		},
		func() piped { return piped{`UPDATE a_buyer SET n = n + $2 WHERE id = $1`, buyer(), 1} },
		func() piped { return piped{`DELETE FROM a_buyer WHERE id IN ($1, $2)`, buyer(), 5000} },
		func() piped { return piped{`DELETE FROM b_line WHERE id BETWEEN $1 AND $2`, 0, random.IntN(99)} },
	}
	kinds := [][]func() piped{inserts, inserts, inserts[:5], others[:2], append(others, inserts...)}[random.IntN(5)]
	statements := make([]piped, 2+random.IntN(12))
	for i := range statements {
		statements[i] = kinds[random.IntN(len(kinds))]()
	}
	return statements
}

// Writers pipeline orders with their bills, while another client removes the buyers that they refer to.
func TestPipelinesStayWholeThroughFlipsAndFailovers(t *testing.T) {
	c := startWith(t, 3)
	exec(t, c.Connect(0), `CREATE TABLE a_buyer AS SELECT generate_series(1, 100000) AS id; ALTER TABLE a_buyer ADD PRIMARY KEY (id);
		CREATE TABLE b_order (id int PRIMARY KEY, buyer int REFERENCES a_buyer); CREATE TABLE c_bill ("order" int REFERENCES b_order)`)
	const size = 5
	var next, placed atomic.Int64
	var outcomes sync.Map // of each pipeline, by its number
	var stopped atomic.Bool
	var clients errgroup.Group
	stop := sync.OnceFunc(func() {
		stopped.Store(true)
		require.NoError(t, clients.Wait())
	})
	defer stop()
	repeat := func(work func() error) {
		clients.Go(func() error {
			for !stopped.Load() {
				if err := work(); err != nil && !slices.Contains([]string{"23503", sqlstate.Retry, "40P01", sqlstate.OutcomeUnknown}, sqlstate.Of(err)) {
					return err
				}
			}
			return nil
		})
	}
	remover := c.Connect(1)
	repeat(func() error {
		_, err := remover.Exec(t.Context(), `DELETE FROM a_buyer WHERE id = $1`, next.Load()/4*4+4)
		return err
	})
	for i := range 3 {
		writer := c.Connect(i % 2)
		repeat(func() error {
			n := next.Add(1)
			var batch pgx.Batch
			for id := n * size; id < (n+1)*size; id++ {
				batch.Queue(`INSERT INTO b_order VALUES ($1, $2)`, id, n+1+id%2)
				batch.Queue(`INSERT INTO c_bill VALUES ($1)`, id)
			}
			err := writer.SendBatch(t.Context(), &batch).Close()
			if outcomes.Store(n, sqlstate.Of(err)); err == nil {
				placed.Add(1)
			}
			return err
		})
	}
	goesOn := func() {
		before := placed.Load()
		require.Eventually(t, func() bool { return placed.Load() > before+20 }, time.Minute, 10*time.Millisecond)
	}
	forEachGroup(c, "move")
	forEachGroup(c, "flip")
	for _, store := range []string{"b", "c", "a"} {
		goesOn()
		c.Kill(c.Primary(store).Name)
	}
	goesOn()
	stop()

	reader := c.Connect(0)
	require.Positive(t, c.Metric("router-1", "cleave_write_pipelines_total"))
	require.Zero(t, count(t, reader, `SELECT count(*) FROM b_order WHERE NOT EXISTS (SELECT FROM a_buyer b WHERE b.id = buyer)`))
	require.Equal(t, count(t, reader, `SELECT count(*) FROM b_order`), count(t, reader, `SELECT count(*) FROM c_bill`))
	rows, _ := reader.Query(t.Context(), `SELECT id / $1, count(*) FROM b_order JOIN c_bill ON "order" = id GROUP BY 1`, size)
	stored := map[int64]int{}
	var n int64
	var orders int
	_, err := pgx.ForEachRow(rows, []any{&n, &orders}, func() error { stored[n] = orders; return nil })
	require.NoError(t, err)
	for n := int64(1); n <= next.Load(); n++ {
		switch code, _ := outcomes.Load(n); code {
		case "":
			require.Equal(t, size, stored[n], "pipeline %d was confirmed", n)
		case sqlstate.OutcomeUnknown:
			require.Contains(t, []int{0, size}, stored[n])
		default:
			require.Zero(t, stored[n], "pipeline %d failed with %s", n, code)
		}
	}
}
