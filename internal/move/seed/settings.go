package seed

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

const meaningSQL = `meaning (name, everywhere) AS (
	SELECT unnest(` + store.MeaningSettings + `), true UNION ALL SELECT unnest(` + store.NewerMeaningSettings + `), false)`

// defaultsSQL gives the value of each such setting, and of each custom one, for a role and database that have none of
// their own. This session shows that value unless it has been given another; then it comes from the server's files.
// Custom settings are in no view, so their names come from there too. What ALTER ROLE ALL has assigned is read from the
// catalog, because the session may be older than that. An empty lc_messages is valid only as the built-in default.
const defaultsSQL = `
	WITH ` + meaningSQL + `, assigned AS (
		SELECT setrole, setdatabase, lower(name) AS name, substr(setting, length(name) + 2) AS value
		FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name
		WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
			AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
	), configured AS (
		SELECT DISTINCT ON (name) * FROM (
			SELECT lower(name), setting, 0, seqno FROM pg_file_settings WHERE error IS NULL
			UNION ALL
			SELECT lower(replace(m[1], '-', '_')), m[2], 1, n
			FROM regexp_matches(pg_read_file('postmaster.opts', 0, 1000000, true), '"(?:-c" "|-c|--)([\w.-]+)=((?:[^"]|"(?! "|\n))*)"', 'g')
				WITH ORDINALITY o (m, n)
			UNION ALL
			SELECT name, value, 2, 0 FROM assigned WHERE (setrole, setdatabase) = (0, 0)
		) c (name, value, rank, n) ORDER BY name, rank DESC, n DESC
	), defaults AS (
		SELECT name, c.rank, everywhere, s.boot_val, CASE
			WHEN c.rank = 2 THEN c.value
			WHEN s.source IN ('default', 'environment variable', 'configuration file', 'command line') THEN s.reset_val
			WHEN s.source IS NULL AND name NOT IN (SELECT name FROM assigned) THEN current_setting(name, true)
			ELSE coalesce(c.value, s.boot_val) END AS value
		FROM (SELECT lower(name), everywhere FROM meaning) m (name, everywhere)
		FULL JOIN configured c USING (name)
		LEFT JOIN (SELECT lower(name), source, context, reset_val, boot_val FROM pg_settings) s (name) USING (name)
		WHERE everywhere IS NOT NULL OR name ~ '\.' AND name !~ '^cleave\.(?!configured$)' AND (coalesce(s.context = 'user', true) OR name ~ '^plpgsql\.')
	)
	SELECT name, CASE WHEN (name, value) = ('lc_messages', '') THEN 'C' ELSE value END, coalesce(rank = 2, false) FROM defaults
	WHERE value IS NOT NULL AND (everywhere OR rank = 2 OR value IS DISTINCT FROM boot_val)`

// Defaults are the settings that a store's sessions start with, by name.
type Defaults map[string]setting

type setting struct {
	value    string
	assigned bool // by ALTER ROLE ALL, and not by the server's configuration
}

// ReadDefaults needs a superuser.
func ReadDefaults(ctx context.Context, g *store.Grant) (Defaults, error) {
	d := Defaults{}
	var name string
	var s setting
	rows, _ := g.Pool.Query(ctx, defaultsSQL)
	if _, err := pgx.ForEachRow(rows, []any{&name, &s.value, &s.assigned}, func() error { d[name] = s; return nil }); err != nil {
		return nil, fmt.Errorf("read the server's settings: %w", err)
	}
	return d, nil
}

// GiveTo makes another store's sessions start with these settings. It uses ALTER ROLE ALL, which reaches the standbys,
// outranks the server's configuration, and yields to the settings of roles and databases just as that does.
func (d Defaults) GiveTo(ctx context.Context, name string, to *store.Grant) error {
	present, err := ReadDefaults(ctx, to)
	if err != nil {
		return err
	}
	changes := d.changesFrom(present)
	if len(changes) == 0 {
		return nil
	}
	err = pgx.BeginFunc(ctx, to.Pool, func(tx pgx.Tx) error {
		for setting, value := range changes {
			if err := assign(ctx, tx, setting, value); err != nil {
				return fmt.Errorf("it cannot take the first store's %s: %w", setting, err)
			}
		}
		slog.Info("giving a store the first store's settings", "store", name, "settings", slices.Sorted(maps.Keys(changes)))
		return nil
	})
	if sqlstate.IsRefusal(err) {
		return &UnfitError{name, err}
	}
	return err
}

// configuredList names the custom settings that come from the first store's configuration. See cleave.defaults.
const configuredList = "cleave.configured"

// changesFrom returns the values to assign, and nil for each setting to reset.
func (d Defaults) changesFrom(present Defaults) map[string]*string {
	wanted := maps.Clone(d)
	configured := slices.DeleteFunc(slices.Sorted(maps.Keys(d)), func(name string) bool { return d[name].assigned || !strings.Contains(name, ".") })
	if len(configured) > 0 {
		wanted[configuredList] = setting{value: strings.Join(configured, ",")}
	}
	changes := map[string]*string{}
	for name, s := range present {
		if _, ok := wanted[name]; s.assigned && !ok {
			changes[name] = nil
		}
	}
	for name, s := range wanted {
		if has, ok := present[name]; !ok || has.value != s.value {
			changes[name] = &s.value
		}
	}
	return changes
}

// assign resets the setting if the value is nil. A list has its own quoting, which only FROM CURRENT keeps.
func assign(ctx context.Context, tx pgx.Tx, name string, value *string) error {
	var sql string
	err := tx.QueryRow(ctx, `SELECT CASE
		WHEN $2::text IS NULL THEN format('ALTER ROLE ALL RESET %I', $1::text)
		WHEN $1 = 'search_path' THEN format('SELECT pg_catalog.set_config(%L, %L, true); ALTER ROLE ALL SET %1$I FROM CURRENT; RESET %1$I', $1, $2)
		ELSE format('ALTER ROLE ALL SET %I TO %L', $1, $2) END FROM pg_advisory_xact_lock(hashtextextended('cleave defaults', 0))`,
		name, value).Scan(&sql)
	if err == nil {
		_, err = tx.Exec(ctx, sql)
	}
	return err
}
