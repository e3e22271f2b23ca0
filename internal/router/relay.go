package router

import (
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/txtime"
	"cleave/internal/store"
)

// relay passes a store's replies on to the client. It is a wire.Sink.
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
		if copyErr := <-rl.copying; err == nil {
			err = copyErr
		}
		if rl.copying = nil; err == nil && rl.session.attempt.copied.Found() {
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
		_ = s.out.Flush() // a client that has gone is noticed at the next read
	}
}

func (rl *relay) CopyIn(response []byte, send func([]byte) error) {
	s := rl.session
	s.out.Message('G', response)
	safe := s.out.Safe // nothing has been drawn yet, and the client must be asked
	s.out.Safe = nil
	_ = s.out.Flush() // the read below fails too
	if s.out.Safe = safe; rl.drawing != nil {
		rl.drawing.unsent = s.out.Mark()
	}
	done := make(chan error, 1)
	rl.copying = done
	go func() { done <- feedCopy(s.in, s.attempt.copied, send) }()
}

// feedCopy passes the client's COPY data to a store. It reads to the end of the data even if the store has stopped.
func feedCopy(client *wire.Reader, words *txtime.CopyScanner, send func([]byte) error) (sendErr error) {
	var batch wire.Buffer
	for done := false; !done; {
		kind, body, err := client.Next()
		switch {
		case err == nil && kind == 'd':
			words.Scan(body)
			batch.Message(kind, body)
		case err == nil && (kind == 'c' || kind == 'f'):
			batch.Message(kind, body)
			done = true
		case err == nil && (kind == 'S' || kind == 'H'):
		default:
			batch.Strings('f', "the client broke off")
			done = true
		}
		if done {
			batch.Message('S', nil)
		}
		if done || len(batch) >= 64<<10 {
			if sendErr == nil {
				sendErr = send(batch)
			}
			batch = batch[:0]
		}
	}
	return sendErr
}
