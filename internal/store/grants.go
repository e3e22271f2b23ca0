package store

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// missingGrantsSQL lists the statements that would give the user what routers and coordinators need in any store.
const missingGrantsSQL = `
	SELECT format('GRANT %s TO %I;', privilege, current_user) FROM (VALUES
		(format('CREATE ON DATABASE %I', current_database()), has_database_privilege(current_database(), 'CREATE')),
		('pg_read_all_data', pg_has_role('pg_read_all_data', 'USAGE')),
		('pg_read_all_stats', pg_has_role('pg_read_all_stats', 'USAGE')),
		('pg_signal_backend', pg_has_role('pg_signal_backend', 'USAGE'))
	) needs (privilege, held) WHERE NOT held`

// CheckGrants fails unless the connection's user can be cleave's own. A move takes a superuser besides.
func CheckGrants(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, missingGrantsSQL)
	missing, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("user %s lacks privileges that cleave needs; have an administrator run: %s", conn.Config().User, strings.Join(missing, " "))
	}
	return err
}

// HostRulesGrantSQL gives the statement without which routers admit no client from another machine to an external first store, or else ”.
const HostRulesGrantSQL = `CASE WHEN has_function_privilege('pg_hba_file_rules()', 'EXECUTE') THEN ''
	ELSE format('GRANT EXECUTE ON FUNCTION pg_hba_file_rules TO %I;', current_user) END`
