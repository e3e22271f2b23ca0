package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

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

	given, err := serversSettings(ctx, first.conn)
	if err != nil {
		return err
	}
	var db database
	if err := first.conn.QueryRow(ctx, databaseSQL, slices.Collect(maps.Keys(given))).Scan(&db.locale, &db.settings, &db.search, &db.mappings, &db.publications, &db.meanings, &db.major); err != nil {
		return err
	}
	roles, customSettings, errRoles := seed.RoleScript(ctx, first.conn)
	takeBack, viewsPath, errPaths := lendPaths(ctx, first.conn, given, archive, sum)
	views, errViews := m.filledViews(ctx)
	subscriptions, errSubscriptions := m.subscriptions(ctx, sum)
	beforeRows, afterRows, triggers, err := archive.Split(ctx)
	if err := errors.Join(errRoles, errPaths, errViews, errSubscriptions, err); err != nil {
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
	if err := archive.Script(ctx, out, afterRows); err != nil {
		return err
	}
	othersSettings, err := m.writeOthers(ctx, c, out, sum)
	if err != nil {
		return err
	}
	ending := []string{block(refreshSQL, literal.Text("["+strings.Join(views, ",")+"]"), literal.Text(viewsPath)), strings.Join(takeBack, "")}
	if db.major >= 17 { // which has filled its views with no search_path
		slices.Reverse(ending)
	}
	fmt.Fprint(out, emptyPath, db.publications, subscriptions, "SET row_security = on;\n", strings.Join(ending, ""), customSettings, othersSettings)
	err = archive.Script(ctx, out, triggers)
	fmt.Fprint(out, emptyPath, block(sameMeaningsSQL, literal.Text(db.meanings), db.major), unfilledSQL)
	return err
}

const emptyPath = "SET search_path = '';\n"

func block(format string, args ...any) string {
	return "DO " + literal.Text(fmt.Sprintf(format, args...)) + ";\n"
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
// No catalog lists the server's custom settings, so their names are $1, and whatever looks like one in a definition.
const databaseSQL = namesSQL + `, assigned AS (
		SELECT DISTINCT ON (1) lower(name) AS name, substr(setting, length(name) + 2) AS value
		FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name
		WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) ORDER BY 1, setdatabase DESC
	), named (name) AS (
		SELECT unnest($1::text[]) UNION SELECT lower(m[1]) FROM (
			SELECT concat(prosrc, pg_get_function_sqlbody(oid)) FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'cleave'::regnamespace
			UNION ALL SELECT pg_get_viewdef(relation) FROM shown
			UNION ALL SELECT pg_get_expr(polqual, polrelid) FROM pg_policy JOIN shown ON relation = polrelid
			UNION ALL SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conbin::text ~ ':funcid (2077|3294) ' -- current_setting
		) d (definition), regexp_matches(definition, $$'(\w+(?:\.\w+)+)(?=')$$, 'g') m
	), servers AS (
		SELECT lower(name) AS name, reset_val FROM pg_settings WHERE name !~ '\.' OR context = 'user' AND source IN ('configuration file', 'command line')
		UNION ALL SELECT name, current_setting(name, true) FROM (
			SELECT name FROM named WHERE name ~ '\.' EXCEPT SELECT lower(name) FROM pg_settings WHERE name ~ '\.') custom
	), settings AS (
		SELECT name, coalesce(value, reset_val) AS value FROM assigned FULL JOIN servers USING (name)
		WHERE ` + mayBeReadSQL + ` OR name = 'lc_monetary' AND EXISTS (SELECT FROM pg_attribute WHERE atttypid IN ('money'::regtype, 'money[]'::regtype))
	)
	SELECT concat('encoding ', pg_encoding_to_char(encoding), ' and locale ', coalesce(j ->> 'datlocale', j ->> 'daticulocale', datcollate),
			CASE WHEN datlocprovider = 'i' THEN ' (ICU)' END),
		(SELECT string_agg(format(E'SELECT pg_catalog.set_config(%L, %L, false) WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_settings '
			'WHERE name = %1$L AND context NOT IN (''user'', ''superuser''));\n', name, value), '' ORDER BY name) FROM settings WHERE value IS NOT NULL),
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
