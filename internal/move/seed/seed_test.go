package seed_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/move/seed"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

const schema = `
	CREATE ROLE team;
	CREATE ROLE "Shop App" LOGIN PASSWORD 'secret' IN ROLE team, pg_monitor VALID UNTIL '2999-01-01' CONNECTION LIMIT 50;
	ALTER ROLE "Shop App" SET search_path = "Sales", public;
	ALTER ROLE "Shop App" IN DATABASE postgres SET work_mem = '7MB';
	ALTER DATABASE postgres SET app.motto = 'it''s';
	REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC;
	CREATE EXTENSION citext;
	CREATE SCHEMA "Sales" AUTHORIZATION team;
	CREATE TYPE mood AS ENUM ('new', 'paid');
	CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
	CREATE TABLE "Sales"."Zoë" (
		id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, gone int, email citext UNIQUE, mood mood, price cents,
		twice bigint GENERATED ALWAYS AS (price * 2) STORED) WITH (fillfactor = 70);
	ALTER TABLE "Sales"."Zoë" DROP gone, ENABLE ROW LEVEL SECURITY, OWNER TO team;
	COMMENT ON TABLE "Sales"."Zoë" IS E'a line that looks like psql:\n\\restrict nothing';
	CREATE POLICY paid ON "Sales"."Zoë" TO team USING (mood IN ('paid', 'new'));
	CREATE TABLE events (id int REFERENCES "Sales"."Zoë", day date, kind varchar(9) CHECK (kind IN ('a', 'b'))) PARTITION BY RANGE (day);
	CREATE TABLE events_2027 PARTITION OF events FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');
	CREATE INDEX ON events (day) WHERE kind IN ('a', 'b');
	CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
	CREATE TRIGGER stamp BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION stamp();
	CREATE TRIGGER cleave_own BEFORE INSERT ON events EXECUTE FUNCTION stamp();
	CREATE VIEW days AS SELECT day FROM events WHERE kind IN ('a', 'b');
	CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM events;
	GRANT SELECT ON days TO PUBLIC;
	INSERT INTO "Sales"."Zoë" (price) VALUES (1)`

func start(t *testing.T) (c *config.Cluster, stores *store.Set, first, second *pgx.Conn) {
	t.Parallel()
	c = pgtest.Cluster(t, "shared", "orders")
	stores, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(stores.Close)
	first, second = pgtest.Connect(t, c.Stores[0].External), pgtest.Connect(t, c.Stores[1].External)
	exec(t, first, schema)
	return c, stores, first, second
}

func exec(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	require.NoError(t, err)
}

func text(t *testing.T, conn *pgx.Conn, sql string) (s string) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&s))
	return s
}

func reconcile(t *testing.T, stores *store.Set) error {
	return seed.Reconcile(t.Context(), stores, func(context.Context) error { return nil })
}

func TestASeededStoreHasTheRolesAndASealedSchema(t *testing.T) {
	c, stores, first, second := start(t)
	for range 2 {
		require.NoError(t, seed.Store(t.Context(), c, stores, stores.All()[1]))
	}
	require.NoError(t, reconcile(t, stores))
	for _, same := range []string{
		`SELECT to_jsonb(r) - 'oid' FROM pg_authid r WHERE rolname = 'Shop App'`,
		`SELECT obj_description(oid) || reloptions::text FROM pg_class WHERE relname = 'Zoë'`,
	} {
		require.Equal(t, text(t, first, same), text(t, second, same))
	}
	require.Equal(t, "1", text(t, second, `SELECT count(*)::text FROM pg_trigger WHERE tgname = 'cleave_own'`), "its function is the application's")

	app := pgtest.Connect(t, strings.Replace(c.Stores[1].External, pgtest.User+":"+pgtest.Password, "Shop%20App:secret", 1))
	require.Equal(t, `"Sales", public|7MB|it's|t|f`, text(t, app, `SELECT concat_ws('|', current_setting('search_path'),
		current_setting('work_mem'), current_setting('app.motto'), pg_has_role('pg_monitor', 'USAGE'), has_database_privilege('postgres', 'TEMP'))`))
	for _, sql := range []string{`TABLE "Zoë"`, `TABLE days`, `INSERT INTO "Zoë" DEFAULT VALUES`} {
		_, err := app.Exec(t.Context(), sql)
		require.Equal(t, sqlstate.StaleEpoch, sqlstate.Of(err), sql)
	}
}

func TestEachKindOfDriftIsNamed(t *testing.T) {
	c, stores, first, second := start(t)
	require.NoError(t, seed.Store(t.Context(), c, stores, stores.All()[1]))
	for ddl, finding := range map[string]string{
		`ALTER TABLE events ALTER kind SET DEFAULT 'a'`:           "column public.events.kind differs",
		`ALTER TABLE events ADD CHECK (id > 0)`:                   "constraint events_id_check on public.events is in store shared but not",
		`ALTER TYPE mood ADD VALUE 'lost'`:                        "enum public.mood differs",
		`CREATE COLLATION bytes (locale = 'C')`:                   "collation public.bytes",
		`CREATE TEXT SEARCH CONFIGURATION ours (COPY = english)`:  "text search configuration public.ours",
		`CREATE TEXT SEARCH DICTIONARY plain (TEMPLATE = simple)`: "text search dictionary public.plain",
		`GRANT INSERT ON events TO team`:                          "relation public.events differs",
		`ALTER TABLE events DISABLE TRIGGER stamp`:                "trigger stamp on public.events differs",
		`ALTER POLICY paid ON "Sales"."Zoë" USING (true)`:         "policy paid",
		`ALTER DOMAIN cents SET DEFAULT 1`:                        "domain public.cents differs",
		`GRANT SELECT (day) ON events TO team`:                    "column public.events.day differs",
		`ALTER FUNCTION stamp STRICT`:                             "function public.stamp() differs",
		`ALTER VIEW days SET (security_barrier)`:                  "relation public.days differs",
		`ALTER DEFAULT PRIVILEGES GRANT USAGE ON TYPES TO team`:   "default privileges of",
		`CREATE RULE r AS ON DELETE TO events DO INSTEAD NOTHING`: "rule r on public.events",
		`CREATE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1`: "function public.one()",
	} {
		exec(t, first, ddl)
		require.ErrorContains(t, seed.CheckDrift(t.Context(), stores, 1, stores.First(), stores.All()[1]), "reached only store shared")
		require.ErrorContains(t, reconcile(t, stores), finding)
		exec(t, second, ddl)
		require.NoError(t, reconcile(t, stores))
		require.NoError(t, seed.CheckDrift(t.Context(), stores, 1, stores.First(), stores.All()[1]))
	}
}

func TestReconcileNamesEveryStoreThatDiffers(t *testing.T) {
	c := pgtest.Cluster(t, "shared", "orders", "billing")
	stores, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(stores.Close)
	for _, s := range stores.All()[1:] {
		require.NoError(t, seed.Store(t.Context(), c, stores, s))
	}
	for i := range 12 {
		exec(t, pgtest.Connect(t, c.Stores[0].External), fmt.Sprintf(`CREATE TABLE stray_%d ()`, i))
	}
	err = reconcile(t, stores)
	for _, name := range []string{"orders", "billing"} {
		require.ErrorContains(t, err, "stray_0 is in store shared but not in store "+name)
		require.ErrorContains(t, err, "and 2 more for store "+name)
	}
}

func TestSeedingWaitsForARoutersDDL(t *testing.T) {
	c, stores, first, second := start(t)
	exec(t, first, `BEGIN; SELECT pg_advisory_xact_lock_shared(hashtextextended('cleave ddl', 0)); CREATE TABLE late ()`)
	seeded := make(chan error)
	go func() { seeded <- seed.Store(t.Context(), c, stores, stores.All()[1]) }()
	require.Eventually(t, func() bool {
		return text(t, first, `SELECT count(*)::text FROM pg_locks WHERE locktype = 'advisory' AND NOT granted`) != "0"
	}, time.Minute, 5*time.Millisecond)
	exec(t, first, `COMMIT`)
	require.NoError(t, <-seeded)
	require.Equal(t, "late", text(t, second, `SELECT 'late'::regclass::text`))
}

func TestAFirstStoreThatStartsEmptyDropsNoRole(t *testing.T) {
	c, stores, first, second := start(t)
	exec(t, first, `CREATE ROLE leaver; CREATE ROLE stayer`)
	require.NoError(t, seed.Store(t.Context(), c, stores, stores.All()[1]))
	for _, change := range []string{`SELECT`, `DROP ROLE leaver`, `DROP ROLE stayer; DELETE FROM cleave.roll`} {
		exec(t, first, change)
		require.NoError(t, seed.Roles(t.Context(), stores, stores.All()[1]))
	}
	require.Equal(t, "stayer", text(t, second, `SELECT concat(to_regrole('leaver'), to_regrole('stayer'))`))
}

func TestSeedingGivesWayToARoutersDDL(t *testing.T) {
	c, stores, first, second := start(t)
	require.NoError(t, seed.Roles(t.Context(), stores, stores.All()[1]))
	exec(t, second, `BEGIN; SELECT FROM cleave.meta FOR UPDATE`) // which holds the seeding up after its dump
	seeded := make(chan error)
	go func() { seeded <- seed.Store(t.Context(), c, stores, stores.All()[1]) }()
	require.Eventually(t, func() bool {
		return text(t, second, `SELECT count(*)::text FROM pg_locks WHERE NOT granted`) != "0"
	}, time.Minute, 5*time.Millisecond)
	exec(t, first, `SET lock_timeout = '1min'; SELECT pg_advisory_xact_lock_shared(hashtextextended('cleave ddl', 0)); CREATE TABLE late ()`)
	exec(t, second, `COMMIT`)
	require.NoError(t, <-seeded)
	require.Equal(t, "late", text(t, second, `SELECT 'late'::regclass::text`))
}

func TestDirectDDLBeforeTheSplitIsNotStrayWhileRoutersAreKeptOut(t *testing.T) {
	_, stores, first, _ := start(t)
	require.NoError(t, seed.WithoutDDL(t.Context(), stores, func(ctx context.Context, _ *store.Grant) error { // as by a backup
		_, err := first.Exec(ctx, `CREATE TABLE meanwhile ()`)
		return err
	}))
	require.Equal(t, "0", text(t, first, `SELECT count(*)::text FROM cleave.strays`))
}

func TestStoresThatWaitTogetherAreAllSeededButAnUnfitOne(t *testing.T) {
	c := pgtest.Cluster(t, "shared", "orders", "billing", "occupied")
	stores, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(stores.Close)
	exec(t, pgtest.Connect(t, c.Stores[0].External), `CREATE TABLE wanted ()`)
	exec(t, pgtest.Connect(t, c.Stores[3].External), `CREATE TABLE squatter ()`)
	errs := make([]error, len(c.Stores))
	var seeding sync.WaitGroup
	for _, s := range stores.All()[1:] {
		seeding.Go(func() { errs[s.Index] = seed.Store(t.Context(), c, stores, s) })
	}
	seeding.Wait()
	for i := 1; i < 3; i++ {
		require.NoError(t, errs[i])
		require.Equal(t, "wanted", text(t, pgtest.Connect(t, c.Stores[i].External), `SELECT 'wanted'::regclass::text`))
	}
	require.ErrorContains(t, errs[3], "squatter")
}

func TestWhatTheFirstStoreHasTakenBackIsTakenBack(t *testing.T) {
	c, stores, first, second := start(t)
	exec(t, first, `GRANT SET ON PARAMETER session_replication_role TO team`)
	require.NoError(t, seed.Store(t.Context(), c, stores, stores.All()[1]))
	exec(t, second, `ALTER DATABASE postgres SET work_mem = '9MB'`)
	exec(t, first, `REVOKE pg_monitor FROM "Shop App"; ALTER ROLE "Shop App" RESET search_path; ALTER DATABASE postgres RESET app.motto`)
	require.NoError(t, seed.Roles(t.Context(), stores, stores.All()[1]))
	require.Equal(t, "f|t|work_mem=7MB work_mem=9MB", text(t, second, `SELECT concat_ws('|', pg_has_role('Shop App', 'pg_monitor', 'MEMBER'),
		has_parameter_privilege('team', 'session_replication_role', 'SET'), string_agg(s, ' ' ORDER BY s)) FROM pg_db_role_setting, unnest(setconfig) s`))
}
