package settings

import (
	"slices"
	"strings"
)

// WasSet says whether pg_settings.source is "session" for a setting, whatever its value. A pooled connection cannot tell, since the router
// gives it both start-up options and their values after RESET by SET.
func (k *Keeper) WasSet(name string) bool {
	return slices.Contains(k.namedBySet(true), strings.ToLower(name))
}

// namedBySet brings k.named up to date with the transaction's log.
func (k *Keeper) namedBySet(locals bool) []string {
	named := slices.Clone(k.named)
	for _, l := range k.Tx.Log {
		if l.Origin == nil && !locals {
			continue
		}
		for _, name := range l.Locals {
			if named = slices.DeleteFunc(named, func(other string) bool { return other == name || name == "" && l.Resets }); !l.Resets {
				named = append(named, name)
			}
		}
	}
	return named
}
