package router

import (
	"time"

	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// This file is what the rest of the router asks and tells.

// meet comes before anything else is done with one of the client's statements.
func (d *deferral) meet(r *request) { d.running, d.use = r, hotUse{} }

// wants says whether a statement that the client has sent behind the present one is worth a rehearsal.
func (d *deferral) wants(r *request) bool {
	present := d.use
	defer func() { d.use = present }()
	d.use = hotUse{}
	return d.studyHotUse(r)
}

// obstacleOf says why a statement was not deferred, if that was tried.
func (d *deferral) obstacleOf(r *request) string {
	if r != d.running {
		return ""
	}
	return string(d.use.obstacle)
}

// noteStatement comes before a statement runs that was not deferred.
func (d *deferral) noteStatement(r *request) {
	d.footing.noteStatement(r, r == d.running && d.keepsKeys(r))
}

// isHot says whether transactions meet on a table's rows.
func (d *deferral) isHot(table *catalog.Relation) bool { return d.hot.heat.Hot(table.Qualified) }

// crowded says whether so many transactions defer that a connection for each would be felt.
func (d *deferral) crowded() bool { return d.hot.door.Crowded(d.hot.crowd) }

// setTime gives the pending rows another time.
func (d *deferral) setTime(now []byte) {
	for item := range d.pending {
		for n, row := range item.rows {
			item.script.insertion.SetTime(n, row.values, now)
		}
	}
}

// drewOn returns the run of the store's server that has given the transaction's deferred rows ids, or 0.
func (d *deferral) drewOn(at *store.Store) int64 { return d.seenIn(at).Run }

// willDraw says whether a pending statement has yet to draw.
func (d *deferral) willDraw() bool {
	return d.has(func(item *deferred) bool { return item.rides || hidesIDs(item) })
}

// updatedTables are those that the transaction has updated by key.
func (d *deferral) updatedTables() []string { return d.study.tables }

// leaveQueue hands on the rows that the queue has granted, once the commit is decided.
func (d *deferral) leaveQueue() { d.queue.End() }

// heldFor returns how long the transaction has had hot rows.
func (d *deferral) heldFor() time.Duration { return d.queue.Held() }

// cutsOutput runs a commit, and says whether that has taken back the answer of an earlier statement.
func (d *deferral) cutsOutput(commit func() error) (bool, error) {
	d.outputCut = false
	err := commit()
	return d.outputCut, err
}
