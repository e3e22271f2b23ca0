package wire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/pg/unsupported"
)

// Promise is what a client has been told of a statement's rows. It binds only a query with the same text.
type Promise struct {
	SQL    string
	Fields []pgproto3.FieldDescription
}

// ErrResultType is PostgreSQL's refusal of a prepared statement whose columns have changed.
var ErrResultType = unsupported.AsPostgreSQL.Errorf("cached plan must not change result type")

func init() { ErrResultType.Routine = revalidation } // drivers look for it

const revalidation = "RevalidateCachedQuery"

// Columns reads a RowDescription, which is nil for a statement without rows.
func Columns(body []byte) []pgproto3.FieldDescription {
	var m pgproto3.RowDescription
	if body == nil || m.Decode(body) != nil {
		return nil
	}
	return m.Fields
}

// KeptBy says whether a client that holds the promise would read rows of these columns rightly.
func (p *Promise) KeptBy(columns []pgproto3.FieldDescription) bool {
	return slices.EqualFunc(p.Fields, columns, func(a, b pgproto3.FieldDescription) bool {
		return bytes.Equal(a.Name, b.Name) && a.DataTypeOID == b.DataTypeOID
	})
}

// Origin is the table and column that a result comes from. The zero Origin leaves that to the server.
type Origin struct {
	Table  uint32
	Column int
}

// setOrigins edits a RowDescription in place.
func setOrigins(body []byte, origins []Origin) {
	const afterName = 18
	rest := body[min(2, len(body)):]
	for _, o := range origins {
		_, field, _ := bytes.Cut(rest, []byte{0})
		if len(field) < afterName {
			return
		}
		if rest = field[afterName:]; o.Table != 0 {
			binary.BigEndian.PutUint32(field, o.Table)
			binary.BigEndian.PutUint16(field[4:], uint16(o.Column)) //nolint:gosec // a table has 1,600 at most
		}
	}
}
