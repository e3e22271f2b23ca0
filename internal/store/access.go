package store

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
)

// DirectRole names the role whose members may connect straight to a node outside loopback. It need not exist.
const DirectRole = "cleave_direct"

// hideParameters keeps the token out of the log of a server that logs statements with their parameters.
func hideParameters(ctx context.Context, conn *pgconn.PgConn) error {
	return conn.Exec(ctx, `SELECT pg_catalog.set_config('log_parameter_max_length', '0', false)
		WHERE pg_catalog.has_parameter_privilege('log_parameter_max_length', 'SET')`).Close()
}
