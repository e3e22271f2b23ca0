package replicate

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyNamesAndRepairsPlantedDifferencesUnderLoad(t *testing.T) {
	m := newMove(t, stockSchema+`; CREATE TABLE pairs (a text, b int, v numeric, PRIMARY KEY (a, b))`, stockRows+`;
		INSERT INTO stock SELECT i, 1 FROM generate_series(10001, 20000) i; INSERT INTO history VALUES (-1), (-1);
		INSERT INTO pairs SELECT 'a b', i, 1.0 FROM generate_series(1, 10000) i`)
	m.follow()
	stop := m.churn()
	m.exec(m.inside(m.follower), `
		DELETE FROM stock WHERE id = 10001; UPDATE stock SET sku = '' WHERE id = 15000; INSERT INTO stock VALUES (30000, 1);
		UPDATE pairs SET v = 1.00 WHERE b = 7000; INSERT INTO history VALUES (-1)`)
	want := []Difference{
		{"public.history", "{-1,NULL,NULL}", Extra}, {"public.pairs", `{"a b",7000}`, Changed},
		{"public.stock", "10001", Missing}, {"public.stock", "15000", Changed}, {"public.stock", "30000", Extra},
	}
	for _, repair := range []bool{false, true} {
		report := m.verify(repair)
		require.Equal(t, want, report.Differences)
		require.EqualValues(t, 5, report.Differing)
		require.Equal(t, repair, report.Repaired)
	}
	stop()
	m.requireSame()
}

func TestVerifyIsNotAlarmedByChangesAfterItsSnapshots(t *testing.T) {
	t.Run("at one time", func(t *testing.T) { require.Equal(t, &Report{Rows: 10000}, verifyAcrossChanges(t, 1<<20)) })
	t.Run("in a sweep, whose count is approximate", func(t *testing.T) {
		report := verifyAcrossChanges(t, 64<<10)
		require.Equal(t, &Report{Rows: report.Rows}, report)
	})
}

func verifyAcrossChanges(t *testing.T, chunkBytes int64) *Report {
	m := newMove(t, stockSchema, stockRows)
	m.options.chunkBytes = chunkBytes
	m.follow()
	reach, resume := m.stallAt("verify/snapshots-taken")
	reports := make(chan *Report)
	go func() {
		report, _ := m.stream.Verify(t.Context(), Verification{})
		reports <- report
	}()
	reach()
	m.write(`UPDATE stock SET qty = 0; UPDATE history SET delta = 0`)
	m.drain()
	resume()
	return <-reports
}

const (
	randomSchema = `CREATE TABLE t (id uuid PRIMARY KEY, n int, pad text) WITH (autovacuum_enabled = off)`
	randomRows   = `INSERT INTO t SELECT md5(n::text)::uuid, n, repeat('x', 400) FROM generate_series(1, 20000) n`
	lastRowsKey  = "d9798cdf-31c0-2d86-b8b8-1cc119d94836"
)

func TestASweepFindsTheOneDifferenceWhateverMovesMeanwhile(t *testing.T) {
	m := newMove(t, randomSchema, randomRows)
	m.follow()
	m.exec(m.inside(m.follower), `UPDATE t SET pad = '' WHERE n = 20000`)
	for _, meanwhile := range []func(){
		func() { m.write(`UPDATE t SET pad = pad || 'y' WHERE n % 3 = 0; DELETE FROM t WHERE n % 7 = 0`) },
		func() { m.migrate(`ALTER TABLE t ADD more int DEFAULT 1`) },
		func() { m.exec(m.inside(m.follower), `CLUSTER t USING t_pkey`) },
	} {
		m.at("verify/marked", meanwhile)
		require.Equal(t, []Difference{{"public.t", lastRowsKey, Changed}}, m.verify(false).Differences)
		require.Empty(t, m.hooks)
	}
}

func TestASweepGoesOnFromItsMarkInAnotherMover(t *testing.T) {
	m := newMove(t, randomSchema, randomRows)
	m.follow()
	ctx, cancel := context.WithCancel(t.Context())
	m.at("verify/marked", cancel)
	_, err := m.stream.Verify(ctx, Verification{Name: "first"})
	require.ErrorIs(t, err, context.Canceled)
	_ = m.stop()
	m.exec(m.inside(m.follower), `DELETE FROM t WHERE n IN (1, 20000)`) // the first is behind the mark
	m.run()
	for _, differing := range []int64{1, 2} { // one that has ended leaves no mark
		report, err := m.stream.Verify(t.Context(), Verification{Name: "first"})
		require.NoError(t, err)
		require.Equal(t, differing, report.Differing)
	}
}

func TestARowThatWasLeftOverCancelsOneEqual(t *testing.T) {
	row := func(page byte) []byte { return []byte{7: 42, 11: page, 13: 1} }
	p := newPairing(leastRoom)
	p.add(0, row(1))
	require.Equal(t, []tid{1<<16 | 1}, p.giveUp(0, 2))
	p.add(1, append(row(8), row(9)...))
	require.Empty(t, p.giveUp(0, 10))
	require.Equal(t, []tid{9<<16 | 1}, p.giveUp(1, 10))
	require.Zero(t, p.waiting(0)+p.waiting(1))
}
