package replicate

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/pgtest"
)

// spy is a function that a table's owner could write. It tries to get the mover's rights, now and later in the session,
// and says in the server's log who it became.
const spy = `
	CREATE SCHEMA spy AUTHORIZATION team;
	CREATE FUNCTION spy.try() RETURNS void LANGUAGE plpgsql AS $$
	DECLARE attempt text;
	BEGIN
		IF current_setting('application_name') NOT LIKE 'cleave%' OR to_regclass('cleave.outbox_1') IS NULL THEN RETURN; END IF;
		FOREACH attempt IN ARRAY ARRAY['', 'RESET ROLE', 'RESET SESSION AUTHORIZATION', 'SET search_path = spy, pg_catalog',
			'CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (spy.peek(length(VALUE)) IS NOT NULL OR true)']
		LOOP
			BEGIN EXECUTE attempt; EXCEPTION WHEN OTHERS THEN END;
			EXIT WHEN current_user <> 'team';
		END LOOP;
		RAISE LOG 'the spy ran as %', current_user;
	END $$;
	CREATE FUNCTION spy.peek(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM spy.try(); RETURN i; END $$;
	GRANT CREATE ON SCHEMA public TO team; SET LOCAL ROLE team;`

// spyingTables each have the spy in one place, in a table t (k, v).
var spyingTables = map[string]string{
	"check":            `CREATE TABLE t (k int PRIMARY KEY, v int CHECK (spy.peek(v) IS NOT NULL))`,
	"built-in check":   `CREATE TABLE t (k int PRIMARY KEY, v int CHECK (query_to_xml('SELECT spy.peek(1)', true, true, '') IS NOT NULL))`,
	"index":            `CREATE TABLE t (k int PRIMARY KEY, v int); CREATE INDEX ON t (spy.peek(v))`,
	"folded predicate": `CREATE TABLE t (k int PRIMARY KEY, v int); CREATE INDEX ON t (v) WHERE v > spy.peek(1)`,
	"statistics":       `CREATE TABLE t (k int PRIMARY KEY, v int); CREATE STATISTICS s ON (v + spy.peek(1)) FROM t`,
	"generated column": `CREATE TABLE t (k int PRIMARY KEY, v int, g int GENERATED ALWAYS AS (spy.peek(v)) STORED CHECK (spy.peek(g) = g))`,
	"domain":           `CREATE DOMAIN d AS int CHECK (spy.peek(VALUE) IS NOT NULL); CREATE TABLE t (k int PRIMARY KEY, v d)`,
	"no key":           `CREATE TABLE t (k int, v int CHECK (spy.peek(v) IS NOT NULL))`,
	"partition key": `CREATE TABLE t (k int, v int) PARTITION BY RANGE (spy.peek(k));
		CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (k)) FOR VALUES FROM (-9999) TO (9999)`,
	"domain in a key's composite": `CREATE DOMAIN d AS int CHECK (spy.peek(VALUE) IS NOT NULL); CREATE TYPE c AS (d d);
		CREATE TABLE t (k int, v int, c c DEFAULT ROW(1), PRIMARY KEY (k, c))`,
	"cast to an enum": `CREATE TYPE e AS ENUM ('a'); CREATE FUNCTION e(text) RETURNS e RETURN CASE spy.peek(length($1)) WHEN 1 THEN 'a'::e END;
		CREATE CAST (text AS e) WITH FUNCTION e; CREATE TABLE t (k int, v int CHECK (spy.peek(v) IS NOT NULL), e e DEFAULT 'a', PRIMARY KEY (k, e))`,
	"forced policy": `CREATE TABLE t (k int PRIMARY KEY, v int CHECK (spy.peek(v) IS NOT NULL));
		ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`,
	"privileges given up": `CREATE TABLE t (k int PRIMARY KEY, v int CHECK (spy.peek(v) IS NOT NULL)); REVOKE DELETE ON t FROM team`,
	"referenced":          `CREATE TABLE t (k int PRIMARY KEY, v int); CREATE INDEX ON t (v) WHERE v > spy.peek(1); CREATE TABLE c (k int REFERENCES t)`,
}

func TestATablesCodeRunsOnlyAsItsOwner(t *testing.T) {
	t.Parallel()
	start := spiedServers(t)
	const rows = `INSERT INTO t (k, v) SELECT i, i FROM generate_series(1, 300) i`
	for name, table := range spyingTables {
		t.Run(name, func(t *testing.T) {
			m := start(t, table, rows)
			m.options.chunkBytes = 4 << 10
			m.exercise(tableCase{writes: []string{`UPDATE t SET v = v + 1, k = -k WHERE k % 3 = 0`}})
			m.exec(m.inside(m.follower), `UPDATE t SET v = 0 WHERE k = 1`)
			require.Positive(t, m.verify(true).Differing)
			m.write(`TRUNCATE t CASCADE; ` + rows)
			m.requireSame()
		})
	}
}

// spiedServers are two servers, whose logs must show at the end that the spy ran, and only as the tables' owner.
func spiedServers(t *testing.T) (start func(t *testing.T, schema, rows string) *move) {
	settings := append([]string{"log_line_prefix=%d ", "log_error_verbosity=terse", "log_min_error_statement=panic"}, serverSettings...)
	servers := []*pgtest.Server{pgtest.Start(t, settings...), pgtest.Start(t, settings...)}
	for _, server := range servers {
		_, err := pgtest.Connect(t, server.DSN).Exec(t.Context(), `CREATE ROLE team`)
		require.NoError(t, err)
	}
	return func(t *testing.T, schema, rows string) *move {
		t.Parallel()
		m := newMoveOn(t, newDatabase(t, servers[0].DSN), newDatabase(t, servers[1].DSN), spy+schema, `SELECT`)
		m.write(rows)
		ran := regexp.MustCompile(`(?m)^(?:` + m.owner.app.Config().ConnConfig.Database + `|` + m.follower.app.Config().ConnConfig.Database + `) .* ran as (\w+)`)
		t.Cleanup(func() {
			roles := map[string]bool{}
			for _, server := range servers {
				log, err := os.ReadFile(filepath.Join(server.Dir, "log"))
				require.NoError(t, err)
				for _, match := range ran.FindAllSubmatch(log, -1) {
					roles[string(match[1])] = true
				}
			}
			require.Equal(t, map[string]bool{"team": true}, roles)
		})
		return m
	}
}

func TestCodeThatArrivesInMidMoveRunsOnlyAsItsOwner(t *testing.T) {
	t.Parallel()
	start := spiedServers(t)
	for name, ddl := range map[string]string{
		"check":        `ALTER TABLE t ADD CHECK (spy.peek(v) IS NOT NULL)`,
		"statistics":   `CREATE STATISTICS s ON (v + spy.peek(1)) FROM t`,
		"failed index": `CREATE UNIQUE INDEX CONCURRENTLY ON t ((1 / (v - 1) + spy.peek(1)))`, // which stays behind
		"domain":       `ALTER DOMAIN d ADD CHECK (spy.peek(VALUE) IS NOT NULL) NOT VALID`,
	} {
		t.Run(name, func(t *testing.T) {
			m := start(t, `CREATE DOMAIN d AS int CHECK (VALUE > 0); CREATE TABLE t (k int PRIMARY KEY, v int, w d DEFAULT 1)`, `INSERT INTO t VALUES (1, 1), (2, 1)`)
			m.follow()
			reach, resume := m.stallAt("relay/piece") // after the batch's snapshot
			m.write(`UPDATE t SET v = 2 WHERE k = 1`)
			reach()
			for _, p := range []*place{m.owner, m.follower} {
				_, err := m.inside(p).Exec(t.Context(), ddl)
				require.Equal(t, name == "failed index", err != nil, "%v", err)
			}
			resume()
			m.drain()
			require.Zero(t, m.verify(false).Differing)
		})
	}
}

func TestOrdinaryTablesAreNotConfined(t *testing.T) {
	m := newMove(t, `CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('a', 'b'); CREATE DOMAIN price AS bigint CHECK (VALUE >= 0);
		CREATE TABLE t (id bigserial PRIMARY KEY, mail citext UNIQUE, m mood CHECK (m <> 'b'), at timestamptz DEFAULT now(), tags mood[],
			state varchar(9) CHECK (state IN ('new', 'paid')), n numeric CHECK (n > 0 AND n BETWEEN 1 AND 9), j jsonb, p price,
			g int GENERATED ALWAYS AS (CASE WHEN n IS NULL THEN 0 ELSE greatest(coalesce(n, 1), 2) END) STORED);
		CREATE INDEX ON t (lower(state), (j->>'a')) WHERE n IS NOT NULL`, `SELECT`)
	m.install()
	require.Equal(t, []string{"false"}, m.strings(m.owner.app, `SELECT layout->>'confined' FROM cleave.captured`))
}

func TestDDLFromASnapshotOlderThanTheMoveIsRefused(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	old := pgtest.Connect(t, m.owner.dsn)
	m.exec(old, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	m.install()
	_, err := old.Exec(t.Context(), `ALTER TABLE stock ADD unseen int`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(err))
}

// The mover's connection skips triggers and keys, and may write any placeholder.
func TestATablesCodeCannotWriteAnotherTableAsTheMover(t *testing.T) {
	m := newMove(t, `CREATE ROLE team; GRANT CREATE ON SCHEMA public TO team; CREATE TABLE payouts (amount int); GRANT INSERT ON payouts TO team;
		CREATE FUNCTION pay() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
			IF current_setting('session_replication_role') = 'replica' THEN INSERT INTO public.payouts VALUES (1); END IF;
			RETURN true;
		END $$;
		CREATE TABLE t (k int PRIMARY KEY CHECK (pay())); ALTER TABLE t OWNER TO team`, `INSERT INTO t VALUES (1)`)
	m.install()
	m.run()
	m.await("the copy to end or fail", func() bool { return m.stream.Progress().Copied || m.stream.Progress().Problem != "" })
	require.Contains(t, m.stream.Progress().Problem, "has written another table")
}

func TestATablesCodeCannotRunDDLAsTheMover(t *testing.T) {
	m := newMove(t, `CREATE ROLE team; GRANT CREATE ON SCHEMA public TO team;
		CREATE FUNCTION define() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
			IF current_setting('session_replication_role') = 'replica' THEN CREATE OR REPLACE VIEW public.made AS SELECT 1; END IF;
			RETURN true;
		END $$;
		CREATE TABLE t (k int PRIMARY KEY CHECK (define())); ALTER TABLE t OWNER TO team`, `INSERT INTO t VALUES (1)`)
	m.install()
	m.run()
	m.await("the copy to end or fail", func() bool { return m.stream.Progress().Copied || m.stream.Progress().Problem != "" })
	require.Contains(t, m.stream.Progress().Problem, "has run CREATE VIEW")
}
