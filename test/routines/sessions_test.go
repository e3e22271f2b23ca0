package routines_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each seed draws a column's type, a role's rights, a setting, a driver's form and a migration, around code that passes its values in every way.
// The answers must be PostgreSQL's. A refusal is right only if something drawn calls for it, and check must foresee it.

const sessionsSchema = `
	CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION cube; CREATE EXTENSION seg;
	CREATE SCHEMA kinds; CREATE TYPE kinds.mood AS ENUM ('calm', 'a "b"'); CREATE DOMAIN kinds.small AS int CHECK (VALUE < 10);
	CREATE TYPE pair AS (a text, b float8[]); CREATE TYPE paper AS (body xml); CREATE DOMAIN code AS text NOT NULL; CREATE TYPE span AS RANGE (subtype = float8);
	CREATE FUNCTION no_address(varchar) RETURNS macaddr8 IMMUTABLE LANGUAGE sql AS $$ SELECT macaddr8 '00:00:00:00:00:00' $$;
	CREATE CAST (varchar AS macaddr8) WITH FUNCTION no_address AS ASSIGNMENT;
	CREATE FUNCTION is_number(s text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN s ~ '^[0-9]+$'; END $$;
	CREATE ROLE clerk; GRANT ALL ON log, log_n_seq TO clerk`

// kind is a column's type, and an awkward value of it.
type kind struct {
	name, value string
	refused     bool
}

var kinds = []kind{
	{name: "bool", value: "t"}, {name: "int8", value: "-9223372036854775808"}, {name: "numeric(7, 3)", value: "1.500"}, {name: "numeric", value: "NaN"},
	{name: "float4", value: "1.1754944e-38"}, {name: "float8", value: "0.30000000000000004"}, {name: "money", value: "-1.05"},
	{name: "text", value: ` é "\, {NULL} `}, {name: "text", value: ""}, {name: "varchar(4)", value: "NULL"}, {name: "char(3)", value: "a"}, {name: `"char"`, value: "x"},
	{name: "bytea", value: `\x005c27`}, {name: "uuid", value: "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}, {name: "bit(3)", value: "101"}, {name: "varbit", value: "10"},
	{name: "date", value: "0044-03-15 BC"}, {name: "timetz", value: "24:00+05:45"}, {name: "timestamp(3)", value: "infinity"},
	{name: "timestamptz", value: "1890-01-01 00:00:00.000001+00"}, {name: "interval", value: "-1 year 2 days -00:00:03.5"},
	{name: "json", value: `{"a":  1, "a": "\u00e9"}`}, {name: "jsonb", value: `[1.50, null, "\""]`}, {name: "tsvector", value: `'a b':1A c`},
	{name: "inet", value: "10.0.0.1/8"}, {name: "cidr", value: "::/0"}, {name: "macaddr", value: "08:00:2b:01:02:03"}, {name: "pg_lsn", value: "1/A"},
	{name: "point", value: "(0.1,-0)"}, {name: "polygon", value: "((0,0),(1,1e-300))"}, {name: "regclass", value: "public.log"},
	{name: "int[]", value: "[0:1][2:2]={{1},{NULL}}"}, {name: "text[]", value: `{"NULL",NULL,"","a\\b"}`}, {name: "tstzrange", value: "[2020-01-01,)"},
	{name: "int4multirange", value: "{[1,3),[5,)}"}, {name: "public.span", value: "(0.1,1e300]"}, {name: "public.pair", value: `("a ""b""","{0.1,NULL}")`},
	{name: "public.pair[]", value: `{"(,)",NULL}`}, {name: "public.code", value: "a"}, {name: "public.citext", value: "Ab"}, {name: "public.hstore", value: `a=>NULL, "b c"=>"\""`},
	{name: "public.ltree", value: "a.b"}, {name: "public.cube", value: "(0.1, 2),(3, 4)"},
	{name: "kinds.mood", value: `a "b"`}, {name: "kinds.mood[]", value: "{calm}"}, {name: "kinds.small", value: "9"},
	{"xml", `<?xml version="1.0"?><a/>`, true}, {"public.paper", `("<?xml version=""1.0""?><a/>")`, true}, {"tsquery", "a & (b & c)", true},
	{"public.seg", "1.23456789", true}, {"macaddr8", "08:00:2b:01:02:03:04:05", true},
}

// Those that end in a comment are refused.
var settings = []string{
	"client_min_messages = debug1", "quote_all_identifiers = on", "search_path = ''", "IntervalStyle = sql_standard", "IntervalStyle = iso_8601", "bytea_output = escape",
	"TimeZone = 'Europe/Amsterdam'", "DateStyle = 'ISO, DMY'", "plan_cache_mode = force_generic_plan", "transform_null_equals = on", "extra_float_digits = 3",
	"default_transaction_isolation = 'repeatable read'", "plpgsql.print_strict_params = on", "plpgsql.variable_conflict = use_column",
	"extra_float_digits = 0 --", "DateStyle = German --", "plpgsql.extra_errors = too_many_rows --", "array_nulls = off --",
}

var rights = []string{
	"", "", "", "GRANT USAGE ON SCHEMA kinds TO clerk", "GRANT USAGE ON SCHEMA kinds TO clerk", "REVOKE USAGE ON SCHEMA kinds FROM clerk", "REVOKE USAGE ON SCHEMA kinds FROM clerk", "REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC",
}

var migrations = []string{
	"ALTER TABLE a_drawn DROP spare", "ALTER TABLE a_drawn ADD extra int DEFAULT 7", "ALTER TABLE a_drawn DROP spare, ADD extra int", "CREATE INDEX ON a_drawn (spare)",
	"ALTER TABLE a_drawn RENAME spare TO other", "ALTER FUNCTION noted COST 7",
}

const sessionsCode = `
	CREATE TABLE a_drawn (id int PRIMARY KEY, spare int, v {type}); CREATE TABLE kept (n serial, v {type}); GRANT ALL ON a_drawn, kept, kept_n_seq TO clerk;
	CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO public.log (entry) VALUES (concat(TG_OP, OLD.v, NEW));
		BEGIN
			INSERT INTO public.kept (v) VALUES (NEW.v);
		EXCEPTION WHEN OTHERS THEN RAISE NOTICE 'lost %', SQLSTATE;
		END;
		RETURN NEW;
	END $$;
	CREATE TRIGGER noted {when} INSERT OR UPDATE ON a_drawn FOR EACH ROW EXECUTE FUNCTION noted();
	CREATE FUNCTION passed(wanted int, coupon text DEFAULT '5') RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; k int; BEGIN
		SELECT id INTO k FROM public.a_drawn ORDER BY id;
		RAISE NOTICE 'begun';
		BEGIN
			SELECT * INTO STRICT r FROM public.a_drawn WHERE id = wanted;
			INSERT INTO public.kept (v) VALUES (r.v);
			k := CASE WHEN public.is_number(coupon) THEN coupon::int ELSE 0 END;
			IF k > 5 THEN RAISE 'too much'; END IF;
		EXCEPTION WHEN OTHERS THEN
			INSERT INTO public.log (entry) VALUES (SQLSTATE);
			RETURN SQLERRM;
		END;
		RETURN concat_ws(' ', k, coupon, r.v, pg_typeof(r.v));
	END $$`

// call sends a function's as some driver would.
func (c *client) call(form, wanted int, coupon string) []string {
	sql, values := "SELECT public.passed($1, $2)", [][]byte{fmt.Append(nil, wanted), []byte(coupon)}
	var types []uint32
	var formats []int16
	switch form {
	case 0:
		return c.run(fmt.Sprintf("SELECT public.passed(%d, '%s') AS %s", wanted, coupon, strings.Repeat("long_", 14)))
	case 1:
		return c.run(fmt.Sprintf("SELECT * FROM public.passed(coupon => '%s', wanted => %d) LIMIT 1", coupon, wanted))
	case 2:
		values[0], types, formats = []byte{0, byte(wanted)}, []uint32{pgtype.Int2OID, pgtype.VarcharOID}, []int16{1} //nolint:gosec // it is small
	case 3: // JDBC's {? = call passed(?)}
		sql, values, types = "select * from public.passed($1,$2) as result", [][]byte{nil, values[0]}, []uint32{2278, pgtype.Int4OID}
	}
	c.notices = nil
	result := c.conn.ExecParams(c.t.Context(), sql, values, types, formats, formats).Read()
	return c.answer(sql, []*pgconn.Result{result}, result.Err)
}

// drawnSession is one seed's, in the cluster and on the plain server.
type drawnSession struct {
	*pair
	mayRefuse, refused bool
}

// either leaves what the cluster refuses out of the plain server too.
func (s *drawnSession) either(what string, send func(*client) []string) {
	got := send(s.routed)
	if isRefusal(got) {
		s.refused = assert.True(s.t, s.mayRefuse, "%s: %s", what, got)
	} else {
		assert.Equal(s.t, send(s.plain), got, what)
	}
}

func (s *drawnSession) run(sql string) {
	s.either(sql, func(c *client) []string { return c.run(sql) })
}

func (p *pair) playSession(seed uint64) {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 2))}
	k, setting, right := kinds[seed%uint64(len(kinds))], g.oneOf(settings...), g.oneOf(rights...)
	if strings.HasSuffix(right, "clerk") && g.IntN(2) == 0 {
		k = kind{name: "kinds.mood", value: "calm"}
	}
	p.t.Log("seed", seed, k, setting, right)
	p.must(strings.NewReplacer("{type}", k.name, "{when}", g.oneOf("AFTER", "BEFORE")).Replace(sessionsCode))
	own := *p
	own.routed, own.plain = connect(p.t, p.cluster.DSN(0)), connect(p.t, p.plainDSN)
	unsuited := strings.HasSuffix(setting, "--")
	lacks := strings.Contains(right, "LANGUAGE") || strings.HasPrefix(right, "REVOKE") && strings.HasPrefix(k.name, "kinds.")
	s := &drawnSession{pair: &own, mayRefuse: k.refused}
	insert := func(id int) string {
		return fmt.Sprintf("INSERT INTO public.a_drawn (id, v) VALUES (%d, '%s')", id, strings.ReplaceAll(k.value, "'", "''"))
	}
	s.run(insert(1))
	s.run("SELECT public.passed(1)")
	if s.must("SET " + setting); right != "" {
		p.must(right)
		s.must("SET ROLE clerk")
	}
	s.mayRefuse = k.refused || unsuited || lacks
	s.run(insert(2))
	s.run("UPDATE public.a_drawn SET v = v WHERE id = 1")
	for form := range 5 {
		wanted, coupon := 1+g.IntN(5)/2, g.oneOf("3", "9", "spring")
		s.either(fmt.Sprint("form ", form), func(c *client) []string { return c.call(form, wanted, coupon) })
	}
	if assert.True(p.t, s.refused || !k.refused); s.refused && !unsuited {
		assert.Contains(p.t, p.blocked(), "noted on")
	} else if !s.mayRefuse {
		s.must("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM public.log")
		p.must(g.oneOf(migrations...))
		s.run(insert(3))
		s.run("SELECT public.passed(3)")
		s.must("COMMIT")
	}
	for _, sql := range []string{`SELECT entry FROM log ORDER BY n`, `SELECT v::text FROM kept ORDER BY n`, `SELECT id, v::text FROM a_drawn ORDER BY id`} {
		p.same(sql)
	}
	require.False(p.t, p.t.Failed(), "seed %d", seed)
	for _, c := range []*client{own.routed, own.plain} {
		require.NoError(p.t, c.conn.Close(p.t.Context()))
	}
	p.must(`DROP TABLE a_drawn, kept; DROP FUNCTION noted, passed; DELETE FROM log; GRANT USAGE ON LANGUAGE plpgsql TO PUBLIC; GRANT USAGE ON SCHEMA kinds TO clerk`)
}

func TestGeneratedSessions(t *testing.T) {
	p := newSplitPair(t, sessionsSchema)
	for seed := *firstSeed; seed < *firstSeed+max(*seeds, uint64(len(kinds))); seed++ {
		p.playSession(seed)
	}
}
