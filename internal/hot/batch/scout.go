package batch

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store/pool"
)

// scout looks at rows of one table for the queue: at their versions, and whether anyone has them locked.
type scout struct {
	*Service
	means  atomic.Pointer[means]
	rounds combine.Queue[map[string]queue.Trace]
	oldest atomic.Uint32 // horizon

	// Only the queue's goroutine uses these.
	horizons   []horizon // oldest first
	outsiders  int64     // as in the last trace
	quietSince time.Time // when that number first showed
	departed   string    // the epochs at which its table was last found elsewhere
}

// horizon is a time by which all transactions before xmin had ended.
type horizon struct {
	at   time.Time
	xmin uint32
}

// Horizons are kept for longer than anyone waits for a ticket.
const (
	horizonEvery = 50 * time.Millisecond
	maxHorizons  = 64
)

func (sc *scout) noteHorizon(h horizon) {
	if n := len(sc.horizons); n == 0 || h.at.Sub(sc.horizons[n-1].at) >= horizonEvery {
		sc.horizons = append(sc.horizons[max(n+1-maxHorizons, 0):], h)
		sc.oldest.Store(sc.horizons[0].xmin)
	}
}

// settled returns the earliest time by which a version is known to have been committed.
func (sc *scout) settled(version uint32, now time.Time) time.Time {
	for _, h := range sc.horizons {
		if int32(version-h.xmin) < 0 { // ids wrap around
			return h.at
		}
	}
	return now
}

// ended returns the earliest time by which any outsider who has left a trace is known to have ended.
func (sc *scout) ended(t queue.Trace, now time.Time) time.Time {
	if t.Own != 0 && t.Outsiders != sc.outsiders {
		sc.outsiders, sc.quietSince = t.Outsiders, now
	}
	return slices.MinFunc([]time.Time{sc.quietSince, sc.settled(t.Last, now)}, time.Time.Compare)
}

// means is how the table's last update was rehearsed.
type means struct {
	spec   *shape.Spec
	origin *origin
}

func (s *Service) scoutFor(table string) *scout {
	if s.tables[table] == nil {
		s.tables[table] = &scout{Service: s, rounds: combine.Queue[map[string]queue.Trace]{Width: 2}}
	}
	return s.tables[table]
}

func (s *Service) byScout(rows []string, traces []queue.Trace) map[*scout]map[string]queue.Trace {
	byTable := map[*scout]map[string]queue.Trace{}
	for i, row := range rows {
		sc := s.scoutFor(shape.TableOfRow(row))
		if byTable[sc] == nil {
			byTable[sc] = map[string]queue.Trace{}
		}
		byTable[sc][row] = traces[i]
	}
	return byTable
}

func (sc *scout) learn(spec *shape.Spec, o *origin) {
	if m := sc.means.Load(); m == nil || *m != (means{spec, o}) {
		sc.means.Store(&means{spec, o})
	}
}

// look takes rows with their last traces.
func (sc *scout) look(some map[string]queue.Trace, patient bool) {
	sc.rounds.DoPaced(some, combine.GapIf(patient), func(all []map[string]queue.Trace) {
		traces := map[string]queue.Trace{}
		for _, more := range all {
			maps.Copy(traces, more)
		}
		sc.report(traces, nil)
	})
}

// report tells the queue how it finds rows. Keep, unless it is nil, is left a connection whose transaction still has them locked.
func (sc *scout) report(traces map[string]queue.Trace, keep func(*pool.Conn)) {
	rows := slices.Collect(maps.Keys(traces))
	found, xmin, err := sc.query(rows, traces, keep)
	passing := err != nil && sc.mayPass(err)
	sc.post(func(now time.Time) {
		if xmin != 0 {
			sc.noteHorizon(horizon{now, xmin})
		}
		for _, row := range rows {
			if passing {
				sc.queue.Unseen(now, row)
			} else { // a batch meets any lasting error too, and refuses those whom it concerns
				s := found[row]
				sc.queue.Seen(now, row, queue.Sighting{Version: s.version, Settled: sc.settled(s.version, now), Held: s.held, Trace: s.trace, Ended: sc.ended(s.trace, now)})
			}
		}
	})
}

// mayPass says whether another look could succeed after an error. None will if the table is now another store's.
func (sc *scout) mayPass(err error) bool {
	code, spec := sqlstate.Of(err), sc.means.Load().spec
	at, _ := sc.Picture().Owner(spec.Group)
	return (code == "" || code == sqlstate.Retry || isWait(code) || isPassing(code)) && (at == nil || at.Name == spec.Store)
}

func (sc *scout) query(rows []string, traces map[string]queue.Trace, keep func(*pool.Conn)) (found map[string]sighting, xmin uint32, err error) {
	m := sc.means.Load()
	if m == nil {
		return nil, 0, nil
	}
	at, err := sc.Stores.Get(m.spec.Store)
	if err != nil {
		return nil, 0, err
	}
	conn, err := sc.connect(at, m.origin, pool.Aside)
	if err != nil {
		return nil, 0, err
	}
	if keep == nil {
		defer conn.Release()
	} else {
		conn.QueueSilent(&wire.Query{SQL: "BEGIN"})
		defer keep(conn)
	}
	begin := wire.Text(`SELECT pg_snapshot_xmin(pg_current_snapshot())::xid, cleave.begin_rehearsals('')`)
	begin.ResultFormats = binaryFormat
	lock, read := sc.watchOf(m.spec.Name()).lockQuery(m.spec, rows, queue.Turn{Traces: traces}, sc.oldest.Load())
	results, err := conn.Exec(context.Background(), begin, noteQuery(lastNote, m.spec.Table, sc.name), lock)
	if err != nil {
		rollBack(conn)
		_, _ = conn.Exec(context.Background(), letInAfterError) // or the connection is lost
		return nil, 0, err
	}
	if n := readNote(m.spec.Target, conn, results[1]); n.Number > 0 { // or an old one would pass the first tickets
		sc.post(func(now time.Time) { sc.heed(now, n) })
	}
	return read(results[2]), binary.BigEndian.Uint32(results[0].Rows[0][0]), nil
}
