// Package differential_test runs the same statements through a split cluster and on one plain PostgreSQL, and
// expects the same columns, rows, tags and SQLSTATEs.
package differential_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/shortcut"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

var stores = []string{"shared", "east", "west"}

const patience, poll = 2 * time.Minute, 10 * time.Millisecond

// pair is a cluster and a plain server that have had the same statements.
type pair struct {
	t             testing.TB
	cluster       *clustertest.Cluster
	plainDSN      string
	off           shortcut.Set // in its routed sessions
	routed, plain *pgconn.PgConn
	notices       *[]string // that routed has had
}

func newPair(t *testing.T, schema string) *pair {
	t.Parallel()
	return start(t, schema)
}

func newPairWithout(t *testing.T, off shortcut.Set, schema string) *pair {
	t.Parallel()
	t.Logf("shortcuts off: [%s]", off)
	return startWithout(t, off, schema)
}

// newSeededPair is for a test with one run. It goes without the shortcuts that its seed draws, if any.
func newSeededPair(t *testing.T, seed uint64, schema string) *pair {
	return newPairWithout(t, slices.Max(shortcut.Draw(seed)), schema)
}

// runSeed has a subtest for each of a seed's runs.
func runSeed(t *testing.T, seed uint64, run func(t *testing.T, off shortcut.Set)) {
	for i, off := range shortcut.Draw(seed) {
		t.Run(fmt.Sprint("seed ", seed, strings.Repeat("b", i)), func(t *testing.T) { run(t, off) })
	}
}

func start(t testing.TB, schema string) *pair { return startWithout(t, 0, schema) }

func startWithout(t testing.TB, off shortcut.Set, schema string) *pair {
	p := &pair{t: t, off: off, cluster: clustertest.Start(t, clustertest.Options{Stores: stores, Routers: 2})}
	server := pgtest.Start(t)
	admin := pgtest.Connect(t, server.DSN)
	_, err := admin.Exec(t.Context(), `CREATE ROLE app SUPERUSER LOGIN PASSWORD 'app'`)
	require.NoError(t, err)
	_, err = admin.Exec(t.Context(), `CREATE DATABASE app TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C.UTF-8'`)
	require.NoError(t, err)
	p.plainDSN = "postgres://app:app@" + server.Addr + "/app?sslmode=disable"
	p = p.session()
	p.must(schema)
	return p
}

// session returns the pair as another client sees it.
func (p *pair) session() *pair {
	const options = "&timezone=UTC"
	other := *p
	config, err := pgconn.ParseConfig(clustertest.Without(p.off, p.cluster.DSN(0)) + options)
	require.NoError(p.t, err)
	notices := new([]string)
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { *notices = append(*notices, n.Message) }
	routed, err := pgconn.ConnectConfig(p.t.Context(), config)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = routed.Close(context.Background()) })
	other.routed, other.notices = routed, notices
	other.plain = pgtest.Connect(p.t, p.plainDSN+options).PgConn()
	return &other
}

// must runs a script that has to succeed.
func (p *pair) must(script string) {
	p.t.Helper()
	for _, conn := range []*pgconn.PgConn{p.plain, p.routed} {
		_, err := conn.Exec(p.t.Context(), script).ReadAll()
		require.NoError(p.t, err, script)
	}
}

// move makes a group of some tables, and flips it to a store.
func (p *pair) move(group, tables, store string) {
	p.cluster.Run("group", "create", group, "--owner", "team", "--tables", tables)
	p.cluster.Run("move", group, "--to", store)
	p.cluster.Run("flip", group)
}

// answer is all that a client learns from a statement.
type answer struct {
	Tag, Error    string
	Rows, Columns []string
}

// firstUserOID is where the OIDs begin that differ from one server to the next.
const firstUserOID = 16384

// statement is SQL with its parameters, in text.
type statement struct {
	sql     string
	params  []string
	ordered bool // it fixes the order of its rows
}

func (p *pair) ask(conn *pgconn.PgConn, s statement) (answer, error) {
	var params [][]byte
	for _, param := range s.params {
		params = append(params, []byte(param))
	}
	reader := conn.ExecParams(p.t.Context(), s.sql, params, nil, nil, nil)
	var a answer
	for _, f := range reader.FieldDescriptions() {
		a.Columns = append(a.Columns, fmt.Sprint(f.Name, " ", min(f.DataTypeOID, firstUserOID), " ", f.TypeModifier))
	}
	result := reader.Read()
	if result.Err != nil {
		return answer{Error: sqlstate.Of(result.Err)}, result.Err
	}
	for _, row := range result.Rows {
		var text strings.Builder
		for _, value := range row {
			if value == nil {
				text.WriteString("NULL ")
			} else {
				fmt.Fprintf(&text, "%q ", value)
			}
		}
		a.Rows = append(a.Rows, text.String())
	}
	if a.Tag = result.CommandTag.String(); !s.ordered {
		slices.Sort(a.Rows)
	}
	return a, nil
}

// compare runs a statement on both sides, and reports to t if the answers differ.
func (p *pair) compare(t assert.TestingT, s statement) (want answer, same bool) {
	want, wantErr := p.ask(p.plain, s)
	got, gotErr := p.ask(p.routed, s)
	if same = assert.ObjectsAreEqual(want, got); !same {
		t.Errorf("%s\nparameters: %q\nplain:  %v %.300s\nrouted: %v %.300s",
			s.sql, s.params, wantErr, fmt.Sprint(want), gotErr, fmt.Sprint(got))
	}
	return want, same
}

// same compares statements that have no parameters.
func (p *pair) same(statements ...string) {
	p.t.Helper()
	for _, sql := range statements {
		p.compare(p.t, statement{sql: sql})
	}
}

// modes are the ways to start a transaction, each of which runs joins differently. The first starts none.
var modes = []string{"", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"}
