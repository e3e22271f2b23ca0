package router

import (
	"cmp"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// relay passes a store's replies on to the client. It is a wire.Sink and a wire.Feeder.
type relay struct {
	x       *executor
	simple  bool
	convoy  followers  // set while a pipeline has followers
	copying chan error // set while a goroutine reads the client's COPY data

	drawing *drawing // set while it receives an answer that may show ids
}

// receive sends the participant's pipeline, in which one step is relayed, and returns that step's tag.
func (rl *relay) receive(p *txn.Participant, r *request) (string, error) {
	rl.simple = r.simple
	rl.drawing = rl.x.sequences.beginDrawing(p)
	results, err := rl.x.tx.Receive(p, rl)
	err, rl.drawing = rl.drawing.end(err), nil
	if rl.copying != nil {
		if err = cmp.Or(err, rl.endFeeding()); err == nil && rl.x.attempt.copied.Found() {
			err = rl.x.clock.readIn(p.Store)
		}
	}
	if r.probe != nil && len(results) > 0 {
		r.probeHolds, results = r.probe.Holds(results[0]), results[1:]
	}
	if err != nil {
		return "", err
	}
	rl.x.takeReadBacks(r, results[1:])
	return results[0].Tag, nil
}

func (rl *relay) Message(kind byte, body []byte) error {
	x := rl.x
	if kind == 'n' && rl.simple || rl.convoy != nil && !rl.convoy.admit(kind) {
		return nil
	}
	if x.out.Message(kind, body); rl.drawing != nil {
		return rl.drawing.flushIfDue()
	}
	return x.out.FlushIfFull()
}

func (rl *relay) Notice(n *pgconn.Notice) {
	x := rl.x
	if rl.drawing != nil {
		defer func() { _ = rl.drawing.flushIfDue() }()
	}
	if n.Code == sqlstate.KeyNote {
		x.keys.noteKey(n)
		return
	}
	if n.Code == signalNote {
		x.signals = append(x.signals, n.Message)
		return
	}
	if n.Routine != "" && n.Routine == x.attempt.heard {
		return
	}
	if store.Unreplicated(n) { // of a statement that commits by itself, after which the router waits again
		return
	}
	x.attempt.told = true
	x.out.Notice((*pgconn.Notice)(wire.Encoded((*pgconn.PgError)(n), x.env.encoding)))
	if rl.drawing != nil {
		rl.drawing.noteNotice()
	} else if !x.sequences.mayShowIDs() { // or it follows once the statement has ended
		_ = x.out.Flush() // the lookout hears of a failure
	}
}
