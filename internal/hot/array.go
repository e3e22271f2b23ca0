package hot

import (
	"context"
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// array gathers one parameter of many statements, in the format that they came in.
type array struct {
	itemType uint32
	format   int16
	count    uint32
	items    []byte
}

func (s *Step) arrayFor(param int) array {
	return array{itemType: s.ParamOIDs[param], format: s.ParamFormat(param)}
}

func (a *array) add(value []byte) {
	a.count++
	switch {
	case a.format == pgtype.BinaryFormatCode && value == nil:
		a.items = append(a.items, 0xff, 0xff, 0xff, 0xff)
	case a.format == pgtype.BinaryFormatCode:
		a.items = append(binary.BigEndian.AppendUint32(a.items, uint32(len(value))), value...)
	case value == nil:
		a.items = append(a.items, ",NULL"...)
	default:
		a.items = append(a.items, ',', '"')
		for _, b := range value {
			if b == '"' || b == '\\' {
				a.items = append(a.items, '\\')
			}
			a.items = append(a.items, b)
		}
		a.items = append(a.items, '"')
	}
}

// appendTo makes the array, which is not empty, a query's next parameter.
func (a *array) appendTo(q *wire.Query) {
	if a.format == pgtype.TextFormatCode {
		a.items[0] = '{'
		q.Append(append(a.items, '}'), 0, a.format)
		return
	}
	const dimensions, mayHaveNulls, firstIndex = 1, 1, 1
	value := make([]byte, 0, 20+len(a.items))
	for _, field := range []uint32{dimensions, mayHaveNulls, a.itemType, a.count, firstIndex} {
		value = binary.BigEndian.AppendUint32(value, field)
	}
	q.Append(append(value, a.items...), 0, a.format)
}

func appendWholeNumbers(q *wire.Query, numbers []int64) {
	var a array
	for _, n := range numbers {
		a.items = strconv.AppendInt(append(a.items, ','), n, 10)
	}
	a.appendTo(q)
}

// itemTypes names the types of the template's parameters. One that an array cannot hold gets "".
func (t *Template) itemTypes(ctx context.Context, db catalog.Querier) (names []string, err error) {
	err = db.QueryRow(ctx, `SELECT ARRAY(SELECT CASE WHEN typarray <> 0 AND typdelim = ',' THEN quote_ident(typname) ELSE '' END
		FROM unnest($1::oid[]) WITH ORDINALITY p (oid, n) JOIN pg_type USING (oid) ORDER BY n)`, t.ParamOIDs).Scan(&names)
	if err != nil {
		return nil, fmt.Errorf("read the types of a statement on %s: %w", t.Table, err)
	}
	return names, nil
}
