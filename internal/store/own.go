package store

import (
	"context"
	"maps"
	"net"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
)

const formatSetting = "cleave.format"

// ownSettings are the start-up parameters of cleave's own connections. They override what ALTER DATABASE, ALTER ROLE and
// the server's configuration give, which is meant for the application and could stop cleave or change what its SQL means.
func ownSettings() map[string]string {
	return map[string]string{
		"application_name": "cleave", "role": "none", "client_encoding": "UTF8", "synchronous_commit": "on", "jit": "off",
		"default_transaction_isolation": "read committed", "default_transaction_read_only": "off",
		"statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0", "idle_session_timeout": "0",
		"standard_conforming_strings": "on", "array_nulls": "on", "transform_null_equals": "off", "quote_all_identifiers": "off",
		"exit_on_error": "off", "bytea_output": "hex", formatSetting: strconv.Itoa(Format),

		"client_min_messages": "notice",              // a commit that is not replicated says so in a warning
		"search_path":         "pg_catalog, pg_temp", // or a function in public could take a built-in one's place, and run as a superuser
	}
}

func isFrom17(conn *pgconn.PgConn) bool {
	major, _, _ := strings.Cut(conn.ParameterStatus("server_version"), ".")
	n, _ := strconv.Atoi(major)
	return n >= 17
}

// ResetAll is RESET ALL for cleave's own connections, which may have begun with event triggers off.
const ResetAll = `RESET ALL; SELECT pg_catalog.set_config('event_triggers', 'on', false) WHERE pg_catalog.current_setting('event_triggers', true) = 'off'; `

// skipLoginTriggers keeps the application's login triggers from slowing or refusing cleave's own logins to a managed store, which a failover
// waits for. A server before version 17 would refuse the setting, so able, which the store's nodes share, is learnt from the first login.
func skipLoginTriggers(login *pgconn.Config, able *atomic.Bool) {
	before, after := login.AfterNetConnect, login.AfterConnect
	login.AfterNetConnect = func(ctx context.Context, own *pgconn.Config, conn net.Conn) (net.Conn, error) {
		if own.RuntimeParams[formatSetting] != "" && able.Load() { // and not a client that has the system user's name
			own.RuntimeParams = maps.Clone(own.RuntimeParams)
			own.RuntimeParams["event_triggers"] = "off"
		}
		return before(ctx, own, conn)
	}
	login.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if able.Store(isFrom17(conn)); isFrom17(conn) {
			const restore = `SELECT pg_catalog.set_config('event_triggers', 'on', false) WHERE pg_catalog.current_setting('` + formatSetting + `', true) IS NOT NULL`
			if err := conn.Exec(ctx, restore).Close(); err != nil {
				return err
			}
		}
		return after(ctx, conn)
	}
}

// greet sets what cannot be a start-up parameter, because some servers would refuse it.
func greet(ctx context.Context, conn *pgconn.PgConn, external bool) error {
	if isFrom17(conn) {
		if err := conn.Exec(ctx, `SET transaction_timeout = 0`).Close(); err != nil {
			return err
		}
	}
	if external {
		return hideParameters(ctx, conn)
	}
	return nil
}
