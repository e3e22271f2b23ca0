package replicate

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (m *move) configure(p *place, setting, value string) {
	conn := m.inside(p)
	m.exec(conn, `SET `+setting+` = ''`) // ALTER SYSTEM takes only a name that the session knows
	m.exec(conn, `ALTER SYSTEM SET `+setting+` = '`+value+`'`)
	m.exec(conn, `SELECT pg_reload_conf()`)
	m.await("the setting", func() bool {
		return m.strings(m.system(p), `SELECT concat(current_setting('`+setting+`', true))`)[0] == value
	})
}

func (m *move) capOutboxes(last Overfull) (Overfull, []int) {
	now, dropped, err := CapOutboxes(m.t.Context(), m.system(m.owner), last, func(group int) string { return Position(m.t.Context(), m.system(m.follower), group) })
	require.NoError(m.t, err)
	return now, dropped
}

func TestACopyPausesUntilItsTargetHasRoom(t *testing.T) {
	m := newMove(t, randomSchema, randomRows)
	m.configure(m.follower, "cleave.disk_reserve", "1 PB")
	m.install()
	m.run()
	m.await("the pause", func() bool { return strings.Contains(m.stream.Progress().Problem, "the disk of store new lacks") })
	m.write(`DELETE FROM t WHERE n % 100 = 0`)
	require.ErrorIs(t, m.stream.Drain(t.Context()), ErrCopying)
	require.LessOrEqual(t, m.number(m.inside(m.follower), `pg_relation_size('t')`), float64(trifle))
	require.Empty(t, m.stream.Progress().Fault)
	m.configure(m.follower, "cleave.disk_reserve", "0")
	m.requireSame()
	require.NotContains(t, m.stream.Progress().Problem, "disk")
}

func TestAnOutboxOverItsCapIsDroppedAndItsTablesAreCopiedAgain(t *testing.T) {
	m := newMove(t, stockSchema+`; CREATE TABLE quiet (k int)`, stockRows+`; INSERT INTO quiet VALUES (1)`)
	m.configure(m.owner, "cleave.outbox_cap", "300 kB")
	m.follow()
	_ = m.stop()
	m.write(`TRUNCATE cleave.outbox_1_0`) // what the relay has applied
	var overfull Overfull
	look := func() Overfull {
		overfull, _ = m.capOutboxes(overfull)
		return overfull
	}
	open, err := m.owner.app.Begin(t.Context())
	require.NoError(t, err)
	defer func() { _ = open.Rollback(t.Context()) }()
	m.exec(open, `INSERT INTO history VALUES (-1)`)
	require.Empty(t, look())
	m.write(`UPDATE stock SET qty = qty + 1`, `UPDATE history SET delta = 3`)
	require.Empty(t, look(), "a writer still has the slot")
	require.NoError(t, open.Commit(t.Context()))
	m.await("the outbox to be dropped", func() bool { look(); return m.number(m.owner.app, `SELECT count(*) FROM cleave.outbox_1`) < 100 })
	require.Equal(t, []string{"history", "stock"}, m.strings(m.owner.app, `SELECT DISTINCT relation::regclass::text FROM cleave.outbox_1 ORDER BY 1`))
	require.Empty(t, look())
	m.run()
	m.requireSame()
}

func TestABatchThatWaitsWhileTheOutboxIsDroppedReadsItsTablesAgain(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.configure(m.owner, "cleave.outbox_cap", "1 kB")
	m.follow()
	m.stream.SetPaused(true)
	m.drain()
	m.write(`UPDATE stock SET qty = qty + 1 WHERE id < 100`)
	dropping := m.inside(m.owner)
	m.exec(dropping, `BEGIN; LOCK cleave.outbox_1`)
	require.Equal(t, []string{"true"}, m.strings(dropping, `SELECT cleave.shed_outbox(1, true)::text`))
	drained := make(chan error, 1)
	go func() { drained <- m.stream.Drain(t.Context()) }()
	m.await("the batch", func() bool { return m.number(m.owner.app, `SELECT count(*) FROM pg_locks WHERE NOT granted`) > 0 })
	m.exec(dropping, `COMMIT`)
	require.NoError(t, <-drained)
	require.Equal(t, m.dump(m.owner), m.dump(m.follower))
}

func TestAnOutboxIsKeptWhileAPausedMoveIsVerified(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.configure(m.owner, "cleave.outbox_cap", "1 kB")
	comparing, resume := make(chan struct{}, 100), make(chan struct{})
	m.options.at = func(point string) {
		if point == "verify/snapshots-taken" {
			comparing <- struct{}{}
			<-resume
		}
	}
	m.follow()
	m.stream.SetPaused(true)
	verified := make(chan error, 1)
	go func() { _, err := m.stream.Verify(t.Context(), Verification{}); verified <- err }()
	<-comparing
	var overfull Overfull
	m.await("a look between two batches", func() bool { overfull, _ = m.capOutboxes(nil); return len(overfull) == 1 })
	m.write(`UPDATE stock SET qty = qty + 1 WHERE id < 100`)
	m.await("the relay", func() bool { return Position(t.Context(), m.system(m.follower), 1) != overfull[1] })
	m.await("another such look", func() bool {
		now, dropped := m.capOutboxes(overfull)
		require.Empty(t, dropped)
		return len(now) == 1
	})
	close(resume)
	require.NoError(t, <-verified)
}
