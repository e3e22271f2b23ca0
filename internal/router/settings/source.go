package settings

import (
	"maps"
	"slices"
	"strings"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Sources says of which settings pg_settings.source is "session", whatever their values. A pooled connection cannot always tell, since the router
// gives it both start-up options and their values after RESET by SET.
func (k *Keeper) Sources() map[string]state.Source { return k.sourcesByLog(true) }

// sourcesByLog brings k.sources up to date with the transaction's log.
func (k *Keeper) sourcesByLog(locals bool) map[string]state.Source {
	sources := map[string]state.Source{}
	maps.Copy(sources, k.sources)
	for _, l := range k.Tx.Log {
		switch o := l.Origin; {
		case o == nil && !locals:
			continue
		case o == nil:
		case o.Named:
			sources[o.Name] = state.SetByClient
		case locals && o.Source != 0:
			sources[o.Name] = o.Source
		case o.MaySet && (locals || o.MayLast) && sources[o.Name] != state.SetByClient:
			sources[o.Name] = state.PerhapsSet
		}
		for _, name := range l.Locals {
			maps.DeleteFunc(sources, func(other string, _ state.Source) bool { return other == name || name == "" && l.Resets })
			if !l.Resets {
				sources[name] = state.SetByClient
			}
		}
	}
	return sources
}

// keepSources takes what the participants show after a commit.
func (k *Keeper) keepSources(shown []map[string]state.Source) {
	k.sources = k.sourcesByLog(false)
	for _, prevailing := range []state.Source{state.NotSet, state.SetByClient} {
		for _, sources := range shown {
			for name, source := range sources {
				if source == prevailing {
					k.sources[name] = source
				}
			}
		}
	}
	// They cannot show which came last of a RESET and another change. Any local value makes a RESET look like a SET, and so does the router's own.
	reset := map[string]bool{}
	for _, l := range k.Tx.Log {
		switch o := l.Origin; {
		case o == nil:
			for _, name := range l.Locals {
				if reset[name] && !l.Resets {
					k.sources[name] = state.PerhapsSet
				}
			}
		case l.Resets && o.Name == "":
			for name := range k.sources {
				reset[name], k.sources[name] = true, state.NotSet
			}
		case l.Resets || o.MayLast && o.Source == state.NotSet:
			reset[o.Name], k.sources[o.Name] = true, state.NotSet
		case o.Sure || o.Named:
			reset[o.Name], k.sources[o.Name] = false, state.SetByClient
		case o.MaySet && reset[o.Name]:
			k.sources[o.Name] = state.PerhapsSet
		}
	}
}

// sourcesIn takes the result of a settingsQuery that has searched, and what settingsIn has restored.
func (k *Keeper) sourcesIn(r wire.Result, restored map[string]string) map[string]state.Source {
	sources, before := map[string]state.Source{}, k.Settings.Values()
	for _, row := range r.Rows {
		name := string(row[0])
		_, atStart := k.Startup[name]
		_, wasReset := restored[name]
		switch was, had := before[name]; {
		case IsCustom(name) || slices.Contains(RoleSettings, name): // which PostgreSQL does not list
		case wasReset || !state.IsTrue(row[2]):
			sources[name] = state.NotSet
		case !atStart && (!had || was != string(row[1])):
			sources[name] = state.SetByClient
		}
	}
	return sources
}

// namedByCalls returns the settings that a query with one row has surely set for the session.
func namedByCalls(r *state.Request) (names []string) {
	if r.Kind != analyze.Select {
		return nil
	}
	for _, a := range analyze.OwnAssignments(r.SQL, r.Query.Params) {
		if a.Sure && !a.Local && a.Name != catalog.AnySetting && !strings.HasPrefix(a.Name, "transaction_") { // a mode is no setting of the session's
			names = append(names, a.Name)
		}
	}
	return names
}
