package replicate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

// tableCase is a schema, its rows, and writes that can be run any number of times.
type tableCase struct {
	schema, rows string
	writes       []string
}

// oddSession changes every setting that decides how a value is printed.
const oddSession = `SET LOCAL DateStyle = 'SQL, DMY'; SET LOCAL TimeZone = 'Asia/Kolkata'; SET LOCAL IntervalStyle = sql_standard;
	SET LOCAL extra_float_digits = -10; SET LOCAL bytea_output = escape; `

func keyedBy(kind, value string) tableCase {
	return tableCase{
		`CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('a', 'b c', 'd''e'); CREATE DOMAIN feeling AS mood;
			CREATE TYPE pair AS (a int, b text);
			CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
			CREATE TABLE one (k ` + kind + ` PRIMARY KEY, i int);
			CREATE TABLE two (i int, n int, k ` + kind + `, PRIMARY KEY (k, n))`,
		`INSERT INTO one SELECT ` + value + `, i FROM generate_series(1, 3000) i ON CONFLICT DO NOTHING;
			INSERT INTO two SELECT i, i, ` + value + ` FROM generate_series(1, 3000) i`,
		[]string{
			oddSession + `DELETE FROM one WHERE i % 3 = 0; UPDATE two SET n = n + 10000 WHERE i % 2 = 0`,
			oddSession + `INSERT INTO one SELECT ` + value + `, i FROM generate_series(1, 3000, 2) i ON CONFLICT DO NOTHING`,
			oddSession + `UPDATE one SET i = i + 1; DELETE FROM two WHERE n % 11 = 0`,
		},
	}
}

// everyType has a column for each type, in a table with a key and in one without. The rows take each awkward value, and null.
func everyType(types string, values map[string][]string) tableCase {
	var columns, picks string
	for kind, awkward := range values {
		columns += fmt.Sprintf(", %s %s", pgx.Identifier{"c " + kind}.Sanitize(), kind)
		picks += fmt.Sprintf(", (%s::text[])[i %% %d]::%s", arrayLiteral(awkward), len(awkward)+1, kind)
	}
	return tableCase{
		types + `CREATE TABLE t (id int PRIMARY KEY` + columns + `); CREATE TABLE bare (LIKE t)`,
		`INSERT INTO t SELECT i` + picks + ` FROM generate_series(1, 60) i; INSERT INTO bare TABLE t`,
		[]string{oddSession + `UPDATE t SET id = id + 100; UPDATE bare SET id = id + 100`},
	}
}

var tableCases = map[string]tableCase{
	"uuid key":       keyedBy("uuid", `md5(i::text)::uuid`),
	"text key":       keyedBy("text", `CASE i WHEN 1 THEN '' WHEN 3 THEN 'NULL' ELSE E' {"é\\,''\n\t' || i || ' ' END`),
	"padded key":     keyedBy("char(8)", `i::text`),
	"numeric key":    keyedBy("numeric", `round(i / 7.0, i % 5 + 2)`),
	"float key":      keyedBy("float8", `i / 7.0::float8`),
	"time key":       keyedBy("timestamptz", `'2020-01-02 03:04:05.678+00'::timestamptz + i * '7 hours'::interval`),
	"interval key":   keyedBy("interval", `'-1 year'::interval + i * '-1 day 2 seconds'::interval`),
	"bytea key":      keyedBy("bytea", `int4send(i)`),
	"array key":      keyedBy("int[]", `ARRAY[i, NULL]`),
	"composite key":  keyedBy("pair", `(i, 'x,y')::pair`),
	"enum key":       keyedBy("mood", `(enum_range(NULL::mood))[i % 3 + 1]`),
	"citext key":     keyedBy("citext", `'Name' || i`),
	"case-blind key": keyedBy("text COLLATE folded", `'Name' || i`),
	"domain key":     keyedBy("information_schema.cardinal_number", `i`),
	"keys that print differently and stay equal": {
		`CREATE EXTENSION citext; CREATE TABLE a (k numeric PRIMARY KEY); CREATE TABLE b (k citext PRIMARY KEY)`,
		`INSERT INTO a SELECT generate_series(1, 12000); INSERT INTO b SELECT 'k' || i FROM generate_series(1, 12000) i`,
		[]string{`UPDATE a SET k = k * 1.0`, `UPDATE b SET k = CASE WHEN k::text = lower(k) THEN upper(k) ELSE lower(k) END`},
	},
	// With deduplication, amcheck can fail c on one PostgreSQL too: experiments/limits/padded_keys_fail_amcheck.py.
	"keys whose index has an equality of its own": {
		`CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
			CREATE TABLE a (k text NOT NULL, n int); CREATE UNIQUE INDEX ON a (k COLLATE folded);
			CREATE TABLE b (k text COLLATE folded NOT NULL, n int); CREATE UNIQUE INDEX ON b (k COLLATE "C");
			CREATE TABLE c (k text NOT NULL, n int); CREATE UNIQUE INDEX ON c (k bpchar_ops) WITH (deduplicate_items = off);
			CREATE TABLE d (k text NOT NULL, n int); CREATE UNIQUE INDEX ON d (k COLLATE "POSIX" text_pattern_ops)`,
		`INSERT INTO a SELECT 'k' || i, i FROM generate_series(1, 3000) i; INSERT INTO b TABLE a; INSERT INTO c TABLE a; INSERT INTO d TABLE a`,
		[]string{
			`UPDATE a SET k = translate(k COLLATE "C", 'kK', 'Kk'); UPDATE b SET k = translate(k COLLATE "C", 'kK', 'Kk')`,
			`UPDATE c SET k = k || ' '; UPDATE d SET n = n + 1`,
		},
	},
	"generated columns that go by their writer's settings": {
		`CREATE TABLE t (id int PRIMARY KEY, f float8, b bytea, label text GENERATED ALWAYS AS (f::text || md5(b::text)) STORED);
			CREATE TABLE called (id int PRIMARY KEY, f float8, label text GENERATED ALWAYS AS (textin(float8out(f))) STORED);
			CREATE TABLE quoted (id int PRIMARY KEY, f float8, word text, label text GENERATED ALWAYS AS (quote_ident(word)) STORED);
			CREATE TABLE bare (LIKE t INCLUDING GENERATED)`,
		`INSERT INTO t SELECT i, i / 7.0, 'abc' FROM generate_series(1, 200) i; INSERT INTO bare SELECT id, f, b FROM t;
			INSERT INTO called SELECT id, f FROM t; INSERT INTO quoted SELECT id, f, 'word' FROM t`,
		[]string{oddSession + `SET LOCAL quote_all_identifiers = on; UPDATE t SET f = f + 1; UPDATE bare SET f = f + 1;
			UPDATE called SET f = f + 1; UPDATE quoted SET word = word || 's'`},
	},
	"unique index for a key": {
		`CREATE TABLE t (a int, b int NOT NULL, c text); CREATE UNIQUE INDEX ON t (b) INCLUDE (c)`,
		`INSERT INTO t SELECT i, i FROM generate_series(1, 3000) i`,
		[]string{`UPDATE t SET b = -b - 1 WHERE a % 2 = 0`},
	},
	"no key": {
		`CREATE TABLE t (gone int, a int, j json, p point, u int UNIQUE); ALTER TABLE t DROP gone`,
		`INSERT INTO t SELECT i % 3, '{"a":  1}', '(1,2)' FROM generate_series(1, 3000) i; INSERT INTO t (u) VALUES (1), (2), (NULL)`,
		[]string{
			`DELETE FROM t WHERE ctid IN (SELECT ctid FROM t WHERE a = 1 LIMIT 7)`, `INSERT INTO t (u) VALUES (NULL), (NULL)`,
			`UPDATE t SET a = a + 1 WHERE a > 1`, `UPDATE t SET a = coalesce(a, 0) - 5, u = -u WHERE u IS NOT NULL`,
			`INSERT INTO t (a) SELECT generate_series(100, 12000)`, `DELETE FROM t WHERE a > 200`,
		},
	},
	"more changes than one window": {
		`CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE); CREATE TABLE plain (id int PRIMARY KEY, v int); CREATE TABLE bare (v int)`,
		`INSERT INTO t SELECT i, i FROM generate_series(1, 3000) i; INSERT INTO plain TABLE t; INSERT INTO bare SELECT id % 9 FROM t`,
		[]string{`UPDATE t SET u = -u; UPDATE plain SET v = v + 1; UPDATE bare SET v = v + 1; UPDATE t SET u = 3001 + u;
			UPDATE plain SET v = v + 1; UPDATE bare SET v = v + 1`},
	},
	"swapped values": {
		`CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, u int UNIQUE DEFERRABLE, r int4range, EXCLUDE USING gist (r WITH &&) DEFERRABLE)`,
		`INSERT INTO t SELECT i, i, int4range(i, i + 1) FROM generate_series(1, 11000) i`,
		[]string{`UPDATE t SET u = 11001 - u, r = int4range(11001 - lower(r), 11002 - lower(r))`, `UPDATE t SET id = 5 - id WHERE id < 5`},
	},
	"partitions": {
		`CREATE TABLE p (id int, day int, v text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day); CREATE INDEX ON p (v);
			CREATE TABLE p1 (v text, day int NOT NULL, id int NOT NULL); ALTER TABLE p ATTACH PARTITION p1 FOR VALUES FROM (0) TO (5);
			CREATE TABLE p2 PARTITION OF p DEFAULT PARTITION BY HASH (id);
			CREATE TABLE p2a PARTITION OF p2 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
			CREATE TABLE p2b PARTITION OF p2 FOR VALUES WITH (MODULUS 2, REMAINDER 1)`,
		`INSERT INTO p SELECT i, i % 10, 'v' FROM generate_series(1, 3000) i`,
		[]string{`UPDATE p SET day = (day + 3) % 10`, `UPDATE p1 SET v = v || 'x'`, `TRUNCATE p2a`},
	},
	"inheritance": {
		`CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (v text) INHERITS (parent)`,
		`INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1, 'a'), (1, 'a')`,
		[]string{`UPDATE parent SET id = id + 10`},
	},
	"identity and generated columns": {
		`CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, v int, twice int GENERATED ALWAYS AS (v * 2) STORED);
			CREATE TABLE bare (LIKE t INCLUDING IDENTITY INCLUDING GENERATED)`,
		`INSERT INTO t (v) SELECT generate_series(1, 100); INSERT INTO bare (v) SELECT generate_series(1, 100)`,
		[]string{`INSERT INTO t (v) VALUES (1); INSERT INTO bare (v) VALUES (1)`, `UPDATE t SET v = v + 1; UPDATE bare SET id = DEFAULT, v = 7`},
	},
	"large values": {
		`CREATE TABLE t (id int PRIMARY KEY, n int, body text); CREATE TABLE bare (LIKE t)`,
		`INSERT INTO t SELECT i, 0, (SELECT string_agg(md5(i || '/' || j), '') FROM generate_series(1, 20000) j) FROM generate_series(1, 8) i;
			INSERT INTO bare TABLE t`,
		[]string{`UPDATE t SET n = n + 1; UPDATE bare SET n = n + 1`},
	},
	"triggers, rules, cascades and policies": {
		`CREATE TABLE parent (id int PRIMARY KEY, n int); CREATE TABLE audit (at timestamptz, id int);
			CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
			CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
				BEGIN NEW.n = random() * 1000; INSERT INTO audit VALUES (clock_timestamp(), NEW.id); RETURN NEW; END $$;
			CREATE TRIGGER note BEFORE INSERT OR UPDATE ON parent FOR EACH ROW EXECUTE FUNCTION note();
			CREATE RULE noted AS ON DELETE TO parent DO ALSO INSERT INTO audit VALUES (clock_timestamp(), OLD.id);
			ALTER TABLE child ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`,
		`INSERT INTO parent SELECT generate_series(1, 500); INSERT INTO child SELECT i, i FROM generate_series(1, 500) i`,
		[]string{
			`UPDATE parent SET n = 0`, `UPDATE parent SET id = id + 1000 WHERE id % 2 = 0`, `DELETE FROM parent WHERE id = (SELECT min(id) FROM parent)`,
			`SET LOCAL session_replication_role = replica; UPDATE parent SET n = n + 1`,
			`MERGE INTO child c USING (VALUES (499), (-1)) v (id) ON c.id = v.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (v.id)`,
		},
	},
	"truncate": {
		`CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent); CREATE TABLE large (id int PRIMARY KEY)`,
		`INSERT INTO parent SELECT generate_series(1, 500); INSERT INTO child VALUES (1), (1); INSERT INTO large VALUES (0)`,
		[]string{
			`INSERT INTO child VALUES (3); TRUNCATE parent CASCADE; INSERT INTO parent VALUES (3), (4); INSERT INTO child VALUES (4)`,
			`TRUNCATE large; INSERT INTO large SELECT generate_series(1, 20000)`, `BEGIN; TRUNCATE child; ROLLBACK`,
		},
	},
	"rewritten files": {
		stockSchema, stockRows,
		[]string{`DELETE FROM stock WHERE id % 5 = (SELECT min(id) FROM stock) % 5; DELETE FROM history WHERE id < 20`, `VACUUM FULL stock, history`},
	},
	"odd names": {
		`CREATE SCHEMA "Ünï ""code"""; CREATE TABLE "Ünï ""code"""."It's 100%s $$" ("select" int, "k.é'y %d" text, t int, slot int, PRIMARY KEY ("select", "k.é'y %d"));
			CREATE TABLE "T" (key int, n int, c int, image int, f int, "a b" int, place int, net int)`,
		`INSERT INTO "Ünï ""code"""."It's 100%s $$" VALUES (1, 'a'), (2, 'b'); INSERT INTO "T" VALUES (1, 1), (2, 2)`,
		[]string{`UPDATE "Ünï ""code"""."It's 100%s $$" SET "select" = "select" + 10`, `UPDATE "T" SET n = n + 1`},
	},
	"every built-in type": everyType("", builtinValues),
	"types of the application's own": everyType(`CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION cube;
		CREATE EXTENSION isn; CREATE EXTENSION intarray; CREATE TYPE rule AS (n int, path jsonpath); CREATE DOMAIN route AS jsonpath;
		CREATE TYPE mood AS ENUM ('a', 'b c'); CREATE DOMAIN moods AS mood[]; CREATE DOMAIN short AS varchar(3) CHECK (VALUE <> 'x');
		CREATE TYPE nest AS (m mood, at timestamptz, f float8[]); CREATE TYPE floatrange AS RANGE (subtype = float8);`, ownValues),
}

var builtinValues = map[string][]string{
	"bool": {"t"}, "int2": {"-32768"}, "int8": {"9223372036854775807"}, "oid": {"4294967295"}, "money": {"-92233720368547758.08"},
	"float4": {"-0", "NaN", "1.17549435e-38"}, "float8": {"0.1234567890123456789", "-Infinity", "5e-324"},
	"numeric": {"1.10", "NaN", "Infinity", "1e200"}, "numeric(5,2)": {"1.5"}, "text": {"", "NULL", "\\N", "a\tb\n\\.\n'\"{é☃}"},
	"varchar(5)": {"a  "}, "char(5)": {"a"}, `"char"`: {"x", ""}, "name": {"n"}, "bytea": {`\x00ff5c`, ""},
	"date": {"2020-02-03", "0044-03-15 BC", "infinity"}, "time": {"24:00"}, "timetz": {"01:02:03.456+05:45"},
	"timestamp": {"2020-02-03 04:05:06.000007"}, "timestamptz": {"1800-02-03 04:05:06+01", "-infinity"},
	"interval": {"-1 year +2 days -00:00:03.4", "24:00", "1 day"}, "uuid": {"00000000-0000-0000-0000-000000000001"},
	"inet": {"10.0.0.1", "::1/64"}, "cidr": {"10/8"}, "macaddr": {"08:00:2b:01:02:03"}, "macaddr8": {"08:00:2b:01:02:03:04:05"},
	"bit(3)": {"101"}, "varbit": {"", "10"}, "json": {`{"b": 1,  "b": 2}`, "null"}, "jsonb": {`{"a": 1.10}`}, "jsonpath": {"$.a[*] ? (@ > 1)"},
	"xml": {"a <b/> c"}, "tsvector": {"a:1A b"}, "tsquery": {"a & !b"}, "point": {"(0.1,1e-300)"}, "line": {"{1,2,3}"},
	"lseg": {"[(1,2),(3,4)]"}, "box": {"(1,2),(3,4)"}, "box[]": {"{(1,2),(3,4);(0,0),(1,1)}"}, "path": {"[(1,2),(3,4)]"},
	"polygon": {"((0,0),(1,1),(1,0))"}, "circle": {"<(1,2),3>"}, "pg_lsn": {"1/2"}, "pg_snapshot": {"1:5:2"}, "tid": {"(1,2)"},
	"xid": {"7"}, "xid8": {"7"}, "cid": {"1"}, "int[]": {"[0:1]={1,NULL}", "{{1},{2}}", "{}"}, "text[]": {`{"NULL",NULL,""}`},
	"int4range": {"empty", "[1,)"}, "tstzrange": {"[2020-01-02,2020-03-04)"}, "nummultirange": {"{[1.0,2),[3,4]}"},
}

var ownValues = map[string][]string{
	"mood": {"b c"}, "mood[]": {`{a,"b c"}`}, "moods": {"{a}"}, "short": {"abc"}, "short[]": {"{abc}"},
	"nest": {`(a,"2020-01-02 03:04+05","{0.1}")`, "(,,)"}, "nest[]": {`{"(a,,)"}`}, "floatrange": {"[0.1,0.30000000000000004)"},
	"hstore": {`a=>NULL, "b c"=>d`}, "ltree": {"a.b"}, "cube": {"(0.1,2),(3,4)"}, "regclass": {"pg_class"}, "regtype": {"mood"},
	"aclitem": {"postgres=r/postgres"}, "lquery": {"a.*{1,2}.!b|c@"}, "ltxtquery": {"a & !b*"}, "query_int": {"1 & (2 | !3)"},
	"isbn": {"0-393-04002-X"}, "ean13": {"978-0-393-04002-9!"}, "rule": {"(1,$.a)"}, "route": {"strict $.a + 1.50"}, "jsonpath[]": {"{$.a,NULL}"},
}

// exercise takes a case through a copy with writes in the middle, a flip and a reversal.
func (m *move) exercise(c tableCase) {
	m.at("relay/mistaken", func() { m.t.Error("the follower did not hold what the relay had read") })
	reach, resume := m.stallAt("backfill/chunk-read")
	m.install()
	m.run()
	reach()
	m.write(c.writes...)
	resume()
	m.requireSame()
	for range 2 {
		m.write(c.writes...)
		if m.drain(); !strings.Contains(fmt.Sprint(c.writes), "TRUNCATE") {
			require.True(m.t, m.isProved(), "a batch has cast doubt on a sound copy")
		}
		m.requireSame()
		m.flip()
	}
	m.write(c.writes...)
	m.requireSame()
}

func TestAnyTableArrivesByteForByte(t *testing.T) {
	t.Parallel()
	exerciseAll(t, startServer(t), startServer(t), "")
}

func TestAnyTableArrivesByteForByteWhenConfined(t *testing.T) {
	t.Parallel()
	exerciseAll(t, startServer(t), startServer(t), `CREATE OR REPLACE FUNCTION cleave.runs_code(rel oid) RETURNS boolean RETURN true;`)
}

func exerciseAll(t *testing.T, owner, follower, prelude string) {
	for name, c := range tableCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newMoveOn(t, newDatabase(t, owner), newDatabase(t, follower), prelude+c.schema, c.rows).exercise(c)
		})
	}
}

// The flip and the reversal take the changes in both directions between the versions.
func TestStoresOfDifferentMajorVersions(t *testing.T) {
	t.Parallel()
	follower, owner := pgtest.StartFrom(t, pgtest.NewerBin(t), serverSettings...).DSN, startServer(t)
	version := func(dsn string) string { return pgtest.Connect(t, dsn).PgConn().ParameterStatus("server_version") }
	require.NotEqual(t, version(owner), version(follower))
	exerciseAll(t, owner, follower, "")
}
