package literal_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/literal"
)

func TestArraysReadBack(t *testing.T) {
	awkward := []string{"", "NULL", " a, b ", `"{\}'`, "é\n"}
	read := func(format int16, array []byte) (items [][]byte) {
		var texts []*string
		require.NoError(t, pgtype.NewMap().Scan(pgtype.TextArrayOID, format, array, &texts))
		for _, text := range texts {
			if items = append(items, nil); text != nil {
				items[len(items)-1] = []byte(*text)
			}
		}
		return items
	}
	items, binary := [][]byte{nil}, literal.BinaryArray{ItemType: pgtype.TextOID}
	binary.Add(nil)
	for _, item := range awkward {
		items = append(items, []byte(item))
		binary.Add([]byte(item))
	}
	require.Equal(t, items[1:], read(pgtype.TextFormatCode, []byte(literal.Array(awkward))))
	require.Equal(t, items, read(pgtype.TextFormatCode, literal.NullableArray(items)))
	require.Equal(t, items, read(pgtype.BinaryFormatCode, binary.Bytes()))
	require.Equal(t, "{}", literal.Array(nil))
}
