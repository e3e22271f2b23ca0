// Package backup writes all stores, as of one moment, as a script that restores them into one plain PostgreSQL.
package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/move/seed"
	"cleave/internal/pg/literal"
	"cleave/internal/store"
	"cleave/internal/store/catalogedit"
	"cleave/internal/store/pgdump"
)

const header = `-- cleave backup, format 1: all stores as of %s.
-- Restore it into an empty database with %s, as a superuser: psql --file THIS_FILE
\set ON_ERROR_STOP on
SET client_encoding = %s;
SET standard_conforming_strings = on;
`

// Summary says what a backup holds.
type Summary struct {
	Moment time.Time `json:"moment"`
	Stores int       `json:"stores"`
	Tables int       `json:"tables"`
	Rows   int64     `json:"rows"`
}

// Write creates or replaces the file, and only once the backup is whole. Schema changes wait meanwhile.
func Write(ctx context.Context, c *config.Cluster, stores *store.Set, path string) (sum Summary, err error) {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return sum, fmt.Errorf("%s is not a regular file; name a file", path)
	}
	if _, err := stores.First().AwaitBriefly(ctx); err != nil {
		return sum, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return sum, err
	}
	defer func() { _, _ = file.Close(), os.Remove(file.Name()) }()
	out := bufio.NewWriterSize(file, 1<<20)
	err = seed.WithoutDDL(ctx, stores, func(ctx context.Context, _ *store.Grant) error {
		m, err := connect(ctx, stores)
		defer m.close(ctx)
		if err != nil {
			return err
		}
		if err := m.take(ctx, stores); err != nil {
			return err
		}
		for _, src := range m[1:] {
			if err := seed.RequireFirstDescribes(ctx, stores, src.store); err != nil {
				return fmt.Errorf("a backup would lack rows or not restore, because %w", err)
			}
		}
		sum = Summary{Moment: time.Now().UTC().Truncate(time.Second), Stores: len(m)}
		return m.write(ctx, c, out, &sum)
	})
	if err != nil {
		return sum, err
	}
	if err := errors.Join(out.Flush(), file.Sync()); err != nil {
		return sum, err
	}
	return sum, replace(file.Name(), path)
}

func replace(from, to string) error {
	dir, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(from, to), dir.Sync(), dir.Close())
}

// write leaves the errors of out to its Flush.
func (m moment) write(ctx context.Context, c *config.Cluster, out *bufio.Writer, sum *Summary) error {
	first := m[0]
	relations, err := m.relations(ctx)
	if err != nil {
		return err
	}
	roles, err := seed.RoleScript(ctx, first.conn)
	if err != nil {
		return err
	}
	// That leaves pg_dump the schema, large objects and the data of extensions.
	var options []string
	for _, r := range relations {
		options = append(options, "--exclude-table-data", r.Name)
	}
	archive, err := pgdump.Take(ctx, c, first.grant.Primary, first.conn, options...)
	if err != nil {
		return err
	}
	defer archive.Remove()
	crashpoint.Hit("backup/dumped")

	var locale, schemas, settings, search string
	if err := first.conn.QueryRow(ctx, databaseSQL).Scan(&locale, &schemas, &settings, &search); err != nil {
		return err
	}
	path := fmt.Sprintf("SELECT pg_catalog.set_config('search_path', %s, false);\n", literal.Text(schemas))
	fmt.Fprintf(out, header+"%s", sum.Moment.Format(time.RFC3339), locale, m.encoding(), roles)
	if err := archive.Script(ctx, out, "--section=pre-data", "--section=data"); err != nil {
		return err
	}
	fmt.Fprint(out, search, path, settings)
	for _, r := range relations {
		switch r.Kind {
		case sequence:
			fmt.Fprint(out, r.setval())
		case table:
			fmt.Fprintf(out, "COPY %s %s FROM stdin;\n", r.Target, r.Columns)
			tag, err := r.owner.conn.PgConn().CopyTo(ctx, out, fmt.Sprintf("COPY %s %s TO STDOUT", r.Name, r.Columns))
			if err != nil {
				return fmt.Errorf("read %s from store %s: %w", r.Name, r.owner.store.Name, err)
			}
			fmt.Fprint(out, "\\.\n")
			sum.Tables, sum.Rows = sum.Tables+1, sum.Rows+tag.RowsAffected()
		}
	}
	archive.Path = schemas
	if err := archive.Script(ctx, out, "--section=post-data"); err != nil {
		return err
	}
	var filled []string
	for _, src := range m {
		rows, _ := src.conn.Query(ctx, `SELECT 'REFRESH MATERIALIZED VIEW ' || oid::regclass FROM pg_class WHERE relkind = 'm' AND relispopulated
			AND oid NOT IN (SELECT relation FROM cleave.members JOIN cleave.authority USING (group_id) WHERE state = 'follower') ORDER BY oid`)
		here, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return err
		}
		filled = append(filled, here...)
	}
	fmt.Fprintf(out, "%sSET row_security = on;\nSET session_replication_role = replica;\nDO %s;\n", path,
		literal.Text(fmt.Sprintf(refreshSQL, literal.Text(literal.Array(filled)))))
	return nil
}

// databaseSQL gives the database's locale, and what its checks, generated columns, indexes and materialized views need if they
// are to come out the same: a search_path for its own functions, the settings that they may read, and its text search.
// The script's ALTER ROLE reaches only later sessions. The rows' text reads the same under all of them, but for money.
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
		concat_ws(', ', 'pg_catalog', (SELECT nullif(value, '') FROM assigned WHERE name = 'search_path'), (
			SELECT string_agg(quote_ident(nspname), ', ' ORDER BY nspname <> 'public', oid) FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$|cleave$)')),
		(SELECT string_agg(format(E'SELECT pg_catalog.set_config(%L, %L, false);\n', name, value), '' ORDER BY name) FROM settings),
		(` + catalogedit.AlteredSearch + `)
	FROM pg_database d, to_jsonb(d) j WHERE datname = current_database()`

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
                EXECUTE refresh;
                pending := array_remove(pending, refresh);
            EXCEPTION WHEN object_not_in_prerequisite_state THEN
            END;
        END LOOP;
    END LOOP;
    IF pending <> '{}' THEN
        RAISE WARNING 'some materialized views read one that had no rows, so these are left to do: %%', pending;
    END IF;
END`
