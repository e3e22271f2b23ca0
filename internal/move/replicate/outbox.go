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
	stretches, err := b.outboxStretches()
	if err != nil {
		return err
	}
	w, first, read, size := newWindow(), true, 0, b.options.windowKeys
	if b.parksAll {
		size *= backlogWindows
	}
	for _, stretch := range stretches {
		rows := b.from.lead.PgConn().ExecParams(b.ctx, `SELECT relation, key, n, xid, place FROM `+stretch, nil, nil, nil, []int16{pgx.BinaryFormatCode})
		for rows.NextRow() {
			if read++; read%earlyKeys == 0 {
				b.meter.advance(float64(read) / float64(b.entries))
			}
			v := rows.Values()
			t := tables[binary.BigEndian.Uint32(v[0])]
			if t == nil || b.failed.Load() {
				continue
			}
			if w.full(size) {
				out <- portion{w.pieces(b.width), true}
				w, first = newWindow(), false
			}
			if t.keyless() {
				w.addRow(t, b.tallied(t, v), int64(int16(binary.BigEndian.Uint16(v[2]))))
			} else if pieces := w.addKey(t, v[1], b.width); pieces != nil {
				out <- portion{pieces: pieces}
			}
		}
		if _, err := rows.Close(); err != nil {
			return err
		}
		b.options.at("relay/outbox-read")
	}
	w.only = first
	out <- portion{w.pieces(b.width), true}
	return nil
}

func (b *batch) tallied(t *table, entry [][]byte) tallied {
	row := tallied{image: string(entry[1])}
	if b.parking(t) {
		row.origin = origin{xid: binary.BigEndian.Uint64(entry[3]), page: int64(binary.BigEndian.Uint32(entry[4]))}
	}
	return row
}

// outboxStretches says where the batch's entries are. One that only parks them reads no table, so it gives up its snapshot, which would keep
// the owner from pruning hot rows. An entry never changes or moves, so each run of pages can have a snapshot of its own. If the outbox is
// dropped before it is locked again, the next batch reloads the tables, and their loads last until then.
func (b *batch) outboxStretches() (stretches []string, err error) {
	if !b.parksAll {
		return []string{fmt.Sprintf(`cleave.outbox_%d WHERE %s`, b.group, b.applied.unseen())}, nil
	}
	sizes, err := lastRow(b.ctx, b.from.lead, fmt.Sprintf(`COMMIT; BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; `+byIndex+`SET LOCAL enable_bitmapscan = off;
		LOCK cleave.outbox_%d IN ACCESS SHARE MODE;
		SELECT string_agg((pg_relation_size('cleave.outbox_%[1]d_' || s) / current_setting('block_size')::int)::text, ' ' ORDER BY s) FROM cleave.slots_of(%[1]d) s`, b.group))
	if err != nil {
		return nil, err
	}
	pages, err := parseNumbers(sizes[0])
	step := max(b.options.chunkBytes>>13, 1)
	for slot, size := range pages {
		for page := int64(0); page < int64(size); page += step {
			stretches = append(stretches, fmt.Sprintf(`ONLY cleave.outbox_%d_%d WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)' AND %s AND NOT %s`,
				b.group, slot, page, min(page+step, int64(size)), b.applied.unseen(), b.snapshot.unseen()))
		}
	}
	return stretches, err
}

// summarySQL counts a group's unapplied entries, and lists the tables that they ask to reload.
func summarySQL(group int, applied snapshot) string {
	return fmt.Sprintf(`SELECT count(*) AS entries, string_agg(relation::text, ' ') FILTER (WHERE key IS NULL) AS reloads
		FROM cleave.outbox_%d WHERE %s`, group, applied.unseen())
}

func parseNumbers(list string) (numbers []uint32, err error) {
	for field := range strings.FieldsSeq(list) {
		var n uint32
		if _, err := fmt.Sscan(field, &n); err != nil {
			return nil, err
		}
		numbers = append(numbers, n)
	}
	return numbers, nil
}
