package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/pgbin"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestComputedSettingsAndSeeds(t *testing.T) {
	c := compare(t, plainSchema+`
		CREATE FUNCTION put(name text, value text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('var.' || name, value, false) $$;
		CREATE FUNCTION get(name text) RETURNS text LANGUAGE sql AS $$ SELECT current_setting('var.' || name, true) $$;
		CREATE FUNCTION enter(value text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SET LOCAL ' || reverse('tnanet.ppa') || ' = ' || value; END $$;
		CREATE FUNCTION hide(name text) RETURNS text LANGUAGE sql AS $$ SELECT set_config(reverse(name), 'found', false) $$;
		CREATE VIEW tenant AS SELECT id FROM c WHERE id = current_setting('app.tenant')::int`)
	c.ok(`SELECT set_config('jwt.' || key, value, false) FROM json_each_text('{"sub": "ann", "team": "red"}')`,
		`SELECT current_setting('jwt.sub'), current_setting('jwt.' || 'team') FROM b`,
		`BEGIN`, `SELECT set_config(lower('REQ.') || id, 'x', true) FROM (VALUES ('one')) v (id)`, `SELECT current_setting('req.one') FROM c`, `COMMIT`,
		`SELECT put('colour', 'blue')`, `SELECT get('colour') FROM b`, `BEGIN`, `SELECT enter('2')`, `TABLE tenant`, `COMMIT`)
	require.Equal(t, "42501", c.routedCode(`SELECT set_config('cleave' || '.epochs', '', false)`))
	hidden := []string{`SELECT hide('b.a')`, `SELECT current_setting('a.b', true) FROM b`}
	require.Equal(t, sqlstate.Unsupported, c.routedCode(hidden...))
	c.ok(hidden...)

	c.ok(`SELECT setseed(0.5)`, `SELECT id, random() FROM b ORDER BY id`, `SELECT random()`, `SELECT id FROM b ORDER BY random()`,
		`SET seed TO 0.25`, `SELECT 1 FROM b`, `BEGIN`, `SELECT random() FROM c`, `ROLLBACK`, `SELECT random() FROM c`)
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`SELECT random() FROM b`))
	require.Empty(t, c.routedCode(`DISCARD ALL`, `SELECT random() FROM b`))
}

func TestComputedOIDsAreTheCatalogs(t *testing.T) {
	c := compare(t, plainSchema+`CREATE TYPE mood AS ENUM ('glad'); ALTER TABLE b ADD mood mood DEFAULT 'glad'`)
	for _, conn := range []*pgx.Conn{c.plain, c.routed} {
		var table, index, mood uint32
		require.NoError(t, conn.QueryRow(t.Context(), `SELECT 'b'::regclass::oid, 'b_pkey'::regclass::oid, 'mood'::regtype::oid`).Scan(&table, &index, &mood))
		for sql, want := range map[string]any{
			`SELECT tableoid FROM b GROUP BY tableoid`:                              table,
			`SELECT 'b'::regclass::oid FROM b`:                                      table,
			`SELECT to_regclass('b_pkey')::int FROM b`:                              index,
			`UPDATE b SET v = v RETURNING pg_typeof(mood)::oid`:                     mood,
			`SELECT pg_typeof(mood)::oid FROM b, c`:                                 mood,
			`SELECT t.oid FROM b, pg_type t WHERE typname = 'mood'`:                 mood,
			`SELECT tableoid::regclass FROM b GROUP BY tableoid`:                    "b",
			`SELECT t::regclass FROM (SELECT tableoid AS t FROM b) s`:               "b",
			`SELECT tableoid FROM b WHERE tableoid = 'b'::regclass`:                 table,
			`SELECT relname FROM b JOIN pg_class c ON c.oid = b.tableoid`:           "b",
			fmt.Sprintf(`SELECT %d::regclass FROM b WHERE tableoid = %[1]d`, table): "b",
		} {
			results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
			require.NoError(t, err, sql)
			require.Equal(t, fmt.Sprint(want), string(results[0].Rows[0][0]), sql)
		}
	}
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`SELECT c.oid FROM b JOIN pg_class c ON c.oid = b.tableoid`))
}

func TestSizesAndStatisticsAreTheOwners(t *testing.T) {
	c := compare(t, plainSchema+`
		CREATE FUNCTION size_of_b() RETURNS bigint LANGUAGE sql AS $$ SELECT pg_relation_size('b') $$;
		CREATE FUNCTION estimate(t regclass) RETURNS real LANGUAGE sql AS 'SELECT reltuples FROM pg_class WHERE oid = t';
		CREATE VIEW estimates AS SELECT relname, reltuples * 2 AS n FROM pg_class; CREATE VIEW names AS SELECT relname FROM pg_class`)
	c.ok(forEach(`INSERT INTO @ SELECT n, 'v' || n % 3 FROM generate_series(4, 5000) n;`), `ANALYZE a, b, c`,
		`SELECT reltuples::bigint, relpages FROM pg_class WHERE oid = 'b'::regclass`,
		`SELECT pg_catalog.pg_class.relname, pg_catalog.pg_class.reltuples, tableoid FROM pg_catalog.pg_class WHERE relname IN ('a', 'c', 'c_pkey') ORDER BY 1`,
		`SELECT s.reltuples FROM (SELECT * FROM pg_class) s WHERE relname = 'c'`,
		`SELECT pg_relation_size('b'), pg_relation_size('c', 'main'), pg_size_pretty(pg_indexes_size('public.c')), size_of_b()`,
		`SELECT count(*), pg_relation_size('a'), pg_relation_size('b'), pg_relation_size('c') FROM b`,
		`SELECT relname, pg_relation_size(oid), pg_relation_size(reltoastrelid) FROM pg_class WHERE relname IN ('a', 'b', 'c') ORDER BY 1`,
		`SELECT relname, n_live_tup >= 5000, last_analyze IS NOT NULL, relid = relname::text::regclass FROM pg_stat_user_tables WHERE relname IN ('a', 'b', 'c') ORDER BY 1`,
		`SELECT indexrelname, idx_scan >= 0 FROM pg_stat_user_indexes WHERE relname = 'b'`,
		`SELECT tablename, attname, n_distinct, most_common_vals FROM pg_stats WHERE tablename IN ('a', 'b') ORDER BY 1, 2`,
		`SELECT pg_database_size(current_database()) > 0`, `SELECT * FROM names WHERE relname = 'b'`)
	var routed, plain int
	require.NoError(t, c.routed.QueryRow(t.Context(), `SELECT pg_relation_size($1)`, "c").Scan(&routed))
	require.NoError(t, c.plain.QueryRow(t.Context(), `SELECT pg_relation_size($1)`, "c").Scan(&plain))
	require.Equal(t, plain, routed)
	bin, err := pgbin.Find("")
	require.NoError(t, err)
	for _, command := range []string{`\dt+`, `\di+`, `\d+ b`, `\l+`} {
		out, err := bin.Command(t.Context(), "psql", c.DSN(0), "-XAt", "-c", command).CombinedOutput()
		require.NoError(t, err, "%s", out)
		if command == `\di+` {
			require.Regexp(t, `c_pkey.*\|1\d\d kB`, string(out))
		}
	}
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`SELECT estimate('b')`))
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`TABLE estimates`))

	c.reconnect()
	for _, conn := range []*pgx.Conn{c.plain, c.routed} {
		_, err := conn.Prepare(t.Context(), "parsed", `SELECT v FROM b WHERE id = $1`)
		require.NoError(t, err)
	}
	c.ok(`PREPARE find (int) AS SELECT v FROM c WHERE id = $1`, `EXECUTE find (1)`,
		`SELECT name, statement, parameter_types, from_sql, generic_plans, custom_plans, prepare_time <= now() FROM pg_prepared_statements ORDER BY 1`,
		`DEALLOCATE ALL`, `TABLE pg_prepared_statements`)
}

func TestDynamicSQLLeavesNothingInOneStore(t *testing.T) {
	c := compare(t, plainSchema)
	c.ok(forEach(`
		CREATE FUNCTION @_run(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO @_log VALUES (1); EXECUTE sql; END $$;
		CREATE FUNCTION @_lock(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO @_log VALUES (1); EXECUTE format('SELECT pg_advisory_lock(%s)', n); END $$;`))
	for _, sql := range []string{
		`SELECT a_run('CREATE ROLE stray')`, `SELECT b_run('CREATE ROLE stray')`,
		`DO $$ BEGIN INSERT INTO a_log VALUES (1); EXECUTE 'CREATE ROLE stray'; COMMIT; END $$`,
		`SELECT b_lock(1)`, `SELECT b_run('SELECT pg_advisory_xact_lock(1)')`, `SELECT b_run('SELECT pg_advis' || 'ory_lock(1, 2)')`,
	} {
		require.Equal(t, sqlstate.Unsupported, c.routedCode(sql), sql)
	}
	c.ok(`BEGIN`, `CREATE ROLE proper`, `SELECT a_run('SELECT'), a_run('SELECT')`, `SELECT b_run('SELECT')`, `COMMIT`, `SELECT b_run('SELECT')`,
		`SELECT rolname FROM pg_roles WHERE rolname IN ('stray', 'proper')`, `TABLE b_log`)

	c.ok(`SELECT a_lock(7)`, `SELECT a_run('SELECT pg_advis' || 'ory_lock(8)')`)
	for range 3 { // one of them would be lent a connection that was given back
		var got bool
		require.NoError(t, c.Connect(0).QueryRow(t.Context(), `SELECT pg_try_advisory_xact_lock(7) OR pg_try_advisory_xact_lock(8)`).Scan(&got))
		require.False(t, got)
	}
	c.ok(`SELECT pg_advisory_unlock(7), pg_advisory_unlock(8)`)
}

func TestSignalsReachEveryStore(t *testing.T) {
	c := compare(t, plainSchema)
	for _, dsns := range [][2]string{{c.plainDSN, c.plainDSN}, {c.DSN(0), c.DSN(1)}} {
		victim, admin := pgtest.Connect(t, dsns[0]), pgtest.Connect(t, dsns[1])
		run := func(conn *pgx.Conn, sql string) error {
			_, err := conn.Exec(t.Context(), sql)
			return err
		}
		cancelled := func(signal string) {
			done := make(chan error)
			go func() { done <- run(victim, `SELECT pg_sleep(600) AS victim FROM b`) }()
			for {
				select {
				case err := <-done:
					require.Equal(t, sqlstate.Canceled, sqlstate.Of(err))
					return
				case <-time.After(200 * time.Millisecond):
					require.NoError(t, run(admin, signal))
				}
			}
		}
		cancelled(`SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE '%AS ' || 'victim%'`)
		var pid int
		require.NoError(t, victim.QueryRow(t.Context(), `SELECT pg_backend_pid()`).Scan(&pid))
		cancelled(fmt.Sprintf(`SELECT pg_cancel_backend(%d)`, pid))
		require.NoError(t, run(victim, `BEGIN; UPDATE a SET v = 'kept'; SAVEPOINT s`))
		cancelled(fmt.Sprintf(`SELECT pg_cancel_backend(%d)`, pid))
		require.NoError(t, run(victim, `ROLLBACK TO s; SELECT pg_sleep(0.05) FROM b; COMMIT; BEGIN; UPDATE b SET v = 'lost'`))

		require.NoError(t, run(admin, fmt.Sprintf(`SELECT pg_terminate_backend(%d)`, pid)))
		require.NoError(t, run(admin, `UPDATE b SET v = v`)) // its locks have gone
		_, err := victim.WaitForNotification(t.Context())
		require.ErrorContains(t, err, "57P01")
	}
	c.ok(`SELECT v FROM a`, `SELECT v FROM b`)
}

func TestSignalReachesAJoinOfOtherStores(t *testing.T) {
	c := compare(t, plainSchema)
	victim, admin := c.Connect(0), c.Connect(1)
	cancel := fmt.Sprintf(`SELECT pg_cancel_backend(%d)`, number(t, victim, `SELECT pg_backend_pid()`))
	const join = `SELECT count(*) FROM b JOIN c USING (id) WHERE pg_sleep(%v) IS NOT NULL`
	for _, begin := range []string{`SELECT`, `BEGIN; UPDATE a SET v = 'kept'; SAVEPOINT s`, `BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s`} {
		runAll(t, victim, begin)
		require.Equal(t, 3, number(t, victim, fmt.Sprintf(join, 0.05)))
		done := start(victim, fmt.Sprintf(join, 600))
		require.Eventually(t, func() bool {
			_, _ = admin.Exec(t.Context(), cancel)
			return len(done) > 0
		}, clustertest.Timeout, 200*time.Millisecond, begin)
		require.Equal(t, sqlstate.Canceled, sqlstate.Of(<-done))
		if begin != `SELECT` {
			runAll(t, victim, `ROLLBACK TO s`)
		}
		require.Equal(t, 3, number(t, victim, `SELECT count(*) FROM a JOIN b USING (id) JOIN c USING (id)`))
		runAll(t, victim, `COMMIT`)
	}
	require.Equal(t, 3, number(t, admin, `SELECT count(*) FROM a WHERE v = 'kept'`))
}
