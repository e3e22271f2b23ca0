package postgres

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"cleave/internal/node/wal"
	"cleave/internal/testkit/pgtest"
)

func TestOnlyAStandbyCountsAsHavingReceived(t *testing.T) {
	server := pgtest.Start(t, "synchronous_standby_names=standby", "wal_level=replica", "max_wal_senders=4", "synchronous_commit=local")
	conn := pgtest.Connect(t, server.DSN)
	receivedBy := func(name string) (received wal.LSN) {
		config := conn.Config().Config.Copy()
		config.RuntimeParams = map[string]string{"replication": "true", "application_name": name}
		stream, err := pgconn.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		t.Cleanup(func() { _ = stream.Conn().Close() })
		var from string
		require.NoError(t, conn.QueryRow(t.Context(), `SELECT pg_current_wal_flush_lsn()::text`).Scan(&from))
		report := make([]byte, 34)
		report[0] = 'r'
		binary.BigEndian.PutUint64(report[9:], 7) // flushed
		stream.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION " + from})
		stream.Frontend().Send(&pgproto3.CopyData{Data: report})
		require.NoError(t, stream.Frontend().Flush())
		require.Eventually(t, func() (heard bool) {
			return conn.QueryRow(t.Context(), `SELECT true FROM pg_stat_replication WHERE application_name = $1 AND flush_lsn IS NOT NULL`, name).Scan(&heard) == nil
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, conn.QueryRow(t.Context(), stateSQL, false, "").Scan(nil, &received, nil, nil, nil, nil, nil, nil, nil))
		return received
	}
	require.Zero(t, receivedBy("reader"))
	require.EqualValues(t, 7, receivedBy("standby"))
}
