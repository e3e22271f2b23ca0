package replicate

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// portion is some of a window's pieces.
type portion struct {
	pieces []piece
	last   bool
}

// eachWindow reads the batch's outbox entries for some tables, and hands them on in merged pieces. It reads ahead, but
// hands on none of a window until the workers are done with the last, since two windows can have the same key.
func (b *batch) eachWindow(tables map[uint32]*table, hand func(piece) error) (err error) {
	portions := make(chan portion, 2)
	var readErr error
	go func() {
		defer close(portions)
		readErr = b.readOutbox(tables, portions)
	}()
	for next := range portions {
		if err != nil {
			continue
		}
		err = b.inParallel(func() error {
			for more := true; more; next, more = <-portions {
				for _, p := range next.pieces {
					if err := hand(p); err != nil {
						return err
					}
				}
				if next.last {
					break
				}
			}
			return nil
		})
		b.failed.Store(err != nil)
	}
	return cmp.Or(err, b.check(readErr))
}

// readOutbox merges the entries itself. The source would take ten times as long, on one core and before any work began.
func (b *batch) readOutbox(tables map[uint32]*table, out chan<- portion) error {
	rows := b.from.lead.PgConn().ExecParams(b.ctx,
		fmt.Sprintf(`SELECT relation, key, n, xid, place FROM cleave.outbox_%d WHERE %s`, b.group, b.applied.unseen()),
		nil, nil, nil, []int16{pgx.BinaryFormatCode})
	w, first := newWindow(), true
	for read := 1; rows.NextRow(); read++ {
		if read%earlyKeys == 0 {
			b.meter.advance(float64(read) / float64(b.entries))
		}
		v := rows.Values()
		t := tables[binary.BigEndian.Uint32(v[0])]
		if t == nil || b.failed.Load() {
			continue
		}
		if w.full(b.options.windowKeys) {
			out <- portion{w.pieces(b.width), true}
			w, first = newWindow(), false
		}
		if !t.keyless() {
			if pieces := w.addKey(t, v[1], b.width); pieces != nil {
				out <- portion{pieces: pieces}
			}
			continue
		}
		row := tallied{image: string(v[1])}
		if b.parking(t) {
			row.origin = origin{xid: binary.BigEndian.Uint64(v[3]), page: int64(binary.BigEndian.Uint32(v[4]))}
		}
		w.addRow(t, row, int64(int16(binary.BigEndian.Uint16(v[2]))))
	}
	if _, err := rows.Close(); err != nil {
		return err
	}
	w.only = first
	out <- portion{w.pieces(b.width), true}
	return nil
}

// summarySQL counts a group's unapplied entries, and lists the tables that they ask to reload.
func summarySQL(group int, applied snapshot) string {
	return fmt.Sprintf(`SELECT count(*) AS entries, string_agg(relation::text, ' ') FILTER (WHERE key IS NULL) AS reloads
		FROM cleave.outbox_%d WHERE %s`, group, applied.unseen())
}

func parseOIDs(list string) (oids []uint32, err error) {
	for field := range strings.FieldsSeq(list) {
		var oid uint32
		if _, err := fmt.Sscan(field, &oid); err != nil {
			return nil, err
		}
		oids = append(oids, oid)
	}
	return oids, nil
}
