package deferral

import (
	"slices"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
)

// A deferred update whose client can wait for the real result leaves a hole in the session's output, and nothing is sent
// while there is one. If a deferred statement fails before the client has been sent its answer, the output is cut there.
// So the client sees what PostgreSQL would have sent: the error, and nothing of the later statements.

// HoleTag stands for the tag of a statement that has left a hole.
const HoleTag = "\x00hole"

func isHole(item *deferred) bool { return item.hole }

// HasHoles says whether the session's output waits for a deferred statement's result.
func (d *Deferral) HasHoles() bool { return d.has(isHole) }

// FillHoles makes the session's output whole, for a client that is about to wait for it.
func (d *Deferral) FillHoles() error {
	if !d.HasHoles() {
		d.standByAnswers()
		return nil
	}
	err := d.broken // after which a store would only say that its transaction has failed
	if err == nil {
		err = d.TurnHolder(shape.ErrReturns)
	}
	d.cutAtHole()
	return err
}

func (d *Deferral) fillHole(item *deferred, rows [][][]byte, tag string) {
	var messages wire.Buffer
	for _, row := range rows {
		messages.Row(row)
	}
	messages.Strings('C', tag)
	d.Out.Insert(item.mark, messages)
	item.hole, item.tag = false, tag
	items := d.items
	for _, later := range items[slices.Index(items, item)+1:] {
		later.mark.Shift(messages)
	}
}

// standByAnswers comes before something that an earlier error would have skipped, and that no rollback undoes.
func (d *Deferral) standByAnswers() {
	for item := range d.pending {
		item.final = true
	}
}

// retract takes back a statement's answer with all that follows, unless the client has been sent it.
func (d *Deferral) retract(item *deferred) bool {
	if item.final || len(d.Tx.Savepoints()) > 0 && !item.hole || !d.Out.Retract(item.mark) {
		return false
	}
	d.outputCut, d.items = true, d.items[:slices.Index(d.items, item)]
	return true
}

func (d *Deferral) cutAtHole() {
	if i := slices.IndexFunc(d.items, isHole); i >= 0 {
		d.retract(d.items[i])
	}
}
