package shape

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Seats is the most executions that a Joint takes.
const Seats = 16

// Joint runs a rehearsal for several transactions in one execution, since PostgreSQL spends far longer on starting it than on a row.
//
// Their parameters are the rows of a VALUES list, so each is read as it would be alone. The list has one length, for the sake of one plan.
type Joint struct {
	sql   string
	oids  []uint32
	token int // the parameter that all have in common, or -1
}

// Joint returns nil if a table has partitions, which the planner would no longer rule out.
func (q *Query) Joint(table *catalog.Relation) *Joint {
	if table.Children != nil || slices.ContainsFunc(table.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.Parent.Children != nil }) {
		return nil
	}
	j := &Joint{oids: []uint32{pgtype.Int8OID, pgtype.TextOID}, token: -1}
	if at := slices.Index(q.Needs, Need{Kind: Token}); at >= 0 {
		j.token = len(q.oids) - len(q.Needs) + at
	}
	var rows []string
	for seat := range Seats {
		row := []string{strconv.Itoa(seat)}
		for i, oid := range q.oids {
			if i == j.token {
				row = append(row, "NULL")
				continue
			}
			j.oids = append(j.oids, oid)
			row = append(row, fmt.Sprintf("$%d", len(j.oids)))
		}
		rows = append(rows, "("+strings.Join(row, ", ")+")")
	}
	if len(j.oids) > maxJointParams {
		return nil
	}
	each := analyze.ReplaceParams(q.SQL, func(n int) string {
		if n-1 == j.token {
			return "$2"
		}
		return fmt.Sprintf("cleave_seat.column%d", n+1)
	})
	// The seat's number is an input of the subquery, so no plan can reuse its result for equal parameters.
	j.sql = fmt.Sprintf(`SELECT cleave_each.* FROM (VALUES %s LIMIT $1) cleave_seat,
		LATERAL (SELECT cleave_seat.column1, * FROM (%s) cleave_one OFFSET 0) cleave_each`, strings.Join(rows, ", "), each)
	return j
}

// maxJointParams is where the empty seats begin to cost as much as a start does.
const maxJointParams = 1024

// Bind takes executions of the rehearsal that want their results in the same formats.
func (j *Joint) Bind(each []*wire.Query) wire.Query {
	q := wire.Query{SQL: j.sql, ParamOIDs: j.oids, Params: make([][]byte, 2, len(j.oids)), ParamFormats: make([]int16, 2, len(j.oids)), ResultFormats: each[0].ResultFormats}
	if q.Params[0] = strconv.AppendInt(nil, int64(len(each)), 10); len(q.ResultFormats) > 1 {
		q.ResultFormats = slices.Concat([]int16{pgtype.BinaryFormatCode}, q.ResultFormats)
	}
	for seat := range Seats {
		one := each[min(seat, len(each)-1)] // a domain may refuse a null in an empty seat
		for i, value := range one.Params {
			if i == j.token {
				q.Params[1] = value
			} else {
				q.Params, q.ParamFormats = append(q.Params, value), append(q.ParamFormats, one.ParamFormat(i))
			}
		}
	}
	return q
}

// SeatOf returns the execution that a row of a Joint's result is of, and the row as that would have had it alone.
func SeatOf(row [][]byte) (int, [][]byte) { return int(binary.BigEndian.Uint32(row[0])), row[1:] }
