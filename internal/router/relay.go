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
	session *session
	simple  bool
	convoy  *convoy    // set while a pipeline has followers
	copying chan error // set while a goroutine reads the client's COPY data

	drawing *drawing // set while it receives an answer that may show ids
}

// receive sends the participant's pipeline, in which one step is relayed, and returns that step's tag.
func (rl *relay) receive(p *txn.Participant, r *request) (string, error) {
	rl.simple = r.simple
	rl.drawing = rl.session.beginDrawing(p)
	results, err := rl.session.tx.Receive(p, rl)
	err, rl.drawing = rl.drawing.end(err), nil
	if rl.copying != nil {
		if err = cmp.Or(err, rl.endFeeding()); err == nil && rl.session.attempt.copied.Found() {
			err = rl.session.clock.readIn(p.Store)
		}
	}
	if r.probe != nil && len(results) > 0 {
		r.probeHolds, results = r.probe.Holds(results[0]), results[1:]
	}
	if err != nil {
		return "", err
	}
	if r.readsTime {
		rl.session.clock.now = results[1].Rows[0][0]
	}
	if r.readsDrawn {
		rl.session.sequences.keepDrawn(results[len(results)-1])
	}
	return results[0].Tag, nil
}

func (rl *relay) Message(kind byte, body []byte) error {
	s := rl.session
	if kind == 'n' && rl.simple || rl.convoy != nil && !rl.convoy.admit(kind) {
		return nil
	}
	if s.out.Message(kind, body); rl.drawing != nil {
		return rl.drawing.flushIfDue()
	}
	return s.out.FlushIfFull()
}

func (rl *relay) Notice(n *pgconn.Notice) {
	s := rl.session
	if rl.drawing != nil {
		defer func() { _ = rl.drawing.flushIfDue() }()
	}
	if n.Code == sqlstate.KeyNote {
		s.keys.noteKey(n)
		return
	}
	if n.Code == signalNote {
		s.tx.signals = append(s.tx.signals, n.Message)
		return
	}
	if n.Routine != "" && n.Routine == s.attempt.heard {
		return
	}
	if store.Unreplicated(n) { // of a statement that commits by itself, after which the router waits again
		return
	}
	s.attempt.told = true
	s.out.Notice((*pgconn.Notice)(wire.Encoded((*pgconn.PgError)(n), s.env.encoding)))
	if rl.drawing != nil {
		rl.drawing.told = true
	} else if !s.mayShowIDs() { // or it follows once the statement has ended
		_ = s.out.Flush() // the lookout hears of a failure
	}
}
