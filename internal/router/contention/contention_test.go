package contention

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

func TestARowIsTheSameInEachFormat(t *testing.T) {
	row := func(table string, oid uint32, format int16, value string) Row {
		q := wire.Query{Params: [][]byte{[]byte(value)}, ParamFormats: []int16{format}}
		return RowOf(&catalog.Relation{Qualified: table}, []*catalog.Column{{Name: "id", TypeOID: oid}}, &q, []int{0})
	}
	const text, binary = pgtype.TextFormatCode, pgtype.BinaryFormatCode
	assert.Equal(t, row("t", pgtype.Int8OID, text, "-2"), row("t", pgtype.Int8OID, binary, "\xff\xfe"))
	assert.Equal(t, row("t", pgtype.Int4OID, text, "007"), row("t", pgtype.Int4OID, binary, "\x00\x00\x00\x07"))
	assert.Equal(t, row("t", pgtype.UUIDOID, text, "41414141-4141-4141-4141-41414141414A"), row("t", pgtype.UUIDOID, binary, "AAAAAAAAAAAAAAAJ"))
	assert.NotEqual(t, row("t", pgtype.Int4OID, text, "1"), row("t", pgtype.Int4OID, text, "2"))
	assert.NotEqual(t, row("t", pgtype.Int4OID, text, "1"), row("u", pgtype.Int4OID, text, "1"))
}

func TestCountsForgetARowThatAllHaveLeft(t *testing.T) {
	var c Counts
	for i, step := range []struct{ row, others int }{{1, 0}, {1, 1}, {2, 0}} {
		others, arrivals := c.Enter("t", Row(step.row))
		assert.Equal(t, step.others, others)
		assert.EqualValues(t, i+1, arrivals)
	}
	c.Leave(1, 2, 1)
	assert.Empty(t, c.rows)
}
