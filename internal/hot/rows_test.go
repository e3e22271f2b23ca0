package hot

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog/catalogtest"
)

const counters = `
CREATE TABLE stock (shop text, sku int, available smallint CHECK (available >= 0), reserved bigint, cap int DEFAULT 25,
	at timestamptz, price numeric(6, 2) DEFAULT 0, PRIMARY KEY (shop, sku), CHECK (reserved <> 13));
INSERT INTO stock VALUES ('a"\', 1, 20, 0), ('a"\', 2, 32760, 0), ('a"\', 3, 9, NULL), ('b', 1, 5, 10)`

// A sum must succeed only if its steps, run one by one, would each have updated their row, and must leave the same.
func TestSumIsItsStepsRunOneByOne(t *testing.T) {
	t.Parallel()
	cat, db := catalogtest.Load(t, counters)
	const table = `SELECT string_agg(stock::text, ' ' ORDER BY shop, sku) FROM stock`
	const key = ` WHERE shop = $1 AND $2 = sku`
	for sql, adds := range map[string]bool{
		`UPDATE stock SET available = available - $3, reserved = reserved + $3` + key + ` AND available >= $3`:        true,
		`UPDATE ONLY stock s SET available = $3 + s.available, at = $4` + key + ` AND (s.available < cap OR sku = 2)`: true,
		`UPDATE stock SET reserved = COALESCE(reserved, 0) + 1` + key + ` AND reserved % 7 <> $3`:                     true,
		`UPDATE stock SET available = available - $3` + key + ` AND available % 2 = 0`:                                true,
		`UPDATE stock SET available = available - $3, at = $4` + key + ` AND at IS NULL`:                              false,
		`UPDATE stock SET available = $3 - available` + key:                                                           false,
		`UPDATE stock SET available = available - $3, cap = available` + key:                                          false,
		`UPDATE stock SET price = price + $3` + key:                                                                   false,
	} {
		found, err := analyze.NewCache(cat).Get(sql, []string{"public"})
		require.NoError(t, err)
		template := Recognize(sql, found[0].Plan, cat)
		template.ParamOIDs = []uint32{pgtype.TextOID, pgtype.Int4OID, pgtype.Int4OID, pgtype.TimestamptzOID}
		require.NoError(t, template.PrepareUpdate(t.Context(), db))
		require.Equal(t, adds, readRecipe(template.Recipe).Sum != "", sql)
		if !adds {
			continue
		}
		random, outcomes := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
		for range 200 {
			steps, oneByOne, f := randomSteps(random, template), &flight{}, &flight{}
			for _, s := range steps {
				oneByOne.add(&wire.Query{SQL: assertion(s.SQL, s.Answered), ParamOIDs: s.ParamOIDs, Params: s.Params})
			}
			f.await(steps, steps[0].Row)
			f.lock(steps)
			f.run(steps)
			want, got := stateAfter(t, db, oneByOne, table), stateAfter(t, db, f, table)
			if outcomes[got != ""]++; got != "" || steps[0].Row != `public.stock "a\"\\" 3` && len(steps) == 1 {
				require.Equal(t, want, got, sql)
			}
		}
		require.Greater(t, outcomes[true], 20, sql)
		require.Greater(t, outcomes[false], 20, sql)
	}
}

func randomSteps(random *rand.Rand, t *Template) (steps []*Step) {
	for range 1 + random.IntN(6) {
		key := [][2]string{{`a"\`, "1"}, {`a"\`, "1"}, {`a"\`, "1"}, {`a"\`, "2"}, {`a"\`, "2"}, {`a"\`, "3"}, {"b", "1"}}[random.IntN(7)]
		q := wire.Text(t.SQL, key[0], key[1], strconv.Itoa(random.IntN(8)-1), fmt.Sprintf("2027-01-%d", 1+random.IntN(28)))
		q.ParamOIDs = t.ParamOIDs
		steps = append(steps, &Step{Statement: &Statement{Query: q, Row: t.Row(&q), Recipe: t.Recipe, Answered: "UPDATE 1"}, owner: &waiter{}})
	}
	return steps
}

// stateAfter returns what a query finds after a flight, or "" if the flight fails.
func stateAfter(t *testing.T, db *pgx.Conn, f *flight, query string) (state string) {
	tx, err := db.Begin(t.Context())
	require.NoError(t, err)
	defer func() { require.NoError(t, tx.Rollback(t.Context())) }()
	f.add(&checkBatch)
	for _, c := range f.calls {
		if err := db.PgConn().ExecParams(t.Context(), c.query.SQL, c.query.Params, c.query.ParamOIDs, c.query.ParamFormats, nil).Read().Err; err != nil {
			require.Regexp(t, `SQLSTATE (CL004|23514|22003)`, err.Error(), c.query.SQL)
			return ""
		}
	}
	require.NoError(t, tx.QueryRow(t.Context(), query).Scan(&state))
	return state
}

// Parts that have waited behind CREATE TRIGGER still carry the recipe from before it.
func TestSumGivesWayToANewTrigger(t *testing.T) {
	t.Parallel()
	cat, db := catalogtest.Load(t, counters+`; CREATE TABLE audit (n int);
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (1); RETURN NULL; END'`)
	const sql, audited = `UPDATE stock SET available = available - 1 WHERE shop = $1 AND sku = $2`, `SELECT count(*)::text FROM audit`
	found, err := analyze.NewCache(cat).Get(sql, []string{"public"})
	require.NoError(t, err)
	template := Recognize(sql, found[0].Plan, cat)
	template.ParamOIDs = []uint32{pgtype.TextOID, pgtype.Int4OID}
	require.NoError(t, template.PrepareUpdate(t.Context(), db))
	q := wire.Text(sql, "b", "1")
	q.ParamOIDs = template.ParamOIDs
	step := &Step{Statement: &Statement{Query: q, Row: template.Row(&q), Recipe: template.Recipe, Answered: "UPDATE 1"}, owner: &waiter{}}
	twiceAfter := func(ddl string) string {
		_, err := db.Exec(t.Context(), ddl)
		require.NoError(t, err)
		f := &flight{}
		f.run([]*Step{step, step})
		return stateAfter(t, db, f, audited)
	}
	require.Equal(t, "0", twiceAfter(`CREATE TRIGGER "~cleave_own" AFTER DELETE ON stock EXECUTE FUNCTION audit()`))
	require.Empty(t, twiceAfter(`CREATE TRIGGER audit AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION audit()`))
	step.owner.apart = true
	require.Equal(t, "2", twiceAfter(``))
}
