package wire

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"cleave/internal/pg/auth"
)

// authentication is a connection's side of a login.
type authentication struct {
	*Conn
	login   auth.Login
	binding string // as libpq's channel_binding

	exchange  *auth.Exchange
	confirmed bool // the server has shown that it holds the verifier
}

var errUnbound = errors.New("the store did not authenticate itself with channel binding")

func (a *authentication) answer(request uint32, data []byte) error {
	switch {
	case request == pgproto3.AuthTypeOk:
		return a.check()
	case request == pgproto3.AuthTypeSASL && a.exchange == nil:
		return a.start(data)
	case request == pgproto3.AuthTypeSASLContinue && a.exchange != nil:
		proof, err := a.exchange.Prove(data)
		a.out.Message('p', proof)
		return err
	case request == pgproto3.AuthTypeSASLFinal && a.exchange != nil:
		err := a.exchange.Confirm(data)
		a.confirmed = err == nil
		return err
	}
	return fmt.Errorf("the store asks for authentication method %d; routers use %s", request, auth.Mechanism)
}

func (a *authentication) start(mechanisms []byte) error {
	mechanism, endpoint := auth.Mechanism, []byte(nil)
	if conn, ok := a.net.(*tls.Conn); ok && a.binding != "disable" && bytes.Contains(mechanisms, []byte(auth.BoundMechanism)) {
		if binding, err := scram.NewTLSServerEndpointBinding(new(conn.ConnectionState())); err == nil {
			mechanism, endpoint = auth.BoundMechanism, binding.Data
		}
	}
	if endpoint == nil && a.binding == "require" {
		return errUnbound
	}
	a.exchange = a.login.Exchange(endpoint)
	a.out.Encode(&pgproto3.SASLInitialResponse{AuthMechanism: mechanism, Data: a.exchange.First()})
	return nil
}

// check refuses a server that lets the user in without having proved itself as it should.
func (a *authentication) check() error {
	if !a.confirmed && a.binding == "require" {
		return errUnbound
	}
	return nil
}
