package backup

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/literal"
)

// A borrower is a function that the restore calls, and that looks names up on its caller's search_path. The script's is empty, because
// definitions would mean something else under any other. So the function has one of its own for as long as that takes.
type borrower struct {
	Name      string
	Path      string
	ForTables bool   // or else only for materialized views
	Ambiguous string // a name that it uses, and that several schemas have; it gets no path then, since any would be a guess
}

const borrowersSQL = `
	WITH RECURSIVE shown (relation) AS (
		SELECT oid FROM pg_class WHERE relkind = 'm'
		UNION SELECT refobjid FROM shown JOIN pg_rewrite w ON ev_class = relation JOIN pg_depend ON (classid, objid, refclassid) = (w.tableoid, w.oid, 'pg_class'::regclass)
	), roots AS (
		SELECT root, bool_or(for_tables) AS for_tables FROM (VALUES
			(true, (SELECT string_agg(cleave.trees_of(relation), ' ') FROM cleave.placements)),
			(true, (SELECT string_agg(conbin, ' ') FROM pg_constraint WHERE contypid <> 0)),
			(false, (SELECT string_agg(ev_action, ' ') FROM shown JOIN pg_rewrite ON ev_class = relation))
		) t (for_tables, trees), cleave.pathless(trees) root GROUP BY root
	), words AS NOT MATERIALIZED (
		SELECT p.oid AS function, w.* FROM pg_proc p, LATERAL (
			SELECT DISTINCT coalesce(m[2], lower(m[3]))::name AS word, m[1] IS NULL AND prosqlbody IS NULL AS bare
			FROM regexp_matches(coalesce(pg_get_function_sqlbody(p.oid), prosrc), '(\.)?(?:"([^"]+)"|([[:alpha:]_][\w$]*))', 'g') m) w
	), reach (root, function) AS (
		SELECT root, root FROM roots
		UNION SELECT root, p.oid FROM reach, LATERAL (SELECT word FROM words WHERE words.function = reach.function OFFSET 0) w
			JOIN pg_proc p ON proname = word AND p.oid >= 16384 AND concat(proconfig) !~ 'search_path='
	), shared AS (
		SELECT name FROM (SELECT proname, pronamespace, true FROM pg_proc WHERE oid >= 16384
			UNION SELECT relname, relnamespace, false FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'
			UNION SELECT typname, typnamespace, false FROM pg_type WHERE oid >= 16384 AND typrelid = 0) n (name, schema, called)
		WHERE schema <> 'cleave'::regnamespace GROUP BY name, called HAVING count(*) > 1
	)
	SELECT root::regprocedure::text, concat_ws(', ', nullif($1, ''), pronamespace::regnamespace), for_tables, coalesce((
		SELECT min(word::text) FROM reach, LATERAL (SELECT word FROM words WHERE words.function = reach.function AND bare OFFSET 0) w
		WHERE reach.root = roots.root AND word IN (TABLE shared)), '')
	FROM roots JOIN pg_proc ON oid = root ORDER BY 1`

// paths are the statements that lend the borrowers a search_path, and take it back.
type paths struct{ forTables, forViews, back string }

// findPaths takes the database's search_path.
func findPaths(ctx context.Context, first *pgx.Conn, usual string, sum *Summary) (p paths, _ error) {
	rows, _ := first.Query(ctx, borrowersSQL, usual)
	borrowers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[borrower])
	for _, b := range borrowers {
		lend := "DO " + literal.Text(fmt.Sprintf("BEGIN PERFORM set_config('search_path', %s, true); ALTER FUNCTION %s SET search_path FROM CURRENT; SET LOCAL search_path = ''; END",
			literal.Text("pg_catalog, "+b.Path), b.Name)) + ";\n"
		switch {
		case b.Ambiguous != "":
			sum.warn("function %s uses the name %s, which several schemas have, so the restore may stop there; give the function a search_path", b.Name, b.Ambiguous)
			continue
		case b.ForTables:
			p.forTables += lend
		default:
			p.forViews += lend
		}
		p.back += fmt.Sprintf("ALTER FUNCTION %s RESET search_path;\n", b.Name)
	}
	return p, err
}

// meaningsSQL gives each definition that uses an operator of the application's or an extension's, with all its uses of their operators and
// functions. pg_dump cannot always name such an operator's schema, so that is on the definition's search_path, where it can capture more.
const meaningsSQL = `
	SELECT coalesce(jsonb_object_agg(object, uses), '{}') FROM (
		SELECT o.type || ' ' || o.identity, array_agg(used ORDER BY used COLLATE "C") FROM (
			SELECT tableoid, oid, concat(ev_qual, ev_action) FROM pg_rewrite UNION ALL SELECT tableoid, oid, conbin::text FROM pg_constraint
			UNION ALL SELECT tableoid, oid, adbin::text FROM pg_attrdef UNION ALL SELECT tableoid, oid, concat(polqual, polwithcheck) FROM pg_policy
			UNION ALL SELECT tableoid, oid, tgqual::text FROM pg_trigger UNION ALL SELECT tableoid, oid, prosqlbody::text FROM pg_proc
			UNION ALL SELECT 'pg_class'::regclass, indexrelid, concat(indexprs, indpred) FROM pg_index
		) d (class, oid, tree), pg_identify_object(class, oid, 0) o, regexp_matches(tree, ':(opno|funcid) (\d+)', 'g') m,
			concat(CASE m[1] WHEN 'opno' THEN m[2]::oid::regoperator::text ELSE m[2]::oid::regprocedure::text END) used
		WHERE tree ~ ':opno \d{5}' AND m[2]::oid >= 16384 AND (class, oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e') GROUP BY 1
	) m (object, uses)`

// sameMeaningsSQL takes those of the first store, and its major version. Another may store the same definition in another way.
const sameMeaningsSQL = `
DECLARE
    changed text := (SELECT string_agg(key, ', ') FROM jsonb_each(%s) was JOIN jsonb_each((` + meaningsSQL + `)) now USING (key) WHERE was.value <> now.value);
BEGIN
    IF changed IS NOT NULL AND current_setting('server_version_num')::int / 10000 = %d THEN
        RAISE 'all is restored, but these now use other operators or functions, and must be made again: %%', changed;
    ELSIF changed IS NOT NULL THEN
        RAISE WARNING 'these may now use other operators or functions: %%', changed;
    END IF;
END`
