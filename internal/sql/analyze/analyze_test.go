package analyze

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/catalog/catalogtest"
)

const schema = `
CREATE SCHEMA sales;
CREATE TABLE customers (id serial PRIMARY KEY, name text);
CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, customer int REFERENCES customers, total int);
CREATE TABLE lines (order_id bigint REFERENCES orders ON DELETE CASCADE, qty int);
CREATE TABLE sales.orders (id int);
CREATE TABLE audit (what text);
CREATE TABLE stock (id int PRIMARY KEY, n int, note text);
CREATE TABLE events (at int) PARTITION BY RANGE (at);
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10);
CREATE TABLE secrets (customer int);
ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
CREATE POLICY mine ON secrets USING (customer IN (SELECT id FROM customers));
CREATE SEQUENCE a; CREATE SEQUENCE b;
CREATE VIEW big AS SELECT * FROM orders WHERE total > 100;
CREATE VIEW report AS SELECT name FROM big JOIN customers c ON c.id = customer;
CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE c customers%ROWTYPE;
BEGIN c.name := 'x'; NEW.note := c.name; INSERT INTO audit VALUES (TG_OP); PERFORM pg_notify('c', ''); RETURN NEW; END $$;
CREATE TRIGGER log BEFORE UPDATE OF note ON stock FOR EACH ROW EXECUTE FUNCTION log();
CREATE FUNCTION spent(c int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(total) FROM orders WHERE customer = c';
CREATE FUNCTION sales_count() RETURNS bigint LANGUAGE sql SET search_path = sales AS 'SELECT count(*) FROM orders';
CREATE FUNCTION wipe() RETURNS void BEGIN ATOMIC DELETE FROM audit; END;
CREATE FUNCTION dynamic(t text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'TABLE ' || t; END$$;
CREATE PROCEDURE restock(k int, INOUT m int) LANGUAGE plpgsql AS $$
DECLARE r record; cur CURSOR FOR SELECT * FROM events;
BEGIN
	SELECT n INTO m FROM stock WHERE id = k FOR UPDATE;
	FOR r IN SELECT * FROM lines LOOP m := m + spent(r.qty); END LOOP;
	IF EXISTS (SELECT FROM customers) THEN CALL restock(k, m); END IF;
END $$;
INSERT INTO cleave.stand_ins (child, name, since) SELECT conrelid, conname, 1 FROM pg_constraint WHERE confrelid = 'customers'::regclass;
`

var public = []string{"public"}

// summary lists the fields of a plan that are set.
func summary(p *Plan) string {
	var parts []string
	v := reflect.ValueOf(p).Elem()
	for _, field := range reflect.VisibleFields(v.Type()) {
		value := v.FieldByIndex(field.Index)
		if !field.IsExported() || value.IsZero() || field.Name == "Shape" {
			continue
		}
		switch x := value.Interface().(type) {
		case bool:
			parts = append(parts, field.Name)
		case string:
			parts = append(parts, field.Name+"="+x)
		case []*catalog.Relation:
			var names []string
			for _, r := range x {
				names = append(names, strings.TrimPrefix(r.Qualified, "public."))
			}
			slices.Sort(names)
			parts = append(parts, field.Name+"="+strings.Join(names, ","))
		}
	}
	return strings.Join(parts, " ")
}

func TestPlans(t *testing.T) {
	t.Parallel()
	cat, _ := catalogtest.Load(t, schema)
	cache := NewCache(cat)
	for _, c := range []struct {
		sql  string
		kind Kind
		want string
	}{
		{`SELECT 1`, Select, ``},
		{`SELECT * FROM report`, Select, `Reads=customers,orders`},
		{`SELECT * FROM sales.orders, events_1`, Select, `Reads=events,sales.orders`},
		{`SELECT * FROM secrets`, Select, `Reads=customers,secrets`},
		{`WITH orders AS (TABLE stock) TABLE orders`, Select, `Reads=stock`},
		{`WITH orders AS (TABLE orders) TABLE orders`, Select, `Reads=orders`},
		{`WITH RECURSIVE orders AS (SELECT 1 UNION TABLE orders) TABLE orders`, Select, ``},
		{`SELECT FROM (WITH stock AS (SELECT 1) TABLE stock) x, stock`, Select, `Reads=stock`},
		{`SELECT FROM big o, stock FOR UPDATE OF o`, Select, `Reads=orders,stock Locks=orders`},
		{`SELECT FROM stock WHERE id IN (SELECT qty FROM lines) FOR SHARE`, Select, `Reads=lines,stock Locks=stock`},
		{`WITH d AS (DELETE FROM audit RETURNING *) TABLE d`, Select, `Reads=audit Writes=audit MayWrite`},
		{`SELECT spent(1), sales_count()`, Select, `Reads=orders,sales.orders Rereads=sales.orders`},
		{`SELECT wipe()`, Select, `Reads=audit Writes=audit Rereads=audit MayWrite`},
		{`SELECT dynamic('x')`, Select, `Opaque MayWrite Notes SessionState`},
		{`SELECT nextval('a')`, Select, `Sequences=a`},
		{`SELECT nextval('b')`, Select, `Sequences=b`},
		{`SELECT nextval($1)`, Select, `Opaque`},
		{`SELECT currval(pg_get_serial_sequence('orders', 'id'))`, Select, `Sequences=orders_id_seq LastValue`},
		{`SELECT set_config('a.b', '1', false)`, Select, `SessionState`},
		{`SELECT set_config('Cleave.epochs', '1', false)`, Select, `SessionState Private`},
		{`SELECT pg_advisory_xact_lock(1)`, Select, `Advisory`},
		{`SELECT pg_try_advisory_lock(1)`, Select, `Advisory SessionLock`},
		{`SELECT FROM pg_class, information_schema.tables`, Select, `SystemCatalog`},
		{`SELECT FROM nowhere`, Select, `Unknown`},
		{`SELECT cleave.touch()`, Select, `Private`},
		{`INSERT INTO orders (customer) VALUES (1)`, Insert, `Writes=orders Sequences=orders_id_seq MayWrite Blind Notes`},
		{`INSERT INTO customers (id) VALUES (1)`, Insert, `Writes=customers MayWrite Blind`},
		{`INSERT INTO stock VALUES (1) ON CONFLICT DO NOTHING`, Insert, `Reads=stock Writes=stock MayWrite`},
		{`UPDATE orders SET total = 1`, Update, `Reads=orders Writes=orders MayWrite`},
		{`UPDATE orders SET customer = 1`, Update, `Reads=orders Writes=orders MayWrite Notes`},
		{`UPDATE stock SET n = 1`, Update, `Reads=stock Writes=stock MayWrite`},
		{`UPDATE stock SET note = ''`, Update, `Reads=stock Writes=audit,stock MayWrite Notifies`},
		{`DELETE FROM big`, Delete, `Reads=orders Writes=lines,orders MayWrite`},
		{`DELETE FROM customers`, Delete, `Reads=customers Writes=customers MayWrite Notes`},
		{`MERGE INTO stock USING lines ON true WHEN MATCHED THEN DELETE`, Merge, `Reads=lines,stock Writes=stock MayWrite`},
		{`COPY events FROM STDIN`, CopyIn, `Writes=events MayWrite Blind`},
		{`COPY (TABLE big) TO STDOUT`, CopyOut, `Reads=orders`},
		{`CALL restock(1, 2)`, Call, `Reads=customers,events,lines,orders,stock Locks=stock Rereads=customers,events,lines,orders,stock`},
		{`DO $$BEGIN PERFORM FROM stock; END$$`, Do, `Reads=stock Rereads=stock SessionState`},
		{`DO $$BEGIN DROP TABLE lines; END$$`, Do, `MayWrite SessionState HiddenDDL`},
		{`TRUNCATE customers CASCADE`, Truncate, `Writes=customers,lines,orders Disturbs=customers,lines,orders MayWrite`},
		{`LOCK report`, Lock, `Locks=customers,orders Disturbs=customers,orders`},
		{`VACUUM stock`, Maintenance, `Writes=stock MayWrite NoTransaction`},
		{`CREATE TABLE t (o bigint REFERENCES orders)`, DDL, `Writes=orders MayWrite`},
		{`CREATE TEMP TABLE t AS TABLE stock`, DDL, `Reads=stock MayWrite Temp`},
		{`DROP INDEX CONCURRENTLY stock_pkey`, DDL, `Writes=stock_pkey MayWrite NoTransaction`},
		{`DROP SCHEMA cleave`, DDL, `MayWrite Private`},
		{`BEGIN ISOLATION LEVEL REPEATABLE READ`, Begin, `Isolation=repeatable read`},
		{`SET transaction_isolation = 'Serializable'`, SetTransaction, `Name=transaction_isolation Isolation=serializable`},
		{`COMMIT AND CHAIN`, Commit, `Chain`},
		{`ROLLBACK TO s`, RollbackTo, `Name=s`},
		{`SET LOCAL TIME ZONE 'UTC'`, Set, `Name=timezone Local`},
		{`RESET ALL`, Set, ``},
		{`DECLARE c CURSOR WITH HOLD FOR TABLE stock`, Declare, `Name=c Hold Reads=stock`},
		{`EXPLAIN EXECUTE p(1)`, Explain, `Name=p`},
		{`NOTIFY jobs, 'x'`, Notify, `Name=jobs Notifies`},
	} {
		got, err := cache.Get(c.sql, public)
		require.NoError(t, err, c.sql)
		assert.Equal(t, c.kind, got[0].Kind, c.sql)
		assert.Equal(t, c.want, summary(got[0].Plan), c.sql)
	}
	got, err := cache.Get(`TABLE orders`, []string{"sales", "public"})
	require.NoError(t, err)
	assert.Equal(t, `Reads=sales.orders`, summary(got[0].Plan))
}

func TestStatementsOfOneShapeSharePlans(t *testing.T) {
	t.Parallel()
	cache := NewCache(&catalog.Catalog{})
	first, err := cache.Get(`SELECT 1;; SELECT 'a' /* x */ ;`, public)
	require.NoError(t, err)
	second, err := cache.Get("SELECT 2345;;\nSELECT ';' -- ;\n;", public)
	require.NoError(t, err)
	assert.Equal(t, []Statement{{SQL: "SELECT 2345", Plan: first[0].Plan}, {SQL: "\nSELECT ';' -- ;\n", Offset: 13, Plan: first[1].Plan}}, second)
	assert.Same(t, first[1].Plan, second[1].Plan)
	assert.Equal(t, "SELECT ?", first[1].Shape)

	atomic, err := cache.Get(`CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT 1; SELECT 2; END; END`, public)
	require.NoError(t, err)
	assert.Equal(t, " END", atomic[1].SQL)
}

func TestParameterizedMeansTheSame(t *testing.T) {
	t.Parallel()
	cat, conn := catalogtest.Load(t, schema+`INSERT INTO stock VALUES (1, 5, 'it''s'), (2, -3, 'b')`)
	cache := NewCache(cat)
	for sql, want := range map[string]int{
		`SELECT n + 1.5, n * 3000000000 FROM stock WHERE note IN('it''s',$x$b$x$)AND n>-7 ORDER BY 1`: 4,
		`SELECT n + 1, count(*) FROM stock WHERE id < 9 GROUP BY n + 1 ORDER BY 1`:                    1,
		`SELECT date '2020-01-01' + 1, 'x'::varchar(3), note LIKE'i%' FROM stock ORDER BY id`:         2,
		`SELECT '2020-01-01 12:00' BETWEEN date '2020-01-01' AND timestamp '2020-01-01 06:00'`:        0,
		`UPDATE stock SET n = 7, note = E'a\n' WHERE id = 1 RETURNING *`:                              2,
	} {
		s, err := cache.Get(sql, public)
		require.NoError(t, err)
		text, literals := s[0].Parameterized()
		assert.Len(t, literals, want, text)
		var values [][]byte
		var oids []uint32
		for _, l := range literals {
			values, oids = append(values, []byte(l.Text)), append(oids, l.OID)
		}
		assert.Equal(t, run(t, conn, sql, nil, nil), run(t, conn, text, values, oids))
	}
}

func run(t *testing.T, conn *pgx.Conn, sql string, values [][]byte, oids []uint32) string {
	result := conn.PgConn().ExecParams(t.Context(), sql, values, oids, nil, nil).Read()
	require.NoError(t, result.Err, sql)
	return fmt.Sprint(result.FieldDescriptions, result.Rows)
}

func TestBadStatementsGetErrors(t *testing.T) {
	t.Parallel()
	cache := NewCache(&catalog.Catalog{})
	const n = 100_000
	for sql, want := range map[string]string{
		`SELEC 1`:                                 sqlstate.SyntaxError,
		`SELECT 'a`:                               sqlstate.SyntaxError,
		`SELECT 1` + strings.Repeat("+1", n):      sqlstate.TooComplex,
		`SELECT a` + strings.Repeat("+t.and", n):  sqlstate.TooComplex,
		`SELECT 1` + strings.Repeat("::int", n):   sqlstate.TooComplex,
		`SELECT ` + strings.Repeat("(", n):        sqlstate.TooComplex,
		`SELECT 1` + strings.Repeat(" ISNULL", n): sqlstate.TooComplex,

		`SELECT 1,1` + strings.Repeat(" UNION SELECT 1,1", n):                                           sqlstate.TooComplex,
		`SELECT 1` + strings.Repeat(" BETWEEN 1 AND 2 IS NULL", n):                                      sqlstate.TooComplex,
		`SELECT 1` + strings.Repeat("+CASE WHEN a OR b THEN 1 END", n):                                  sqlstate.TooComplex,
		`SELECT ` + strings.Repeat("(", 99) + strings.Repeat(strings.Repeat("1+", 999)+"1)+", 99) + "1": sqlstate.TooComplex,

		`SELECT 1` + strings.Repeat("+1", maxDepth-9):               "",
		`SELECT 1 WHERE a IN (1` + strings.Repeat(",1", 9999) + `)`: "",
		`SELECT 1 WHERE a` + strings.Repeat(" OR a = 1", 9999):      "",
		`DO $$BEGIN PERFORM 1` + strings.Repeat("+1", n) + `;END$$`: "",
		`DO $$` + strings.Repeat("BEGIN ", n) + `$$`:                "",
	} {
		_, err := cache.Get(sql, public)
		assert.Equal(t, want, sqlstate.Of(err), "%.60s: %v", sql, err)
	}
}

func BenchmarkHit(b *testing.B) {
	cache := NewCache(&catalog.Catalog{})
	b.ReportAllocs()
	for b.Loop() {
		_, err := cache.Get(`UPDATE pgbench_accounts SET abalance = abalance + -4211 WHERE aid = 73105;`, public)
		if err != nil {
			b.Fatal(err)
		}
	}
}

func TestOperatorsOutsideExpressionsAreFollowed(t *testing.T) {
	t.Parallel()
	cat, _ := catalogtest.Load(t, `CREATE TABLE ranks (n int);
		CREATE FUNCTION outranks(int, int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT $1 > $2 FROM ranks';
		CREATE OPERATOR >>> (LEFTARG = int, RIGHTARG = int, FUNCTION = outranks)`)
	for _, sql := range []string{`SELECT 1 >>> ANY (SELECT 2)`, `SELECT 1 ORDER BY 1 USING >>>`} {
		s, err := NewCache(cat).Get(sql, public)
		require.NoError(t, err)
		assert.Len(t, s[0].Reads, 1, sql)
	}
}
