package seed_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/move/check"
	"cleave/internal/ops/adopt"
	"cleave/internal/store"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// adoptAwkward returns a cluster whose first store is a server with settings of its own, and a LATIN1 database that ICU sorts.
func adoptAwkward(t *testing.T) (c *clustertest.Cluster, server *pgtest.Server, routed, direct *pgx.Conn) {
	server = pgtest.Start(t, "timezone=Europe/Lisbon", "search_path=public, s", "wal_level=logical")
	admin := pgtest.Connect(t, server.DSN)
	exec(t, admin, `CREATE DATABASE shop TEMPLATE template0 ENCODING LATIN1 LOCALE_PROVIDER icu ICU_LOCALE sv`)
	configure(t, server, admin, "datestyle = 'ISO, DMY'\ndepot.region = 'north'\n")
	address := strings.Replace(server.DSN, "/postgres?", "/shop?", 1)
	direct = pgtest.Connect(t, address+"&client_encoding=UTF8")
	schema, err := os.ReadFile("testdata/awkward.sql")
	require.NoError(t, err)
	exec(t, direct, string(schema))
	_, err = direct.Exec(t.Context(), `CREATE UNIQUE INDEX CONCURRENTLY one_code ON "t_städer" (code)`)
	require.ErrorContains(t, err, "23505")

	file := filepath.Join(t.TempDir(), "cluster.yaml")
	_, err = adopt.Init(t.Context(), address, file, config.Layout{Hosts: []string{"127.0.0.1"}, BasePort: 7400, DataDir: "data", Stores: []string{"side"}, Nodes: 1, Routers: 1})
	require.NoError(t, err)
	adopted, err := config.Load(file)
	require.NoError(t, err)
	c = clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "side"}, Edit: func(c *config.Cluster) {
		c.Database, c.Stores[0], c.Stores[1].Text = "shop", config.Store{Name: "shared", External: address}, adopted.Stores[1].Text
	}})
	return c, server, pgtest.Connect(t, strings.Replace(address, server.Addr, c.Config.Routers[0].Addr, 1)+"&client_encoding=UTF8"), direct
}

func configure(t *testing.T, server *pgtest.Server, admin *pgx.Conn, lines string) {
	file := filepath.Join(server.Dir, "data", "postgresql.conf")
	old, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, append(old, lines...), 0o600))
	before := text(t, admin, `SELECT pg_conf_load_time()::text`)
	exec(t, admin, `SELECT pg_reload_conf()`)
	require.Eventually(t, func() bool { return text(t, admin, `SELECT pg_conf_load_time()::text`) != before }, time.Minute, 10*time.Millisecond)
}

func blockers(t *testing.T, c *clustertest.Cluster, group string) (found []string) {
	out, _ := c.Try("check", group, "--to", "side", "--json")
	var report check.Report
	require.NoError(t, json.Unmarshal([]byte(out), &report))
	for _, f := range report.With(check.BlocksMove, check.BlocksFlip) {
		found = append(found, f.Kind+" "+f.Subject)
	}
	return found
}

func TestAnAwkwardDatabaseMovesWithItsMeaning(t *testing.T) {
	t.Parallel()
	c, server, routed, direct := adoptAwkward(t)
	exec(t, routed, `SELECT xmin FROM x_versioned`)
	exec(t, direct, `SELECT pg_create_logical_replication_slot('decoded', 'test_decoding')`)
	c.Run("group", "create", "fit", "--owner", "team", "--tables", "s.t_*,t_*")
	c.Run("group", "create", "unfit", "--owner", "team", "--tables", "x_*")
	require.Eventually(t, func() bool { return len(blockers(t, c, "unfit")) >= 8 }, time.Minute, time.Second)
	require.ElementsMatch(t, []string{
		"a default, trigger or policy of table public.x_outbox", "a default, trigger or policy of table public.x_audited",
		"column public.x_watched.relations", "partition key of public.x_hashed", "view public.x_sources",
		"publication feed", "replication slot decoded", "statement SELECT xmin FROM x_versioned",
	}, blockers(t, c, "unfit"))

	exec(t, direct, `ALTER EVENT TRIGGER remember ENABLE ALWAYS`)
	require.Contains(t, blockers(t, c, "fit"), "event trigger remember")
	exec(t, direct, `ALTER EVENT TRIGGER remember ENABLE`)

	c.Run("move", "fit", "--to", "side")
	_, err := c.Try("flip", "fit")
	require.ErrorContains(t, err, "replication slot decoded")
	exec(t, direct, `SELECT pg_drop_replication_slot('decoded')`)
	c.Run("flip", "fit")
	exec(t, routed, `SET ROLE intern; INSERT INTO s.t_keyed VALUES (1); INSERT INTO s.t_bounded VALUES (2); RESET ROLE`)
	exec(t, routed, `INSERT INTO "t_städer" VALUES (4, 'Åre', 4, 7, '03/04/2031', '2031-07-01 12:00')`)
	exec(t, routed, `INSERT INTO t_unchecked VALUES (99)`)
	for _, command := range []string{"verify fit", "reverse fit", "flip fit", "finish fit --yes", "reconcile"} {
		c.Run(strings.Fields(command)...)
	}

	require.Equal(t, "1", text(t, routed, `SELECT count(DISTINCT (due, sent, region))::text FROM "t_städer" WHERE id IN (1, 4)`))
	require.Equal(t, "public, s", text(t, pgtest.Connect(t, store.NodeURL(c.Config, c.Primary("side").Postgres)), `SHOW search_path`))
	require.Equal(t, "4", text(t, routed, `SELECT id::text FROM "t_städer" ORDER BY tx DESC LIMIT 1`))
	require.Equal(t, "abisko Ystad Åre Örebro", text(t, routed, `SELECT string_agg(name, ' ' ORDER BY name) FROM "t_städer"`))
	require.Equal(t, "0", text(t, routed, `SELECT count(*)::text FROM ddl_history`), "cleave's DDL fires no event trigger")
	for sql, reason := range map[string]string{
		`INSERT INTO "t_städer" VALUES (5, 'Ystad', 2)`: "z_older",
		`REINDEX INDEX one_code`:                        "23505",
		`ALTER PUBLICATION feed ADD TABLE "t_städer"`:   "0A000",
		`CREATE PUBLICATION everything FOR ALL TABLES`:  "0A000",
	} {
		_, err := routed.Exec(t.Context(), sql)
		require.ErrorContains(t, err, reason, sql)
	}
	exec(t, routed, `DROP INDEX one_code; DROP PUBLICATION feed; SET ROLE intern; DROP EXTENSION tablefunc; RESET ROLE`)

	side := pgtest.Connect(t, store.NodeURL(c.Config, c.Primary("side").Postgres))
	exec(t, side, `SET application_name = 'team'; COMMENT ON TABLE t_unchecked IS 'changed in one store'`)
	require.Eventually(t, func() bool { return text(t, side, `SELECT count(*)::text FROM cleave.strays WHERE surveyed`) == "1" }, time.Minute, 50*time.Millisecond)
	require.Empty(t, text(t, direct, `SELECT coalesce(min(drift::text), '') FROM cleave.drifts`), "what differs by design is no drift")

	configure(t, server, direct, "depot.region = 'south'\n")
	require.Eventually(t, func() bool {
		fresh := pgtest.Connect(t, routed.Config().ConnString())
		defer fresh.Close(t.Context())
		return text(t, fresh, `UPDATE "t_städer" SET region = DEFAULT WHERE id = 1 RETURNING region`) == "south"
	}, time.Minute, 250*time.Millisecond)

	exec(t, direct, `SELECT s.spy('this test')`)
	log, err := os.ReadFile(filepath.Join(server.Dir, "log"))
	require.NoError(t, err)
	require.Equal(t, []string{"a superuser ran this test"}, regexp.MustCompile(`a superuser ran .*`).FindAllString(string(log)+c.Dev.LogTail("side-1", 1<<20), -1))
}
