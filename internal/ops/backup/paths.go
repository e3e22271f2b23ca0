package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/literal"
)

// No catalog has a search_path that only the application sets, and a stored value cannot be read without running its table's code.
// So the restore computes what borrowers have a part in again, under a path with every schema that could change its meaning.

// computedSQL takes the borrowers. It gives each table's generated columns and indexed expressions that call one, and those schemas for each
// borrower. The restore runs as a superuser, so all the code in such a schema must be a superuser's or the borrower's owner's.
const computedSQL = `
	WITH calls AS (SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid::regprocedure::text = ANY ($1)),
	authors (schema, author) AS MATERIALIZED (
		SELECT code.* FROM (SELECT pronamespace, proowner FROM pg_proc UNION SELECT oprnamespace, oprowner FROM pg_operator) code JOIN pg_roles ON oid = proowner WHERE NOT rolsuper)
	SELECT (SELECT jsonb_object_agg(relation, expressions)::text FROM (
		SELECT relation::regclass::text, string_agg(expression, ', ' ORDER BY expression) FROM (
			SELECT adrelid, pg_get_expr(adbin, adrelid) FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
			WHERE attgenerated = 's' AND (d.tableoid, d.oid) IN (TABLE calls)
			UNION ALL SELECT indrelid, pg_get_expr(tree, indrelid) FROM pg_index, LATERAL (VALUES (indexprs), (indpred)) t (tree)
			WHERE tree IS NOT NULL AND ('pg_class'::regclass, indexrelid) IN (TABLE calls)
		) e (relation, expression) JOIN pg_class c ON c.oid = relation WHERE relkind = 'r' AND relpersistence <> 't' GROUP BY 1) t (relation, expressions)),
		(SELECT jsonb_object_agg(name, ARRAY(
			SELECT n.oid::regnamespace::text FROM pg_namespace n WHERE nspname !~ '^(pg_|cleave$)'
				AND n.oid IN (SELECT extnamespace FROM pg_extension UNION ALL SELECT oprnamespace FROM pg_operator)
				AND n.oid NOT IN (SELECT schema FROM authors WHERE author <> p.proowner) ORDER BY 1))
		FROM unnest($1::text[]) name JOIN pg_proc p ON p.oid >= 16384 AND p.oid::regprocedure::text = name)`

// samePathsSQL takes those expressions, and the statements that widen the paths. It rolls back all that it does.
const samePathsSQL = `
DECLARE
    one record;
    digests numeric[];
    digest numeric;
    widen text;
BEGIN
    FOR one IN SELECT * FROM jsonb_each_text(%s) LOOP
        digests := '{}';
        BEGIN
            FOREACH widen IN ARRAY ARRAY['', %s, ''] LOOP
                BEGIN
                    EXECUTE widen;
                    EXECUTE format('SELECT sum(hashtextextended(ROW(ctid, %%s)::text, 0)) FROM ONLY %%s', one.value, one.key) INTO digest;
                    RAISE transaction_rollback;
                EXCEPTION WHEN transaction_rollback THEN
                    digests := digests || digest;
                END;
                EXIT WHEN digests[1] = digests[2];
            END LOOP;
        EXCEPTION WHEN OTHERS THEN -- so no writer had that path
        END;
        IF digests[1] = digests[3] THEN
            PERFORM set_config('restore.failed', format(E'%%s\ntable %%s has other values of %%s under a wider search_path; give those functions '
                'the application''s, then update its rows and reindex it', current_setting('restore.failed', true), one.key, one.value), false);
        END IF;
    END LOOP;
END`

// comparePaths returns the part of the script that fails it in the end, if a value depends on which path the application has.
func comparePaths(ctx context.Context, first *pgx.Conn, lent []borrower) (string, error) {
	var names []string
	for _, b := range lent {
		names = append(names, b.Name)
	}
	if names == nil {
		return "", nil
	}
	var computed *string
	var schemas map[string][]string
	if err := first.QueryRow(ctx, computedSQL, names).Scan(&computed, &schemas); err != nil || computed == nil {
		return "", err
	}
	var widen strings.Builder
	for _, b := range lent {
		path := b.Path
		for _, schema := range schemas[b.Name] {
			if !slices.Contains(strings.Split(path, ", "), schema) {
				path += ", " + schema
			}
		}
		if path != b.Path {
			widen.WriteString(lend(b.Name, path))
		}
	}
	if widen.Len() == 0 {
		return "", nil
	}
	return block(samePathsSQL, literal.Text(*computed), literal.Text(widen.String())), nil
}
