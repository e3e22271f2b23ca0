package differential_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	_ "cleave/internal/cross/join" // which declares the metric
	"cleave/internal/pg/sqlstate"
	_ "cleave/internal/router/exec" // likewise
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// An account's open debits always come to as much as its credits. Account 0 has too many for an optimistic read.
const (
	books = `CREATE TABLE debits (account int, amount int, open bool DEFAULT true) WITH (fillfactor = 50); CREATE INDEX ON debits (account);
		CREATE TABLE credits (account int, amount int); CREATE INDEX ON credits (account);
		INSERT INTO debits SELECT i, 1 FROM generate_series(1, 5000) i; INSERT INTO debits VALUES (5, 4, false);
		INSERT INTO credits SELECT i, 1 FROM generate_series(1, 5000) i; ANALYZE;
		ALTER TABLE debits SET (autovacuum_enabled = off); INSERT INTO debits SELECT 0, 0 FROM generate_series(1, 2000)`
	balances = `SELECT ARRAY(SELECT amount FROM debits WHERE account = $1 AND open ORDER BY 1), ARRAY(SELECT amount FROM credits WHERE account = $1 ORDER BY 1)`
	tallies  = `cleave_join_looks_total{outcome="tallied"}`
)

// A transaction shows in the credits' store alone, as its router has stopped. No barrier precedes a tally, which must notice by itself.
func TestTallyInAnOpenWindow(t *testing.T) {
	p := newPair(t, books)
	p.move("credits", "credits", "east")
	reader, writer := p.cluster.Connect(0), p.cluster.Connect(1)
	read := func(account int) (string, error) {
		var debits, credits []int
		err := reader.QueryRow(t.Context(), balances, account).Scan(&debits, &credits)
		return fmt.Sprint(debits, credits), err
	}
	for i, c := range []struct{ change, credit, want string }{
		{`INSERT INTO debits VALUES (1, 2)`, "2", "[1 2] [1 2]"},
		{`DELETE FROM debits WHERE account = 2`, "-1", "[] [-1 1]"},
		{`UPDATE debits SET amount = 3 WHERE account = 3`, "2", "[3] [1 2]"},
		{`UPDATE debits SET account = 4 WHERE account = 40`, "1", "[1 1] [1 1]"},
		{`UPDATE debits SET open = true WHERE account = 5 AND NOT open`, "4", "[1 4] [1 4]"},
	} {
		trap, done := p.cluster.Arm("commit/decided", clustertest.Pause), make(chan error)
		before := p.cluster.Metric("router-1", tallies)
		require.Eventually(t, func() bool { // the plan has given up its glances
			_, err := read(0)
			got, again := read(100)
			return assert.NoError(t, errors.Join(err, again)) && assert.Equal(t, "[1] [1]", got) && p.cluster.Metric("router-1", tallies) > before
		}, patience, poll)
		go func() {
			_, err := writer.Exec(t.Context(), fmt.Sprintf(`%s; INSERT INTO credits VALUES (%d, %s); SELECT pg_notify('decider', '') FROM credits LIMIT 1`, c.change, i+1, c.credit))
			done <- err
		}()
		router := trap.Wait()
		got, err := read(i + 1)
		p.cluster.Resume(router)
		require.NoError(t, errors.Join(err, <-done))
		assert.Equal(t, c.want, got, c.change)
	}

	t.Log("a row that has come and gone since a snapshot is still counted")
	counter, other := pgtest.Connect(t, p.cluster.StoreDSN("east")), pgtest.Connect(t, p.cluster.StoreDSN("east"))
	require.NoError(t, counter.PgConn().Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`).Close())
	for sql := range strings.SplitSeq(`INSERT INTO credits VALUES (9, 9); DELETE FROM credits WHERE amount = 9; SELECT FROM credits WHERE account = 9; VACUUM credits`, ";") {
		require.NoError(t, other.PgConn().Exec(t.Context(), sql).Close())
	}
	var rows int
	var reads string
	require.NoError(t, counter.QueryRow(t.Context(), `SELECT count(xmax), cleave.index_reads('credits', 1000) FROM credits WHERE account = 9`).Scan(&rows, &reads))
	assert.Equal(t, "1 row of 2 1 0", fmt.Sprint(rows, " row of ", reads))
}

// A shape then rests from sharing, and each statement must still get its own error.
func TestSharedTalliesThatKeepFailing(t *testing.T) {
	const readers = 3
	p := newPair(t, books)
	p.move("credits", "credits", "east")
	read := func(conn *pgx.Conn, account, divisor int) error {
		_, err := conn.Exec(t.Context(), balances+", 1 / $2", account, divisor)
		return err
	}
	first := p.cluster.Connect(0)
	require.Eventually(t, func() bool {
		return assert.NoError(t, errors.Join(read(first, 0, 1), read(first, 100, 1))) && p.cluster.Metric("router-1", tallies) > 0
	}, patience, poll)

	reading, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	for range readers {
		conn := p.cluster.Connect(0)
		all.Go(func() {
			for n := 0; reading.Err() == nil && !t.Failed(); n++ {
				assert.Equal(t, "22012", sqlstate.Of(read(conn, n%4, 0)))
			}
		})
	}
	require.Eventually(t, func() bool { // more than two shared joins' worth, so a rest has come between
		return t.Failed() || p.cluster.Metric("router-1", `cleave_join_shared_total{answered="false"}`) > 2*(readers-1)
	}, clustertest.Timeout, poll)
}

// A regrouping spoils every tally until the router has its catalog. A statement waits for that only a while, and then takes a cut.
func TestTallyBesideACatalogThatDoesNotLoad(t *testing.T) {
	p := newPair(t, books)
	p.move("credits", "credits", "east")
	reader := p.cluster.Connect(0)
	read := func(account int) string {
		var debits, credits []int
		if err := reader.QueryRow(t.Context(), balances, account).Scan(&debits, &credits); err != nil {
			return err.Error()
		}
		return fmt.Sprint(debits, credits)
	}
	require.Eventually(t, func() bool { return read(0) != read(100) && p.cluster.Metric("router-1", tallies) > 0 }, patience, poll)

	first := p.cluster.StoreDSN(p.cluster.Dev.Config.Stores[0].Name)
	blocker, regrouper := pgtest.Connect(t, first), pgtest.Connect(t, first)
	require.NoError(t, blocker.PgConn().Exec(t.Context(), `BEGIN; LOCK cleave.catalog_copy`).Close())
	require.NoError(t, regrouper.PgConn().Exec(t.Context(), `UPDATE cleave.catalog SET version = version + 1, regroupings = regroupings + 1; SELECT cleave.touch()`).Close())
	require.Eventually(t, func() (loading bool) { // in both routers and a coordinator
		return assert.NoError(t, regrouper.QueryRow(t.Context(), `SELECT count(*) > 2 FROM pg_locks WHERE relation = 'cleave.catalog_copy'::regclass AND NOT granted`).Scan(&loading)) && loading
	}, clustertest.Timeout, poll)
	assert.Equal(t, "[1] [1]", read(100))
}
