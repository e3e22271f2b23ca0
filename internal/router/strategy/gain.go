package strategy

import "cleave/internal/sql/analyze"

// The traits that a router can see to after a statement has run.
const (
	afterwards = analyze.TriggerDepth | writing | analyze.Settings | analyze.SessionState | analyze.Temp |
		analyze.Advisory | analyze.SessionLock | analyze.Notifies | analyze.Catches | analyze.HiddenTiming | analyze.SystemCatalog | analyze.Unknown | analyze.Outside

	// With one store there is one clock, and no table is out of reach.
	afterwardsUnsplit = afterwards | harmless | timed | analyze.TimeOwn | analyze.Locks | analyze.Opaque | analyze.HiddenDDL | analyze.HiddenLock |
		analyze.LargeObjects | analyze.Consults
)

// NeedsForesight says whether a schema change has given a statement something that must be readied before it is sent,
// such as the transaction's time or the session's lastval.
func NeedsForesight(g analyze.Gain, split bool) bool {
	s := g.State
	s.SetsSetting, s.HidesSetting, s.ObscuresSetting, s.ReadsSettings, s.Defines = false, false, false, nil, nil
	s.Stays, s.Cursors, s.Nextval, s.AtCommit = false, false, false, nil
	if split {
		return g.Traits&^afterwards != 0 || s.Any()
	}
	s.FreeSQL, s.TriesLocks, s.Random = false, false, false
	return g.Traits&^afterwardsUnsplit != 0 || s.Any()
}
