package store

import (
	"context"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// ownSettings are the start-up parameters of cleave's own connections. They override what ALTER DATABASE, ALTER ROLE and
// the server's configuration give, which is meant for the application and could stop cleave or change what its SQL means.
func ownSettings() map[string]string {
	return map[string]string{
		"application_name": "cleave", "role": "none", "client_encoding": "UTF8", "synchronous_commit": "on", "jit": "off",
		"default_transaction_isolation": "read committed", "default_transaction_read_only": "off",
		"statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0", "idle_session_timeout": "0",
		"standard_conforming_strings": "on", "array_nulls": "on", "transform_null_equals": "off", "quote_all_identifiers": "off",
		"exit_on_error": "off", "bytea_output": "hex", "cleave.format": strconv.Itoa(Format),

		"client_min_messages": "notice",              // a commit that is not replicated says so in a warning
		"search_path":         "pg_catalog, pg_temp", // or a function in public could take a built-in one's place, and run as a superuser
	}
}

// greet sets what cannot be a start-up parameter, because some servers would refuse it.
func greet(ctx context.Context, conn *pgconn.PgConn, external bool) error {
	major, _, _ := strings.Cut(conn.ParameterStatus("server_version"), ".")
	if n, _ := strconv.Atoi(major); n >= 17 {
		if err := conn.Exec(ctx, `SET transaction_timeout = 0`).Close(); err != nil {
			return err
		}
	}
	if external {
		return hideParameters(ctx, conn)
	}
	return nil
}
