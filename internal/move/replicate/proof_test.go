package replicate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

func (m *move) prove() *Report {
	m.t.Helper()
	m.drain()
	report, err := m.stream.Prove(m.t.Context())
	require.NoError(m.t, err)
	return report
}

// backlog makes changes in the owner and then runs DDL in both stores, while no relay runs.
func (m *move) backlog(changes, ddl string) {
	_ = m.stop()
	m.write(changes)
	for _, p := range []*place{m.owner, m.follower} {
		m.exec(p.app, pastGuards+ddl)
	}
	m.run()
}

func TestACopyIsComparedAgainAfterEachSchemaChangeAndReload(t *testing.T) {
	m := newMove(t, `CREATE TABLE big (id int PRIMARY KEY, pad text); CREATE TABLE small (id int)`,
		`INSERT INTO big SELECT n, repeat('x', 1000) FROM generate_series(1, 2000) n; INSERT INTO small VALUES (1)`)
	m.follow()
	require.ErrorIs(t, m.stream.DrainProved(t.Context()), ErrDoubted)
	require.Equal(t, &Report{Rows: 2001}, m.prove())
	require.Equal(t, &Report{}, m.prove())

	m.write(`TRUNCATE small; INSERT INTO small VALUES (2), (3)`)
	require.Equal(t, &Report{Rows: 2}, m.prove())
	m.write(`TRUNCATE small`)
	require.NoError(t, m.stream.DrainProved(t.Context()), "a small table is compared on the spot")

	m.exec(m.inside(m.follower), `DELETE FROM big WHERE id = 7`)
	m.migrate(`CREATE INDEX ON big (length(pad))`)
	for range 2 {
		require.Equal(t, []Difference{{"public.big", "7", Missing}}, m.prove().Differences)
		require.ErrorIs(t, m.stream.DrainProved(t.Context()), ErrDoubted)
	}
	m.verify(true)
	m.requireSame()
	require.NoError(t, m.stream.DrainProved(t.Context()))

	for _, p := range []*place{m.owner, m.follower} {
		m.exec(m.system(p), `DELETE FROM cleave.captured WHERE relation = 'public.small'::regclass`)
	}
	_, err := m.stream.Prove(t.Context())
	require.ErrorContains(t, err, "left out table public.small")
}

func TestAnIndexThatLacksRowsIsFoundAndRepaired(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY, email text UNIQUE)`, `INSERT INTO t VALUES (1, 'a')`)
	m.follow()
	const upkeep = `UPDATE pg_index SET indisready = NOT indisready WHERE indexrelid = 't_email_key'::regclass`
	m.exec(m.follower.app, upkeep)
	m.write(`INSERT INTO t VALUES (2, 'b')`)
	m.drain()
	m.exec(m.follower.app, upkeep)
	require.Equal(t, []Difference{{"public.t", "public.t_email_key", BrokenIndex}}, m.verify(true).Differences)
	m.requireSame()
}

func TestABacklogCrossesChangesOfItsTypes(t *testing.T) {
	m := newMove(t, `CREATE TABLE items (id int PRIMARY KEY, a text); CREATE TABLE past (was items[], net cidr)`, `INSERT INTO items VALUES (1, 'y')`)
	m.follow()
	for _, ddl := range []string{`ALTER TABLE items DROP a, ADD b text`, `ALTER TABLE items ADD c int`, `ALTER TABLE past ALTER net TYPE inet`} {
		m.backlog(`DELETE FROM past; INSERT INTO past SELECT ARRAY[items], '10.0.0.1/32' FROM items`, ddl)
		m.requireSame()
	}
}

func TestValuesThatPrintLossilyArriveUnchanged(t *testing.T) {
	const rows = `INSERT INTO %s SELECT %d, q::tsquery, x::xml, ARRAY[x::xml] FROM (VALUES (E'<?xml version="1.0"?>\n\n<a/>')) x (x), (VALUES
		('a & (b & c)'), ('(a & b) & c'), ('!!a | (b | !(c <3> (d <-> e)))'), ($$'it''s':*AD & 'a\\b:':B & 'é'$$), ('')) q (q)`
	fill := func(n string) (sql string) {
		for _, table := range []string{"keyed", "keyless"} {
			sql += strings.NewReplacer("%s", table, "%d", n).Replace(rows) + "; "
		}
		return sql
	}
	m := newMove(t, `CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE keyed (n int, q tsquery, x xml, xs xml[], PRIMARY KEY (n, q));
		CREATE TABLE keyless (n positive, q tsquery, x xml, xs xml[])`, fill("1")+fill("2"))
	m.follow()
	m.write(fill("3"), `DELETE FROM keyed WHERE n = 1; DELETE FROM keyless WHERE n = 1`)
	m.requireSame()
	const exact = `SELECT concat(n, tsquerysend(q), x::text, xs::text[]) FROM (TABLE keyed UNION ALL TABLE keyless) t ORDER BY 1`
	require.Equal(t, m.strings(m.inside(m.owner), exact), m.strings(m.inside(m.follower), exact))

	_, err := m.owner.app.Exec(t.Context(), `ALTER TABLE keyed ADD qs tsquery[]`)
	require.ErrorContains(t, err, "whose values a copy could change")
}

func TestGeneratedValuesAreTheOwners(t *testing.T) {
	const columns = `state int, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('public.ours', body)) STORED`
	m := newMove(t, `CREATE TEXT SEARCH CONFIGURATION ours (COPY = english); CREATE TABLE keyed (id int PRIMARY KEY, `+columns+`);
		CREATE TABLE keyless (`+columns+`)`, `INSERT INTO keyed VALUES (1, 0, 'running'); INSERT INTO keyless VALUES (0, 'running')`)
	m.follow()
	m.migrate(`ALTER TEXT SEARCH CONFIGURATION ours ALTER MAPPING FOR asciiword WITH simple`)
	for range 2 {
		m.write(`UPDATE keyed SET state = state + 1; UPDATE keyless SET state = state + 1; INSERT INTO keyless VALUES (0, 'walking')`)
		m.requireSame()
		m.flip()
	}
	require.Equal(t, []string{"'run':1", "'walking':1"}, m.strings(m.owner.app, `SELECT DISTINCT words::text FROM keyless ORDER BY 1`))
}

func TestAFunctionCastsDoubtOnlyOnTablesThatMayCallIt(t *testing.T) {
	const generated = `(id int PRIMARY KEY, body text, words text GENERATED ALWAYS AS (%s) STORED);`
	m := newMove(t, `CREATE FUNCTION inmost(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1';
		CREATE FUNCTION outmost(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.inmost($1)';
		CREATE FUNCTION compiled(text) RETURNS text IMMUTABLE STRICT LANGUAGE internal AS 'md5_text';`+
		fmt.Sprintf(`CREATE TABLE searched`+generated+`CREATE TABLE nested`+generated+`CREATE TABLE hashed`+generated,
			`length(to_tsvector('english', body))`, `outmost(body)`, `compiled(body)`), `SELECT`)
	m.follow()
	owner := m.inside(m.owner)
	for _, step := range []struct{ ddl, doubted string }{
		{`CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`, ``},
		{`CREATE OR REPLACE FUNCTION inmost(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)'`, `nested`},
		{`CREATE OR REPLACE FUNCTION compiled(text) RETURNS text IMMUTABLE STRICT LANGUAGE internal AS 'text_reverse'`, `hashed nested`},
		{`CREATE FUNCTION apart(text, text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.outmost($1)'`, ``},
		{`ALTER FUNCTION apart STRICT`, ``},
		{`CREATE OPERATOR ### (leftarg = text, rightarg = text, function = apart)`, ``},
		{`ALTER FUNCTION apart CALLED ON NULL INPUT`, `nested`},
		{`CREATE FUNCTION inmost(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1'`, `nested`},
		{`ALTER FUNCTION inmost(varchar) RENAME TO spare`, `nested`},
		{`CREATE OR REPLACE FUNCTION inmost(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN EXECUTE ''SELECT''; RETURN $1; END'`, `nested`},
		{`ALTER FUNCTION spare STRICT`, `nested`},
	} {
		m.exec(owner, `DELETE FROM cleave.doubts`)
		m.migrate(step.ddl)
		require.Equal(t, []string{step.doubted}, m.strings(owner, `SELECT concat(string_agg(relname, ' ' ORDER BY relname))
			FROM pg_class WHERE oid IN (SELECT relation FROM cleave.doubts)`), step.ddl)
	}
}

func TestTheRelayTakesEveryRowThatTheOwnerHas(t *testing.T) {
	m := newMove(t, `CREATE DOMAIN email AS text;
		CREATE TABLE t (id int PRIMARY KEY, addresses email[], until timestamptz CHECK (until > now()))`, `INSERT INTO t VALUES (1, '{none}')`)
	m.follow()
	m.backlog(`INSERT INTO t VALUES (2, '{none}', now() + '1 microsecond')`, `SELECT`)
	m.requireSame()
	for _, p := range []*place{m.owner, m.follower} {
		m.exec(p.app, `ALTER DOMAIN email ADD CHECK (VALUE LIKE '%@%') NOT VALID`)
	}
	m.write(`UPDATE t SET id = 3 WHERE id = 1`)
	m.requireSame()
	m.flip()
	for _, row := range []string{`(4, '{none}')`, `(4, NULL, now())`} {
		_, err := m.owner.app.Exec(t.Context(), `INSERT INTO t VALUES `+row)
		require.ErrorContains(t, err, "violates check constraint")
	}
}

func TestAValueThatTheFollowersVersionLacksIsNotMisread(t *testing.T) {
	t.Parallel()
	m := newMoveOn(t, pgtest.StartFrom(t, pgtest.NewerBin(t), serverSettings...).DSN, startServer(t), `CREATE TABLE t (k int PRIMARY KEY, lasts interval)`, `SELECT`)
	m.follow()
	m.write(`INSERT INTO t VALUES (1, 'infinity')`)
	require.ErrorContains(t, m.stream.Drain(t.Context()), "invalid input syntax for type interval")
	m.write(`UPDATE t SET lasts = '100 years'`)
	m.requireSame()
}

func TestNullsOlderThanTheirConstraintArrive(t *testing.T) {
	t.Parallel()
	server := pgtest.StartFrom(t, pgtest.NewerBin(t), serverSettings...).DSN
	m := newMoveOn(t, newDatabase(t, server), newDatabase(t, server), `CREATE TABLE t (code text UNIQUE, n int)`, `INSERT INTO t VALUES (NULL, 1), (NULL, 2), ('a', 3)`)
	m.follow()
	m.backlog(`INSERT INTO t VALUES (NULL, 4)`, `ALTER TABLE t ADD NOT NULL code NOT VALID`)
	m.requireSame()
	m.write(`DELETE FROM t WHERE n = 1; UPDATE t SET code = 'b' WHERE n = 2`)
	m.requireSame()
	m.flip()
	_, err := m.owner.app.Exec(t.Context(), `INSERT INTO t VALUES (NULL, 5)`)
	require.ErrorContains(t, err, "violates not-null constraint")
}

func TestAFlipDoesNotWaitForWhatRewritesNoRow(t *testing.T) {
	m := newMove(t, randomSchema, randomRows)
	m.follow()
	require.EqualValues(t, 20000, m.prove().Rows)
	for _, step := range []struct {
		ddl     string
		doubted []string
		rows    int64
	}{
		{`COMMENT ON TABLE t IS ''; ALTER TABLE t ALTER n SET DEFAULT 1, ADD CHECK (n > 0)`, nil, 0},
		{`CREATE INDEX ON t (n)`, []string{"public.t"}, 0},
		{`ALTER TABLE t ADD more int DEFAULT 1`, []string{"public.t"}, 20000},
	} {
		m.migrate(step.ddl)
		require.Equal(t, &Report{}, m.prove())
		require.NoError(t, m.stream.DrainProved(t.Context()))
		for _, rows := range []int64{step.rows, 0} {
			doubted, _, err := m.stream.Doubted(t.Context())
			require.NoError(t, err)
			require.Equal(t, step.doubted, doubted, step.ddl)
			report, err := m.stream.Recheck(t.Context())
			require.NoError(t, err)
			require.Equal(t, &Report{Rows: rows}, report)
			step.doubted = nil
		}
	}
	m.exec(m.inside(m.follower), `DELETE FROM t WHERE n = 1`)
	m.migrate(`ALTER TABLE t DROP more`)
	report, err := m.stream.Recheck(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, report.Differing)
	require.ErrorIs(t, m.stream.DrainProved(t.Context()), ErrDoubted)
}

func TestACastFromTextChangesNoValue(t *testing.T) {
	const fill = `INSERT INTO keyed VALUES ('sad', %[1]d), ('glad', %[1]d); INSERT INTO keyless VALUES ('sad', %[1]d), ('glad', %[1]d), (NULL, %[1]d)`
	m := newMove(t, `CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE FUNCTION cheer(text) RETURNS mood IMMUTABLE RETURN 'glad'::mood;
		CREATE CAST (text AS mood) WITH FUNCTION cheer AS ASSIGNMENT; CREATE TABLE keyed (m mood, n int, PRIMARY KEY (m, n)); CREATE TABLE keyless (LIKE keyed);
		ALTER TABLE keyless ALTER m DROP NOT NULL`, fmt.Sprintf(fill, 1))
	m.follow()
	m.write(fmt.Sprintf(fill, 2), `DELETE FROM keyed WHERE (m, n) = ('sad', 1); DELETE FROM keyless WHERE (m, n) = ('sad', 1)`)
	m.requireSame()
}
