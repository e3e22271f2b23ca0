// Package upgrade_test upgrades clusters that earlier releases wrote.
package upgrade_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

const schema = `
	CREATE TABLE customers (id int PRIMARY KEY, spent int NOT NULL DEFAULT 0);
	CREATE TABLE orders (id serial PRIMARY KEY, customer int NOT NULL REFERENCES customers ON DELETE CASCADE, at timestamptz DEFAULT now());
	CREATE TABLE notes (order_id int, body text);
	CREATE TABLE invoices (order_id int PRIMARY KEY REFERENCES orders ON DELETE CASCADE, amount int NOT NULL);
	CREATE VIEW billed AS SELECT customer, amount FROM orders JOIN invoices ON order_id = id;
	INSERT INTO customers SELECT generate_series(1, 9)`

// buy writes in every group.
func buy(ctx context.Context, conn *pgx.Conn, customer int) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		var id int
		err := tx.QueryRow(ctx, `INSERT INTO orders (customer) VALUES ($1) RETURNING id`, customer).Scan(&id)
		for _, sql := range []string{`INSERT INTO notes VALUES (%[1]d, 'for %[2]d')`, `INSERT INTO invoices VALUES (%[1]d, %[2]d)`,
			`UPDATE customers SET spent = spent + %[2]d WHERE id = %[2]d RETURNING %[1]d`} {
			if err == nil {
				_, err = tx.Exec(ctx, fmt.Sprintf(sql, id, customer))
			}
		}
		return err
	})
}

// requireBuyers checks every table against the customers who have bought, once each.
func requireBuyers(t *testing.T, conn *pgx.Conn, buyers ...int) {
	t.Helper()
	for _, sql := range []string{
		`SELECT spent FROM customers WHERE spent > 0`, `SELECT customer FROM orders`, `SELECT substr(body, 5)::int FROM notes`,
		`SELECT amount FROM invoices`, `SELECT amount FROM billed WHERE amount = customer`,
	} {
		rows, _ := conn.Query(t.Context(), sql)
		found, err := pgx.CollectRows(rows, pgx.RowTo[int])
		require.NoError(t, err, sql)
		require.ElementsMatch(t, buyers, found, sql)
	}
}

// beginMoves leaves orders reversible and billing following.
func beginMoves(t *testing.T, c *clustertest.Cluster) {
	conn := c.Connect(0)
	_, err := conn.Exec(t.Context(), schema)
	require.NoError(t, err)
	require.NoError(t, buy(t.Context(), conn, 1))
	c.Run("group", "create", "orders", "--owner", "team", "--tables", "orders,notes")
	c.Run("group", "create", "billing", "--owner", "team", "--tables", "invoices")
	c.Run("move", "orders", "--to", "orders")
	c.Run("flip", "orders")
	c.Run("move", "billing", "--to", "billing")
	require.NoError(t, buy(t.Context(), conn, 2))
}

func awaitLog(t *testing.T, c *clustertest.Cluster, name, text string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(c.Dev.LogTail(name, 1000), text) }, clustertest.Timeout, 50*time.Millisecond,
		"%s did not log %q", name, text)
}

func count(t *testing.T, c *clustertest.Cluster, sql string) (sum int) {
	for _, s := range c.Config.Stores {
		var n int
		require.NoError(t, pgtest.Connect(t, c.StoreDSN(s.Name)).QueryRow(t.Context(), sql).Scan(&n))
		sum += n
	}
	return sum
}

var oid = regexp.MustCompile(`(_|')[0-9]{5,}`)

// ownObjects lists what cleave has made in a store, with the application's OIDs blanked.
func ownObjects(t *testing.T, c *clustertest.Cluster, store string) (all []string) {
	for name, definition := range pgtest.OwnObjects(t, pgtest.Connect(t, c.StoreDSN(store))) {
		if !strings.HasPrefix(name, "statistics spent_") { // a mover is about to drop it
			all = append(all, oid.ReplaceAllString(name+": "+definition, "${1}OID"))
		}
	}
	return all
}

func without(all, others []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { return slices.Contains(others, s) })
}

func TestReleasedClusterIsUpgradedInMidMove(t *testing.T) {
	options := clustertest.Options{Stores: []string{"shared", "orders", "billing"}, Routers: 3}
	fresh := clustertest.Start(t, options)
	beginMoves(t, fresh)
	wanted := map[string][]string{}
	for _, store := range options.Stores {
		wanted[store] = ownObjects(t, fresh, store)
	}
	require.NoError(t, fresh.Dev.Down())

	for format, release := range map[int]string{
		1: clustertest.ReleaseOfFormat1, 2: clustertest.ReleaseOfFormat2, 3: clustertest.ReleaseOfFormat3, 4: clustertest.ReleaseOfFormat4,
		5: clustertest.ReleaseOfFormat5, 6: clustertest.ReleaseOfFormat6, 7: clustertest.ReleaseOfFormat7, 8: clustertest.ReleaseOfFormat8,
		9: clustertest.ReleaseOfFormat9, 10: clustertest.ReleaseOfFormat10,
	} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			upgradeInMidMove(t, format, clustertest.BuildRelease(t, release), options, wanted)
		})
	}
	t.Run(clustertest.ReleaseOfFormat11, func(t *testing.T) {
		t.Parallel()
		upgradeBesideOldRouters(t, clustertest.BuildRelease(t, clustertest.ReleaseOfFormat11), options, wanted)
	})
}

func assertObjects(t *testing.T, c *clustertest.Cluster, wanted map[string][]string) {
	for store := range wanted {
		found := ownObjects(t, c, store)
		assert.Empty(t, without(wanted[store], found), "missing in store %s", store)
		// Early releases gave a key's stand-in to every store, and not only to those of its move.
		assert.Empty(t, without(found, slices.Concat(slices.Collect(maps.Values(wanted))...)), "left over in store %s", store)
	}
}

// upgradeBesideOldRouters is upgradeInMidMove for the format that this one still serves. test/e2e does it under load.
func upgradeBesideOldRouters(t *testing.T, release func() string, options clustertest.Options, wanted map[string][]string) {
	ctx := t.Context()
	c := clustertest.StartWith(t, release(), options.Stores, options.Routers)
	beginMoves(t, c)
	await := func(sql string, sum int) {
		require.Eventually(t, func() bool { return count(t, c, sql) == sum }, clustertest.Timeout, time.Second, sql)
	}

	t.Log("a decided transaction is left in doubt, with no old coordinator")
	for _, name := range c.Dev.Names(config.RoleCoordinator) {
		c.Kill(name)
	}
	c.Kill("router-3")
	trap, conn := c.Arm("commit/decided", clustertest.Kill), c.Connect(0)
	require.Error(t, buy(ctx, conn, 3))
	trap.Wait()

	t.Log("a new coordinator upgrades the stores, and the old router goes on")
	c.Dev.Binary = clustertest.Binary(t)
	old := c.Connect(1)
	require.NoError(t, c.Dev.Start("coordinator-1"))
	await(`SELECT count(to_regclass('cleave.upgrade'))`, 3)
	await(`SELECT count(*) FROM cleave.upgrade WHERE admitted`, 3)
	require.NoError(t, buy(ctx, old, 4))
	requireBuyers(t, old, 1, 2, 3, 4)

	t.Log("once it has been silent, the upgrade ends, and it is refused")
	c.Pause("router-2")
	for _, name := range c.Dev.Names(config.RoleMover) {
		c.Kill(name)
	}
	await(`SELECT count(*) FROM cleave.upgrade`, 0)
	assertObjects(t, c, wanted)
	c.Resume("router-2")
	require.Error(t, buy(ctx, old, 5))

	c.Kill("router-2")
	c.Heal()
	require.Eventually(t, func() bool { _, err := c.Try("status", "--check"); return err == nil }, clustertest.Timeout, 250*time.Millisecond)
	for _, command := range []string{"flip billing", "reverse orders", "finish billing"} {
		c.Run(strings.Fields(command)...)
	}
	requireBuyers(t, c.Connect(1), 1, 2, 3, 4)
}

// upgradeInMidMove expects each store to end up with the wanted objects, which are those of a fresh cluster.
func upgradeInMidMove(t *testing.T, format int, release func() string, options clustertest.Options, wanted map[string][]string) {
	ctx := t.Context()
	c := clustertest.StartWith(t, release(), options.Stores, options.Routers)
	beginMoves(t, c)

	t.Log("some nodes and control members roll, and new processes wait for the old")
	c.Dev.Binary = clustertest.Binary(t)
	for _, name := range []string{"control-1", "shared-1", "orders-1"} {
		c.Stop(name)
		require.NoError(t, c.Dev.Start(name))
	}
	for _, store := range options.Stores {
		c.Primary(store)
	}
	c.Restart("router-3")
	awaitLog(t, c, "router-3", "an older cleave still runs as")
	status, err := c.Try("status", "--check")
	require.Error(t, err)
	require.Contains(t, status, fmt.Sprint("has format ", format))
	_, err = c.Try("group", "list")
	require.ErrorContains(t, err, fmt.Sprint("has format ", format))
	require.NoError(t, buy(ctx, c.Connect(0), 3))
	requireBuyers(t, c.Connect(1), 1, 2, 3)
	require.Equal(t, 3*format, count(t, c, `SELECT format FROM cleave.meta`))
	c.Kill("router-3")

	t.Log("two transactions are left in doubt, one of them decided")
	for _, name := range c.Dev.Names(config.RoleCoordinator) {
		c.Kill(name)
	}
	told := make(chan error, 2)
	for _, router := range []int{1, 0} { // the decided one comes last, or the other's reads would finish its commit
		trap, conn := c.Arm([]string{"commit/decided", "commit/prepared"}[router], clustertest.Pause), c.Connect(router)
		go func() { told <- buy(ctx, conn, 4+router) }()
		trap.Wait()
	}
	c.Kill("router-1")
	require.Error(t, <-told)
	require.Equal(t, 2, count(t, c, `SELECT count(*) FROM pg_prepared_xacts`))

	t.Log("a coordinator upgrades the stores, and the old processes that are left refuse them")
	require.NoError(t, c.Dev.Start("coordinator-1"))
	require.Eventually(t, func() bool { return count(t, c, `SELECT format FROM cleave.meta`) == 3*store.Format }, clustertest.Timeout, time.Second)
	require.Zero(t, count(t, c, `SELECT count(*) FROM pg_prepared_xacts`))
	c.Resume("router-2")
	require.Error(t, <-told)
	_, err = pgx.Connect(ctx, c.DSN(1))
	require.ErrorContains(t, err, fmt.Sprint("this cleave reads format ", format))
	require.Zero(t, count(t, c, `SELECT count(*) FROM cleave.leases WHERE router ^@ 'router-2'`))
	assertObjects(t, c, wanted)

	t.Log("the release's placeholders have the new guards")
	for _, read := range [][2]string{
		{"shared", `COPY public.orders TO STDOUT`}, {"shared", `SELECT last_value FROM public.orders_id_seq`},
		{"billing", `COPY public.invoices TO STDOUT`}, {"orders", `COPY public.customers TO STDOUT`},
	} {
		direct := pgtest.Connect(t, c.StoreDSN(read[0]))
		_, err = direct.PgConn().CopyTo(ctx, io.Discard, read[1])
		require.Equal(t, "CL001", sqlstate.Of(err), read)
		require.NoError(t, direct.Close(ctx)) // it would block a flip
	}

	t.Log("both moves go on")
	for _, name := range append(c.Dev.Names(config.RoleMover), "router-2") {
		c.Kill(name)
	}
	c.Heal()
	conn := c.Connect(1)
	buyers := []int{1, 2, 3, 4}
	for _, command := range [][]string{{"verify", "orders"}, {"flip", "billing"}, {"reverse", "orders"}, {"flip", "orders"}, {"finish", "billing"}} {
		requireBuyers(t, conn, buyers...)
		require.Equal(t, "23503", sqlstate.Of(buy(ctx, conn, 99)))
		buyers = append(buyers, len(buyers)+1)
		require.NoError(t, buy(ctx, conn, len(buyers)))
		c.Run(command...)
	}
	for _, name := range []string{"control-2", "control-3", "billing-1"} {
		c.Stop(name)
		c.Heal()
	}
	c.Run("finish", "orders")
	require.Zero(t, count(t, c, `SELECT count(*) FROM cleave.meta WHERE first AND stamp = 'upgraded'`), "the roll is trusted")
	_, err = conn.Exec(ctx, `DELETE FROM customers WHERE id = 1; DELETE FROM notes WHERE body = 'for 1'`)
	require.NoError(t, err)
	requireBuyers(t, conn, buyers[1:]...)
	c.Run("status", "--check-members")
	requireBuiltInsRestored(t, c)
}

// requireBuiltInsRestored compares the built-in functions, as removal would leave them, with those of a server that cleave has never seen.
func requireBuiltInsRestored(t *testing.T, c *clustertest.Cluster) {
	const builtIns = `SELECT array_agg(concat(to_jsonb(p) - 'proacl', ARRAY(SELECT aclexplode(proacl)))) -- the two servers' first users have other names
		FROM pg_proc p WHERE pronamespace IN ('pg_catalog'::regnamespace, 'pg_toast'::regnamespace)`
	var wanted, found []string
	require.NoError(t, pgtest.Connect(t, pgtest.Start(t).DSN).QueryRow(t.Context(), builtIns).Scan(&wanted))
	conn := pgtest.Connect(t, c.StoreDSN("orders"))
	_, err := conn.Exec(t.Context(), `BEGIN; SET LOCAL cleave.relay = on; SELECT cleave.release_built_ins(); SELECT pg_cancel_backend(0)`)
	require.NoError(t, err)
	require.NoError(t, conn.QueryRow(t.Context(), builtIns).Scan(&found))
	assert.Empty(t, without(wanted, found), "not restored")
	assert.Empty(t, without(found, wanted), "left over")
}

func TestASchemaThatAReleaseSeededWronglyIsAProblem(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWith(t, clustertest.BuildRelease(t, clustertest.ReleaseOfFormat2)(), []string{"shared", "orders"}, 1)
	const view = `CREATE OR REPLACE VIEW twins AS SELECT a.id FROM users a JOIN users b USING (email)`
	_, err := c.Connect(0).Exec(t.Context(), `CREATE EXTENSION citext; CREATE TABLE users (id int PRIMARY KEY, email citext);
		INSERT INTO users VALUES (1, 'a'), (2, 'A');`+view)
	require.NoError(t, err)
	c.Run("group", "create", "users", "--owner", "team", "--tables", "users")
	c.Run("move", "users", "--to", "orders")
	require.NoError(t, c.Dev.Down())
	c.Dev.Binary = clustertest.Binary(t)
	c.Heal()

	require.Eventually(t, func() bool {
		status, err := c.Try("status", "--check")
		return err != nil && strings.Contains(status, "query of public.twins differs between stores shared and orders")
	}, clustertest.Timeout, 250*time.Millisecond)
	_, err = c.Try("flip", "users")
	require.ErrorContains(t, err, "public.twins")

	conn := c.Connect(0)
	_, err = conn.Exec(t.Context(), view)
	require.NoError(t, err)
	for _, command := range []string{"reconcile", "flip users", "status --check"} {
		c.Run(strings.Fields(command)...)
	}
	var twins int
	require.NoError(t, conn.QueryRow(t.Context(), `SELECT count(*) FROM twins`).Scan(&twins))
	require.Equal(t, 4, twins)
}

func TestDamageOfAReleaseIsFoundOrMended(t *testing.T) {
	for format, release := range map[int]string{2: clustertest.ReleaseOfFormat2, 3: clustertest.ReleaseOfFormat3} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c := clustertest.StartWith(t, clustertest.BuildRelease(t, release)(), []string{"shared", "orders"}, 1)
			run := func(conn *pgx.Conn, sql string) {
				_, err := conn.Exec(t.Context(), sql)
				require.NoError(t, err, sql)
			}
			run(c.Connect(0), `CREATE TABLE tenants (id int PRIMARY KEY); INSERT INTO tenants VALUES (1), (2);
				CREATE FUNCTION add_tenant() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
					INSERT INTO tenants VALUES (3);
					CREATE TABLE log (at timestamptz DEFAULT now(), day date DEFAULT current_date CHECK (day <= current_date));
					CREATE VIEW today AS SELECT at FROM log WHERE day = current_date;
				END $$`)
			for _, command := range []string{"group create tenants --owner team --tables tenants", "move tenants --to orders", "flip tenants"} {
				c.Run(strings.Fields(command)...)
			}
			run(c.Connect(0), `SELECT add_tenant()`)
			c.Run("verify", "tenants")
			clocks := func() (n int) {
				require.NoError(t, pgtest.Connect(t, c.StoreDSN("shared")).QueryRow(t.Context(), `SELECT count(*) FROM pg_depend
					JOIN pg_proc f ON (refclassid, refobjid) = (f.tableoid, f.oid) WHERE pronamespace = 'cleave'::regnamespace
					AND pg_describe_object(classid, objid, 0) ~ '\m(log|today)$'`).Scan(&n))
				return n
			}
			require.Equal(t, format == 2, clocks() > 0)
			// The copy loses a row unseen, as it could by several bugs.
			run(pgtest.Connect(t, c.StoreDSN("shared")), `SET cleave.relay = on; SET session_replication_role = replica; DELETE FROM tenants WHERE id = 1`)
			require.NoError(t, c.Dev.Down())
			c.Dev.Binary = clustertest.Binary(t)
			c.Heal()

			require.Eventually(t, func() bool {
				status, err := c.Try("status", "--check")
				return err != nil && regexp.MustCompile(`tenants.*differ|differ.*tenants`).MatchString(status)
			}, clustertest.Timeout, 250*time.Millisecond)
			_, err := c.Try("reverse", "tenants")
			require.ErrorContains(t, err, "differ")
			require.Zero(t, clocks())
			require.Equal(t, 4, count(t, c, `SELECT count(*) FROM pg_attrdef WHERE adrelid = 'public.log'::regclass`))
		})
	}
}

// A table with no key has whole rows in the outbox, and later formats print these two types in another way.
func TestABacklogThatAReleasePrintedStillApplies(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWith(t, clustertest.BuildRelease(t, clustertest.ReleaseOfFormat2)(), []string{"shared", "orders"}, 1)
	conn := c.Connect(0)
	_, err := conn.Exec(t.Context(), `CREATE TABLE searches (n int, q tsquery); INSERT INTO searches VALUES (1, 'a & b'), (2, 'a & b');
		CREATE TABLE pages (n int, body xml); INSERT INTO pages SELECT n, '<?xml version="1.0"?><a/>' FROM searches`)
	require.NoError(t, err)
	for _, command := range []string{"group create g --owner team --tables searches,pages", "move g --to orders", "flip g", "pause g"} {
		c.Run(strings.Fields(command)...)
	}
	require.Eventually(t, func() bool { status, _ := c.Try("status"); return strings.Contains(status, "paused") }, clustertest.Timeout, 100*time.Millisecond)
	_, err = conn.Exec(t.Context(), `DELETE FROM searches WHERE n = 1; DELETE FROM pages WHERE n = 1`)
	require.NoError(t, err)
	require.NoError(t, c.Dev.Down())
	c.Dev.Binary = clustertest.Binary(t)
	c.Heal()

	c.Run("resume", "g")
	c.Run("reverse", "g")
	var left []int
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), `SELECT ARRAY(SELECT n FROM searches UNION ALL SELECT n FROM pages)`).Scan(&left))
	require.Equal(t, []int{2, 2}, left)
}
