package foreignkey

import (
	"slices"
	"strings"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
)

// An action runs under the settings that were in force where its parents were removed. See cleave.swap_settings.

// feltSettings are the built-in ones that can change what an action's triggers and keys do.
var feltSettings = []string{
	"search_path", "session_replication_role", "timezone", "datestyle", "intervalstyle", "extra_float_digits", "bytea_output",
	"lc_monetary", "lc_numeric", "lc_time", "default_text_search_config", "application_name", "client_min_messages", "lock_timeout",
}

func (e *Enforcer) watchedSettings() string {
	return literal.Array(slices.DeleteFunc(slices.Concat(feltSettings, e.tx.Catalog().Settings, e.watched), func(name string) bool {
		return strings.HasSuffix(name, ".") || strings.HasPrefix(name, "cleave.")
	}))
}

// WatchSettings goes ahead of a statement whose functions may remove parents, and set custom settings that the schema does not name.
func (e *Enforcer) WatchSettings(names []string) wire.Query {
	for _, name := range names {
		if strings.Contains(name, ".") && !slices.Contains(e.watched, name) {
			e.watched = append(e.watched, name)
		}
	}
	return wire.Text(`SELECT pg_catalog.set_config('cleave.key_watch', $1, true)`, e.watchedSettings())
}

// SwapsSettings says whether a function has removed parents in the running statement.
func (e *Enforcer) SwapsSettings() bool { return e.functions.remover != "" }

// underSettings returns the queries that run an action under the values that its removal has recorded, if a function made that.
// The client's own statement has fired the parent's AFTER triggers by now, as PostgreSQL has when it fires the child's.
func (e *Enforcer) underSettings(recorded string, action wire.Query) []wire.Query {
	if recorded == "" || !e.SwapsSettings() {
		return []wire.Query{action}
	}
	names := e.watchedSettings()
	return []wire.Query{wire.Text(`SELECT cleave.swap_settings($1, $2)`, names, recorded), action, wire.Text(`SELECT cleave.swap_settings($1, NULL)`, names)}
}
