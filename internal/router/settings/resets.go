package settings

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store/pool"
)

// RESET goes back to the value that a connection was started with. After a statement the router can put the client's start-up
// option in its place, but not within one. So a session's connections are started with those of its options that stored code,
// or any client's statement so far, may reset. Starting them with all would split the pools for nothing.

// resetsIn returns the session's options that a statement may reset while it runs.
func (k *Keeper) resetsIn(st analyze.Statement, params [][]byte) []string {
	if len(k.Options) == 0 || st.Plan == nil {
		return nil
	}
	return k.optionsAmong(resetNames(st, params))
}

func resetNames(st analyze.Statement, params [][]byte) []string {
	names := st.State.ResetNames
	if st.State.FreeSQL || st.State.SetsSetting && !st.State.SetsLocally && strings.Contains(strings.ToLower(st.Shape), "set_config") {
		names = slices.Concat(names, catalog.ResetsIn(st.SQL))
	}
	for i := 0; st.State.FreeSQL && i < len(params); i++ {
		names = slices.Concat(names, catalog.ResetsIn(string(params[i])))
	}
	return names
}

var (
	startable = regexp.MustCompile(`^(role|search_path|timezone|datestyle|intervalstyle|extra_float_digits|bytea_output|application_name|` +
		`client_min_messages|lc_(monetary|numeric|time)|default_text_search_config|row_security|jit|plan_cache_mode|cursor_tuple_fraction|` +
		`(statement|lock)_timeout|(maintenance_)?work_mem|max_parallel_workers_per_gather|enable_\w+|\w+_cost)$`)
	serversOwn = regexp.MustCompile(`^(cleave|auto_explain|pgaudit|pg_stat_statements)\.`)
)

// mayStartWith is false for the options that the router overrides or depends on, which RESET ALL would bring back.
func mayStartWith(option string) bool {
	return startable.MatchString(option) || IsCustom(option) && !serversOwn.MatchString(option)
}

const synchronousCommit = "synchronous_commit"

func mayReset(names []string, setting string) bool {
	return slices.Contains(names, setting) || slices.Contains(names, catalog.AnySetting)
}

func (k *Keeper) optionsAmong(names []string) (options []string) {
	if len(names) == 0 {
		return nil
	}
	for _, option := range k.Options {
		if mayReset(names, option) && mayStartWith(option) || option == synchronousCommit && slices.Contains(names, option) { // see RefuseWeakReset
			options = append(options, option)
		}
	}
	return options
}

// ForeseeResets comes before anything borrows a connection for a statement.
func (k *Keeper) ForeseeResets(st analyze.Statement, params [][]byte) {
	if len(k.Options) == 0 {
		return
	}
	for _, name := range k.resetsIn(st, params) {
		k.resetOptions.Add(name, struct{}{})
	}
	for _, name := range k.optionsAmong(k.Tx.View.Catalog.Resets) {
		k.startWith(name)
	}
	if k.resetOptions.Len() > 0 {
		for _, name := range k.Options {
			if k.resetOptions.Contains(name) {
				k.startWith(name)
			}
		}
	}
}

func (k *Keeper) startWith(option string) {
	k.Settings = k.Settings.Adding(pool.StartsWith+option, k.Startup[option])
}

// backToStartup returns what must follow a RESET, since a pooled connection does not know the client's start-up values.
// SET cannot spell them all, and an assignment would take the transaction's snapshot. Before a block has one, its connections are started with those instead.
func (k *Keeper) backToStartup(r *state.Request) (queries []wire.Query) {
	for _, assignment := range pool.Assignments(k.Startup, r.Local) {
		switch name, q := string(assignment.Params[0]), asSet(assignment, r.Local); {
		case r.Name != "" && r.Name != name:
		case q.Params != nil && k.Tx.State == state.Explicit && !k.Tx.Queried && k.canStartWith(name):
			k.startWith(name)
		default:
			queries = append(queries, q)
		}
	}
	return queries
}

// canStartWith first gives up any connection that is in the way and has run nothing.
func (k *Keeper) canStartWith(option string) bool {
	conns := slices.Collect(maps.Values(k.Pinned))
	for _, p := range k.Tx.Participants() {
		if lacks(p.Conn(), option) && p.Begun() && p.OnlyBegun() && k.Tx.Last == nil && len(k.Tx.Log)+len(k.Pinned) == 0 { // for a client that has paused
			k.Tx.Drop(p)
		}
		conns = append(conns, p.Conn())
	}
	return slices.Contains(k.Options, option) && mayStartWith(option) &&
		!slices.ContainsFunc(conns, func(conn *pool.Conn) bool { return lacks(conn, option) })
}

func lacks(conn *pool.Conn, option string) bool { return conn != nil && !conn.StartedWith(option) }

// unfelt matches the options that make no difference to the rest of a statement, unless it reads them.
var unfelt = regexp.MustCompile(`^(synchronous_commit|client_encoding|default_transaction_\w+|(idle_\w+|transaction)_timeout|tcp_\w+|client_connection_check_interval|cleave\..*)$`)

// refuseWrongResets covers the options that no connection is started with. RESET gives those their role's default until the statement ends.
func (k *Keeper) refuseWrongResets(r *state.Request) error {
	names := resetNames(r.Statement, r.Query.Params)
	for _, option := range k.Options {
		if usual, _ := k.Defaults.Value(option); !mayReset(names, option) || usual == k.Startup[option] || mayStartWith(option) || k.Settings.Has(pool.StartsWith+option) {
			continue
		}
		named := func(text string) bool { return strings.Contains(strings.ToLower(text), option) }
		if unfelt.MatchString(option) && !named(r.SQL) && !slices.ContainsFunc(k.Tx.View.Catalog.AllFunctions(), func(f *catalog.Function) bool { return named(f.Source) && readsSetting.MatchString(f.Source) }) {
			continue
		}
		e := unsupported.Reset.Errorf("the statement may reset %s, which a pooled connection cannot take back to this session's start-up option", option)
		e.Hint = "Send RESET as a statement of its own, reset other settings by name, or give the option with SET."
		return e
	}
	return nil
}

var readsSetting = regexp.MustCompile(`(?i)current_setting|pg_settings|\bshow\b`)

// RefuseLateResets covers the connections that the session was lent before anyone was known to reset an option.
func (k *Keeper) RefuseLateResets(r *state.Request) error {
	for _, name := range k.resetsIn(r.Statement, r.Query.Params) {
		homes, err := k.Route(r.Plan, nil)
		if err != nil {
			return err
		}
		for _, at := range homes {
			switch {
			case lacks(k.Pinned[at], name):
				e := unsupported.Reset.Errorf("the statement may reset %s, and this session's connection to store %s was not started with it", name, at.Name)
				e.Hint = "Send RESET as a statement of its own, or connect again."
				return e
			case k.Tx.BegunAt(at) && lacks(k.Tx.Participant(at).Conn(), name):
				e := sqlstate.Errorf(sqlstate.Retry, "the statement may reset %s, and the connection to store %s was not started with it", name, at.Name)
				e.Hint = "Nothing was applied. Run the transaction again, and it will get another connection."
				return e
			}
		}
	}
	return k.refuseWrongResets(r)
}

// RefuseWeakReset is for a statement whose code has the last word before a commit. RESET there could bring back a value of
// synchronous_commit that waits for no standby.
func (k *Keeper) RefuseWeakReset(r *state.Request) error {
	if !r.Hold && (!r.Commits || !r.Alone) || !mayReset(resetNames(r.Statement, r.Query.Params), synchronousCommit) {
		return nil
	}
	value, _ := k.Defaults.Value(synchronousCommit)
	if k.Settings.Has(pool.StartsWith + synchronousCommit) {
		value = k.Startup[synchronousCommit]
	}
	if slices.Contains([]string{"on", "true", "yes", "1", "remote_apply"}, strings.ToLower(value)) {
		return nil
	}
	e := unsupported.UnwatchedCommit.Errorf("a procedure that commits, or a cursor WITH HOLD, cannot reset synchronous_commit to %s", value)
	e.Hint = "Others could read what a failover then loses. Reset other settings by name, or leave this one's default on."
	return e
}

// isOwnSetting says whether a name among a session's settings is only the router's note.
func isOwnSetting(name string) bool {
	return strings.HasPrefix(name, pool.RoleID) || strings.HasPrefix(name, pool.StartsWith)
}
