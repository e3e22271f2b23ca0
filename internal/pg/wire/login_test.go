package wire

import (
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/auth"
)

func TestAStoreMustProveItself(t *testing.T) {
	for name, greeting := range map[string]pgproto3.BackendMessage{
		"lets anyone in":       &pgproto3.AuthenticationOk{},
		"skips authentication": &pgproto3.ReadyForQuery{TxStatus: 'I'},
		"offers no binding":    &pgproto3.AuthenticationSASL{AuthMechanisms: []string{auth.Mechanism}},
	} {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			server := pgproto3.NewBackend(theirs, theirs)
			_, _ = server.ReceiveStartupMessage()
			server.Send(greeting)
			_ = server.Flush()
		}()
		c := &Conn{net: ours, in: NewReader(ours, MaxMessage)}
		require.ErrorIs(t, c.logIn(&pgconn.Config{ChannelBinding: "require"}, auth.Login{User: "app"}, map[string]string{}), errUnbound, name)
	}
}
