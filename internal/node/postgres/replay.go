package postgres

import (
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/node/wal"
)

// A standby cancels the queries that hold up its replay for too long. But a backend that is sending to a client which does not read takes no cancel.
// The startup process shows no wait between its cancels.
const evictSQL = `WITH backends AS (SELECT * FROM pg_stat_get_activity(NULL))
	SELECT pg_terminate_backend(pid) FROM backends WHERE wait_event = 'ClientWrite' AND backend_type = 'client backend'
		AND EXISTS (SELECT FROM backends WHERE backend_type = 'startup' AND (wait_event_type IN ('Lock', 'BufferPin') OR wait_event ^@ 'RecoveryConflict') IS NOT FALSE)
		AND (SELECT setting::bigint BETWEEN 0 AND $1 FROM pg_settings WHERE name = 'max_standby_streaming_delay')`

// freeReplay ends such backends, until the standby is promoted.
func (m *monitor) freeReplay() {
	var replayed wal.LSN
	for since := time.Now(); sleep.ToBeat(m.ctx, timing.ReadEvery) && !m.State().Primary; {
		if s := m.State(); s.replayed != replayed || s.received <= replayed {
			replayed, since = s.replayed, time.Now()
		} else if held := time.Since(since); held > probeAfter {
			_ = m.use(m.ctx, func(conn *pgx.Conn) error { // the next turn tries again
				_, err := conn.Exec(m.ctx, evictSQL, held.Milliseconds())
				return err
			})
		}
	}
}
