package exec

import (
	"errors"
	"slices"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
)

// Feed asks the client for its COPY data, and passes that on from another goroutine.
func (rl *relay) Feed(response []byte, send func([]byte) error) {
	x := rl.x
	x.Out.Message('G', response)
	_ = x.Out.Send() // nothing has been read or drawn yet; if this fails, so does the read below
	if rl.drawing != nil {
		rl.drawing.Flushed()
	}
	done := make(chan error, 1)
	rl.copying = done
	go func() {
		err := contain.Call(func() error { return x.feedCopy(send) })
		if errors.Is(err, contain.ErrPanic) { // which may have left the client's messages half read
			x.Kill(state.ErrFault)
			var end wire.Buffer
			end.Strings('f', err.Error())
			end.Message('S', nil)
			_ = send(end) // the store has to answer, or else its connection is lost
		}
		done <- err
	}()
}

// StopFeeding cuts the wait for the client short. The session drops the rest of the data, as PostgreSQL does.
func (rl *relay) StopFeeding() { _ = rl.x.client.SetReadDeadline(time.Now()) }

// endFeeding takes the client's messages back from Feed.
func (rl *relay) endFeeding() error {
	rl.StopFeeding()
	err := <-rl.copying
	rl.copying = nil
	_ = rl.x.client.SetReadDeadline(time.Time{})
	return err
}

// feedCopy passes the client's COPY data to a store, without a Sync or Flush that comes before its end.
func (x *Executor) feedCopy(send func([]byte) error) error {
	client, words := x.client.Reader(), x.Attempt.Copied
	var batch wire.Buffer
	pieces := copyPieces{client: client}
	for done := false; !done; {
		kind, body, err := pieces.next()
		switch {
		case err == nil && kind == 'd':
			words.Scan(body)
			batch.Message(kind, body)
		case err == nil && (kind == 'c' || kind == 'f'):
			batch.Message(kind, body)
			done = true
		case err == nil && (kind == 'S' || kind == 'H'):
		default:
			if err == nil {
				x.Kill(sqlstate.Errorf(sqlstate.ProtocolViolation, "unexpected message type 0x%02X during COPY from stdin", kind))
			}
			batch.Strings('f', "the client broke off")
			done = true
		}
		if done {
			batch.Message('S', nil)
		}
		if len(batch) > 0 && (done || !client.HasMessage()) {
			if err := send(batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return nil
}

// copyPieces cuts a long CopyData into short ones, which mean the same. Of any other long message it gives the start.
type copyPieces struct {
	client *wire.Reader
	left   int
	piece  []byte
}

func (p *copyPieces) next() (kind byte, body []byte, err error) {
	if p.left == 0 {
		if kind, body, err = p.client.Next(); !errors.Is(err, wire.ErrLong) {
			return kind, body, err
		}
		if size := p.client.Open(); kind == 'd' {
			p.left = size
		} else {
			return kind, append(slices.Clip(body), 0), nil
		}
	}
	if p.piece == nil {
		p.piece = make([]byte, 64<<10)
	}
	got, err := p.client.Read(p.piece)
	p.left -= got
	return 'd', p.piece[:got], err
}
