package deferral

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// An update is also a mutex: the ids that follow it are later than those of all who had the row before. So a transaction
// takes a ticket in the queue before it is shown an id after a deferred update.
// It draws all the ids that its kind is in the habit of needing at once, since two transactions that drew from two
// sequences in opposite orders could not both commit.

// ticket is what the queue has granted a transaction.
type ticket struct {
	taken   bool
	drew    bool
	unkept  bool // some of its ids may not survive a failover
	denied  bool // to be extended, for no fault of the transaction's
	pioneer bool // as in queue.Request
	rows    []string
	into    []batch.Feed
	ids     map[string][]int64 // that it has yet to use
	runs    []batch.Seen       // of the servers that drew them

	live     []string       // the sequences that its statements draw from themselves
	later    map[string]int // by sequence, how many such statements are likely to come
	drawing  []string       // the sequences of the present one
	baton    int64          // its lock
	turns    int            // that those have had
	branches []*store.Store // whose participants have its ids
	serial   int64          // by which those are ranked
}

var errPassed = errOtherwise("Another transaction has had a hot row between its update of that row and its commit.")

// extendTicket makes the ticket cover the pending updates, and these draws. It returns false if none is to be had.
func (d *Deferral) extendTicket(draws map[string]int, more bool) (bool, error) {
	k, rows := &d.ticket, d.updatedRows()
	if len(draws) == 0 {
		draws = nil
	}
	opens := !k.drew && k.drawing != nil // its place among the ids
	if k.taken && draws == nil && !opens && !slices.ContainsFunc(rows, func(row string) bool { return !slices.Contains(k.rows, row) }) {
		return true, nil
	}
	if !k.taken && (d.study.straggles || d.study.first.ShunsTicket()) {
		return false, nil
	}
	r := &batch.Request{Request: queue.Request{Want: queue.Ticket, Rows: rows, IDs: draws != nil || opens, More: more, Pioneer: k.pioneer, Ticketed: k.taken}}
	stores, specs := d.places()
	sequences := slices.Collect(maps.Keys(draws))
	for _, sequence := range sequences {
		rel := d.relationNamed(sequence)
		if rel == nil {
			return false, nil
		}
		at, err := d.Tx.Locate(rel, true)
		if err != nil {
			return false, err
		}
		r.Draws = append(r.Draws, batch.Draw{Store: at.Name, Sequence: sequence, Group: rel.Group, Count: draws[sequence]})
		d.feed(rel)
	}
	for _, sequence := range k.live {
		d.feed(d.relationNamed(sequence))
	}
	r.Into, r.Sequences, r.Later = k.into, sequences, k.live
	r.Shown = d.use.template != nil && d.use.Returns && len(d.Tx.View.Seeded) > 1
	reply, err := d.askQueue(stores, r, specs...)
	if k.denied = reply.Verdict == queue.Denied; err != nil || k.denied {
		return false, err
	}
	if reply.Verdict == queue.Recheck { // it has drawn nothing
		k.ids = nil
	} else if reply.Verdict != queue.Granted {
		return false, d.doom(errPassed)
	}
	k.taken, k.drew, k.rows, k.serial = true, k.drew || r.IDs, rows, reply.Serial
	for i, drawn := range reply.Drawn {
		if k.ids == nil {
			k.ids = map[string][]int64{}
		}
		k.ids[sequences[i]] = append(k.ids[sequences[i]], drawn.Values...)
		k.unkept = k.unkept || !drawn.Kept
		k.runs = append(k.runs, batch.Seen{Store: r.Draws[i].Store, Run: drawn.Run})
	}
	return true, nil
}

// feed notes a sequence that the ticket draws from, or a table that its ids may go to.
func (d *Deferral) feed(rel *catalog.Relation) {
	if rel == nil {
		return
	}
	if at := d.Tx.View.Place(rel.Group).Store; at != nil && !slices.Contains(d.ticket.into, batch.Feed{Store: at.Name, Relation: rel.Qualified}) {
		d.ticket.into = append(d.ticket.into, batch.Feed{Store: at.Name, Relation: rel.Qualified})
	}
}

// places returns the stores and the specs of the pending updates.
func (d *Deferral) places() (stores []*store.Store, specs []*batch.Interned) {
	for item := range d.pending {
		if item.isUpdate() && !slices.Contains(specs, item.script.spec) {
			stores, specs = append(stores, item.at), append(specs, item.script.spec)
		}
	}
	return stores, specs
}

// takeIDs returns an id for each slot, after it has given theirs to the rows that came earlier. It returns nil if no ticket is to be had.
func (d *Deferral) takeIDs(slots []shape.Slot) ([]int64, error) {
	k, needed := &d.ticket, map[string]int{}
	hidden := func(visit func(*deferred, *ownRow, shape.Slot)) {
		for item := range d.pending {
			for _, row := range item.rows {
				for _, slot := range row.hidden {
					visit(item, row, slot)
				}
			}
		}
	}
	hidden(func(item *deferred, _ *ownRow, slot shape.Slot) {
		needed[slot.Sequence.Qualified]++
		d.feed(item.table.Relation)
	})
	for _, slot := range slots {
		needed[slot.Sequence.Qualified]++
	}
	missing := func() map[string]int {
		rest := maps.Clone(needed)
		maps.DeleteFunc(rest, func(sequence string, n int) bool { return n <= len(k.ids[sequence]) })
		return rest
	}
	if ok, err := d.extendTicket(d.planDraws(missing())); !ok {
		return nil, err
	}
	if len(missing()) > 0 { // those that it had reserved are older than the last to have one of its new rows
		return d.takeIDs(slots)
	}
	next := func(slot shape.Slot) (id int64) {
		sequence := slot.Sequence.Qualified
		id, k.ids[sequence] = k.ids[sequence][0], k.ids[sequence][1:]
		k.use(d, d.Tx.View.Place(slot.Sequence.Group).Store)
		return id
	}
	var err error
	hidden(func(item *deferred, row *ownRow, slot shape.Slot) {
		err = cmp.Or(err, d.giveID(item, row, slot, strconv.FormatInt(next(slot), 10)))
	})
	hidden(func(_ *deferred, row *ownRow, _ shape.Slot) { row.hidden = nil })
	ids := make([]int64, len(slots))
	for i, slot := range slots {
		ids[i] = next(slot)
	}
	if err != nil {
		return nil, err
	}
	return ids, nil
}

// planDraws returns the ids to ask for: those that are missing, and at first all that its kind is in the habit of needing.
func (d *Deferral) planDraws(missing map[string]int) (draws map[string]int, more bool) {
	k := &d.ticket
	if !k.taken {
		k.pioneer = d.guesses() || d.study.first.MayWasteTicket()
	}
	expected := d.study.first.Expect()
	if !k.taken {
		for _, table := range expected.Writes {
			d.enterAhead(table)
			d.feed(d.relationNamed(table))
		}
	}
	if !k.drew {
		k.later = map[string]int{}
		maps.Copy(k.later, expected.Live)
	}
	k.live = with(with(k.live, slices.Collect(maps.Keys(k.later))...), k.drawing...)
	if len(missing) > 0 || !k.drew && len(expected.Draws) > 0 && (k.drawing != nil || d.commitsAlone()) {
		draws = missing
		for sequence, n := range expected.Draws {
			if !k.drew && !slices.Contains(k.live, sequence) && d.enterAhead(sequence) {
				draws[sequence] = max(draws[sequence], n)
			}
		}
	}
	return draws, expected.More
}

// giveID puts an id in a row that had left it hidden.
func (d *Deferral) giveID(item *deferred, row *ownRow, slot shape.Slot, id string) error {
	d.sequences.NoteDeferredDraw(slot.Sequence, id)
	value, fits := shape.Binary(item.table.Columns[slot.Column].BaseOID, id)
	if row.values[slot.Column] = value; !fits {
		return d.doom(errOtherwise("Sequence " + slot.Sequence.Qualified + " has outgrown its column."))
	}
	return nil
}

// use notes that the transaction has an id from a store, which only the server that drew it may store.
func (k *ticket) use(d *Deferral, at *store.Store) {
	if i := slices.IndexFunc(k.runs, func(run batch.Seen) bool { return run.Store == at.Name }); i >= 0 {
		d.noteSeen(batch.Seen{Store: at.Name, Disturbance: math.MaxInt64, Run: k.runs[i].Run}, true)
	}
}

// revealIDs gives the pending rows the ids that have been left to their batch.
func (d *Deferral) revealIDs() (bool, error) {
	ids, err := d.takeIDs(nil)
	return ids != nil, err
}

// commitsAlone says whether the transaction is sure to lock its rows at its commit. It must then come with all its ids,
// and have drawn them in the order of its ticket.
func (d *Deferral) commitsAlone() bool {
	return d.has(func(item *deferred) bool { return item.isUpdate() && d.Tx.HasWritten(item.at) })
}

// isLast says whether the transaction will need no other ids than those of its ticket.
func (d *Deferral) isLast() bool { return d.committing && d.ticket.taken && !d.has(hidesIDs) }

// enterAhead waits out any flip of a relation that the transaction is likely to need, and keeps the next one waiting. If it met
// the flip with a ticket in hand, later tickets would wait for it and the flip for those, and it could not draw all its ids at once.
// It returns false if the relation has gone, or its store is down.
func (d *Deferral) enterAhead(name string) bool {
	rel := d.relationNamed(name)
	if rel == nil {
		return false
	}
	if at := d.Tx.View.Place(rel.Group).Store; at != nil && !at.Last().Valid() {
		return false
	}
	_, err := d.Tx.Locate(rel, true) // the statement that needs it meets any error again
	return err == nil
}

// relationNamed returns nil if a name that a habit has kept is no longer a relation's.
func (d *Deferral) relationNamed(name string) *catalog.Relation {
	return d.Tx.View.Catalog.Named(name)
}
