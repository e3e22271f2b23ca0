package replicate

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

const (
	// The rows of one side that may wait for their equals. Those that changed during the copy are at the heaps' ends, and a larger table has more.
	leastRoom, roomPerPage, mostRoom = 2 << 20, 2, 8 << 20

	strayKeys = 5000 // that are compared at one time

	readsPerCopy = 10 // rows that count as one against the operator's limit, since verifying writes nothing
)

var errRefiled = errors.New("the table has a new file")

// sweep compares a large table. It reads both heaps in the order of their pages, each run of pages under a snapshot of its own,
// so the key's type and order cost nothing. A row that nobody changes meanwhile is met once in each. Those that find no
// equal, as a changed one may not, are compared by key at a moment when they must be equal.
type sweep struct {
	*verifier
	relation uint32
	heaps    [2]heap
	basis    string
	step     int64 // pages in a run

	mu      sync.Mutex
	finding *finding
}

// heap is a table's file in one store. Any row beyond its pages is newer than the sweep.
type heap struct {
	filenode     uint32
	pages, bytes int64 // the second with TOAST
}

// mark is a point in a sweep.
type mark struct {
	pages [2]int64
	rows  int64 // in those of the source
}

// compareRows compares one of the source's tables: at one time if it is small or has no key, and otherwise by a sweep.
func (v *verifier) compareRows(ctx context.Context, relation uint32) (*finding, error) {
	for {
		w, err := duringFor(ctx, v.Stream, func(s *session) (*sweep, error) { return v.planSweep(s, relation) })
		if err != nil {
			return nil, err
		} else if w == nil {
			f, err := v.compareSpan(ctx, span{relation: relation})
			if err == nil {
				v.meter.addVerified(f.rows)
			}
			return f, err
		}
		if err := w.run(ctx); !errors.Is(err, errRefiled) {
			return w.finding, err
		}
	}
}

func (v *verifier) planSweep(s *session, relation uint32) (w *sweep, err error) {
	err = s.withTable(relation, func(t *table) error {
		var heaps [2]heap
		for i, in := range s.sides() {
			if err := in.pool.QueryRow(s.ctx, `SELECT coalesce(pg_relation_filenode($1::oid), 0),
				coalesce(pg_relation_size($1::oid), 0) / current_setting('block_size')::int, coalesce(pg_table_size($1::oid), 0)`,
				t.ends()[i].OID).Scan(&heaps[i].filenode, &heaps[i].pages, &heaps[i].bytes); err != nil || t.keyless() || heaps[0].bytes <= wholeChunks*s.options.chunkBytes {
				return err
			}
		}
		w = &sweep{
			verifier: v, relation: relation, heaps: heaps, step: max(heaps[0].pages*min(s.options.chunkBytes, gentleBytes)/heaps[0].bytes, 1),
			basis: fmt.Sprintf("%s %d %d", v.Name, heaps[0].filenode, heaps[1].filenode), finding: &finding{readable: s.readable, table: t, kinds: map[string]string{}},
		}
		for _, d := range v.doubted.of(t) {
			w.basis += fmt.Sprint(" ", d.Stamp)
		}
		return nil
	})
	return w, err
}

func (w *sweep) run(ctx context.Context) error {
	if err := w.sweeps.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.sweeps.Release(1)
	from, err := duringFor(ctx, w.Stream, w.readMark)
	if err != nil {
		return err
	}
	w.meter.addVerified(from.rows)
	tasks, ctx := errgroup.WithContext(ctx)
	var runs [2]chan chan []byte
	for side := range runs {
		runs[side] = make(chan chan []byte, w.options.Workers)
		tasks.Go(func() error { return w.readAhead(ctx, tasks, side, from.pages[side], runs[side]) })
	}
	stretches := make(chan stretch, 1)
	tasks.Go(func() error { defer close(stretches); return w.pair(ctx, from, runs, stretches) })
	tasks.Go(func() error {
		for next := range stretches {
			if err := w.settle(ctx, next); err != nil {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (w *sweep) readMark(s *session) (m mark, err error) {
	err = s.to.pool.QueryRow(s.ctx, `SELECT coalesce(max(pages[1]), 0), coalesce(max(pages[2]), 0), coalesce(max(rows), 0)
		FROM cleave.sweeps WHERE relation = $1 AND basis = $2`, w.finding.table.target.OID, w.basis).Scan(&m.pages[0], &m.pages[1], &m.rows)
	return m, err
}

// readAhead starts each run of one side's pages when there is room for its result. A target that has no clients needs no pace of its own.
func (w *sweep) readAhead(ctx context.Context, tasks *errgroup.Group, side int, from int64, runs chan<- chan []byte) error {
	spared := side == 1 && !hasClients(ctx, w.target.Last())
	for page := from; page < w.heaps[side].pages; page += w.step {
		run := make(chan []byte, 1)
		if err := send(ctx, runs, run); err != nil {
			return err
		}
		done, err := w.pace.admitUnless(ctx, spared)
		if err != nil {
			return err
		}
		tasks.Go(func() error {
			defer done(1)
			read, err := duringFor(ctx, w.Stream, func(s *session) (*cursor, error) { return w.hashPages(s, side, page) })
			if err != nil {
				return err
			} else if read == nil || read.n != int64(w.heaps[side].filenode) {
				return errRefiled
			}
			rows, err := base64.StdEncoding.DecodeString(read.key)
			if err == nil {
				run <- rows
			}
			return err
		})
	}
	return nil
}

// hashPages returns the hashes and places of a run's rows, with the table's file.
func (w *sweep) hashPages(s *session, side int, page int64) (read *cursor, err error) {
	err = s.reading(w.relation, side, func(t *table, conn *pgx.Conn) error {
		read = s.cursor(conn, t, t.ends()[side], fmt.Sprintf(`
			SELECT %s, pg_relation_filenode(%d)::bigint
			FROM ONLY %s t WHERE t.ctid >= '(%d,0)' AND t.ctid < '(%d,0)'`, hashedRows(t.rowHash()), t.ends()[side].OID, t.relation(), page, page+w.step))
		return read.close()
	})
	return read, err
}

// reading lends f a transaction that has opened a table in one store.
func (s *session) reading(relation uint32, side int, f func(*table, *pgx.Conn) error) error {
	return s.withTable(relation, func(t *table) error {
		return s.opened(s.sides()[side], t, t.ends()[side], func(conn *pgx.Conn) error { return f(t, conn) })
	})
}

func (s *session) opened(in *side, t *table, at end, f func(*pgx.Conn) error) error {
	conn, err := in.pool.Acquire(s.ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	defer s.rollback(conn.Conn())
	if err := exec(s.ctx, conn.Conn(), beginReading+byIndex+t.open(at, "ACCESS SHARE")); err != nil {
		return err
	}
	return f(conn.Conn())
}

// stretch is the rows before a mark that have found no equal, and are in no earlier stretch.
type stretch struct {
	strays [2][]tid
	mark
}

// pair goes through both sides' runs. The backfill's workers shuffle rows by as many chunks as they are, so a row waits a few times that long.
func (w *sweep) pair(ctx context.Context, at mark, runs [2]chan chan []byte, stretches chan<- stretch) error {
	p, due := newPairing(int(min(max(roomPerPage*w.heaps[0].pages, leastRoom), mostRoom))), at
	wait := 4 * int64(w.options.Workers) * max(w.options.chunkBytes/gentleBytes, 1) * w.step
	giveUp := func(before mark) error {
		return send(ctx, stretches, stretch{[2][]tid{p.giveUp(0, before.pages[0]), p.giveUp(1, before.pages[1])}, before})
	}
	for {
		side := p.turn
		if at.pages[side] >= w.heaps[side].pages {
			side = 1 - side
		}
		if at.pages[side] >= w.heaps[side].pages {
			w.finding.rows = at.rows
			return giveUp(at)
		}
		run, err := take(ctx, runs[side])
		if err != nil {
			return err
		}
		rows, err := take(ctx, run)
		if err != nil {
			return err
		}
		p.add(side, rows)
		if at.pages[side] += w.step; side == 0 {
			n := len(rows) / hashedRowBytes
			at.rows += int64(n)
			w.meter.addVerified(int64(n))
			w.throttle.spend(n / readsPerCopy)
			if err := w.throttle.awaitLimit(ctx); err != nil {
				return err
			}
		}
		if at.pages[side]-due.pages[side] >= wait || p.waiting(side) > p.room {
			if err := giveUp(due); err != nil {
				return err
			}
			due = at
		}
	}
}

// settle compares a stretch's rows by key. For as long as none has differed, the sweep can go on from its mark.
func (w *sweep) settle(ctx context.Context, next stretch) error {
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(w.options.Workers)
	left := int64(len(next.strays[0]) + len(next.strays[1]))
	defer w.meter.noteLeft(w.finding.table.target.OID, 0)
	for side, strays := range next.strays {
		slices.Sort(strays)
		for some := range slices.Chunk(strays, strayKeys) {
			w.meter.noteLeft(w.finding.table.target.OID, left)
			left -= int64(len(some))
			checks.Go(func() error { return w.compareStrays(checking, side, some) })
		}
	}
	if err := checks.Wait(); err != nil || len(w.finding.kinds) > 0 || next.rows == 0 {
		return err
	}
	defer w.options.at("verify/marked")
	return w.during(ctx, func(s *session) error {
		_, err := s.to.pool.Exec(s.ctx, `INSERT INTO cleave.sweeps VALUES ($1, $2, $3, $4)
			ON CONFLICT (relation) DO UPDATE SET basis = $2, pages = $3, rows = $4`, w.finding.table.target.OID, w.basis, next.pages[:], next.rows)
		return err
	})
}

// compareStrays leaves out a row that has gone from its place. That is a change since the sweep began, and so the relay's to carry.
func (w *sweep) compareStrays(ctx context.Context, side int, strays []tid) error {
	places := make([]string, len(strays))
	for i, place := range strays {
		places[i] = place.String()
	}
	sp, err := paced(ctx, w.verifier, func(s *session) (sp span, err error) {
		err = s.reading(w.relation, side, func(t *table, conn *pgx.Conn) error {
			sp = span{relation: w.relation, format: t.keyFormat()}
			keys := s.cursor(conn, t, t.ends()[side], fmt.Sprintf(`SELECT %s, 0::bigint FROM ONLY %s t WHERE t.ctid = ANY (%s::tid[])`,
				t.source.KeyText, t.relation(), arrayLiteral(places)))
			for ; keys.more; keys.next() {
				sp.keys = append(sp.keys, keys.key)
			}
			return keys.close()
		})
		return sp, err
	})
	if err == nil && sp.format != w.finding.table.keyFormat() {
		return errRefiled
	} else if err != nil || sp.keys == nil {
		return err
	}
	f, err := w.compareSpan(ctx, sp)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for key, kind := range f.kinds {
		if _, known := w.finding.kinds[key]; !known { // a changed row is left over on both sides
			w.finding.note(key, kind)
		}
	}
	w.finding.overflow += f.overflow
	return nil
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func take[T any](ctx context.Context, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
	case <-ctx.Done():
	}
	return value, context.Cause(ctx)
}
