package join

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/unsupported"
)

const (
	hintOneStore   = "Keep these tables in one store, or use a statement for each store in one transaction."
	hintRepeatable = "Run it in a REPEATABLE READ transaction."
	hintNarrow     = "Narrow it with a filter or a key, run it in parts, or keep its tables in one store."
)

func refusal(kind unsupported.Kind, hint, format string, args ...any) error {
	err := kind.Errorf(format, args...)
	err.Hint = hint
	return err
}

// withoutPosition drops what an error says about places in SQL that the client did not write.
func withoutPosition(err error) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		e.Position, e.Where = 0, ""
	}
	return err
}

// failSQL is a boolean expression that raises an error.
func failSQL(code, message, hint string) string {
	return "cleave.fail(" + literal.Text(code) + ", " + literal.Text(message) + ", " + literal.Text(hint) + ")"
}
