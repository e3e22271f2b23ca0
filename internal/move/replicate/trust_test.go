package replicate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/pgtest"
)

// The follower's trigger stands for any mistake of the relay's. Its function is passed off as cleave's, which capture allows.
func TestAMistakeOfTheRelayStopsTheFlip(t *testing.T) {
	t.Parallel()
	owner, follower := startServer(t), startServer(t)
	for name, c := range map[string]struct {
		constraints, mistake string
		rows                 int
	}{
		"a changed value":      {"PRIMARY KEY", "NEW.v := 0; RETURN NEW", 1},
		"a lost row":           {"PRIMARY KEY", "RETURN NULL", 1},
		"in place":             {"PRIMARY KEY", "NEW.v := 0; RETURN NEW", 1000},
		"confined":             {"PRIMARY KEY CHECK (v::text <> '')", "NEW.v := 0; RETURN NEW", 1},
		"with no key":          {"", "NEW.v := 0; RETURN NEW", 1},
		"confined with no key": {"CHECK (v::text <> '')", "RETURN NULL", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMoveOn(t, newDatabase(t, owner), newDatabase(t, follower), `CREATE TABLE t (id int `+c.constraints+`, v int)`,
				`INSERT INTO t SELECT generate_series(1, 1000), 1`)
			m.follow()
			m.exec(m.follower.app, `CREATE FUNCTION cleave.err() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN `+c.mistake+`; END $$;
				CREATE TRIGGER err BEFORE INSERT OR UPDATE ON t FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION cleave.err();
				ALTER TABLE t ENABLE ALWAYS TRIGGER err`)
			require.Zero(t, m.prove().Differing)
			require.True(t, m.isProved())
			m.write(fmt.Sprint(`UPDATE t SET v = 2 WHERE id <= `, c.rows))
			require.ErrorIs(t, m.stream.DrainProved(t.Context()), ErrDoubted)
			require.False(t, m.isProved())
			m.exec(m.follower.app, `DROP TRIGGER err ON t`)
			require.NotZero(t, m.verify(true).Differing)
			m.requireSame()
		})
	}
}

func TestAStoreTakesNoIndexOverThatIsNotKeptUp(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY)`, `INSERT INTO t VALUES (1)`)
	m.follow()
	require.Zero(t, m.prove().Differing)
	const suspend = `SELECT cleave.suspend_indexes('public.t'::regclass)`
	m.exec(m.system(m.follower), suspend)
	require.False(t, m.isProved())
	require.Equal(t, []Difference{{"public.t", "public.t_pkey", BrokenIndex}}, m.prove().Differences)
	m.verify(true)
	m.requireSame()

	m.exec(m.system(m.owner), suspend)
	_, err := m.stream.Prove(t.Context())
	require.ErrorContains(t, err, "has left index public.t_pkey unbuilt")
}

func TestALoadDoesNotEndPastDDLThatSuspendsAnIndex(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY)`, `INSERT INTO t SELECT generate_series(1, 1000)`)
	migration := m.inside(m.follower)
	reach, resume := m.stallAt("backfill/analyzed")
	m.install()
	m.run()
	reach()
	m.exec(migration, `BEGIN; ALTER TABLE t CLUSTER ON t_pkey`)
	resume()
	m.await("the hand-over", func() bool {
		return m.strings(m.system(m.follower), `SELECT (EXISTS (SELECT FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted)
			OR NOT EXISTS (SELECT FROM cleave.loads))::text`)[0] == "true"
	})
	m.exec(migration, `COMMIT`)
	m.requireSame()
}

func TestDDLWhoseSnapshotHidesALoadIsRunAgain(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY, code varchar(9) UNIQUE)`, `INSERT INTO t VALUES (0, '0')`)
	m.follow()
	migration := pgtest.Connect(t, m.follower.dsn)
	m.exec(migration, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	reach, resume := m.stallAt("backfill/rows-copied")
	m.write(`TRUNCATE t; INSERT INTO t SELECT n, n FROM generate_series(1, 20000) n`)
	reach()
	_, err := migration.Exec(t.Context(), pastGuards+`CREATE UNIQUE INDEX ON t (code, id)`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(err), err)
	m.exec(migration, `ROLLBACK`)
	resume()
	m.requireSame()
}

func TestOnlyGeneratedValuesThatMayGoBySettingsAreCarried(t *testing.T) {
	const table = `CREATE TABLE %s (id int PRIMARY KEY, j jsonb, f float8, g text GENERATED ALWAYS AS (%s) STORED);`
	m := newMove(t, fmt.Sprintf(table+table+table+table, "searched", `length(to_tsvector('english', j))`, "parsed", `(j ->> 'n')::int + id`,
		"printed", `f::text`, "divided", `sqrt(id)::text`), `SELECT`)
	m.install()
	require.Equal(t, []string{"public.divided", "public.printed"}, m.strings(m.system(m.owner), `SELECT layout ->> 'name' FROM cleave.captured WHERE layout -> 'carried' = 'true' ORDER BY 1`))
}

func TestAValueThatWouldChangeStopsTheRelay(t *testing.T) {
	const lossy = `'(-($.a + 10)).abs() * 2'`
	m := newMove(t, `CREATE TABLE keyed (id int PRIMARY KEY, path jsonpath); CREATE TABLE keyless (path jsonpath)`, `SELECT`)
	m.follow()
	_, err := m.owner.app.Exec(t.Context(), `INSERT INTO keyless VALUES (`+lossy+`)`)
	require.Equal(t, sqlstate.Unsupported, sqlstate.Of(err), err)
	m.write(`INSERT INTO keyed VALUES (1, ` + lossy + `)`)
	require.ErrorContains(t, m.stream.Drain(t.Context()), "a value of type jsonpath would change")
	m.write(`UPDATE keyed SET path = '$.a'`)
	m.requireSame()
}
