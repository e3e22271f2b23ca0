package settings

import (
	"maps"
	"slices"
	"strings"

	"cleave/internal/pg/sqlstate"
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
func (k *Keeper) lastToChange(name string, lasting map[*txn.Participant]map[string]string) *txn.Participant {
	var last *state.Setter
	var earlier []*state.Setter
	masked, unsure := false, false
	for _, l := range k.Tx.Log {
		o := l.Origin
		if !covers(o, name) {
			masked = masked || slices.Contains(l.Locals, name)
			continue
		}
		// The statement may have found that value in force, and its participant may have come back to it for another reason.
		found := masked || len(earlier) > 0 && !earlier[len(earlier)-1].Sure && earlier[len(earlier)-1].Value == o.Value
		cameBack := k.isAsBefore(o) || slices.ContainsFunc(earlier, func(e *state.Setter) bool { return e.Sure || e.By == o.By && e.Value == o.Value })
		switch value, kept := lasting[o.By][name]; {
		case o.Sure:
			last, unsure = o, false
		case !kept || value != o.Value || last != nil && (last.Sure && found && !o.MayLast || !last.Sure && last.Value == value):
		case last == nil || last.Sure || o.Named || !cameBack || !found && !o.MayBeLocal:
			last, unsure = o, false
		default:
			unsure = unsure || o.MayLast
		}
		earlier, masked = append(earlier, o), false
	}
	if unsure {
		k.Doomed = sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because functions in two stores have changed %s, and it is not known which change has lasted", name)
	}
	if last == nil {
		return nil
	}
	return last.By
}

// isAsBefore says whether a setting was seen with the value that it had before the transaction.
func (k *Keeper) isAsBefore(o *state.Setter) bool {
	if before, had := k.Settings.Values()[o.Name]; had {
		return o.Value == strings.TrimPrefix(before, pool.Defined)
	}
	plain, _ := k.Defaults.Value(o.Name)
	return o.Source == state.NotSet || o.Value == plain || o.Name == "session_authorization" && o.Value == k.Login.User
}

func speaksOf(r *state.Request, name string) bool {
	return strings.Contains(strings.ToLower(r.SQL), name) || slices.ContainsFunc(r.Query.Params, func(param []byte) bool { return strings.EqualFold(string(param), name) })
}

func covers(o *state.Setter, name string) bool {
	return o != nil && (o.Name == name || o.Name == "" && !slices.Contains(RoleSettings, name) || o.Sure && o.Name == "session_authorization" && name == "role")
}
