package router_test

import (
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/wire"
	"cleave/internal/testkit/clustertest"
)

func messages(list ...pgproto3.Message) []byte {
	var b wire.Buffer
	for _, m := range list {
		b.Encode(m)
	}
	return b
}

func simple(sql string) []byte { return messages(&pgproto3.Query{String: sql}) }

var sessionSeeds = [][]byte{
	simple("BEGIN; SAVEPOINT a; SELECT v FROM here JOIN there USING (id); ROLLBACK TO a; INSERT INTO there DEFAULT VALUES; COMMIT AND CHAIN"),
	simple("PREPARE p (int) AS SELECT $1 FROM there; EXECUTE p (1); DECLARE c CURSOR WITH HOLD FOR TABLE here; FETCH c; LISTEN l; RESET ALL"),
	simple("CREATE TEMP TABLE t AS SELECT currval('here_id_seq'), now(); DO $$ BEGIN DROP TABLE t; END $$; DISCARD TEMP"),
	messages(&pgproto3.Parse{Name: "s", Query: "SELECT $1 FROM here, there", ParameterOIDs: []uint32{23}}, &pgproto3.Describe{ObjectType: 'S', Name: "s"},
		&pgproto3.Bind{DestinationPortal: "p", PreparedStatement: "s", Parameters: [][]byte{{0, 0, 0, 1}}, ParameterFormatCodes: []int16{1}, ResultFormatCodes: []int16{1}},
		&pgproto3.Describe{ObjectType: 'P', Name: "p"}, &pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Flush{}, &pgproto3.Execute{Portal: "p"},
		&pgproto3.Close{ObjectType: 'P', Name: "p"}, &pgproto3.Sync{}),
	messages(&pgproto3.Parse{Query: "INSERT INTO there (id, here_id) SELECT $1, $3 FROM here"}, &pgproto3.Bind{ParameterFormatCodes: []int16{7, 7}}, &pgproto3.Execute{}, &pgproto3.Sync{}),
	messages(&pgproto3.Parse{}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Execute{Portal: "none"}, &pgproto3.Sync{}),
	messages(&pgproto3.Query{String: "COPY there (id) FROM STDIN"}, &pgproto3.CopyData{Data: []byte("1\nx")}, &pgproto3.Query{String: "SELECT"}, &pgproto3.CopyDone{}),
	messages(&pgproto3.FunctionCall{Function: 1}, &pgproto3.CopyFail{}, &pgproto3.PasswordMessage{}),
	messages(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "guest", "options": "-c"}},
		&pgproto3.SASLInitialResponse{AuthMechanism: "SCRAM-SHA-256", Data: []byte("n,,n=,r=x")}, &pgproto3.SASLResponse{Data: []byte("c=biws,r=x,p=")}),
	messages(&pgproto3.SSLRequest{}, &pgproto3.CancelRequest{ProcessID: 1, SecretKey: []byte("four")}),
	[]byte("Q\x00\x00\x00\x05x"), []byte("B\x00\x00\x00\x08\x00\x00\xff\xff"), []byte("Q\x3f\xff\xff\xffSELECT"), []byte("P\xff\xff\xff\xff"),
}

// hostile sends input to a router, and returns once the router has answered it and hung up. No session may panic, and
// another client must be served as before.
func hostile(t testing.TB) func(t *testing.T, loggedIn bool, input []byte) string {
	c := splitCluster(t)
	c.Run("flip", "there")
	other := c.Connect(0).PgConn()
	mustRun(t, other, `CREATE ROLE guest LOGIN PASSWORD 'guest'; ALTER ROLE guest SET statement_timeout = '2s';
		GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO guest; GRANT SELECT, INSERT ON here, there TO guest;
		INSERT INTO here (id, v) VALUES (-1, 'kept'); INSERT INTO there (id) VALUES (-1)`)
	guest, err := pgconn.ParseConfig(c.DSN(0))
	require.NoError(t, err)
	guest.User, guest.Password = "guest", "guest"

	return func(t *testing.T, loggedIn bool, input []byte) string {
		var conn net.Conn
		if loggedIn {
			session, err := pgconn.ConnectConfig(t.Context(), guest)
			require.NoError(t, err)
			require.NoError(t, session.SyncConn(t.Context())) // or its background reader may take the reply
			conn = session.Conn()
		} else {
			var err error
			conn, err = net.Dial("tcp", c.Config.Routers[0].Addr)
			require.NoError(t, err)
		}
		defer conn.Close()
		require.NoError(t, conn.SetDeadline(time.Now().Add(clustertest.Timeout)))
		go func() {
			_, _ = conn.Write(input)             // the router may hang up first
			_ = conn.(*net.TCPConn).CloseWrite() //nolint:forcetypeassert // it has no TLS
		}()
		reply, err := io.ReadAll(conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NotContains(t, c.Dev.LogTail("router-1", 100), "panic")
		require.Equal(t, "kept", string(mustRun(t, other, `SELECT v FROM here JOIN there USING (id) WHERE id = -1`)[0][0]))
		return string(reply)
	}
}

func FuzzSession(f *testing.F) {
	for _, seed := range sessionSeeds {
		f.Add(true, seed)
		f.Add(false, seed)
	}
	send := hostile(f)
	f.Fuzz(func(t *testing.T, loggedIn bool, input []byte) { send(t, loggedIn, input) })
}

func TestHugeAndDeepStatementsAreRefused(t *testing.T) {
	t.Parallel()
	send := hostile(t)
	const n = 200_000
	for name, sql := range map[string]string{
		"parentheses": "SELECT " + strings.Repeat("(", n) + "1" + strings.Repeat(")", n),
		"operators":   "SELECT 1" + strings.Repeat("+1", n),
		"casts":       "SELECT 1" + strings.Repeat("::int", n),
		"unions":      "TABLE here" + strings.Repeat(" UNION TABLE here", n),
		"joins":       "SELECT FROM here" + strings.Repeat(" CROSS JOIN there", n),
		"subqueries":  strings.Repeat("SELECT (", n) + "1" + strings.Repeat(")", n),
		"blocks":      "DO $$ " + strings.Repeat("BEGIN ", n) + strings.Repeat("END; ", n) + "$$",
		"in a block":  "DO $$ BEGIN PERFORM 1" + strings.Repeat("+1", n) + "; END $$",
		"comments":    strings.Repeat("/*", 10*n),
	} {
		require.Contains(t, send(t, true, simple(sql)), "SERROR\x00", name)
	}
}
