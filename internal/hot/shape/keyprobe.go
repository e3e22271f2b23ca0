package shape

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/wire"
)

// writeKeyProbe follows uniqueProbes.
func (r *Insertion) writeKeyProbe() {
	var looks []string
	param := 0
	for range r.params {
		for _, u := range r.uniques {
			if !u.spelt || r.Table.RowSecurity {
				return
			}
			terms := []string{"true"}
			if u.index.Predicate != "" {
				terms[0] = "(" + u.index.Predicate + ")"
			}
			for n, i := range u.columns {
				param++
				terms = append(terms, fmt.Sprintf("%s %s $%d::%s", u.index.Terms[n], u.index.Equals[n], param, r.Table.Columns[i].Base))
			}
			looks = append(looks, fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s OFFSET 0)", r.Table.Table, strings.Join(terms, " AND ")))
		}
	}
	if looks != nil {
		r.keyProbe = "SELECT " + strings.Join(looks, " OR ")
	}
}

// KeyProbe names the claims of an Echo's rows, and returns a query that is true if one of them may be taken. That is far less work than
// a rehearsal. It is false if only a rehearsal can tell.
func (r *Insertion) KeyProbe(rows []Row) (wire.Query, bool) {
	binary := []int16{pgtype.BinaryFormatCode}
	q := wire.Query{SQL: r.keyProbe, ParamFormats: binary, ResultFormats: binary}
	for n, row := range rows {
		rows[n].Claims = r.Foresee(row.Values)
		for _, u := range r.uniques {
			for _, i := range u.columns {
				q.Params = append(q.Params, row.Values[i])
			}
		}
	}
	return q, q.SQL != ""
}
