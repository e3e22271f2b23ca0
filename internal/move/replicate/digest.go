package replicate

import (
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5/pgproto3"
)

// No verification follows a batch, so each piece checks itself: in the messages that read and write its rows, both stores sum up the
// rows that they have for its keys. A difference casts doubt on the table, in the transaction that moves the position on. So no flip passes it.

const digestName = "cleave_digest"

// digest is the statement that sums up some rows.
func (t *table) digest(in end, where string) string {
	query := fmt.Sprintf(`SELECT concat(count(*), ' ', sum(%s)) AS %s, 0 FROM ONLY %s t WHERE %s`, t.rowHash(), digestName, t.relation(), t.readable(where))
	if t.Confined {
		return t.staging(in, query) + fmt.Sprintf(`WITH staged AS (%s) SELECT key AS %s FROM staged; `, unstage, digestName)
	}
	return query + `; `
}

// digests picks their results out of a store's replies.
type digests struct {
	sums []string
	due  bool
}

func (d *digests) collect(m pgproto3.BackendMessage) {
	switch m := m.(type) {
	case *pgproto3.RowDescription:
		d.due = len(m.Fields) > 0 && string(m.Fields[0].Name) == digestName
	case *pgproto3.DataRow:
		if d.due {
			d.sums = append(d.sums, string(m.Values[0]))
		}
	}
}

func (b *batch) compareDigests(pieces []piece, did carried) {
	read, held := did.read.sums, did.held.sums
	for i, p := range pieces {
		if len(read) != len(pieces) || len(held) != len(pieces) || read[i] != held[i] {
			b.mistaken.Store(p.table, true)
		}
	}
}

// doubtMistaken comes after the batch's last piece.
func (b *batch) doubtMistaken() {
	for key := range b.mistaken.Range {
		t, _ := key.(*table)
		slog.Warn("the follower does not hold the rows that were relayed, so the table will be compared", "group", b.group, "table", b.readable(t.Name))
		b.options.at("relay/mistaken")
		fmt.Fprintf(&b.ending, `SELECT cleave.doubt(%d); `, t.target.OID)
	}
}
