package fence_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The partitions have the column at other numbers than their parent has.
const watchedSchema = `
	CREATE TABLE # (gone int, day int, name text COLLATE "C") PARTITION BY LIST (day); ALTER TABLE # DROP gone;
	CREATE TABLE #_1 (name text COLLATE "C", day int); ALTER TABLE # ATTACH PARTITION #_1 FOR VALUES IN (1);
	CREATE TABLE #_2 PARTITION OF # FOR VALUES IN (2) PARTITION BY LIST (name); CREATE TABLE #_2_x PARTITION OF #_2 DEFAULT;
	INSERT INTO # (day, name) VALUES (1, 'a'), (2, 'a')`

const triggerRows = `
	SELECT replace(string_agg(fact, E'\n' ORDER BY fact), '#', 't') FROM pg_trigger t, LATERAL (
		SELECT concat(pg_get_triggerdef(t.oid), to_jsonb(t) - '{oid,tgrelid,tgparentid,tgqual}'::text[], pg_describe_object(t.tableoid, t.tgparentid, 0))
		UNION ALL
		SELECT concat(tgrelid::regclass, ' ', deptype, pg_describe_object(refclassid, refobjid, refobjsubid)) FROM pg_depend WHERE objid = t.oid) f (fact)
	WHERE tgrelid::regclass::text LIKE '#%' AND tgname = 'renamed'`

func TestAddedTriggersAreWhatPostgreSQLWouldHaveMade(t *testing.T) {
	source, _ := pair(t)
	const definition = `CREATE TRIGGER renamed AFTER UPDATE ON # FOR EACH ROW WHEN (OLD.name < NEW.name) EXECUTE FUNCTION public.refuse()`
	on := func(table, sql string) string { return strings.ReplaceAll(sql, "#", table) }
	app := source.app(`CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''fired''; END'`,
		on("native", watchedSchema), on("added", watchedSchema), on("native", definition))
	same := func() {
		t.Helper()
		var want, got string
		require.NoError(t, source.db.QueryRow(t.Context(), `SELECT (`+on("native", triggerRows)+`), (`+on("added", triggerRows)+`)`).Scan(&want, &got))
		require.Equal(t, want, got)
	}

	writer := source.app(`BEGIN`, `INSERT INTO added (day) VALUES (1), (2)`)
	exec(t, source.db, `SET LOCAL lock_timeout = '1ms';
		SELECT cleave.add_triggers('added', '`+on("cleave.shaped_mould", definition)+`', '{name}');
		SELECT cleave.switch_triggers(ARRAY(SELECT oid FROM pg_trigger WHERE tgname = 'renamed'), 'O')`)
	exec(t, writer, `COMMIT`)
	same()
	for _, table := range []string{"added", "added_1", "added_2_x"} {
		exec(t, app, `UPDATE `+table+` SET name = 'a' WHERE name = 'a'`)
		_, err := app.Exec(t.Context(), `UPDATE `+table+` SET name = 'b'`)
		require.ErrorContains(t, err, "fired")
	}
	for _, table := range []string{"native", "added"} {
		exec(t, app, on(table, `ALTER TABLE # DETACH PARTITION #_1; CREATE TABLE #_3 PARTITION OF # FOR VALUES IN (3); DROP TABLE #_2_x`))
	}
	same()

	exec(t, source.db, `SELECT cleave.remove_triggers(ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid::regclass::text LIKE 'added%'))`)
	exec(t, app, `INSERT INTO added VALUES (3, 'a'); UPDATE added SET name = 'b'; DROP TABLE native; DROP FUNCTION refuse`)
}
