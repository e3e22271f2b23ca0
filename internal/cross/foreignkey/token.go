package foreignkey

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/sql/catalog"
)

// A token is a key's value, in a form that no setting or encoding changes: for each column, x and the hex of its text,
// joined by dots (cleave.key_token has one exception). The empty token stands for a key that is partly NULL under MATCH FULL.
const partlyNull = ""

func tokenOf(values []string) string {
	parts := make([]string, len(values))
	for i, v := range values {
		parts[i] = "x" + hex.EncodeToString([]byte(v))
	}
	return strings.Join(parts, ".")
}

// tokensTell says whether a child that has a parent's token has that parent. Values of two types can print alike and differ.
func tokensTell(key *catalog.ForeignKey) bool {
	family := func(c *catalog.Column) uint32 {
		switch oid := cmp.Or(c.Base, c).TypeOID; oid {
		case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
			return pgtype.NumericOID
		case pgtype.VarcharOID:
			return pgtype.TextOID
		default:
			return oid
		}
	}
	return slices.EqualFunc(key.ChildColumns, key.ParentColumns, func(a, b *catalog.Column) bool { return family(a) == family(b) })
}

func firstColumn(rows [][][]byte) []string {
	values := make([]string, len(rows))
	for i, row := range rows {
		values[i] = string(row[0])
	}
	return values
}

func isTrue(value []byte) bool { return string(value) == "t" }
