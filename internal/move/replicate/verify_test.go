package replicate

import (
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
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	reach, resume := m.stallAt("verify/snapshots-taken")
	reports := make(chan *Report)
	go func() {
		report, _ := m.stream.Verify(t.Context(), false)
		reports <- report
	}()
	reach()
	m.write(`UPDATE stock SET qty = 0; UPDATE history SET delta = 0`)
	m.drain()
	resume()
	require.Equal(t, &Report{Rows: 10000}, <-reports)
}
