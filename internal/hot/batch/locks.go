package batch

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/store/pool"
)

// This file writes the statements that lock rows for the queue. Each row's xmax is read before its lock is taken.

const lastLocker = `nullif(xmax, xmin) AS xmax`

// censusEvery keeps an outsider of long ago from making a rival of a key's check.
const censusEvery = 100 * time.Millisecond

// census is what a store has last said of a table's outsiders. To ask takes far longer than to lock a row.
type census struct {
	last  atomic.Int64
	asked atomic.Pointer[time.Time]
}

func (c *census) isDue() bool {
	asked := c.asked.Load()
	return c.last.Load() == 0 || (asked == nil || time.Since(*asked) > censusEvery) && c.asked.CompareAndSwap(asked, new(time.Now()))
}

// An outsider could lock a row, insert and commit between the reading of that row's xmax and its lock. So the statement keeps
// outsiders' inserts from ending: see cleave.count_insert. If it fails, letInAfterError must follow.
const (
	shutOut = `pg_advisory_lock_shared(1668050493, 1)`
	letIn   = `pg_advisory_unlock_shared(1668050493, 1)`
)

var letInAfterError = wire.Query{SQL: `SELECT ` + letIn + ` FROM pg_locks WHERE (locktype, pid, classid, objid) = ('advisory', pg_backend_pid(), 1668050493, 1)`}

// lockQuery locks those of the rows that are free. It spoils the batch if any is not, or is missing, or is not as the turn
// expects. It asks about outsiders if it finds a stranger's lock, unless that is in a row with no trace, and older than horizon.
func (w *watch) lockQuery(spec *shape.Spec, rows []string, turn queue.Turn, horizon uint32) (wire.Query, func(wire.Result) map[string]sighting) {
	key, mask := spec.Update.Key, w.mask()
	from, where := byKey(key, "r", "place", "expected", "locker")
	places, versions, lockers, outsiders := array{ItemType: pgtype.Int4OID}, array{ItemType: pgtype.Int4OID}, array{ItemType: pgtype.Int4OID}, array{ItemType: pgtype.Int8OID}
	for i, row := range rows {
		if version, ok := turn.Versions[row]; ok {
			versions.AddInt(int(version))
		} else {
			versions.Add(nil)
		}
		places.AddInt(i + 1)
		lockers.AddInt(int(turn.Traces[row].Own))
		outsiders.Add(binary.BigEndian.AppendUint64(nil, uint64(turn.Traces[row].Outsiders^mask)))
	}
	q := arrayQuery(fmt.Sprintf(`WITH l AS MATERIALIZED (
			SELECT place, expected, l.*, CASE WHEN l.xmin IS NULL THEN (SELECT xmin FROM %[1]s t WHERE %[3]s) END AS held,
				coalesce(xidsend(l.xmax) NOT IN (int4send(0), int4send(locker)) AND (locker <> 0 OR age(l.xmax) <= age($%[7]d::xid)), false) AS strange
			FROM %[2]s LEFT JOIN LATERAL (SELECT xmin, `+lastLocker+` FROM %[1]s t WHERE %[3]s FOR NO KEY UPDATE SKIP LOCKED) l ON true
			WHERE (SELECT `+shutOut+`) IS NOT NULL
		), o AS MATERIALIZED (
			SELECT pg_current_xact_id_if_assigned()::xid AS own, CASE WHEN bool_or(strange) OR $%[6]d::bool THEN cleave.outsiders($%[5]d, $%[8]d) END AS outsiders,
				`+letIn+` FROM l)
		SELECT l.xmin, held, l.xmax, own, outsiders, CASE WHEN l.xmin IS NULL OR xidsend(l.xmin) <> int4send(expected)
			OR expected IS NOT NULL AND strange AND outsiders <> ($%[4]d::int8[])[place] THEN cleave.spoil_batch() END
		FROM l, o ORDER BY place`, spec.Table, from, where, len(key)+4, len(key)+5, len(key)+6, len(key)+7, len(key)+8),
		append(keyArrays(key, rows), places, versions, lockers, outsiders))
	due, before := []byte{0}, w.last.Load()
	if w.isDue() {
		due[0] = 1
	}
	q.Params = append(q.Params, []byte(w.Token()), due, binary.BigEndian.AppendUint32(nil, horizon), []byte(spec.Table))
	return q, func(result wire.Result) map[string]sighting { return w.readSightings(rows, result, before, mask) }
}

// sighting is what a lockQuery has found of a row. One that is missing has version 0.
type sighting struct {
	version uint32
	held    bool
	trace   queue.Trace
}

func (c *census) readSightings(rows []string, result wire.Result, outsiders, mask int64) map[string]sighting {
	found := make(map[string]sighting, len(rows))
	if len(result.Rows) > len(rows) { // their key has been dropped, so the table's digest fails the batch
		return found
	}
	for i, fields := range result.Rows {
		if fields[4] != nil {
			outsiders = int64(binary.BigEndian.Uint64(fields[4]))
			c.last.Store(outsiders)
		}
		if fields[0] != nil {
			found[rows[i]] = sighting{version: readXID(fields[0]), trace: queue.Trace{Last: readXID(fields[2]), Own: readXID(fields[3]), Outsiders: outsiders ^ mask}}
		} else if fields[1] != nil {
			found[rows[i]] = sighting{version: readXID(fields[1]), held: true}
		}
	}
	return found
}

func readXID(field []byte) uint32 {
	if field == nil {
		return 0
	}
	return binary.BigEndian.Uint32(field)
}

// awaitQuery waits for the locks on rows of one table, and returns the version and the last locker of each, or NULLs.
// It cannot shut out those whom it may have to wait for, so it names a stranger if an outsider has inserted meanwhile.
func awaitQuery(spec *shape.Spec, rows ...string) wire.Query {
	from, where := byKey(spec.Update.Key, "r")
	return arrayQuery(fmt.Sprintf(`SELECT l.xmin, CASE WHEN l.inserts OPERATOR(pg_catalog.<>) cleave.last_insert() THEN '1' ELSE l.xmax END
		FROM %s LEFT JOIN LATERAL (SELECT cleave.last_insert() AS inserts, xmin, `+lastLocker+` FROM %s t WHERE %s LIMIT 1 FOR NO KEY UPDATE) l ON true`,
		from, spec.Table, where), keyArrays(spec.Update.Key, rows))
}

// LockQueries lock, for a holder, rows that its ticket covers. Their results are for TakeLocks.
func (t *Txn) LockQueries(token string, spec *shape.Spec, rows []string) []wire.Query {
	own := wire.Text(`SELECT pg_catalog.xid(pg_catalog.pg_current_xact_id()), cleave.outsiders($1, $2)`, token, spec.Table)
	own.ResultFormats = binaryFormat
	return []wire.Query{awaitQuery(spec, rows...), own, noteQuery(lastNote, spec.Table, t.queue)}
}

// TakeLocks returns the rows' versions, with 0 for one that is missing, and the one that the transaction will give them
// outside a savepoint. Its next request passes on what it has found of other lockers.
func (t *Txn) TakeLocks(spec *shape.Spec, rows []string, conn *pool.Conn, results []wire.Result) (versions []uint32, own uint32) {
	own, outsiders := readXID(results[1].Rows[0][0]), int64(binary.BigEndian.Uint64(results[1].Rows[0][1]))
	for i, fields := range results[0].Rows {
		versions = append(versions, readXID(fields[0]))
		t.traces = append(t.traces, Traced{Row: rows[i], Trace: queue.Trace{Last: readXID(fields[1]), Own: own, Outsiders: outsiders}})
	}
	t.notes = append(t.notes, readNote(spec.Target, conn, results[2]))
	return versions, own
}
