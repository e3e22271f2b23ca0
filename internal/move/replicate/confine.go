package replicate

import (
	"fmt"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/literal"
)

// A table that brings the application's code with it is confined: every statement on it runs as its owner, and rows
// pass through the stage as text. schema/39_confine.sql says why and how.
const (
	stage     = `pg_temp.cleave_stage`
	openStage = `SELECT cleave.open_stage(); `
	unstage   = `DELETE FROM ` + stage + ` RETURNING key, n`
)

// relation is what to call the table in a statement that goes through asOwner.
func (t *table) relation() string {
	if t.Confined && t.Shielded {
		return `pg_temp.cleave_table`
	}
	return t.Name
}

// asOwner wraps statements on the table that return no rows.
func (t *table) asOwner(in end, sql string) string {
	if !t.Confined {
		return sql
	}
	return fmt.Sprintf(`SELECT cleave.as_owner(%d, %t, %s); `, in.OID, t.Shielded, literal.Text(sql))
}

// staging puts the result of a query on the table in the stage.
func (t *table) staging(in end, query string) string {
	return t.asOwner(in, `SET LOCAL transaction_read_only = on; INSERT INTO `+stage+` (key, n) `+query)
}

// usingKeys completes a WITH list, whose item of the given name has the columns key and n, with the rest of a statement
// on the target. Only that item is there for the rest to read.
func (t *table) usingKeys(with, name, rest string) string {
	if !t.Confined {
		return with + rest
	}
	return openStage + with + fmt.Sprintf(` INSERT INTO %s SELECT key, n FROM %s; `, stage, name) +
		t.asOwner(t.target, fmt.Sprintf(`WITH %s AS (%s)`, name, unstage)+rest)
}

// cursor reads the result of a query on a table, which is a text and a bigint, in the order of the second.
type cursor struct {
	rows pgx.Rows
	err  error
	more bool
	key  string
	n    int64
}

// cursor needs a transaction that has opened the table. It starts on the first row.
func (s *session) cursor(conn *pgx.Conn, t *table, in end, query string) *cursor {
	c := &cursor{}
	if t.Confined {
		if c.err = exec(s.ctx, conn, t.staging(in, query)); c.err != nil {
			return c
		}
		query = `WITH staged AS (` + unstage + `) TABLE staged`
	}
	c.rows, _ = conn.Query(s.ctx, query+` ORDER BY 2`, pgx.QueryExecModeExec)
	c.next()
	return c
}

func (c *cursor) next() { c.more = c.rows.Next() && c.rows.Scan(&c.key, &c.n) == nil }

func (c *cursor) close() error {
	if c.err != nil {
		return c.err
	}
	c.rows.Close()
	return c.rows.Err()
}
