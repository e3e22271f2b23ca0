package backup_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/pgbin"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

const schema = `
	CREATE ROLE clerk LOGIN PASSWORD 'clerk';
	ALTER ROLE clerk SET search_path = "Odd.Names", public;
	CREATE TABLE accounts (id int PRIMARY KEY, total bigint NOT NULL);
	CREATE TABLE entries (id bigserial PRIMARY KEY, account int NOT NULL REFERENCES accounts, amount int NOT NULL);
	CREATE SCHEMA "Odd.Names";
	CREATE TABLE "Odd.Names"."it's" (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "a b" text, twice int GENERATED ALWAYS AS (2 * id) STORED,
		f float8, span interval) PARTITION BY RANGE (id);
	CREATE TABLE "Odd.Names".part PARTITION OF "Odd.Names"."it's" DEFAULT;
	GRANT USAGE ON SCHEMA "Odd.Names" TO clerk;
	GRANT SELECT ON "Odd.Names"."it's" TO clerk;
	INSERT INTO accounts SELECT generate_series(1, 50), 0;
	INSERT INTO "Odd.Names"."it's" ("a b", f, span) VALUES (E'\\.\né\t', 0.1::float8 + 0.2, '-1 day 2 hours'), (NULL, NULL, NULL);
	SELECT lo_from_bytea(4242, 'large')`

func start(t *testing.T) *clustertest.Cluster {
	t.Helper()
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	for statement := range strings.SplitSeq(schema, ";") {
		_, err := c.Connect(0).Exec(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	c.Run("group", "create", "entries", "--owner", "ledger", "--tables", "entries,Odd.Names.*")
	c.Run("move", "entries", "--to", "orders")
	return c
}

// restore loads a backup into a new database of a plain server, and returns that database's URL.
func restore(t *testing.T, server *pgtest.Server, file string) string {
	t.Helper()
	name := fmt.Sprint("restored", time.Now().UnixNano())
	_, err := pgtest.Connect(t, server.DSN).Exec(t.Context(), "CREATE DATABASE "+name)
	require.NoError(t, err)
	dsn := strings.Replace(server.DSN, "/"+pgtest.Database+"?", "/"+name+"?", 1)
	bin, err := pgbin.Find("")
	require.NoError(t, err)
	out, err := exec.Command(filepath.Join(string(bin), "psql"), "-Xq", "--dbname", dsn, "--file", file).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return dsn
}

func text(t *testing.T, conn *pgx.Conn, sql string) (s string) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT ("+sql+")::text").Scan(&s), sql)
	return s
}

// book adds entries and raises their accounts' totals, in one transaction each, until stop is called.
func book(t *testing.T, c *clustertest.Cluster) (booked *atomic.Int64, stop func()) {
	t.Helper()
	booked = new(atomic.Int64)
	ctx, cancel := context.WithCancel(t.Context())
	var writers errgroup.Group
	for w := range 8 {
		conn := c.Connect(0)
		writers.Go(func() error {
			for ctx.Err() == nil {
				_, err := conn.Exec(t.Context(), fmt.Sprintf(`BEGIN; INSERT INTO entries (account, amount) VALUES (%d, 3);
					UPDATE accounts SET total = total + 3 WHERE id = %[1]d; COMMIT`, w+1))
				if err != nil {
					return err
				}
				booked.Add(1)
			}
			return nil
		})
	}
	return booked, func() { cancel(); require.NoError(t, writers.Wait()) }
}

func TestABackupUnderLoadHoldsWholeTransactionsInEveryPhase(t *testing.T) {
	c, plain := start(t), pgtest.Start(t)
	booked, stop := book(t, c)
	file := filepath.Join(t.TempDir(), "backup.sql")
	var dsn string
	for _, command := range []string{"verify", "flip", "verify", "reverse", "flip", "finish"} {
		c.Run(command, "entries")
		acknowledged := booked.Load()
		c.Run("backup", file)
		dsn = restore(t, plain, file)
		db := pgtest.Connect(t, dsn)
		require.Equal(t, text(t, db, `SELECT sum(total) FROM accounts`), text(t, db, `SELECT coalesce(sum(amount), 0) FROM entries`), command)
		require.Equal(t, "true", text(t, db, fmt.Sprintf(`SELECT count(*) >= %d FROM entries`, acknowledged)), command)
		require.Equal(t, "true", text(t, db, `SELECT nextval('entries_id_seq') > coalesce(max(id), 0) FROM entries`), command)
		require.Equal(t, "0", text(t, db, `SELECT count(*) FROM pg_trigger WHERE NOT tgisinternal OR tgenabled <> 'O'`), command)
	}
	stop()

	const odd = `SELECT array_agg(t::text ORDER BY id) FROM "Odd.Names"."it's" t`
	clerk := pgtest.Connect(t, strings.Replace(dsn, pgtest.User+":"+pgtest.Password, "clerk:clerk", 1))
	require.Equal(t, text(t, c.Connect(0), odd), text(t, clerk, odd))
	require.Equal(t, "2", text(t, clerk, `SELECT count(*) FROM "it's"`))
	require.Equal(t, "large", text(t, pgtest.Connect(t, dsn), `SELECT convert_from(lo_get(4242), 'UTF8')`))
}

func TestAFlipDuringABackupNeverSpoilsIt(t *testing.T) {
	c, plain := start(t), pgtest.Start(t)
	_, stop := book(t, c)
	defer stop()
	file := filepath.Join(t.TempDir(), "backup.sql")
	backUpAround := func(point, command string) error {
		trap, done := c.Arm(point, clustertest.Wait), make(chan error, 1)
		go func() { _, err := c.Try("backup", file); done <- err }()
		trap.Wait()
		c.Run(command, "entries")
		return trap.Release(done)
	}
	require.ErrorContains(t, backUpAround("backup/cut", "flip"), "run it again", "the old store's sequences are used up")
	left, err := os.ReadDir(filepath.Dir(file))
	require.NoError(t, err)
	require.Empty(t, left)

	require.NoError(t, backUpAround("backup/dumped", "reverse"))
	db := pgtest.Connect(t, restore(t, plain, file))
	require.Equal(t, text(t, db, `SELECT sum(total) FROM accounts`), text(t, db, `SELECT sum(amount) FROM entries`))
	require.Equal(t, "true", text(t, db, `SELECT nextval('entries_id_seq') > max(id) FROM entries`))
}
