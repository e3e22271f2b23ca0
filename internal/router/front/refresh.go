package front

import (
	"bytes"
	"context"
	"regexp"
)

// listsTables matches the query by which a subscriber learns its publications' tables. See fetch_table_list in PostgreSQL.
var listsTables = regexp.MustCompile(`^SELECT DISTINCT (t\.schemaname, t\.tablename|n\.nspname, c\.relname)`)

// keepingTables returns a reader's message as it is to be passed on. See cleave.tables_still_fed.
func (f *feed) keepingTables(ctx context.Context, kind byte, body []byte) ([]byte, error) {
	if kind != 'Q' || !listsTables.Match(body) {
		return body, nil
	}
	query := bytes.TrimSuffix(body, []byte{0})
	var whole []byte
	err := f.primary.Pool.QueryRow(ctx, `SELECT $2::bytea || convert_to(cleave.tables_still_fed($1, convert_from($2, $3)), $3)`, f.application, query, f.encoding).Scan(&whole)
	return append(whole, 0), err
}
