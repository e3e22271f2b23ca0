package backup

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"
)

// mayBeReadSQL says whether a setting's name is one that a computed value may depend on.
const mayBeReadSQL = `(name = ANY ('{timezone,datestyle,intervalstyle,extra_float_digits,bytea_output,default_text_search_config}')
	OR name ~ '\.' AND name !~ '^cleave\.')`

// serversSettingsSQL reads the server's files and then its command line, so that the last value of a name is the one that counts.
const serversSettingsSQL = `
	SELECT lower(name), setting FROM (
		SELECT name, setting, 0, seqno FROM pg_file_settings WHERE name IS NOT NULL AND setting IS NOT NULL
		UNION ALL SELECT translate(m[1], '-', '_'), m[2], 1, n FROM
			regexp_split_to_table(rtrim(pg_read_file('postmaster.opts', 0, 1 << 20, true), E'\n') || ' "', '" "') WITH ORDINALITY a (argument, n),
			regexp_matches(argument, '(?:^|")(?:-c|--)?(\w[\w.-]*)=(.*)') m
	) s (name, setting, place, n) ORDER BY place, n`

// serversSettings returns what the server was given. Only a superuser is shown that.
func serversSettings(ctx context.Context, first *pgx.Conn) (map[string]string, error) {
	given := map[string]string{}
	if first.PgConn().ParameterStatus("is_superuser") != "on" {
		return given, nil
	}
	var name, value string
	rows, _ := first.Query(ctx, serversSettingsSQL)
	_, err := pgx.ForEachRow(rows, []any{&name, &value}, func() error {
		given[name] = value
		return nil
	})
	return given, err
}

// usualPath returns the search_path of a session that sets none, by opening one. If its role has a path of its own, that hides the server's.
func usualPath(ctx context.Context, first *pgx.Conn, given map[string]string) (string, error) {
	cc := first.Config()
	delete(cc.RuntimeParams, "search_path")
	delete(cc.RuntimeParams, "options")
	cc.AfterConnect = nil // nothing with a bare name may run under that path
	plain, err := pgx.ConnectConfig(ctx, cc)
	if err != nil {
		return "", err
	}
	defer plain.Close(ctx)
	var path, source string
	if err := plain.QueryRow(ctx, `SELECT setting, source FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'search_path'`).Scan(&path, &source); err != nil {
		return "", err
	}
	if source != "configuration file" && source != "command line" {
		path = cmp.Or(given["search_path"], "public")
	}
	err = first.QueryRow(ctx, `SELECT coalesce(cleave.owners_setting(0, 'search_path'), $1)`, path).Scan(&path)
	return path, err
}
