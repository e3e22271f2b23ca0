package backup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/literal"
	"cleave/internal/store/pgdump"
)

// A borrower is a function that the restore calls, and that looks names up on its caller's search_path. The script's is empty, because
// definitions would mean something else under any other. So the function has one of its own for as long as that takes.
type borrower struct {
	Class, OID uint32 // of the function, or of its extension
	Name       string
	Path       string
	Ambiguous  string // a name that it uses, and that several schemas have; it sees only the built-ins then, since any path would be a guess
	Unseen     string // a schema outside Path with operators for one of its arguments
}

// namesSQL has the relations that the materialized views read, and the names that several schemas have.
const namesSQL = `
	WITH RECURSIVE shown (relation) AS (
		SELECT oid FROM pg_class WHERE relkind = 'm'
		UNION SELECT refobjid FROM shown, LATERAL (
			SELECT tableoid, oid FROM pg_rewrite WHERE ev_class = relation UNION ALL SELECT tableoid, oid FROM pg_policy WHERE polrelid = relation) w
		JOIN pg_depend ON (classid, objid, refclassid) = (w.tableoid, w.oid, 'pg_class'::regclass)
	), shared AS (
		SELECT name FROM (SELECT proname, pronamespace, true FROM pg_proc WHERE oid >= 16384
			UNION SELECT relname, relnamespace, false FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'
			UNION SELECT typname, typnamespace, false FROM pg_type WHERE oid >= 16384 AND typrelid = 0) n (name, schema, called)
		WHERE schema <> 'cleave'::regnamespace GROUP BY name, called HAVING count(*) > 1
	)`

// quotesSharedSQL says whether a materialized view has such a name in a string, which a function like crosstab may run.
const quotesSharedSQL = namesSQL + `
	SELECT EXISTS (SELECT FROM shown, regexp_matches(pg_get_viewdef(relation), $$'[^']*'$$, 'g') string, regexp_matches(string[1], '(?<![.\w])\w+', 'g') word
		WHERE word[1] IN (TABLE shared) OR lower(word[1]) IN (TABLE shared))`

// borrowersSQL takes the database's search_path. An extension's schema follows that if some role has it on its own.
const borrowersSQL = namesSQL + `, roots (root) AS (
		SELECT cleave.pathless(string_agg(DISTINCT ':funcid ' || refobjid, ' ')) FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND CASE classid::regclass::text
			WHEN 'pg_rewrite' THEN objid IN (SELECT oid FROM pg_rewrite JOIN shown ON relation = ev_class)
			WHEN 'pg_policy' THEN objid IN (SELECT oid FROM pg_policy JOIN shown ON relation = polrelid)
			WHEN 'pg_attrdef' THEN objid IN (SELECT oid FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated <> '')
			ELSE classid NOT IN ('pg_trigger'::regclass, 'pg_event_trigger'::regclass, 'pg_proc'::regclass) OR objid IN (SELECT aggfnoid::oid FROM pg_aggregate) END
	), words AS NOT MATERIALIZED (
		SELECT p.oid AS function, w.* FROM pg_proc p, LATERAL (
			SELECT DISTINCT coalesce(m[2], lower(m[3]))::name AS word, m[1] IS NULL AND prosqlbody IS NULL AS bare
			FROM regexp_matches(coalesce(pg_get_function_sqlbody(p.oid), prosrc), '(\.)?(?:"([^"]+)"|([[:alpha:]_][\w$]*))', 'g') m) w
	), reach (root, function) AS (
		SELECT root, root FROM roots
		UNION SELECT root, p.oid FROM reach, LATERAL (SELECT word FROM words WHERE words.function = reach.function OFFSET 0) w
			JOIN pg_proc p ON proname = word AND p.oid >= 16384 AND concat(proconfig) !~ 'search_path='
	), favoured AS (
		SELECT DISTINCT extnamespace::regnamespace::text AS schema, nspowner, rolsuper
		FROM pg_extension JOIN pg_namespace n ON n.oid = extnamespace JOIN pg_roles r ON r.oid = nspowner, pg_db_role_setting, unnest(setconfig) setting
		WHERE setting ^@ 'search_path=' AND nspname = ANY (regexp_split_to_array(setting, '[=," ]+'))
			AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
	)
	SELECT coalesce(refclassid, p.tableoid), coalesce(refobjid, root), root::regprocedure::text, path, coalesce((
		SELECT min(word::text) FROM reach, LATERAL (SELECT word FROM words WHERE words.function = reach.function AND bare OFFSET 0) w
		WHERE reach.root = roots.root AND word IN (TABLE shared)), ''), coalesce((
		SELECT min(nspname::text) FROM unnest(proargtypes) argument JOIN pg_operator ON oprleft = cleave.base_type(argument) JOIN pg_namespace n ON n.oid = oprnamespace
		WHERE oprleft >= 16384 AND prosqlbody IS NULL AND nspname <> ALL (regexp_split_to_array('pg_catalog,' || path, '[," ]+'))), '')
	FROM roots JOIN pg_proc p ON oid = root LEFT JOIN pg_depend ON (classid, objid, deptype) = (p.tableoid, root, 'e'),
		concat_ws(', ', nullif($1, ''), pronamespace::regnamespace, (SELECT string_agg(schema, ', ' ORDER BY schema) FROM favoured WHERE rolsuper OR nspowner = proowner)) path
	ORDER BY 3`

// lendPaths gives each borrower its search_path as soon as it is made. It returns the statements that take those back, once they have
// shown that no value depends on the guess, and the path for refreshes.
func lendPaths(ctx context.Context, first *pgx.Conn, given map[string]string, archive *pgdump.Archive, sum *Summary) (back []string, forViews string, _ error) {
	usual, err := usualPath(ctx, first, given)
	if err != nil {
		return nil, "", err
	}
	var unsure bool
	if err := first.QueryRow(ctx, quotesSharedSQL).Scan(&unsure); err != nil {
		return nil, "", err
	} else if !unsure {
		forViews = usual
	}
	rows, _ := first.Query(ctx, borrowersSQL, usual)
	borrowers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[borrower])
	if err != nil {
		return nil, "", err
	}
	var guessed []borrower
	for _, b := range borrowers {
		if b.Ambiguous != "" {
			b.Path = "pg_temp"
			sum.warn("function %s uses the name %s, which several schemas have, so the restore may stop there; give the function a search_path", b.Name, b.Ambiguous)
		} else if b.Unseen != "" {
			sum.warn("the restore will run function %s without the operators of schema %s; give the function a search_path", b.Name, b.Unseen)
		}
		if archive.Follow(b.Class, b.OID, emptyPath+lend(b.Name, b.Path)) {
			if back = append(back, "ALTER FUNCTION "+b.Name+" RESET search_path;\n"); b.Ambiguous == "" {
				guessed = append(guessed, b)
			}
		}
	}
	compare, err := comparePaths(ctx, first, guessed)
	return append([]string{compare}, back...), forViews, err
}

func lend(function, path string) string {
	return block("BEGIN PERFORM set_config('search_path', %s, true); ALTER FUNCTION %s SET search_path FROM CURRENT; SET LOCAL search_path = ''; END",
		literal.Text("pg_catalog, "+path), function)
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
