package wire

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/pg/auth"
	"cleave/internal/pg/sqlstate"
)

// Conn is a connection to a store, logged in as an application's user. One goroutine uses it at a time.
type Conn struct {
	PID      uint32
	Params   map[string]string // what the server has reported
	TxStatus byte              // as of the last pipeline
	Queued   int               // how many queries it has been given
	Misbound bool              // the last pipeline failed at the Bind of a Reusable query that was prepared earlier
	Midway   bool              // its replies are being read, or a handler has panicked at one

	// Scope is the part of the session's state that decides what a statement's text means. Statements prepared in
	// one scope are not used in another.
	Scope string
	// Encoding is the client_encoding in which the server will read the next statement. Whoever queues a change sets it.
	Encoding string

	// Preface, if set, goes once ahead of the next query that has parameters.
	Preface *Query

	Mask       func(*Query) *Query // if set, gives what to send in place of each query
	Translator Translator          // nil if the server's OIDs are those that clients know

	net       net.Conn
	in        *Reader
	out       Buffer
	steps     []step
	collected Results // for Exec
	prepared  statementCache
	cancelKey []byte
	redial    func(context.Context) (net.Conn, error)
	lost      error
	spent     bool        // the unnamed portal is open, and has run to its end
	cancelled atomic.Bool // a cancel request may still be on its way
	reported  string      // client_encoding, as of the last pipeline
}

// Translator turns the OIDs that clients know into a server's own, and back.
type Translator interface {
	ToStore(typeOID uint32) uint32
	// These change a message's body in place. RowDescription returns, by column, what to pass to Value, or 0.
	ParameterDescription(body []byte)
	RowDescription(body []byte) []uint32
	Value(typeOID uint32, value []byte)
}

// fallible is a Translator that may have to fetch what it lacks. Its failure ends the connection.
type fallible interface{ Err() error }

// Dial connects to the server that target names, and logs in with login in place of target's own user.
func Dial(ctx context.Context, target *pgconn.Config, login auth.Login) (*Conn, error) {
	return DialWith(ctx, target, login, nil)
}

// DialWith is Dial with settings for the start-up message.
func DialWith(ctx context.Context, target *pgconn.Config, login auth.Login, options map[string]string) (*Conn, error) {
	params := map[string]string{}
	maps.Copy(params, options)
	if login.Superuser && login.User == target.User {
		return logInAsSystemUser(ctx, target, params)
	}
	c, err := dial(ctx, target, target.TLSConfig, login, params)
	if len(target.Fallbacks) == 0 || !dependsOnTLS(err) {
		return c, err
	}
	c, again := dial(ctx, target, target.Fallbacks[0].TLSConfig, login, params) // as sslmode prefer and allow do
	if dependsOnTLS(again) {
		return nil, err
	}
	return c, again
}

var errHandshake = errors.New("TLS failed")

// dependsOnTLS says whether a login may succeed without TLS if it failed with it, or the other way round.
func dependsOnTLS(err error) bool {
	e, refused := errors.AsType[*pgconn.PgError](err)
	return errors.Is(err, errHandshake) || refused && e.Code == sqlstate.InvalidAuthorization && e.Routine == "ClientAuthentication"
}

func newConn(target *pgconn.Config, security *tls.Config) *Conn {
	return &Conn{Params: map[string]string{}, redial: func(ctx context.Context) (net.Conn, error) { return open(ctx, target, security) }}
}

func dial(ctx context.Context, target *pgconn.Config, security *tls.Config, login auth.Login, params map[string]string) (c *Conn, err error) {
	c = newConn(target, security)
	if c.net, err = c.redial(ctx); err != nil {
		return nil, err
	}
	c.in = NewReader(c.net, MaxMessage)
	stop := context.AfterFunc(ctx, func() { _ = c.net.Close() })
	err = c.logIn(target, login, params)
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		_ = c.net.Close()
		return nil, err
	}
	return c, nil
}

// open connects, with TLS unless security is nil, or the server has none and the target's sslmode allows that.
func open(ctx context.Context, target *pgconn.Config, security *tls.Config) (net.Conn, error) {
	conn, err := target.DialFunc(ctx, "tcp", net.JoinHostPort(target.Host, strconv.Itoa(int(target.Port))))
	if err != nil || security == nil {
		return conn, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var request Buffer
	request.Encode(&pgproto3.SSLRequest{})
	var answer [1]byte
	if _, err = conn.Write(request); err == nil {
		_, err = io.ReadFull(conn, answer[:])
	}
	switch optional := len(target.Fallbacks) > 0 && target.Fallbacks[0].TLSConfig == nil; {
	case err == nil && answer[0] == 'S':
		encrypted := tls.Client(conn, security)
		if err = encrypted.HandshakeContext(ctx); err == nil {
			return encrypted, nil
		}
		err = fmt.Errorf("%w: %w", errHandshake, err)
	case err == nil && optional:
		return conn, nil
	case err == nil:
		err = fmt.Errorf("%w: the server does not offer it", errHandshake)
	}
	_ = conn.Close()
	return nil, err
}

// logInAsSystemUser serves a superuser who has the name of cleave's own user in the store, as postgres often has.
// That role keeps its own password in each store, so the client's key would not open it.
func logInAsSystemUser(ctx context.Context, target *pgconn.Config, params map[string]string) (*Conn, error) {
	plain := target.Copy()
	plain.RuntimeParams = params
	conn, err := pgconn.ConnectConfig(ctx, plain)
	if err != nil {
		return nil, err
	}
	if err := conn.SyncConn(ctx); err != nil { // or its background reader may take a reply
		return nil, errors.Join(err, conn.Close(ctx))
	}
	taken, err := conn.Hijack()
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	c := newConn(target, taken.TLSConfig)
	c.net, c.in = taken.Conn, NewReader(taken.Conn, MaxMessage)
	c.PID, c.cancelKey, c.Params, c.TxStatus = taken.PID, taken.SecretKey, taken.ParameterStatuses, taken.TxStatus
	c.Encoding, c.reported = c.Params["client_encoding"], c.Params["client_encoding"]
	return c, nil
}

func (c *Conn) logIn(target *pgconn.Config, login auth.Login, params map[string]string) error {
	params["user"], params["database"] = login.User, target.Database
	c.out.Encode(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: params})
	a := authentication{Conn: c, login: login, binding: target.ChannelBinding}
	for {
		if err := c.flush(); err != nil {
			return err
		}
		kind, body, err := c.in.Next()
		if err != nil {
			return err
		}
		f := Fields{Rest: body}
		switch kind {
		case 'R':
			if err := a.answer(f.Uint(4), f.Rest); err != nil {
				return err
			}
		case 'S':
			c.noteParameter(body)
		case 'K':
			c.PID = f.Uint(4)
			c.cancelKey = append([]byte(nil), f.Rest...)
		case 'E':
			return decodeError(body)
		case 'Z':
			c.TxStatus = 'I'
			return a.check()
		}
	}
}

// Hijack gives the two directions of the connection to a caller that speaks the protocol by itself from now on.
func (c *Conn) Hijack() (io.Reader, io.WriteCloser) {
	return io.MultiReader(bytes.NewReader(c.in.Unread()), c.net), c.net
}

func (c *Conn) noteParameter(body []byte) {
	f := Fields{Rest: body}
	name := string(f.CString())
	if c.Params[name] = string(f.CString()); name == "client_encoding" {
		c.Encoding, c.reported = c.Params[name], c.Params[name]
	}
}

func (c *Conn) flush() error {
	if len(c.out) == 0 {
		return nil
	}
	_, err := c.net.Write(c.out)
	c.out = c.out[:0]
	return err
}

// Major returns the server's major version.
func (c *Conn) Major() (major int) {
	_, _ = fmt.Sscanf(c.Params["server_version"], "%d", &major)
	return major
}

// Lost returns the reason why the connection can no longer be used, or nil.
func (c *Conn) Lost() error { return c.lost }

// Close ends the connection. The server rolls back whatever is open and not prepared.
func (c *Conn) Close() { _ = c.lose(net.ErrClosed) }

// LostError reports that a connection broke. Whatever was in flight may or may not have run.
type LostError struct {
	Cause string
	Code  string // of the error with which the server has ended it, if any
}

func (e *LostError) Error() string { return "the connection to the store was lost: " + e.Cause }

func (c *Conn) lose(cause error) error {
	if c.lost == nil {
		if c.lost = cause; !errors.As(cause, new(*LostError)) {
			c.lost = &LostError{Cause: cause.Error()}
		}
		_ = c.net.Close()
	}
	return c.lost
}

// Cancel asks the server to cancel the running statement, and returns once the server has passed the request on, or after a second.
// Any goroutine may call it.
func (c *Conn) Cancel() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn, err := c.redial(ctx)
	if err != nil {
		return
	}
	if RequestCancel(ctx, conn, &pgproto3.CancelRequest{ProcessID: c.PID, SecretKey: c.cancelKey}); ctx.Err() != nil {
		c.cancelled.Store(true)
	}
}

// RequestCancel sends a request on a new connection, and waits for the server to close that. The end of ctx closes it too.
func RequestCancel(ctx context.Context, conn net.Conn, request *pgproto3.CancelRequest) {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var message Buffer
	message.Encode(request)
	if _, err := conn.Write(message); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}

// MayBeCancelled says whether Cancel has given up on a request, which could yet stop any later statement.
func (c *Conn) MayBeCancelled() bool { return c.cancelled.Load() }

// Awaited says whether a reply that is being received has no further message that has arrived.
func (c *Conn) Awaited() bool { return !c.in.HasMessage() && c.Quiet() }

// Quiet says whether an idle connection is intact and has nothing to read. A server writes to one only to end it.
func (c *Conn) Quiet() (quiet bool) {
	socket := c.net
	if encrypted, ok := socket.(*tls.Conn); ok {
		socket = encrypted.NetConn()
	}
	raw, err := socket.(syscall.Conn).SyscallConn() //nolint:forcetypeassert // every dialer gives a TCP connection
	return err == nil && raw.Control(func(fd uintptr) {
		_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		quiet = errors.Is(err, syscall.EAGAIN)
	}) == nil && quiet
}
