package replicate

import (
	"cmp"
	"context"
	"net"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"
)

const pipeBytes = 60 << 10

type copySize struct{ rows, bytes int64 }

// carried is what a pipe has done.
type carried struct {
	copies     []copySize
	inserted   int64 // by the target's INSERTs
	read, held digests
}

// pipe sends one message to each store, and feeds each COPY in the target's from the matching one in the source's. It
// waits for no reply in between, so many tables cost one round trip. If the source fails, so does the target, which
// drops whatever follows an error.
func (s *session) pipe(source *pgx.Conn, out string, target *pgx.Conn, in string) (did carried, err error) {
	var next copySize
	from, to := &sender{conn: source.PgConn().Conn()}, &sender{conn: target.PgConn().Conn()}
	defer context.AfterFunc(s.ctx, func() { _, _ = from.conn.Close(), to.conn.Close() })()
	var applying errgroup.Group
	applying.Go(func() error {
		return receive(target.PgConn(), func(m pgproto3.BackendMessage) {
			did.held.collect(m)
			if done, ok := m.(*pgproto3.CommandComplete); ok {
				if tag := pgconn.NewCommandTag(string(done.CommandTag)); tag.Insert() {
					did.inserted += tag.RowsAffected()
				}
			}
		})
	})
	from.send(&pgproto3.Query{String: out})
	to.send(&pgproto3.Query{String: in})
	readErr := receive(source.PgConn(), func(m pgproto3.BackendMessage) {
		switch m := m.(type) {
		case *pgproto3.CopyData:
			next.bytes += int64(len(m.Data))
			if to.data = append(to.data, m.Data...); len(to.data) >= pipeBytes {
				to.send()
			}
		case *pgproto3.CopyDone:
			to.send(m)
		case *pgproto3.CommandComplete:
			if tag := string(m.CommandTag); strings.HasPrefix(tag, "COPY") {
				next.rows = pgconn.NewCommandTag(tag).RowsAffected()
				did.copies, next = append(did.copies, next), copySize{}
			}
		default:
			did.read.collect(m)
		}
	})
	if readErr != nil {
		to.send(&pgproto3.CopyFail{Message: "the source failed"})
	}
	err = cmp.Or(readErr, s.check(applying.Wait()), s.ctx.Err())
	return did, err
}

// sender writes to a connection that another goroutine may be reading. After a failure it hangs up, which that one sees.
type sender struct {
	conn   net.Conn
	data   []byte // of a COPY, not yet sent
	buffer []byte
}

// send writes the pending data, and then the messages.
func (w *sender) send(messages ...pgproto3.FrontendMessage) {
	if len(w.data) > 0 {
		messages = append([]pgproto3.FrontendMessage{&pgproto3.CopyData{Data: w.data}}, messages...)
	}
	var err error
	w.buffer, w.data = w.buffer[:0], w.data[:0]
	for _, m := range messages {
		if err == nil {
			w.buffer, err = m.Encode(w.buffer)
		}
	}
	if err == nil {
		_, err = w.conn.Write(w.buffer)
	}
	if err != nil {
		_ = w.conn.Close()
	}
}

// receive passes on the replies to one message, and returns the error among them.
func receive(conn *pgconn.PgConn, each func(pgproto3.BackendMessage)) (failure error) {
	for {
		m, err := conn.ReceiveMessage(context.Background()) // watching a context would cost more than a row does
		if err != nil {
			return err
		}
		switch m := m.(type) {
		case *pgproto3.ReadyForQuery:
			return failure
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(m)
		default:
			each(m)
		}
	}
}
