package sequences

import (
	"cmp"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/reply"
	"cleave/internal/router/txn"
)

// A statement can show an id without succeeding: in a notice, in the first rows of a long answer, or in its error. So these wait for
// its draws too. See shown.go.

// drawingFlushAt takes the place of reply.FlushAt, since each flush may cost a replicated write.
const drawingFlushAt = 256 << 10

// Drawing holds back the answer of a statement that is running, each time until the draws so far are safe.
type Drawing struct {
	s      *Tracker
	at     *txn.Participant
	unsent reply.Mark // where its part of the output begins
	told   bool       // that has a notice
	lost   error      // says that the draws are; the rest of the answer is then dropped
}

// MayShowIDs says whether an answer could show an id that a failover would give again.
func (seq *Tracker) MayShowIDs() bool { return seq.unkept.any() && len(seq.ShownDraws()) > 0 }

// BeginDrawing returns nil if the transaction has no draws to wait for.
func (seq *Tracker) BeginDrawing(p *txn.Participant) *Drawing {
	if !seq.MayShowIDs() {
		return nil
	}
	d := &Drawing{s: seq, at: p, unsent: seq.Out.Mark()}
	seq.Out.Safe = d.keep
	return d
}

// keep gives up the connection of a lone statement whose draws are lost, so that it runs again. One that has a session's state is
// spared, unless the statement commits by itself. So is any other transaction's, which may be to a healthy store.
func (d *Drawing) keep() bool {
	pending := d.s.unkept
	if d.lost == nil {
		d.lost = d.s.KeepDraws()
	}
	if d.lost != nil && d.s.Tx.Alone && (!d.at.Conn().Pinned() || !d.at.Begun()) {
		d.at.Conn().Close()
	}
	d.s.unkept = pending // it goes on drawing
	return d.lost == nil
}

// FlushIfDue sends a notice as soon as the store has nothing more to say, so that a burst of them shares one wait.
func (d *Drawing) FlushIfDue() error {
	if d.lost == nil && len(d.s.Out.Buffer) < drawingFlushAt && (!d.told || !d.at.Conn().Awaited()) {
		return nil
	}
	return d.Flush()
}

// Flush sends what has gathered, once its ids are safe.
func (d *Drawing) Flush() error {
	out := &d.s.Out
	if d.lost != nil {
		out.Retract(d.unsent)
		return nil
	}
	err := out.Flush()
	if !out.Unsent(d.unsent) {
		d.unsent, d.told = out.Mark(), false
	}
	return err
}

// End takes the statement's error. It sees to what is unsent, unless that is rows and their statement has succeeded.
func (d *Drawing) End(err error) error {
	if d == nil {
		return err
	}
	out := &d.s.Out
	switch {
	case txn.IsLost(err):
	case d.told:
		_ = out.Flush()
	case err == nil || out.Mark() == d.unsent:
	case sqlstate.IsRefusal(err):
		d.keep()
	default: // such as a timeout, which must not wait
		out.RetractRows(d.unsent)
	}
	if out.Safe = nil; d.lost != nil || txn.IsLost(err) {
		out.Retract(d.unsent)
		return cmp.Or(d.at.Conn().Lost(), d.lost, err)
	}
	return err
}

// ConcealLostIDs returns once the ids that an error's text may have are safe. If they never will be, it leaves only the error's code.
func (seq *Tracker) ConcealLostIDs(err error) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	raised := ok && e.Routine == "exec_stmt_raise" && !strings.Contains(e.Where, "function cleave.") // with whatever code its author chose
	if !ok || !raised && !sqlstate.IsRefusal(err) || seq.KeepDraws() == nil {
		return err
	}
	return sqlstate.Errorf(e.Code, "the text of this error is withheld, because a store has lost the primary that gave the transaction its ids")
}

// NoteNotice follows a notice that has been added to the output.
func (d *Drawing) NoteNotice() { d.told = true }

// Flushed follows a flush that did not wait for the draws.
func (d *Drawing) Flushed() { d.unsent = d.s.Out.Mark() }
