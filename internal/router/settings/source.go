package settings

import (
	"slices"
	"strings"

	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
)

// SetByClient returns the settings whose pg_settings.source is "session", whatever their values. A pooled connection cannot tell, since the router
// gives it both start-up options and their values after RESET by SET.
func (k *Keeper) SetByClient() []string { return k.namedBySet(true) }

// namedBySet brings k.named up to date with the transaction's log.
func (k *Keeper) namedBySet(locals bool) []string {
	named := slices.Clone(k.named)
	for _, l := range k.Tx.Log {
		if l.Origin == nil && !locals {
			continue
		}
		if l.Origin != nil && l.Origin.Named && !slices.Contains(named, l.Origin.Name) {
			named = append(named, l.Origin.Name)
		}
		for _, name := range l.Locals {
			if named = slices.DeleteFunc(named, func(other string) bool { return other == name || name == "" && l.Resets }); !l.Resets {
				named = append(named, name)
			}
		}
	}
	return named
}

// namedByCalls returns the built-in settings that a query with one row has surely set for the session.
func namedByCalls(r *state.Request) (names []string) {
	if r.Kind != analyze.Select || !slices.ContainsFunc(r.Settings, func(name string) bool { return !IsCustom(name) }) {
		return nil
	}
	tree, _ := r.Tree() // it has been parsed before
	query := tree.GetSelectStmt()
	if query.GetFromClause() != nil || query.GetWhereClause() != nil {
		return nil
	}
	for _, target := range query.GetTargetList() {
		call := target.GetResTarget().GetVal().GetFuncCall()
		if _, function := analyze.SplitName(call.GetFuncname()); function == "set_config" && len(call.Args) == 3 {
			if local := call.Args[2].GetAConst().GetBoolval(); local != nil && !local.Boolval {
				names = append(names, strings.ToLower(call.Args[0].GetAConst().GetSval().GetSval()))
			}
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || strings.HasPrefix(name, "transaction_") }) // a mode is no setting of the session's
}
