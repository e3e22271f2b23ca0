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

// inspector looks at rows of one table for the queue: at their versions, and whether anyone has them locked.
type inspector struct {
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

func (insp *inspector) noteHorizon(h horizon) {
	if n := len(insp.horizons); n == 0 || h.at.Sub(insp.horizons[n-1].at) >= horizonEvery {
		insp.horizons = append(insp.horizons[max(n+1-maxHorizons, 0):], h)
		insp.oldest.Store(insp.horizons[0].xmin)
	}
}

// settled returns the earliest time by which a version is known to have been committed.
func (insp *inspector) settled(version uint32, now time.Time) time.Time {
	for _, h := range insp.horizons {
		if int32(version-h.xmin) < 0 { // ids wrap around
			return h.at
		}
	}
	return now
}

// ended returns the earliest time by which any outsider who has left a trace is known to have ended.
func (insp *inspector) ended(t queue.Trace, now time.Time) time.Time {
	if t.Own != 0 && t.Outsiders != insp.outsiders {
		insp.outsiders, insp.quietSince = t.Outsiders, now
	}
	return slices.MinFunc([]time.Time{insp.quietSince, insp.settled(t.Last, now)}, time.Time.Compare)
}

// means is how the table's last update was rehearsed.
type means struct {
	spec   *shape.Spec
	origin *origin
}

func (s *Service) inspectorFor(table string) *inspector {
	if s.tables[table] == nil {
		s.tables[table] = &inspector{Service: s, rounds: combine.Queue[map[string]queue.Trace]{Width: 2}}
	}
	return s.tables[table]
}

func (s *Service) byInspector(rows []string, traces []queue.Trace) map[*inspector]map[string]queue.Trace {
	byTable := map[*inspector]map[string]queue.Trace{}
	for i, row := range rows {
		insp := s.inspectorFor(shape.TableOfRow(row))
		if byTable[insp] == nil {
			byTable[insp] = map[string]queue.Trace{}
		}
		byTable[insp][row] = traces[i]
	}
	return byTable
}

func (insp *inspector) learn(spec *shape.Spec, o *origin) {
	if m := insp.means.Load(); m == nil || *m != (means{spec, o}) {
		insp.means.Store(&means{spec, o})
	}
}

// look takes rows with their last traces.
func (insp *inspector) look(some map[string]queue.Trace, patient bool) {
	insp.rounds.DoPaced(some, combine.GapIf(patient), func(all []map[string]queue.Trace) {
		traces := map[string]queue.Trace{}
		for _, more := range all {
			maps.Copy(traces, more)
		}
		insp.guard(func() { insp.report(traces, nil) })
	})
}

// report tells the queue how it finds rows. Keep, unless it is nil, is left a connection whose transaction still has them locked.
func (insp *inspector) report(traces map[string]queue.Trace, keep func(*pool.Conn)) {
	rows := slices.Collect(maps.Keys(traces))
	found, xmin, err := insp.query(rows, traces, keep)
	passing := err != nil && insp.mayPass(err)
	insp.post(func(now time.Time) {
		if xmin != 0 {
			insp.noteHorizon(horizon{now, xmin})
		}
		for _, row := range rows {
			if passing {
				insp.queue.Unseen(now, row)
			} else { // a batch meets any lasting error too, and refuses those whom it concerns
				s := found[row]
				insp.queue.Seen(now, row, queue.Sighting{Version: s.version, Settled: insp.settled(s.version, now), Held: s.held, Trace: s.trace, Ended: insp.ended(s.trace, now)})
			}
		}
	})
}

// mayPass says whether another look could succeed after an error. None will if the table is now another store's.
func (insp *inspector) mayPass(err error) bool {
	code, spec := sqlstate.Of(err), insp.means.Load().spec
	at, _ := insp.Picture().Owner(spec.Group)
	return (code == "" || code == sqlstate.Retry || isWait(code) || isPassing(code)) && (at == nil || at.Name == spec.Store)
}

func (insp *inspector) query(rows []string, traces map[string]queue.Trace, keep func(*pool.Conn)) (found map[string]sighting, xmin uint32, err error) {
	m := insp.means.Load()
	if m == nil {
		return nil, 0, nil
	}
	at, err := insp.Stores.Get(m.spec.Store)
	if err != nil {
		return nil, 0, err
	}
	conn, err := insp.connect(at, m.origin, pool.Aside)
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
	lock, read := insp.watchOf(m.spec.Name()).lockQuery(m.spec, rows, queue.Turn{Traces: traces}, insp.oldest.Load())
	results, err := conn.Exec(context.Background(), begin, noteQuery(lastNote, m.spec.Table, insp.name), lock)
	if err != nil {
		rollBack(conn)
		_, _ = conn.Exec(context.Background(), letInAfterError) // or the connection is lost
		return nil, 0, err
	}
	if n := readNote(m.spec.Target, conn, results[1]); n.Number > 0 { // or an old one would pass the first tickets
		insp.post(func(now time.Time) { insp.heed(now, n) })
	}
	return read(results[2]), binary.BigEndian.Uint32(results[0].Rows[0][0]), nil
}
