package router_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
)

// The policy makes every such join take a cut. Account 4 has more entries than a companion may fetch.
const (
	sharedJoinSchema = `CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, at timestamptz DEFAULT '2020-01-01 UTC');
		CREATE TABLE entries (id serial PRIMARY KEY, account int, amount int); CREATE INDEX ON entries (account);
		CREATE TABLE notes (id serial PRIMARY KEY, account int, words text); CREATE INDEX ON notes (account);
		INSERT INTO accounts SELECT generate_series(1, 12);
		INSERT INTO notes (account, words) SELECT id, repeat('x', CASE id WHEN 4 THEN 100000 ELSE id END) FROM accounts;
		CREATE ROLE stranger; CREATE ROLE clerk; GRANT SELECT ON ALL TABLES IN SCHEMA public TO clerk;
		ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY nothing ON accounts USING (false)`
	sharedJoinSQL = `SELECT balance, (SELECT coalesce(sum(amount), 0) FROM entries WHERE account = a.id) / $2,
		(SELECT max(length(words)) FROM notes WHERE account = a.id), at::text FROM accounts a WHERE id = $1`
)

// joinRound reads the session's own account, and now and then writes it first.
func (r pointReader) joinRound(t *testing.T, n int) {
	var balance, sum, length int
	var at string
	read := func(id, divisor int) error {
		return r.QueryRow(t.Context(), sharedJoinSQL, r.mode, id, divisor).Scan(&balance, &sum, &length, &at)
	}
	switch {
	case r.id == 1:
		assert.Equal(t, "42501", sqlstate.Of(read(r.id, 1)))
	case r.id == 2:
		assert.ErrorIs(t, read(r.id, 1), pgx.ErrNoRows) //nolint:testifylint // it is not the test's goroutine
	case r.id == 4 && n%16 == 15:
		assert.Equal(t, "22012", sqlstate.Of(read(1, 0)))
	case r.id == 4 && n%16 == 7:
		report(t, read(4, 1))
		assert.Equal(t, 100000, length)
	case r.id == 4:
		report(t, read(5+n%8, 1))
		assert.Equal(t, balance, sum, "part of a transaction")
	default:
		if n%4 == 0 {
			_, err := r.Exec(t.Context(), fmt.Sprintf(`BEGIN; UPDATE accounts SET balance = balance + %d WHERE id = %[1]d;
				INSERT INTO entries (account, amount) VALUES (%[1]d, %[1]d); COMMIT`, r.id))
			report(t, err)
		}
		report(t, read(r.id, 1))
		assert.Equal(t, []int{r.id * (1 + n/4), r.id * (1 + n/4), r.id}, []int{balance, sum, length})
		assert.Equal(t, map[bool]string{true: "2020-01-01 09:00:00+09", false: "2020-01-01 00:00:00+00"}[r.id == 3], at)
	}
}

func TestSharedJoinsKeepTheirOwnAnswers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	exec := func(conn *pgx.Conn, sql string) {
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	exec(c.Connect(0), sharedJoinSchema)
	for _, group := range []string{"entries", "notes"} {
		c.Run("group", "create", group, "--owner", "shop", "--tables", group)
		c.Run("move", group, "--to", "orders")
		c.Run("flip", group)
	}

	reading, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for id := 1; id <= 12; id++ {
		r := pointReader{c.Connect(0), id, []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol}[id%3]}
		exec(r.Conn, `SET timezone = UTC;`+map[int]string{1: `SET ROLE stranger`, 2: `SET ROLE clerk`, 3: `SET timezone = 'Asia/Tokyo'`}[id])
		readers.Go(func() {
			for n := 0; reading.Err() == nil && !t.Failed(); n++ {
				r.joinRound(t, n)
				time.Sleep(time.Until(time.Now().Truncate(50 * time.Millisecond).Add(50 * time.Millisecond))) // so that they come in bursts
			}
		})
	}
	for _, command := range [][]string{{"status"}, {"reverse", "entries"}, {"flip", "entries"}} {
		c.Run(command...)
		shared := func() int { return c.Metric("router-1", `cleave_join_shared_total{answered="true"}`) }
		enough := shared() + 60
		require.Eventually(t, func() bool { return shared() >= enough || t.Failed() }, clustertest.Timeout, 50*time.Millisecond)
	}
}
