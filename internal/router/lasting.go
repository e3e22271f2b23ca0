package router

import (
	"maps"
	"slices"
	"strings"

	"cleave/internal/router/txn"
	"cleave/internal/store/pool"
)

// The participants of a transaction can end it with different values of one setting: each keeps what was set there, but
// follows the others only until the commit. So the session takes each setting from where it was last changed for good.

// dropOverridden takes the settings that each participant has after the commit, and drops those that another changed later.
func (k *settingsKeeper) dropOverridden(lasting map[*txn.Participant]map[string]string) {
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
func (k *settingsKeeper) lastToChange(name string, lasting map[*txn.Participant]map[string]string) (last *txn.Participant) {
	var previous *setter
	before := strings.TrimPrefix(k.settings.Values()[name], pool.Defined)
	for _, l := range k.tx.log {
		o := l.origin
		if !covers(o, name) {
			continue
		}
		value, kept := lasting[o.by][name]
		changed := o.value != before || previous != nil && (previous.sure || previous.value != o.value)
		if o.sure || kept && value == o.value && changed {
			last = o.by
		}
		previous = o
	}
	return last
}

func covers(o *setter, name string) bool {
	return o != nil && (o.name == name || o.name == "" && !slices.Contains(roleSettings, name) || o.sure && o.name == "session_authorization" && name == "role")
}
