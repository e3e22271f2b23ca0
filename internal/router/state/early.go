package state

import (
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// Early is the answer to a read that has gone behind the statements which had to run before it. It is a wire.Sink.
type Early struct {
	At     *txn.Participant
	Plan   *analyze.Plan
	Queued int // its connection's count of queries, after that pipeline

	Messages   wire.Buffer
	Tag        string
	Err        error
	Outplanned bool
	Spoilt     bool // it is long, or has a notice
}

// Message implements wire.Sink.
func (e *Early) Message(kind byte, body []byte) error {
	if e.Spoilt = e.Spoilt || len(e.Messages)+len(body) > reply.FlushAt; !e.Spoilt {
		e.Messages.Message(kind, body)
	}
	return nil
}

// Notice implements wire.Sink.
func (e *Early) Notice(n *pgconn.Notice) {
	if n.Code == sqlstate.Outplanned {
		e.Outplanned = true
	} else {
		e.Spoilt = true
	}
}
