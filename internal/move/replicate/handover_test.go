package replicate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store/fence"
	"cleave/internal/testkit/pgtest"
)

func TestACopyThatChangesAfterTheLastDrainDeclinesTheGroup(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id serial PRIMARY KEY)`, `INSERT INTO t SELECT FROM generate_series(1, 100)`)
	m.follow()
	m.prove()
	ctx, source, target := t.Context(), m.system(m.owner), m.system(m.follower)
	m.exec(pgtest.Connect(t, m.owner.dsn), `BEGIN`) // so that the hand-over uses the sequence up
	epoch, attempt := m.raiseFence()
	_ = m.stop()
	m.exec(target, `SELECT cleave.give_up('public.t'::regclass)`)
	sequences, err := fence.HandOver(ctx, source, 1, attempt)
	require.NoError(t, err)
	require.ErrorIs(t, fence.TakeOver(ctx, target, 1, epoch, sequences), fence.ErrDeclined)

	m.run()
	m.drain()
	for _, id := range []string{"101", "102"} {
		require.NoError(t, fence.TakeBack(ctx, source, 1, epoch))
		require.Equal(t, []string{id}, m.strings(m.owner.app, `INSERT INTO t DEFAULT VALUES RETURNING id::text`))
	}
	m.requireSame()
	require.ErrorIs(t, fence.TakeOver(ctx, target, 1, epoch, sequences), fence.ErrDeclined, "a mover that wakes late")
	m.flip()
	require.Equal(t, []string{"102"}, m.strings(m.owner.app, `SELECT count(*)::text FROM t`))
}

func TestARepairDoesNotPassTheFence(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY)`, `INSERT INTO t VALUES (1), (2)`)
	m.follow()
	m.prove()
	epoch, _ := m.raiseFence()
	m.exec(m.inside(m.follower), `DELETE FROM t WHERE id = 1`)
	_, err := m.stream.Verify(t.Context(), Verification{Repair: true})
	require.Equal(t, sqlstate.StaleEpoch, sqlstate.Of(err))
	require.ErrorIs(t, fence.TakeOver(t.Context(), m.system(m.follower), 1, epoch, nil), fence.ErrDeclined)
}

func TestAChangeThatFindsNoRowCastsDoubt(t *testing.T) {
	m := newMove(t, `CREATE TYPE pair AS (a int, b int); CREATE TABLE plain (n int); CREATE TABLE confined (n int, p pair)`,
		`INSERT INTO plain VALUES (1), (2); INSERT INTO confined VALUES (1), (2)`)
	m.follow()
	m.prove()
	for _, table := range []string{"plain", "confined"} {
		m.exec(m.inside(m.follower), `UPDATE `+table+` SET n = 7 WHERE n = 1`)
		m.write(`UPDATE ` + table + ` SET n = 3 WHERE n = 2`)
		require.Equal(t, &Report{}, m.prove())
		m.write(`DELETE FROM ` + table + ` WHERE n = 1`)
		require.EqualValues(t, 1, m.prove().Differing, table)
		m.verify(true)
		m.requireSame()
	}
}

func TestAFlipWaitsForALayoutThatCouldChangeRows(t *testing.T) {
	const rows = ` SELECT n, repeat('x', 1000) FROM generate_series(1, 9000) n;`
	m := newMove(t, `CREATE TABLE keyed (id int PRIMARY KEY, pad text); CREATE TABLE keyless (id int, pad text)`, `INSERT INTO keyed`+rows+`INSERT INTO keyless`+rows)
	m.follow()
	m.prove()
	m.tables = nil // one is renamed
	for _, ddl := range []string{`ALTER TABLE keyless ADD n int`, `ALTER TABLE keyed RENAME TO renamed`} {
		m.migrate(ddl)
		require.ErrorIs(t, m.stream.DrainProved(t.Context()), ErrDoubted, ddl)
		require.Equal(t, &Report{Rows: 9000}, m.prove())
	}
	m.migrate(`ALTER TABLE renamed ADD at timestamptz DEFAULT 'now'`)
	require.EqualValues(t, 9000, m.prove().Differing)
}
