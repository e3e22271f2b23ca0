package settings

import (
	"maps"
	"slices"
	"strings"

	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store/pool"
)

// The participants of a transaction can end it with different values of one setting: each keeps what was set there, but
// follows the others only until the commit. So the session takes each setting from where it was last changed for good.

// dropOverridden takes the settings that each participant has after the commit, and drops those that another changed later.
func (k *Keeper) dropOverridden(lasting map[*txn.Participant]map[string]string) {
	if len(lasting) < 2 {
		return
	}
	last := map[string]*txn.Participant{}
	for _, found := range lasting {
		for name := range found {
			last[name] = k.lastToChange(name, lasting)
		}
	}
	for p, found := range lasting {
		maps.DeleteFunc(found, func(name, _ string) bool { return last[name] != nil && last[name] != p })
	}
}

// lastToChange returns nil if the log shows no change of the setting that has lasted.
func (k *Keeper) lastToChange(name string, lasting map[*txn.Participant]map[string]string) (last *txn.Participant) {
	var previous *state.Setter
	before := strings.TrimPrefix(k.Settings.Values()[name], pool.Defined)
	for _, l := range k.Tx.Log {
		o := l.Origin
		if !covers(o, name) {
			continue
		}
		value, kept := lasting[o.By][name]
		changed := o.Value != before || previous != nil && (previous.Sure || previous.Value != o.Value)
		if o.Sure || kept && value == o.Value && changed {
			last = o.By
		}
		previous = o
	}
	return last
}

func covers(o *state.Setter, name string) bool {
	return o != nil && (o.Name == name || o.Name == "" && !slices.Contains(RoleSettings, name) || o.Sure && o.Name == "session_authorization" && name == "role")
}
