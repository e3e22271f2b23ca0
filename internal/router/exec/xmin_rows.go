package exec

import (
	"fmt"
	"strings"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/store/pool"
)

// No count of scans can follow an error, or come ahead of a held cursor's or a procedure's commit. So the tables from which
// such a statement may take its dynamic SQL are searched for the name instead.

const searchRowsSQL = `SELECT t FROM (SELECT pg_catalog.concat_ws(' ', %s) AS t FROM %s LIMIT 10000) rows WHERE pg_catalog.texticlike(t, '%%xmin%%')`

// rowsNamingXmin returns the texts of those among the committed rows that the client may read.
func (x *Executor) rowsNamingXmin(r *state.Request) (texts []string) {
	for _, table := range r.Reads {
		var columns []string
		for _, c := range table.Columns {
			if c.Category == "S" || c.Category == "A" || c.Type == "json" || c.Type == "jsonb" {
				columns = append(columns, c.Quoted)
			}
		}
		at := x.Tx.View.Place(table.Group).Store
		if table.System || !table.HasRows() || columns == nil || at == nil {
			continue
		}
		_ = x.Tx.Outside(at, x.Login, x.Settings, func(conn *pool.Conn) error { // its code may have other rights than the client
			conn.QueueSilent(new(wire.Text(`SELECT cleave.begin_rehearsals($1), pg_catalog.set_config('transaction_read_only', 'on', true)`, x.Tx.View.Epochs)))
			results, err := conn.Exec(x.Tx.Context(), wire.Query{SQL: fmt.Sprintf(searchRowsSQL, strings.Join(columns, ", "), table.Qualified), Once: true})
			if err != nil {
				return err
			}
			for _, row := range results[0].Rows {
				if text := string(row[0]); analyze.QuotesXmin(text) {
					texts = append(texts, text)
				}
			}
			return nil
		})
	}
	return texts
}
