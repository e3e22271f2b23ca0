package replicate

import (
	"context"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// decode is the reading half of the outbox that was not chosen, whose entries are in the log. It streams a new slot, as
// a relay would, and counts the entries: logical messages, or with a published table its updates.
func (m *move) decode(publish string) (awaitAndStop func(entries int64)) {
	ctx, cancel := context.WithCancel(m.t.Context())
	m.write(`DROP PUBLICATION IF EXISTS trial; CREATE PUBLICATION trial ` + publish)
	conn, err := pgconn.Connect(ctx, m.owner.dsn+"&replication=database&wal_sender_timeout=0")
	require.NoError(m.t, err)
	require.NoError(m.t, conn.Exec(ctx, `CREATE_REPLICATION_SLOT trial TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT`).Close())
	conn.Frontend().Send(&pgproto3.Query{
		String: `START_REPLICATION SLOT trial LOGICAL 0/0 (proto_version '1', publication_names 'trial', messages 'true', binary 'true')`,
	})
	require.NoError(m.t, conn.Frontend().Flush())
	context.AfterFunc(ctx, func() { _ = conn.Conn().Close() })
	var read atomic.Int64
	go func() {
		const header = 25 // of a message with log data
		_ = receive(conn, func(message pgproto3.BackendMessage) {
			d, ok := message.(*pgproto3.CopyData)
			if ok && d.Data[0] == 'w' && (d.Data[header] == 'U' || d.Data[header] == 'M' && d.Data[header+10] == 'k') {
				read.Add(1)
			}
		})
	}()
	return func(entries int64) {
		poll(func() bool { return read.Load() >= entries })
		require.Equal(m.t, entries, read.Load())
		cancel()
		poll(func() bool { return m.number(m.owner.app, `SELECT count(*) FROM pg_replication_slots`) == 0 })
	}
}
