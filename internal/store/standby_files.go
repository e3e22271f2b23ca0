package store

import (
	"context"

	"github.com/jackc/pgx/v5/pgxpool"
)

// Configured names the extensions' and applications' settings that two servers have from their files, and that any session may change.
type Configured struct{ Primary, Standby []string }

// Configured is as of the standby's last probe.
func (sb *Standby) Configured() *Configured { return sb.files.Load() }

func (sb *Standby) readFiles() {
	ctx, cancel := context.WithTimeout(sb.ctx, standbyPatience)
	defer cancel()
	if g := sb.Store.Last(); g != nil {
		var now Configured
		if configuredAt(ctx, g.Pool, &now.Primary) == nil && configuredAt(ctx, sb.Pool, &now.Standby) == nil {
			sb.files.Store(&now)
		}
	}
}

// configuredAt needs a superuser to see those of a library that its own connection has not loaded.
func configuredAt(ctx context.Context, db *pgxpool.Pool, names *[]string) error {
	return db.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		from := `pg_settings WHERE source = 'configuration file' AND`
		if conn.Conn().PgConn().ParameterStatus("is_superuser") == "on" {
			from = `pg_file_settings WHERE`
		}
		return conn.QueryRow(ctx, `SELECT ARRAY(SELECT lower(name) FROM `+from+` name ~ '\.' EXCEPT SELECT lower(name) FROM pg_settings WHERE context <> 'user')`).Scan(names)
	})
}
