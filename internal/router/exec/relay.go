package exec

import (
	"cmp"
	"io"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/cross/routine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/sequences"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// relay passes a store's replies on to the client. It is a wire.Sink, a wire.Spooler and a wire.Feeder.
type relay struct {
	x         *Executor
	of        *replies
	simple    bool
	followers state.Followers // set while a pipeline has followers
	copying   chan error      // set while a goroutine reads the client's COPY data

	drawing *sequences.Drawing // set while it receives an answer that may show ids
}

// receive sends the participant's pipeline, in which r is relayed, and returns its tag.
func (rl *relay) receive(p *txn.Participant, r *state.Request) (string, error) {
	rl.simple, rl.of.answer.from, rl.x.StoredRows = r.Simple, p, 0
	if rl.x.Tx.Plain {
		if err := rl.x.Tx.Receive(p, rl); err != nil {
			return "", err
		}
		return string(r.Tag), nil
	}
	rl.drawing = rl.x.Sequences.BeginDrawing(p)
	err := rl.x.Tx.Receive(p, rl)
	err, rl.drawing = rl.drawing.End(err), nil
	if rl.copying != nil {
		if err = cmp.Or(err, rl.endFeeding()); err == nil && rl.x.Attempt.Copied.Found() {
			err = rl.x.Clock.ReadIn(p.Store)
		}
	}
	if err = rl.x.confirmScans(err); err != nil {
		return "", err
	}
	r.ReadBacks.Deliver()
	return string(r.Tag), nil
}

func (rl *relay) Message(kind byte, body []byte) error {
	x := rl.x
	if kind == 'n' && rl.simple {
		return nil
	}
	if x.Out.Message(kind, body); rl.drawing != nil {
		return rl.drawing.FlushIfDue()
	}
	return x.Out.FlushIfFull()
}

func (rl *relay) Spool(kind byte, size int, body io.Reader) (taken bool, err error) {
	if taken, err = rl.x.Out.Spool(kind, size, body); !taken || err != nil {
		return taken, err
	}
	if rl.drawing != nil {
		return true, rl.drawing.Flush()
	}
	return true, rl.x.Out.Flush()
}

func (rl *relay) Notice(n *pgconn.Notice) {
	x := rl.x
	if x.Tx.Plain = false; rl.drawing != nil {
		defer func() { _ = rl.drawing.FlushIfDue() }()
	}
	if n.Code == sqlstate.KeyNote {
		x.Keys.NoteKey(n)
		x.Handing.NoteKey(n)
		return
	}
	if n.Code == sqlstate.RowNote {
		x.StoredRows++
		return
	}
	if n.Code == sqlstate.TriggerNote {
		x.NoteTrigger(n, routine.MaxBytes)
		return
	}
	if n.Code == sqlstate.Outplanned {
		x.Attempt.Outplanned = true
		return
	}
	if n.Code == signalNote {
		x.signals = append(x.signals, n.Message)
		return
	}
	if n.Routine != "" && n.Routine == x.Attempt.Heard {
		return
	}
	if store.Unreplicated(n) { // of a statement that commits by itself, after which the router waits again
		return
	}
	x.Attempt.Told = true
	x.Out.Notice((*pgconn.Notice)(wire.Encoded((*pgconn.PgError)(n), x.Env.Encoding)))
	if rl.drawing != nil {
		rl.drawing.NoteNotice()
	} else if !x.Sequences.MayShowIDs() { // or it follows once the statement has ended
		_ = x.Out.Flush() // the lookout hears of a failure
	}
}
