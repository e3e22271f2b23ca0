package foreignkey

import (
	"slices"
	"strings"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// An action runs under the settings that were in force where its parents were removed. See cleave.swap_settings.

// feltSettings are the built-in ones that can change what an action's triggers and keys do.
var feltSettings = []string{
	"search_path", "session_replication_role", "timezone", "datestyle", "intervalstyle", "extra_float_digits", "bytea_output",
	"lc_monetary", "lc_numeric", "lc_time", "default_text_search_config", "application_name", "client_min_messages", "lock_timeout",
}

func watchedSettings(c *catalog.Catalog) string {
	return literal.Array(slices.DeleteFunc(slices.Concat(feltSettings, c.Settings), func(name string) bool {
		return strings.HasSuffix(name, ".") || strings.HasPrefix(name, "cleave.")
	}))
}

// WatchSettings goes ahead of a statement whose functions may remove parents.
func WatchSettings(c *catalog.Catalog) wire.Query {
	return wire.Text(`SELECT pg_catalog.set_config('cleave.key_watch', $1, true)`, watchedSettings(c))
}

// underSettings returns the queries that run an action under the values that its removal has recorded, if a function made that.
// The client's own statement has fired the parent's AFTER triggers by now, as PostgreSQL has when it fires the child's.
func (e *Enforcer) underSettings(recorded string, action wire.Query) []wire.Query {
	if recorded == "" || e.functions.remover == "" {
		return []wire.Query{action}
	}
	names := watchedSettings(e.tx.Catalog())
	return []wire.Query{wire.Text(`SELECT cleave.swap_settings($1, $2)`, names, recorded), action, wire.Text(`SELECT cleave.swap_settings($1, NULL)`, names)}
}
