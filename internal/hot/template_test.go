package hot_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"cleave/internal/hot"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/catalog/catalogtest"
)

const schema = `
CREATE TABLE stock (shop int, sku int, available int CHECK (available >= 0), reserved int, updated_at timestamptz, PRIMARY KEY (shop, sku));
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER touch BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION touch();
INSERT INTO stock VALUES (1, 1, 10, 0);
CREATE TABLE log (id serial, n int);
CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY, n int, odd int DEFAULT 2 * nextval('log_id_seq'));
CREATE TABLE audited (id int PRIMARY KEY, n int);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (n) VALUES (NEW.n); RETURN NEW; END $$;
CREATE TRIGGER audit AFTER UPDATE ON audited FOR EACH ROW EXECUTE FUNCTION audit();
`

func recognizer(t *testing.T) (*pgx.Conn, *catalog.Catalog, func(sql string) *hot.Template) {
	t.Helper()
	t.Parallel()
	cat, db := catalogtest.Load(t, schema)
	return db, cat, func(sql string) *hot.Template {
		found, err := analyze.NewCache(cat).Get(sql, []string{"public"})
		require.NoError(t, err)
		return hot.Recognize(sql, found[0].Plan, cat)
	}
}

func TestRecognize(t *testing.T) {
	_, _, recognize := recognizer(t)
	const unknown, deferrable = "unknown", ""
	for sql, want := range map[string]string{
		`UPDATE stock SET available = available - $1, reserved = reserved + $1 WHERE shop = $2 AND sku = $3 AND available >= $1`: deferrable,
		`UPDATE stock s SET available = COALESCE(s.available, $4) + $1 WHERE ($2 = s.shop AND s.sku = $3::int) RETURNING *`:      deferrable,
		`UPDATE stock SET available = available - $1 WHERE sku = $2`:                                                             unknown,
		`UPDATE stock SET available = $1 WHERE shop = $2 AND sku = $3`:                                                           unknown,
		`UPDATE stock SET available = available - (SELECT max(n) FROM log) WHERE shop = $1 AND sku = $2`:                         "reads another table",
		`UPDATE stock SET available = available - $1, sku = $4 WHERE shop = $2 AND sku = $3`:                                     "changes a key",
		`UPDATE audited SET n = n + $1 WHERE id = $2`:                                                                            "sequence",
		`INSERT INTO log (n) VALUES ($1), ($2)`:                                                                                  deferrable,
		`INSERT INTO log (n) VALUES ($1) ON CONFLICT DO NOTHING`:                                                                 unknown,
		`INSERT INTO log (n) SELECT n FROM audited`:                                                                              unknown,
	} {
		switch template := recognize(sql); want {
		case unknown:
			require.Nil(t, template, sql)
		case deferrable:
			require.NotNil(t, template, sql)
			require.Empty(t, template.Obstacle, sql)
		default:
			require.Contains(t, template.Obstacle, want, sql)
		}
	}
}

func TestProbeForeseesGuardsChecksAndRivals(t *testing.T) {
	db, _, recognize := recognizer(t)
	const take = `UPDATE stock s SET available = s.available - $1 WHERE shop = $2 AND sku = $3`
	for _, c := range []struct {
		sql, amount, sku string
		rivals           int
		want             hot.Outlook
	}{
		{take, "10", "1", 0, hot.Plenty},
		{take, "11", "1", 0, hot.Violation},
		{take, "2", "1", 4, hot.Plenty},
		{take, "2", "1", 5, hot.Scarce},
		{take, "1", "2", 0, hot.NoMatch},
		{take + ` AND available - $1 >= 2`, "9", "1", 0, hot.NoMatch},
		{take + ` AND available - $1 >= 2`, "2", "1", 3, hot.Plenty},
		{take + ` AND available - $1 >= 2`, "2", "1", 4, hot.Scarce},
	} {
		template := recognize(c.sql)
		template.ParamOIDs = []uint32{pgtype.Int4OID, pgtype.Int4OID, pgtype.Int4OID}
		require.NoError(t, template.PrepareUpdate(t.Context(), db))
		update := wire.Text(c.sql, c.amount, "1", c.sku)
		probe := template.ProbeQuery(&update, c.rivals)
		result := db.PgConn().ExecParams(t.Context(), probe.SQL, probe.Params, probe.ParamOIDs, probe.ParamFormats, nil).Read()
		require.NoError(t, result.Err, probe.SQL)
		require.Equal(t, c.want, hot.ReadProbe(wire.Result{Rows: result.Rows}), "%+v: %s", c, probe.SQL)
	}
}

func TestDrawAnswersOnlyAPlainSerial(t *testing.T) {
	db, cat, recognize := recognizer(t)
	for sql, drawn := range map[string]bool{
		`INSERT INTO orders (n) VALUES ($1) RETURNING id`:       true,
		`INSERT INTO log (n) VALUES ($1) RETURNING log.id AS x`: true,
		`INSERT INTO orders (n) VALUES ($1) RETURNING odd`:      false,
		`INSERT INTO orders (n) VALUES ($1) RETURNING id, n`:    false,
		`INSERT INTO orders (n) VALUES ($1), ($1) RETURNING id`: false,
		`INSERT INTO log (id) VALUES ($1) RETURNING id`:         false,
	} {
		template := recognize(sql)
		template.ParamOIDs = []uint32{pgtype.Int4OID}
		require.NoError(t, template.PrepareInsert(t.Context(), cat, db), sql)
		require.Equal(t, drawn, template.Draw != nil, sql)
		if !drawn {
			continue
		}
		draw, insert := template.Draw.Query, template.Draw.Insert
		id := db.PgConn().ExecParams(t.Context(), draw.SQL, draw.Params, nil, nil, nil).Read()
		require.NoError(t, id.Err)
		stored := db.PgConn().ExecParams(t.Context(), insert.SQL+" RETURNING id", [][]byte{[]byte("7"), id.Rows[0][0]}, insert.ParamOIDs, nil, nil).Read()
		require.NoError(t, stored.Err)
		require.Equal(t, id.Rows, stored.Rows)
	}
}
