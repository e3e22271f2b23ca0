package wire

import (
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
)

// unmask gives back its SQLSTATE to a refusal that cleave.doom has disguised so that no function catches it.
func unmask(e *pgconn.PgError) bool {
	code, masked := strings.CutPrefix(e.ConstraintName, "cleave_")
	if masked = masked && e.Code == sqlstate.AssertFailure && len(code) == len(e.Code); masked {
		e.Code, e.ConstraintName, e.Severity, e.SeverityUnlocalized = code, "", "ERROR", "ERROR"
	}
	return masked
}
