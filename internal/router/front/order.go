package front

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/order"
)

// serveOrder runs the one command of a connection that has logged in for that. The wait ends if the client leaves or
// the router stops, and a mover's order then stands.
func (s *session) serveOrder(role, format string) error {
	if format != order.Format {
		return unsupported.Protocol.Errorf("this router takes orders in format %s; use the same version of cleave", order.Format)
	}
	s.Out.Encode(&pgproto3.AuthenticationOk{})
	s.Out.Encode(&pgproto3.ParameterStatus{Name: order.Parameter, Value: order.Format})
	o := order.Order{Role: role, Output: orderOutput{s}, Progress: func(line string) { _ = s.tell(order.ProgressCode, line) }}
	o.Host, _, _ = net.SplitHostPort(s.client.RemoteAddr().String())
	s.Out.Encode(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	if err := s.Out.Flush(); err != nil {
		return err
	}
	kind, body, err := s.in.Next()
	if err != nil {
		return err
	}
	if text := (wire.Fields{Rest: body}); kind != 'Q' || json.Unmarshal(text.CString(), &o.Words) != nil {
		return wire.ErrMalformed
	}

	_ = s.client.SetDeadline(time.Time{})
	ctx, cancel := context.WithCancel(s.taking)
	defer cancel()
	go func(client net.Conn) { _, _ = client.Read(make([]byte, 1)); cancel() }(s.client)
	if err := s.orders(ctx, o); err != nil {
		s.Out.Error(sqlstate.Errorf(order.FailureCode, "%v", err))
	}
	s.Out.Encode(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	_ = s.client.SetWriteDeadline(time.Now().Add(drainLimit))
	_ = s.Out.Flush()
	return io.EOF
}

// tell sends a notice, and gives up on a client that does not read.
func (s *session) tell(code, text string) error {
	s.Out.Notice(&pgconn.Notice{Severity: "NOTICE", Code: code, Message: text})
	_ = s.client.SetWriteDeadline(time.Now().Add(drainLimit))
	return s.Out.Flush()
}

type orderOutput struct{ *session }

func (w orderOutput) Write(text []byte) (int, error) {
	return len(text), w.tell(order.OutputCode, string(text))
}
