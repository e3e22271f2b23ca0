package deferral

import (
	"maps"
	"slices"
	"strings"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/router/settings"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store/pool"
)

// This file is what a transaction owes to the triggers that its deferred updates are to fire in their batch.

// firedFrom is announced as a table is, for a sequence that triggers draw from in the order of a hot row.
func firedFrom(sequence string) string { return "\x00fired " + sequence }

// drawsInBatch says whether a statement's triggers draw ids.
func (item *deferred) drawsInBatch() bool { return item.firing() != nil && item.firing().Draws != nil }

// isLog says whether the triggers of a pending update insert into a table.
func (d *Deferral) isLog(table *catalog.Relation) bool {
	return d.has(func(item *deferred) bool {
		f := item.firing()
		return f != nil && slices.ContainsFunc(f.Logs, func(log shape.Target) bool { return log.Table == table.Qualified })
	})
}

// noteFires tells a commit's request of the sequences that triggers will draw from under its rows.
func (d *Deferral) noteFires(r *queue.Request) {
	for item := range d.pending {
		if item.drawsInBatch() {
			r.Fires = with(r.Fires, item.firing().Draws...)
		}
	}
}

func (item *deferred) firing() *shape.Firing {
	if !item.isUpdate() {
		return nil
	}
	return item.script.probe.Spec.Firing()
}

// firingObstacle says why a write cannot be deferred beside the pending ones, for the sake of its triggers or theirs.
func (d *Deferral) firingObstacle(sc *script) shape.Obstacle {
	if draws := sc.triggered().Draws; len(draws) > 0 && (d.sequences.AsksForSequences() || d.sequences.StoreMayAsk(draws)) {
		return shape.ErrRecalled
	}
	if in := sc.insertion; in != nil { // a batch draws its ids before any trigger does
		isFired := func(sequence string) bool { return d.hot.heat.HasDeferredWrites(firedFrom(sequence)) }
		if d.ordered() && slices.ContainsFunc(in.Spec.Sequences, isFired) || d.has(func(item *deferred) bool {
			f := item.firing()
			return f != nil && (slices.Contains(f.Logs, in.Table.Target) || slices.ContainsFunc(f.Draws, func(s string) bool { return slices.Contains(in.Spec.Sequences, s) }))
		}) {
			return shape.ErrLogged
		}
		return ""
	}
	probe := sc.probe
	if d.has(func(item *deferred) bool {
		return item.isUpdate() && item.table.Table == probe.Table.Table && (item.firing() == nil) != (probe.Spec.Firing() == nil)
	}) {
		return shape.ErrTwice
	}
	return ""
}

// expectTriggers follows the deferral of an update.
func (d *Deferral) expectTriggers(item *deferred, plan *analyze.Plan) {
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
	for _, sequence := range item.script.triggered().Draws {
		d.announce(firedFrom(sequence.Qualified))
	}
	d.sequences.NoteDraw(nil, plan)
}

// noteFailure takes the error of a statement that has run after it was answered.
func (item *deferred) noteFailure(err error) {
	if f := item.firing(); f != nil && isStatementsOwn(err) && batch.MayBeTriggers(err) {
		batch.NoteFailure(item.at, f.FailureNote)
	}
}

// firedSettings names the settings that the pending writes carry for their triggers and policies. It is not empty if they fire any.
func (d *Deferral) firedSettings() (names []string) {
	for item := range d.pending {
		if f := item.firing(); f != nil {
			names = slices.AppendSeq(names, maps.Keys(f.Settings))
		} else if !item.isUpdate() {
			names = append(names, item.script.insertion.Spec.Settings...)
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
	if fired := d.firedSettings(); d.origin.Interned == nil || d.origin.settings.Key() != inForce.Key() || !slices.Equal(d.origin.fired, fired) {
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
