package rpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/config"
	"cleave/internal/base/contain"
	"cleave/internal/base/format"
	"cleave/internal/base/socket"
	"cleave/internal/base/timing"
)

const handshakeTimeout = 5 * time.Second

// Handler answers one call, on a goroutine of its own, and may keep the request. Its context ends when the caller's
// connection does. A *pgconn.PgError that it returns, unwrapped, reaches the caller as such. A panic becomes
// an error too, so it changes shared state only in steps that cannot stop halfway.
type Handler func(ctx context.Context, request []byte) ([]byte, error)

// Server is a coordinator's end.
type Server struct {
	// Hears, if it is set before Serve, says whether this process hears another coordinator.
	Hears func(name string) bool

	coordinators []config.Process
	tls          *tls.Config
	reaches      func(store string) bool
	handlers     map[string]Handler
}

// NewServer returns a server with no methods. Reaches says whether this process can use a store now.
func NewServer(c *config.Cluster, reaches func(store string) bool) *Server {
	return &Server{Hears: func(string) bool { return false }, coordinators: c.Coordinators, tls: tlsConfig(c), reaches: reaches, handlers: map[string]Handler{}}
}

// Handle adds a method. Call it before Serve.
func (s *Server) Handle(method string, h Handler) { s.handlers[method+ofFormat] = h }

// HandleAnyFormat adds a method for CallAnyFormat.
func (s *Server) HandleAnyFormat(method string, h Handler) { s.handlers[method] = h }

// Serve answers calls until ctx ends, and closes the listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err == nil {
			go s.serve(ctx, tls.Server(socket.New(conn), s.tls))
		} else if ctx.Err() == nil {
			slog.Warn("cannot accept a router's connection", "error", err)
			time.Sleep(pingEvery)
		}
	}
}

func (s *Server) serve(ctx context.Context, conn *tls.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := newLink(conn)
	context.AfterFunc(ctx, l.close)
	greeting, done := context.WithTimeout(ctx, handshakeTimeout)
	err := conn.HandshakeContext(greeting)
	done()
	var silent atomic.Int32
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go func() {
		if countSilence(&silent, timing.RouterSilence, func() (late, goOn bool) { return beat(watching) }) {
			cancel() // and with it all that the router's calls hold
		}
	}()
	for spare := make(chan frame); err == nil; {
		var f frame
		f, err = l.receive()
		switch silent.Store(0); {
		case err != nil:
		case f.kind == kindPing:
			l.send(kindPing, 0, s.reach(string(f.body)))
		case f.kind == kindRelay:
			stopWatching() // the far end does that
			err = cmp.Or(s.relay(ctx, l, string(f.body)), io.EOF)
		default:
			select {
			case spare <- f:
			default:
				go s.work(ctx, l, f, spare)
			}
		}
	}
	slog.Debug("a connection ended", "peer", conn.RemoteAddr(), "error", err)
}

// work answers a call, and then any that come while it is spare. Growing a new stack for each took a sixth of a coordinator's CPU.
func (s *Server) work(ctx context.Context, l *link, f frame, spare <-chan frame) {
	idle := time.NewTimer(time.Second)
	defer idle.Stop()
	for {
		s.answer(ctx, l, f)
		idle.Reset(time.Second)
		select {
		case f = <-spare:
		case <-idle.C:
			return
		}
	}
}

// reach answers in the caller's order, since each process has its own numbers for the stores.
func (s *Server) reach(asked string) (flags []byte) {
	for name := range strings.SplitSeq(asked, "\n") {
		coordinator, isOne := strings.CutPrefix(name, coordinatorMark)
		if flags = append(flags, 0); isOne && s.Hears(coordinator) || !isOne && s.reaches(name) {
			flags[len(flags)-1] = format.Present
		}
	}
	return flags
}

func (s *Server) answer(ctx context.Context, l *link, f frame) {
	method, request, _ := bytes.Cut(f.body, []byte{0})
	handle, known := s.handlers[string(method)]
	if !known {
		l.send(kindUnknown, f.call, method)
		return
	}
	var reply []byte
	err := contain.Call(func() (err error) { reply, err = handle(ctx, request); return err })
	if len(reply) > MaxMessage {
		err = errors.New("the coordinator's reply is too large")
	}
	if f.call == 0 {
		return // it was told, and not called
	}
	if err == nil {
		l.send(kindReply, f.call, reply)
	} else if pgErr, ok := err.(*pgconn.PgError); ok { //nolint:errorlint // a wrapped one is about some other step
		text, _ := json.Marshal(pgErr)
		l.send(kindPgError, f.call, text)
	} else {
		l.send(kindError, f.call, []byte(err.Error()))
	}
}
