// Play is the traffic of mix.py. Arrivals take any free connection, and a latency counts from when its transaction was due.
// It writes a line for each transaction to a file, and says "stall" on standard output while a statement is slow.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var (
	rate    = flag.Float64("rate", 300, "arrivals a second")
	burst   = flag.Float64("burst", 2, "what the rate is multiplied by for every other 15 s")
	clients = flag.Int("clients", 128, "connections")
	without = flag.String("without", "", "kinds to leave out")
	stall   = flag.Duration("stall", 700*time.Millisecond, "the age of a statement that is reported")
	out     = flag.String("out", "", "the file")
)

type arrival struct {
	kind *kind
	due  time.Time
}

// client notes the slowest statement of its transaction, and stops at the first error.
type client struct {
	dsn     string
	conn    *pgx.Conn
	since   atomic.Int64
	err     error
	slowest time.Duration
	at      string
	times   []string // of its statements, in ms
}

func (c *client) run(sql string, args ...any) (value int64, found bool) {
	if c.err != nil {
		return 0, false
	}
	began := time.Now()
	c.since.Store(began.UnixNano())
	rows, _ := c.conn.Query(context.Background(), sql, args...)
	if rows.Next() {
		c.err = rows.Scan(&value)
	}
	rows.Close()
	c.err = errors.Join(c.err, rows.Err())
	c.since.Store(0)
	took := time.Since(began)
	if c.times = append(c.times, fmt.Sprintf("%.1f", 1000*took.Seconds())); took > c.slowest || c.err != nil {
		c.slowest, c.at = took, sql[:min(len(sql), 32)]
	}
	return value, rows.CommandTag().RowsAffected() > 0
}

func (c *client) connect() {
	var err error
	if c.conn, err = pgx.Connect(context.Background(), c.dsn); err != nil {
		log.Fatal(err)
	}
}

func (c *client) play(a arrival) string {
	began := time.Now()
	c.err, c.slowest, c.times = nil, 0, nil
	a.kind.play(c)
	outcome := "ok"
	if e, ok := errors.AsType[*pgconn.PgError](c.err); ok {
		outcome = e.Code + " " + e.Message
	} else if c.err != nil {
		outcome = c.err.Error()
	}
	line := fmt.Sprintf("%.3f\t%.3f\t%.3f\t%s\t%.3f\t%s\t%s\t%s\n", float64(a.due.UnixMilli())/1000, began.Sub(a.due).Seconds(), time.Since(began).Seconds(),
		a.kind.name, c.slowest.Seconds(), c.at, strings.ReplaceAll(outcome, "\n", " "), strings.Join(c.times, " "))
	if c.conn.IsClosed() {
		c.connect()
	} else if c.conn.PgConn().TxStatus() != 'I' {
		_, _ = c.conn.Exec(context.Background(), "ROLLBACK")
	}
	return line
}

func main() {
	flag.Parse()
	file, err := os.Create(*out)
	if err != nil {
		log.Fatal(err)
	}
	var mu sync.Mutex
	var wg sync.WaitGroup
	record, arrivals, all := bufio.NewWriter(file), make(chan arrival, 1<<20), make([]client, *clients)
	for i := range all {
		c := &all[i]
		c.dsn = flag.Arg(i % flag.NArg())
		c.connect()
		wg.Go(func() {
			for a := range arrivals {
				line := c.play(a)
				mu.Lock()
				_, _ = record.WriteString(line)
				mu.Unlock()
			}
		})
	}
	fmt.Println("ready")
	go reportStalls(all)
	var done atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		done.Store(true)
	}()
	var deck []*kind
	for i, k := range kinds {
		if !slices.Contains(strings.Split(*without, ","), k.name) {
			deck = append(deck, slices.Repeat([]*kind{&kinds[i]}, k.weight)...)
		}
	}
	for start, due := time.Now(), time.Now(); !done.Load(); {
		now := *rate * min(0.1+due.Sub(start).Seconds()/5, 1)
		if due.Sub(start)/(15*time.Second)%2 == 1 {
			now *= *burst
		}
		due = due.Add(time.Duration(rand.ExpFloat64() * 1e9 / now))
		time.Sleep(time.Until(due))
		arrivals <- arrival{deck[rand.IntN(len(deck))], due}
	}
	close(arrivals)
	wg.Wait()
	if err := record.Flush(); err != nil {
		log.Fatal(err)
	}
}

func reportStalls(all []client) {
	for range time.Tick(100 * time.Millisecond) {
		for i := range all {
			if since := all[i].since.Load(); since != 0 && time.Since(time.Unix(0, since)) > *stall {
				fmt.Println("stall")
				time.Sleep(300 * time.Millisecond)
				break
			}
		}
	}
}
