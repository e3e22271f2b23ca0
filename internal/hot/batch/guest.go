package batch

import (
	"encoding/binary"
	"slices"
	"time"

	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
)

// LockAsGuest locks rows that the queue has granted with these Lockers, and keeps how it has found them for Leave.
func (t *Txn) LockAsGuest(token string, spec *shape.Spec, rows []string, lockers []uint32, exec func(wire.Query) (wire.Result, error)) error {
	q := awaitQuery(spec, rows...)
	q.SQL = `SELECT *, pg_catalog.xid(pg_catalog.pg_current_xact_id()) FROM (` + q.SQL + `) locked`
	locked, err := exec(q)
	if err != nil {
		return err
	}
	for i, fields := range locked.Rows {
		stay := queue.Stay{Row: rows[i], Found: readXID(fields[0]), Trace: queue.Trace{Last: readXID(fields[1]), Own: readXID(fields[2])}}
		if !stay.Trace.Follows(queue.Trace{Own: lockers[i]}) {
			census := wire.Text(`SELECT cleave.outsiders($1, $2)`, token, spec.Table)
			census.ResultFormats = binaryFormat
			counted, err := exec(census)
			if err != nil {
				return err
			}
			stay.Trace.Outsiders = int64(binary.BigEndian.Uint64(counted.Rows[0][0]))
		}
		t.stays = append(t.stays, stay)
	}
	return nil
}

// Changes notes that a guest has updated rows.
func (t *Txn) Changes(rows []string) {
	for i, stay := range t.stays {
		t.stays[i].Changed = stay.Changed || slices.Contains(rows, stay.Row)
	}
}

// Leave is End for a transaction that has ended in its stores too.
func (t *Txn) Leave(committed bool) {
	for i, stay := range t.stays {
		t.stays[i].Changed = stay.Changed && committed
	}
	t.end(Request{Stays: t.stays})
}

func (s *Service) takeStays(now time.Time, c *call) {
	for _, stay := range c.Stays {
		if stay.Trace.Outsiders != 0 {
			stay.Trace.Outsiders ^= s.watchOf(shape.TableOfRow(stay.Row)).mask()
		}
		s.queue.Stayed(now, c.Txn, stay)
	}
}
