package group_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/store"
	"cleave/internal/store/group"
	"cleave/internal/testkit/pgtest"
)

func start(t *testing.T) *store.Set {
	t.Parallel()
	c := pgtest.Cluster(t, "shared")
	stores, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(stores.Close)
	_, err = pgtest.Connect(t, c.Stores[0].External).Exec(t.Context(), `
		CREATE SCHEMA sales;
		CREATE SEQUENCE tickets;
		CREATE SEQUENCE everyones;
		CREATE TABLE orders (id serial, ticket int DEFAULT nextval('tickets'), n int DEFAULT nextval('everyones'));
		CREATE TABLE order_log (day int) PARTITION BY RANGE (day);
		CREATE TABLE order_log_1 PARTITION OF order_log DEFAULT;
		CREATE TABLE sales."Odd, Name" (id int GENERATED ALWAYS AS IDENTITY);
		CREATE TABLE heir () INHERITS (sales."Odd, Name");
		CREATE TABLE members (n int DEFAULT nextval('everyones'));
		CREATE VIEW recent AS TABLE orders`)
	require.NoError(t, err)
	return stores
}

func one(name string, tables ...string) []group.Declaration {
	return []group.Declaration{{Name: name, Owner: "team", Tables: tables}}
}

func TestAGroupTakesItsHeirsAndSequences(t *testing.T) {
	stores := start(t)
	for range 2 {
		groups, err := group.Declare(t.Context(), stores, one("orders", "order*", `SALES."Odd, Name"`), group.Mode{})
		require.NoError(t, err)
		require.Equal(t, []group.Group{{
			ID: 1, Name: "orders", Owner: "team",
			Tables:    []string{"public.heir", "public.order_log", "public.orders", `sales."Odd, Name"`},
			Sequences: []string{"public.orders_id_seq", "public.tickets", `sales."Odd, Name_id_seq"`},
		}}, groups)
		place, err := group.Locate(t.Context(), stores, groups[0])
		require.NoError(t, err)
		require.Equal(t, store.Authority{Group: 1, Epoch: 1, State: store.Owner}, place.Authority)
	}
}

func TestBadDeclarationsChangeNothing(t *testing.T) {
	stores := start(t)
	before, err := group.Declare(t.Context(), stores, one("orders", "orders"), group.Mode{})
	require.NoError(t, err)
	for reason, declarations := range map[string][]group.Declaration{
		"nope matches no table":           one("a", "members", "nope"),
		"recent matches no table":         one("a", "recent"),
		"cleave.members matches no table": one("a", "cleave.members"),
		"name the parent":                 one("a", "order_log_1"),
		"both group orders and group a":   one("a", "o*"),
		"--replace":                       one("orders", "members"),
		"cannot name a group":             one("a/b", "members"),
		"at least one table":              one("a"),
		"declared twice":                  append(one("a", "members"), one("a", "order_log")...),
	} {
		_, err := group.Declare(t.Context(), stores, declarations, group.Mode{})
		require.ErrorContains(t, err, reason)
	}
	db, err := stores.First().Pool(t.Context())
	require.NoError(t, err)
	after, err := group.List(t.Context(), db)
	require.NoError(t, err)
	require.Equal(t, before, after)
}

func TestAFileCanPassATableBetweenGroupsAtRest(t *testing.T) {
	stores := start(t)
	_, err := group.Declare(t.Context(), stores, one("orders", "orders", "order_log"), group.Mode{})
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "groups.yaml")
	require.NoError(t, os.WriteFile(file, []byte(`version: 1
groups:
  - {name: logs, owner: data, tables: ["*_log"]}
  - {name: orders, owner: checkout, tables: [orders]}
`), 0o600))
	declarations, err := group.ReadFile(file)
	require.NoError(t, err)
	planned, err := group.Declare(t.Context(), stores, declarations, group.Mode{Redefine: true, DryRun: true})
	require.NoError(t, err)
	_, err = group.Get(t.Context(), stores, "logs")
	require.ErrorIs(t, err, group.ErrNotFound)
	groups, err := group.Declare(t.Context(), stores, declarations, group.Mode{Redefine: true})
	require.NoError(t, err)
	require.Equal(t, planned, groups)
	require.Equal(t, []string{"public.order_log"}, groups[0].Tables)
	require.Equal(t, []string{"public.orders"}, groups[1].Tables)

	db, err := stores.First().Pool(t.Context())
	require.NoError(t, err)
	_, err = db.Exec(t.Context(), `UPDATE cleave.authority SET peer = 'elsewhere'`)
	require.NoError(t, err)
	_, err = group.Declare(t.Context(), stores, one("orders", "members"), group.Mode{Redefine: true})
	require.ErrorContains(t, err, "not moving")
}

func TestOnlyTheOwningRoleChangesAGroupsSchema(t *testing.T) {
	stores := start(t)
	g, err := stores.First().Await(t.Context())
	require.NoError(t, err)
	_, err = pgtest.InPublic(t, g.Pool).Exec(t.Context(), `CREATE ROLE app; CREATE ROLE checkout; GRANT CREATE ON SCHEMA public TO app;
		CREATE ROLE insider LOGIN PASSWORD 'p' IN ROLE app, checkout; CREATE ROLE outsider LOGIN PASSWORD 'p' IN ROLE app;
		ALTER TABLE orders OWNER TO app; ALTER TABLE members OWNER TO app; CREATE INDEX by_ticket ON orders (ticket)`)
	require.NoError(t, err)
	groups, err := group.Declare(t.Context(), stores,
		[]group.Declaration{{Name: "orders", Owner: "team", Role: "checkout", Tables: []string{"orders", "everyones"}}}, group.Mode{})
	require.NoError(t, err)
	require.Contains(t, groups[0].Sequences, "public.everyones")
	as := func(user, sql string) error {
		_, err := pgtest.Connect(t, "postgres://"+user+":p@"+g.Addr+"/"+pgtest.Database).Exec(t.Context(), sql)
		return err
	}
	for _, ddl := range []string{`ALTER TABLE orders ADD x int`, `CREATE INDEX ON orders (id)`, `DROP INDEX by_ticket`, `DROP TABLE orders CASCADE`} {
		require.ErrorContains(t, as("outsider", ddl), "only members of role checkout", ddl)
		require.NoError(t, as("outsider", `ALTER TABLE members SET (fillfactor = 90)`))
		require.NoError(t, as("insider", ddl))
	}
}
