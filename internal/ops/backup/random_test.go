package backup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/pgbin"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

var firstSeed = flag.Uint64("seed", 1, "the first seed of the random schemas")

const (
	seeds  = 12
	common = `
		CREATE EXTENSION citext;
		CREATE TYPE mood AS ENUM ('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h');
		CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1;
		CREATE FUNCTION unqualified(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice($1); END';
		CREATE FUNCTION untouched() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`
	// These are made in the order of their names, as a restore makes them, because pg_dump lists a policy's roles by OID.
	roles = `CREATE ROLE "$$ it's :x" VALID UNTIL '-infinity'; CREATE ROLE cleave_app; CREATE ROLE reader ROLE "$$ it's :x"`
)

func randomSchema(t *testing.T, seed uint64) (statements []string) {
	text, err := os.ReadFile("testdata/features.sql")
	require.NoError(t, err)
	features, r, schema := strings.Split(string(text), "\n\n")[1:], rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("s", seed)
	tables := []string{schema + ".cleave_t", schema + `."T é"`}
	statements = append(statements, "CREATE SCHEMA "+schema)
	for _, table := range tables {
		statements = append(statements, "CREATE TABLE "+table+" (id int PRIMARY KEY, email citext, mood mood, n int)",
			"INSERT INTO "+table+" VALUES (1, 'Ann@x', 'a', 1), (2, 'bob@x', 'h', 2)")
	}
	for i, feature := range r.Perm(len(features))[:len(features)/2] {
		name := fmt.Sprint([]string{"x", "X ", "ü.", "cleave_"}[r.IntN(4)], i)
		statements = append(statements, strings.NewReplacer("@.", schema+".", " @ ", " "+schema+" ", "$t", tables[r.IntN(2)], "$new", `"`+name+`"`, "$id", name,
			"$role", []string{"cleave_app", `"$$ it's :x"`}[r.IntN(2)]).Replace(features[feature]))
	}
	return statements
}

var (
	cannotMove   = regexp.MustCompile(`BY HASH|MATERIALIZED`)
	restrictLine = regexp.MustCompile(`(?m)^\\(un)?restrict .*$`)
	copyBlock    = regexp.MustCompile(`(?ms)^(COPY [^\n]*stdin;)\n(.*?)^\\\.$`)
)

// contents returns a database's schema, privileges and rows, the rows by table and in no order.
func contents(t *testing.T, dsn string) (schema string, rows []string) {
	bin, err := pgbin.Find("")
	require.NoError(t, err)
	dump, err := exec.Command(filepath.Join(string(bin), "pg_dump"), "--load-via-partition-root", "--dbname", dsn).Output()
	require.NoError(t, err)
	for _, m := range copyBlock.FindAllStringSubmatch(string(dump), -1) {
		for row := range strings.Lines(m[2]) {
			rows = append(rows, m[1]+row)
		}
	}
	rows = append(rows, text(t, pgtest.Connect(t, dsn), `SELECT array_agg(v ORDER BY v) FROM (
		SELECT concat(ev_class::regclass, refobjid::regoperator) FROM pg_depend JOIN pg_rewrite w ON w.oid = objid WHERE refclassid = 'pg_operator'::regclass
		UNION ALL SELECT concat(oid::regclass, query_to_xml(format('SELECT id, count FROM %s ORDER BY 1', oid::regclass), true, false, '')) FROM pg_class WHERE relkind = 'm'
		UNION ALL SELECT concat(rolname, rolvaliduntil, pg_has_role(oid, 'reader', 'MEMBER')) FROM pg_roles WHERE rolname ^@ '$') s (v)`))
	slices.Sort(rows)
	return restrictLine.ReplaceAllString(copyBlock.ReplaceAllString(string(dump), "$1"), ""), rows
}

func TestRandomSchemasAreSeededAndRestoredAsTheyWere(t *testing.T) {
	t.Parallel()
	c, reference := clustertest.Start(t, clustertest.Options{}), pgtest.Start(t, "fsync=off")
	statements := []string{roles, common}
	var moving []string
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		statements = append(statements, randomSchema(t, seed)...)
		if !cannotMove.MatchString(strings.Join(randomSchema(t, seed), "")) {
			moving = append(moving, fmt.Sprint("s", seed, ".*"))
		}
	}
	_, err := pgtest.Connect(t, reference.DSN).Exec(t.Context(), "CREATE ROLE app SUPERUSER")
	require.NoError(t, err)
	for _, dsn := range []string{c.DSN(0), reference.DSN + "&role=app"} {
		conn := pgtest.Connect(t, dsn)
		for _, statement := range statements {
			_, err := conn.Exec(t.Context(), statement)
			require.NoError(t, err, statement)
		}
	}
	c.Run("group", "create", "some", "--owner", "team", "--tables", strings.Join(moving, ","))
	c.Run("move", "some", "--to", "orders")
	c.Run("flip", "some")
	c.Run("reconcile")
	file := filepath.Join(t.TempDir(), "backup.sql")
	c.Run("backup", file)
	restored := restore(t, pgtest.Start(t, "fsync=off"), file)

	wantedSchema, wantedRows := contents(t, reference.DSN)
	schema, rows := contents(t, restored)
	require.Equal(t, wantedSchema, schema)
	require.Equal(t, wantedRows, rows)

	table := fmt.Sprintf("s%d.cleave_t", *firstSeed)
	_, err = pgtest.Connect(t, restored).Exec(t.Context(), fmt.Sprintf("UPDATE %s SET n = 5; GRANT DELETE ON %[1]s TO reader", table))
	require.NoError(t, err)
	schema, rows = contents(t, restored)
	require.NotEqual(t, wantedSchema, schema, "a planted privilege must show")
	require.NotEqual(t, wantedRows, rows, "and so must a planted row")
}
