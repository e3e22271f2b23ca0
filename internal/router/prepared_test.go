package router_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// both sends the same messages to both databases, and requires the same answers.
func (c *compared) both(messages ...pgproto3.FrontendMessage) []string {
	c.t.Helper()
	said := exchange(c.t, c.plain.PgConn(), messages...)
	require.Equal(c.t, said, exchange(c.t, c.routed.PgConn(), messages...))
	return said
}

func run(name string, params ...[]byte) []pgproto3.FrontendMessage {
	return []pgproto3.FrontendMessage{&pgproto3.Bind{PreparedStatement: name, Parameters: params}, &pgproto3.Execute{}}
}

func preparedStatementsKeepTheirTypes(t *testing.T, c *compared) {
	for _, table := range []string{"a_log", "b_log"} {
		in := func(sql string) string { return strings.ReplaceAll(sql, "#", table) }
		c.ok(in(`ALTER TABLE # ADD code int`), in(`PREPARE sql_# AS SELECT code FROM # WHERE id = 77`))
		c.both(append([]pgproto3.FrontendMessage{&pgproto3.Parse{Name: table, Query: in(`INSERT INTO # (id, code) VALUES (77, $1)`)}}, run(table, []byte("1"))...)...)
		c.ok(in(`EXECUTE sql_#`), in(`ALTER TABLE # ALTER code TYPE text`))
		c.both(run(table, []byte("007"))...)
		require.Contains(t, c.same(in(`EXECUTE sql_#`)), sqlstate.Unsupported)
		c.ok(in(`SELECT code FROM # WHERE id = 77 ORDER BY 1`), in(`DELETE FROM # WHERE id = 77; ALTER TABLE # DROP code`))
	}

	c.ok(`CREATE TEMP TABLE shifting AS SELECT 1 AS n`)
	c.both(&pgproto3.Parse{Name: "old", Query: `TABLE shifting`})
	c.both(run("old")...)
	c.ok(`ALTER TABLE shifting ALTER n TYPE real`)
	require.Contains(t, exchange(t, c.routed.PgConn(), run("old")...), sqlstate.Unsupported)
	c.ok(`BEGIN`)
	c.both(append([]pgproto3.FrontendMessage{&pgproto3.Parse{Name: "new", Query: `TABLE shifting`}}, run("new")...)...)
	c.ok(`COMMIT`, `CREATE PROCEDURE commits() LANGUAGE plpgsql AS 'BEGIN COMMIT; END'`)
	require.Contains(t, c.both(append([]pgproto3.FrontendMessage{&pgproto3.Parse{Name: "call", Query: `CALL commits()`}}, run("call")...)...), "CALL")

	require.Contains(t, c.both(&pgproto3.Parse{Name: "bad", Query: `SELECT 'x'::int`}, &pgproto3.Bind{PreparedStatement: "bad"}), "22P02")
	c.both(&pgproto3.Parse{Name: "bad", Query: `SELECT 1`})

	c.ok(`BEGIN`, `CREATE TYPE mood AS ENUM ('glad'); ALTER TABLE b_log ADD mood mood`)
	c.both(append([]pgproto3.FrontendMessage{&pgproto3.Parse{Name: "mood", Query: `UPDATE b_log SET mood = $1`}}, run("mood", []byte("glad"))...)...)
	c.ok(`COMMIT`)
	c.both(run("mood", []byte("glad"))...)
	c.ok(`ALTER TABLE b_log DROP mood`)
}

// The router learns of the change only after the statement has been sent.
func rowsThatChangeDuringAWaitAreRefused(t *testing.T, c *compared) {
	c.ok(`CREATE TABLE waited AS SELECT 200::int8 AS price`)
	for i, sql := range []string{`SELECT price FROM waited`, `UPDATE waited SET price = 0 RETURNING price`} {
		migration := c.Connect(1)
		exchange(t, c.routed.PgConn(), &pgproto3.Parse{Name: sql, Query: sql})
		runAll(t, migration, `BEGIN`, `ALTER TABLE waited ALTER price TYPE `+[]string{"float8", "int8"}[i])
		direct := pgtest.Connect(t, c.StoreDSN("shared"))
		var committing sync.WaitGroup
		committing.Go(func() {
			for waits, start := false, time.Now(); !waits && time.Since(start) < clustertest.Timeout; {
				_ = direct.QueryRow(t.Context(), `SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'waited'::regclass`).Scan(&waits)
			}
			_, _ = migration.Exec(context.Background(), `COMMIT`)
		})
		said := exchange(t, c.routed.PgConn(), run(sql)...)
		committing.Wait()
		require.Equal(t, []string{"*pgproto3.BindComplete", sqlstate.Unsupported}, said)
		require.Equal(t, 200, number(t, c.routed, `SELECT price::int FROM waited`))
	}
}

func preparedConstantsKeepTheirValues(t *testing.T, c *compared) {
	const values = `extract(epoch FROM timestamptz '2024-01-01 10:00'), extract(month FROM date '01/02/2024'), '01/02/2024',
		extract(epoch FROM ('{"Jan 5 2024 10:00 IST"}'::timestamptz[])[1]), extract(epoch FROM interval '-1 2:00:00')`
	c.ok(`PREPARE times AS SELECT ` + values)
	c.both(&pgproto3.Parse{Name: "stored", Query: `SELECT ` + values + ` FROM b WHERE id = $1`})
	for _, change := range []string{
		`BEGIN; SET LOCAL timezone = 'Asia/Tokyo'`, `COMMIT; SET DateStyle = 'ISO, DMY'; SET IntervalStyle = sql_standard; SET timezone_abbreviations = 'India'`,
	} {
		c.ok(change, `EXECUTE times`)
		c.both(append(run("stored", []byte("1")), run("stored", []byte("2"))...)...)
	}
	c.ok(`SELECT statement FROM pg_prepared_statements WHERE name = 'stored'`)

	c.ok(`BEGIN`)
	exchange(t, c.routed.PgConn(), &pgproto3.Parse{Query: `INSERT INTO b_log (at) VALUES ('2024-01-01')`}, &pgproto3.Bind{DestinationPortal: "write"})
	c.ok(`SET LOCAL timezone = 'Asia/Tokyo'`)
	require.Contains(t, exchange(t, c.routed.PgConn(), &pgproto3.Execute{Portal: "write"}), sqlstate.Unsupported)
}

func executeConvertsItsArguments(_ *testing.T, c *compared) {
	c.ok(`SET timezone = 'Asia/Shanghai'; SET DateStyle = 'SQL, DMY'; SET extra_float_digits = 0`,
		`PREPARE exact (timestamptz[], float8, int, b) AS SELECT extract(epoch FROM $1[1]), $2 = 0.1234567890123456, $3, $4 FROM c WHERE id = 1`,
		`EXECUTE exact ('{2024-01-01 10:00+00}', 0.1234567890123456, 1.6, ROW(NULL, NULL))`, `EXECUTE exact (NULL, NULL, NULL, NULL)`,
		`PREPARE odd AS SELECT char 'A' AS "as"`, `EXECUTE odd`, `BEGIN; SAVEPOINT s`)
	c.same(`EXECUTE exact (NULL, 0, true, NULL)`, `ROLLBACK TO s`, `EXECUTE exact (NULL, 0, 1, NULL)`, `COMMIT`)
}

func theLastChangeOfASettingLasts(_ *testing.T, c *compared) {
	const hidden = `SELECT %s_run('SET %s work_mem = ''%s''; SET %[2]s my.last = ''%[3]s''')`
	changes := []string{
		`SET work_mem = '5MB'; SET my.last = '5MB'`, `RESET ALL`, fmt.Sprintf(hidden, "a", "", "6MB"), fmt.Sprintf(hidden, "b", "", "7MB"),
		fmt.Sprintf(hidden, "c", "", "8MB"), fmt.Sprintf(hidden, "a", "LOCAL", "9MB"), fmt.Sprintf(hidden, "b", "LOCAL", "10MB"),
	}
	for _, first := range changes {
		for _, second := range changes {
			c.ok(`SET work_mem = '8MB'; SET my.last = '8MB'`, `BEGIN; TABLE b`, first, second, `COMMIT`, `SHOW work_mem`, `SHOW my.last`)
		}
	}
}

func listenersGetWhatPostgreSQLSends(t *testing.T, c *compared) {
	other := c.session(t, "")
	c.ok(`LISTEN left_behind`, `BEGIN`)
	other.ok(`NOTIFY left_behind`)
	c.ok(`UNLISTEN left_behind; COMMIT`, `CREATE TABLE once (n int UNIQUE INITIALLY DEFERRED)`)
	require.Contains(t, c.same(`LISTEN undone; INSERT INTO once VALUES (1), (1)`), "23505")
	other.ok(`NOTIFY undone`)
	c.ok(`LISTEN own; UNLISTEN own; LISTEN own; SELECT pg_notify('own', 'first') FROM b LIMIT 1`, `SELECT pg_listening_channels()`)
	n, err := c.routed.WaitForNotification(t.Context())
	require.NoError(t, err)
	require.Equal(t, "own", n.Channel)
}
