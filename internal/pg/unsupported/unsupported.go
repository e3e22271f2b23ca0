// Package unsupported declares the kinds of things that cleave refuses with SQLSTATE 0A000.
//
// Each other file is one list of the manual, and each constant one of its items. Go raises a refusal by its kind's Errorf.
// A line that cannot, as in SQL, names its kind in a comment: "-- unsupported.Drift". The tests of test/manual hold
// both rules, and write the lists when given -rewrite.
package unsupported

import (
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
)

// Kind is what the manual says of some refusals, in Markdown. It must be true of each one that names it.
type Kind string

// AsPostgreSQL is for an error that one PostgreSQL gives too. It is in no list.
const AsPostgreSQL Kind = ""

// Errorf returns a refusal of this kind. The message is for the case at hand, and the client sees only that.
func (Kind) Errorf(format string, args ...any) *pgconn.PgError {
	return sqlstate.Errorf(sqlstate.Unsupported, format, args...)
}
