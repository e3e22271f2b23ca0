package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/move/seed"
	"cleave/internal/pg/literal"
	"cleave/internal/store/catalogedit"
	"cleave/internal/store/pgdump"
)

const header = `-- cleave backup, format 1: all stores as of %s.
-- Restore it into an empty database with %s, as a superuser: psql --file THIS_FILE
\set ON_ERROR_STOP on
SET client_encoding = %s;
SET standard_conforming_strings = on;
`

// write leaves the errors of out to its Flush. It may keep rows in dir meanwhile.
func (m moment) write(ctx context.Context, c *config.Cluster, out *bufio.Writer, dir string, sum *Summary) error {
	first := m[0]
	relations, err := m.relations(ctx)
	if err != nil {
		return err
	}
	content := &content{relations: relations, sum: sum, dir: dir}
	defer content.close()
	archive, err := first.dumpSchema(ctx, c, content)
	if err != nil {
		return err
	}
	defer archive.Remove()
	crashpoint.Hit("backup/dumped")

	var db database
	if err := first.conn.QueryRow(ctx, databaseSQL).Scan(&db.locale, &db.settings, &db.search, &db.mappings, &db.publications, &db.meanings, &db.major); err != nil {
		return err
	}
	roles, errRoles := seed.RoleScript(ctx, first.conn)
	takeBack, viewsPath, errPaths := lendPaths(ctx, first.conn, archive, sum)
	views, errViews := m.filledViews(ctx)
	beforeRows, afterRows, triggers, err := archive.Split(ctx)
	if err := errors.Join(errRoles, errPaths, errViews, err); err != nil {
		return err
	}
	fmt.Fprintf(out, header+"%s", sum.Moment.Format(time.RFC3339), db.locale, m.encoding(), roles)
	if err := archive.Script(ctx, out, beforeRows); err != nil {
		return err
	}
	fmt.Fprint(out, emptyPath, db.mappings, db.search, db.settings)
	if err := content.write(ctx, out); err != nil {
		return err
	}
	if err := errors.Join(archive.Script(ctx, out, afterRows), m.writeOthers(ctx, c, out, sum)); err != nil {
		return err
	}
	ending := []string{block(refreshSQL, literal.Text(literal.Array(views)), literal.Text(viewsPath)), strings.Join(takeBack, "")}
	if db.major >= 17 { // which has filled its views with no search_path
		slices.Reverse(ending)
	}
	fmt.Fprint(out, emptyPath, db.publications, "SET row_security = on;\n", strings.Join(ending, ""))
	err = archive.Script(ctx, out, triggers)
	fmt.Fprint(out, emptyPath, block(sameMeaningsSQL, literal.Text(db.meanings), db.major), unfilledSQL)
	return err
}

const emptyPath = "SET search_path = '';\n"

func block(format string, args ...any) string {
	return "DO " + literal.Text(fmt.Sprintf(format, args...)) + ";\n"
}

// filledViews returns the statements that fill the materialized views which have rows.
func (m moment) filledViews(ctx context.Context) (filled []string, _ error) {
	for _, src := range m {
		rows, _ := src.conn.Query(ctx, `SELECT 'REFRESH MATERIALIZED VIEW ' || oid::regclass FROM pg_class WHERE relkind = 'm' AND relispopulated
			AND oid NOT IN (SELECT relation FROM cleave.members JOIN cleave.authority USING (group_id) WHERE state = 'follower') ORDER BY oid`)
		here, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return nil, err
		}
		filled = append(filled, here...)
	}
	return filled, nil
}

// database is the answer to databaseSQL.
type database struct {
	locale, settings, search, mappings, publications, meanings string
	major                                                      int
}

// databaseSQL gives the database's locale, and what its checks, generated columns, indexes and materialized views need if they
// are to come out the same: the settings that they may read, its text search, and its altered functions.
// The script's ALTER ROLE reaches only later sessions. The rows' text reads the same under all of them, but for money.
// Then come the options of user mappings that pg_dump was not shown, widenSQL, and the arguments of sameMeaningsSQL.
const databaseSQL = `
	WITH assigned AS (
		SELECT DISTINCT ON (1) lower(name) AS name, substr(setting, length(name) + 2) AS value
		FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name
		WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) ORDER BY 1, setdatabase DESC
	), settings AS (
		SELECT name, coalesce(value, reset_val) AS value FROM assigned FULL JOIN (SELECT lower(name) AS name, reset_val FROM pg_settings) s USING (name)
		WHERE name = ANY ('{timezone,datestyle,intervalstyle,extra_float_digits,bytea_output,default_text_search_config}')
			OR name = 'lc_monetary' AND EXISTS (SELECT FROM pg_attribute WHERE atttypid IN ('money'::regtype, 'money[]'::regtype))
			OR value IS NOT NULL AND name ~ '\.' AND name !~ '^cleave\.'
	)
	SELECT concat('encoding ', pg_encoding_to_char(encoding), ' and locale ', coalesce(j ->> 'datlocale', j ->> 'daticulocale', datcollate),
			CASE WHEN datlocprovider = 'i' THEN ' (ICU)' END),
		(SELECT string_agg(format(E'SELECT pg_catalog.set_config(%L, %L, false);\n', name, value), '' ORDER BY name) FROM settings),
		(` + catalogedit.AlteredSearch + `) || (` + pgdump.AlteredFunctions + `),
		(SELECT coalesce(string_agg(format(E'ALTER USER MAPPING FOR %I SERVER %I OPTIONS (ADD %I %L);\n', usename, srvname, option_name, option_value), ''), '')
			FROM pg_user_mappings shown JOIN pg_user_mapping u ON u.oid = umid, pg_options_to_table(u.umoptions) WHERE shown.umoptions IS NULL),
		(` + widenSQL + `), (` + meaningsSQL + `)::text, current_setting('server_version_num')::int / 10000
	FROM pg_database d, to_jsonb(d) j WHERE datname = current_database()`

// widenSQL gives the statements that undo what cleave has made of the publications of all tables, or of a schema.
const widenSQL = `
	SELECT concat((
		SELECT string_agg(format(E'DROP PUBLICATION %I;\nCREATE PUBLICATION %1$I FOR ALL TABLES WITH (publish = %L, publish_via_partition_root = %L%s);\n'
			'ALTER PUBLICATION %1$I OWNER TO %5$s;\nCOMMENT ON PUBLICATION %1$I IS %6$L;\n', pubname,
			(SELECT concat(string_agg(kind, ',')) FROM unnest('{insert,update,delete,truncate}'::text[]) kind WHERE (j -> ('pub' || kind))::boolean), pubviaroot::text,
			CASE j ->> 'pubgencols' WHEN 's' THEN ', publish_generated_columns = stored' END, pubowner::regrole, obj_description(p.oid, 'pg_publication')), '')
		FROM cleave.whole_publications JOIN pg_publication p ON p.oid = publication, to_jsonb(p) j
	), (
		SELECT string_agg(format(E'ALTER PUBLICATION %I %s;\n', pubname, change), '') FROM cleave.listed_schemas JOIN pg_publication p ON p.oid = publication, LATERAL (
			SELECT 'DROP TABLE ONLY ' || prrelid::regclass FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = ANY (added)
			UNION ALL SELECT format('ADD TABLES IN SCHEMA %I', nspname) FROM pg_namespace WHERE oid = schema) c (change)
		WHERE publication NOT IN (TABLE cleave.whole_publications)))`

// refreshSQL fills materialized views. One can read another through a function, which the catalog does not show, so each
// that finds another empty is tried again.
const refreshSQL = `
DECLARE
    pending text[] := %s;
    refresh text;
BEGIN
    FOR round IN 1 .. cardinality(pending) LOOP
        FOREACH refresh IN ARRAY pending LOOP
            BEGIN
                PERFORM set_config('search_path', %s, true);
                EXECUTE refresh;
                SET LOCAL search_path = '';
                pending := array_remove(pending, refresh);
            EXCEPTION WHEN object_not_in_prerequisite_state THEN
            WHEN OTHERS THEN
                pending := array_remove(pending, refresh);
                PERFORM set_config('restore.failed', format(E'%%s\n%%s: %%s', current_setting('restore.failed', true), refresh, SQLERRM), false);
            END;
        END LOOP;
    END LOOP;
    IF pending <> '{}' THEN
        RAISE WARNING 'some materialized views read one that had no rows, so these are left to do: %%', pending;
    END IF;
END`

// unfilledSQL comes last, so that a view which cannot be filled costs nothing else.
const unfilledSQL = `DO $$ BEGIN
    IF current_setting('restore.failed', true) <> '' THEN
        RAISE 'all is restored, but these have failed:%', current_setting('restore.failed');
    END IF;
END $$;
`
