package deferral

import (
	"maps"
	"slices"
	"strings"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/router/settings"
	"cleave/internal/store/pool"
)

// This file is what a transaction owes to the triggers that its deferred updates are to fire in their batch.

const errLogged shape.Obstacle = "it shares a table or a sequence with a trigger of an earlier update"

func (item *deferred) firing() *shape.Firing {
	if !item.isUpdate() {
		return nil
	}
	return item.script.probe.Spec.Firing()
}

// firingObstacle says why a write cannot be deferred beside the pending ones, for the sake of its triggers or theirs.
func (d *Deferral) firingObstacle(sc *script) shape.Obstacle {
	if in := sc.insertion; in != nil { // a batch draws its ids before any trigger does
		if d.has(func(item *deferred) bool {
			f := item.firing()
			return f != nil && (slices.Contains(f.Logs, in.Table.Target) || slices.ContainsFunc(f.Draws, func(s string) bool { return slices.Contains(in.Spec.Sequences, s) }))
		}) {
			return errLogged
		}
		return ""
	}
	probe := sc.probe
	switch {
	case len(probe.Draws) > 0 && (d.sequences.AsksForSequences() || d.sequences.StoreMayAsk(probe.Draws)):
		return "a trigger draws an id that currval or lastval may ask for"
	case d.has(func(item *deferred) bool {
		return item.isUpdate() && item.table.Table == probe.Table.Table && (item.firing() == nil) != (probe.Spec.Firing() == nil)
	}):
		return errTwice
	}
	return ""
}

// expectTriggers follows the deferral of an update.
func (d *Deferral) expectTriggers(item *deferred) {
	f := item.firing()
	if f == nil {
		return
	}
	if f.Time >= 0 {
		d.clock.ReadyToTell(item.at)
	}
	for _, log := range f.Logs {
		d.announce(log.Table)
	}
	d.sequences.NoteDraw(nil, item.request.Plan)
}

// noteFailure takes the error of a statement that has run after it was answered.
func (item *deferred) noteFailure(err error) {
	if f := item.firing(); f != nil && isStatementsOwn(err) && batch.MayBeTriggers(err) {
		batch.NoteFailure(item.at, f.FailureNote)
	}
}

// firedSettings names the settings that the pending updates carry for their triggers. It is empty only if they fire none.
func (d *Deferral) firedSettings() (names []string) {
	for item := range d.pending {
		if f := item.firing(); f != nil {
			names = slices.AppendSeq(names, maps.Keys(f.Settings))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// origin is a session's batch.Origin, for as long as its settings stay the same.
type origin struct {
	settings *pool.Settings
	fired    []string
	*batch.Interned
}

func (d *Deferral) queueOrigin() (*batch.Interned, error) {
	inForce, err := d.keeper.RehearsalSettings()
	if err != nil {
		return nil, err
	}
	if fired := d.firedSettings(); d.origin.settings != inForce || !slices.Equal(d.origin.fired, fired) {
		o := batch.Origin{Login: d.Login, Settings: map[string]string{}}
		for name, value := range inForce.Values() {
			switch {
			case name == "role" || name == "session_authorization":
				o.Settings[name] = value
			case settings.IsCustom(name) && slices.Contains(fired, name): // no value could make it undefined again
				o.Settings[name] = pool.Defined
			case fired != nil && !settings.IsInert(name) && !strings.HasPrefix(name, "cleave."):
				o.Settings[name] = value
			}
		}
		d.origin = origin{inForce, fired, batch.Intern(&o)}
	}
	return d.origin.Interned, nil
}
