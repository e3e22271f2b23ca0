package batch

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/store/pool"
)

// A transaction that locks a row and leaves it as it was shows in no version, and yet has come between a ticket and its
// commit. So before it commits, it reports to a queue, and then leaves a note in the row's store that says to which.
//
// The report may be lost, and the ticket may be another queue's. So whoever relies on a ticket looks, under the row's
// lock, for notes that its own queue was not told of. That queue then takes the note for a report.

// Locked is the rows of one table that a transaction has locked, and perhaps not changed.
type Locked struct {
	_     struct{} `cbor:",toarray"`
	Table string
	Rows  []string // nil if any has no name
}

// Note is the latest that a server has of a table, among those that a queue was not told of.
type Note struct {
	_      struct{} `cbor:",toarray"`
	Of     Noted
	Number int64
}

// Noted is a table on one run of a server. A note need not outlive that, since its transaction cannot.
type Noted struct {
	_            struct{} `cbor:",toarray"`
	Store, Table string
	Run          int64
}

// reportWait bounds a report, which waits for the batches that have their turn.
const reportWait = time.Second

// Report tells a queue of rows that a transaction has locked, and returns the name of the note that it must leave.
func (c *Client) Report(ctx context.Context, t *Txn, store int, locked Locked) []byte {
	ctx, cancel := context.WithTimeout(ctx, reportWait)
	defer cancel()
	at := t.at
	if at == nil {
		at = c.choose(ctx, []int{store})
	}
	var reply Reply
	if text, err := at.Call(ctx, method, encode(&Request{Txn: t.id, Locked: &locked})); err != nil || decoding.Unmarshal(text, &reply) != nil {
		reply.Queue = "" // so every queue will heed the note
	}
	return append(notePrefix(locked.Table), reply.Queue...)
}

func notePrefix(table string) []byte { return []byte("\x00" + table + "\x00") }

// takeReport lets a locker commit once no batch that has its turn could miss it. A holder of the rows is no news.
func (s *Service) takeReport(now time.Time, c *call) {
	var ends []chan struct{}
	if c.Locked.Rows == nil || !s.queue.Holds(c.Txn, c.Locked.Rows) {
		for _, b := range s.overtake(now, *c.Locked) {
			ends = append(ends, s.runs[b].ended)
		}
	}
	s.start(func() {
		for _, end := range ends {
			<-end
		}
		close(c.done)
	})
}

func (s *Service) overtake(now time.Time, l Locked) []*queue.Batch {
	return s.queue.Overtaken(now, func(row string) bool {
		table, _ := shape.SplitRowName(row)
		return table == l.Table && (l.Rows == nil || slices.Contains(l.Rows, row))
	})
}

// heed takes a new note for a report. Runs keep the map that they began with, so it is never changed.
func (s *Service) heed(now time.Time, n Note) {
	if n.Number > s.heeded[n.Of] {
		s.heeded = maps.Clone(s.heeded)
		s.heeded[n.Of] = n.Number
		s.overtake(now, Locked{Table: n.Of.Table})
	}
}

func noteQuery(sql, table, queue string) wire.Query {
	return wire.Query{SQL: sql, Params: [][]byte{notePrefix(table), []byte(queue)}, ParamFormats: binaryFormat, ResultFormats: binaryFormat}
}

const lastNote = `SELECT cleave.last_lock_note($1, $2)`

func readNote(t shape.Target, conn *pool.Conn, r wire.Result) Note {
	return Note{Of: Noted{Store: t.Store, Table: t.Table, Run: conn.Primary.Run()}, Number: int64(binary.BigEndian.Uint64(r.Rows[0][0]))}
}

// checkNotes adds the statement that spoils the batch if a table has a note that the queue had not heeded when it began.
func (sh *share) checkNotes(t shape.Target) {
	heeded := sh.known[Noted{Store: t.Store, Table: t.Table, Run: sh.conn.Primary.Run()}]
	q := noteQuery(`SELECT n, CASE WHEN n > $3::int8 THEN cleave.spoil_batch() END FROM cleave.last_lock_note($1, $2) n`, t.Table, sh.name)
	q.Params = append(q.Params, binary.BigEndian.AppendUint64(nil, uint64(heeded)))
	sh.add(q, func(r wire.Result) {
		if n := readNote(t, sh.conn, r); n.Number > heeded {
			sh.post(func(now time.Time) { sh.heed(now, n) })
		}
	})
}
