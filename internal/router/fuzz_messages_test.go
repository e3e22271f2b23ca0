package router_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
)

var conversations = flag.Int("conversations", 300, "how many TestRandomMessagesEndNoSession draws")

// Each @ is a name, of so few that statements, portals, cursors and savepoints meet.
var drawnStatements = []string{
	"", ";", "SELECT 1", "SELECT $1::int", "SELECT 1/0", "SELECT now(), '2020-01-02'::date", "SELECT FROM nowhere", "SELECT 1; SELECT 2",
	"TABLE here", "TABLE there", "SELECT * FROM here, there LIMIT 3", "SELECT * FROM there WHERE id = $1 FOR UPDATE",
	"INSERT INTO here (v) VALUES ($1)", "INSERT INTO there DEFAULT VALUES RETURNING id", "SELECT lastval()", "SELECT currval($1)",
	"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMIT", "COMMIT AND CHAIN", "ROLLBACK", "SAVEPOINT @", "RELEASE @", "ROLLBACK TO @",
	"SET TRANSACTION READ ONLY", "SET CONSTRAINTS ALL IMMEDIATE", "SET timezone = 'Asia/Tokyo'", "SET LOCAL search_path = ''", "RESET ALL", "SHOW timezone",
	"PREPARE @ AS TABLE there", "PREPARE @ (int) AS SELECT $1", "EXECUTE @", "EXECUTE @ (1)", "EXECUTE @ ($1)", "EXPLAIN EXECUTE @",
	"CREATE TEMP TABLE t AS EXECUTE @", "DEALLOCATE @", "DEALLOCATE ALL", "DISCARD ALL", "DISCARD TEMP", "TABLE pg_prepared_statements", "TABLE pg_cursors",
	"DECLARE @ CURSOR FOR TABLE there", "DECLARE @ BINARY CURSOR WITH HOLD FOR TABLE here", "FETCH @", "MOVE ALL @", "CLOSE @", "CLOSE ALL",
	"DELETE FROM there WHERE CURRENT OF @", "LISTEN @", "NOTIFY @", "UNLISTEN *", "LOCK here, there IN ROW SHARE MODE", "COPY there TO STDOUT",
	"CREATE TEMP TABLE @ (n int)", "DO $$BEGIN COMMIT; END$$", "SELECT pg_advisory_lock_shared(1)", "VACUUM there",
}

// drawConversation ends each pipeline with a Sync, and returns how many ReadyForQuery are due.
func drawConversation(r *rand.Rand) (list []pgproto3.Message, due int) {
	name := func() string { return []string{"", "a", "b"}[r.IntN(3)] }
	sql := func() string {
		return strings.ReplaceAll(drawnStatements[r.IntN(len(drawnStatements))], "@", []string{"a", "b"}[r.IntN(2)])
	}
	bind := func(portal, statement string) pgproto3.Message {
		return &pgproto3.Bind{
			DestinationPortal: portal, PreparedStatement: statement,
			Parameters: [][]byte{[]byte("1")}[:r.IntN(4)/3], ResultFormatCodes: []int16{1, 0}[:r.IntN(5)/2],
		}
	}
	for due = range 30 {
		if r.IntN(3) == 0 {
			list = append(list, &pgproto3.Query{String: sql()})
			continue
		}
		for range 1 + r.IntN(3) {
			statement, portal, object := name(), name(), "SP"[r.IntN(2)]
			parse, execute := &pgproto3.Parse{Name: statement, Query: sql()}, &pgproto3.Execute{Portal: portal, MaxRows: uint32(r.IntN(2))}
			describe := &pgproto3.Describe{ObjectType: object, Name: map[byte]string{'S': statement, 'P': portal}[object]}
			choices := [][]pgproto3.Message{
				{parse}, {parse, bind(portal, statement)}, {parse, bind(portal, statement), describe, execute}, {bind(portal, statement), execute},
				{describe}, {execute}, {&pgproto3.Close{ObjectType: object, Name: name()}}, {&pgproto3.Flush{}},
			}
			list = append(list, choices[r.IntN(len(choices))]...)
		}
		list = append(list, &pgproto3.Sync{})
	}
	return list, due + 1
}

func TestRandomMessagesEndNoSession(t *testing.T) {
	t.Parallel()
	send := hostile(t)
	for seed := range uint64(*conversations) {
		list, due := drawConversation(rand.New(rand.NewPCG(seed, 0)))
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			require.Equal(t, due, strings.Count(send(t, true, messages(list...)), "Z\x00\x00\x00\x05"))
		})
	}
}

func TestAPanicEndsItsSessionAndLeavesNothing(t *testing.T) {
	t.Parallel()
	c := splitCluster(t)
	c.Run("flip", "there")
	failing, other := c.Connect(0).PgConn(), c.Connect(0).PgConn()
	mustRun(t, other, `INSERT INTO here (id) VALUES (1); INSERT INTO there (id) VALUES (1)`)
	mustRun(t, failing, `SELECT pg_advisory_lock(1); BEGIN; UPDATE here SET v = 'lost'; UPDATE there SET here_id = 1`)
	c.Arm("join/fetched", clustertest.Panic)
	_, err := failing.Exec(t.Context(), `SELECT * FROM here JOIN there USING (id); COMMIT`).ReadAll()
	require.Error(t, err)
	require.True(t, failing.IsClosed())

	mustRun(t, other, `SELECT pg_advisory_lock(1); SELECT FROM here FOR UPDATE; SELECT FROM there FOR UPDATE`)
	c.Run("reverse", "there")
	require.Equal(t, "0", string(mustRun(t, other, `SELECT count(*) FROM here JOIN there USING (id) WHERE v = 'lost' OR here_id = 1`)[0][0]))
}
