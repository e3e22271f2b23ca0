package store

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
)

// A call asks a server what needs no login. Each costs it a process, so calls that were repeated while it is slow would keep it slow
// for good. A router therefore has only one waiting at each server.

const (
	mostCalled = 9
	callEvery  = timing.UnansweredLimit / 4
)

type server struct {
	*Store
	node *pgxpool.Config
}

func (s *Store) servers() (all []server) {
	for _, node := range s.nodes.all() {
		all = append(all, server{s, node})
	}
	return all
}

type call struct {
	after    *Grant // a later one shows that the network may have lost it
	began    time.Time
	accepted context.Context // by its machine, or answered
	answered context.Context
}

// isAnswered calls servers for timing.UnansweredLimit. It is also true if this process has stood still.
func isAnswered(ctx context.Context, servers ...server) bool {
	return callUntil(ctx, servers, func(c *call) context.Context { return c.answered })
}

// isAccepted is isAnswered for the server's machine.
func isAccepted(ctx context.Context, servers ...server) bool {
	return callUntil(ctx, servers, func(c *call) context.Context { return c.accepted })
}

func callUntil(ctx context.Context, servers []server, event func(*call) context.Context) bool {
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	for range timing.UnansweredLimit / callEvery {
		for _, s := range servers[:min(len(servers), mostCalled)] {
			defer context.AfterFunc(event(s.call()), answered)()
		}
		if start := time.Now(); !sleep.For(ctx, callEvery) || time.Since(start) > 2*callEvery {
			return true
		}
	}
	return ctx.Err() != nil
}

// calls has the latest to each of a store's nodes.
type calls struct {
	mu     sync.Mutex
	byNode map[*pgxpool.Config]*call
	heard  sync.Map // when each last answered a search
}

func (s server) call() *call {
	s.calls.mu.Lock()
	defer s.calls.mu.Unlock()
	c := s.calls.byNode[s.node]
	if c != nil && c.accepted.Err() != nil && c.answered.Err() == nil && c.after == s.Last() && time.Since(c.began) < loginTimeout {
		return c
	}
	answered, answer := context.WithCancel(context.Background())
	accepted, accept := context.WithCancel(answered)
	c = &call{after: s.Last(), began: time.Now(), accepted: accepted, answered: answered}
	s.calls.byNode[s.node] = c
	go c.make(&s.node.ConnConfig.Config, accept, answer)
	return c
}

// make takes a machine's refusal of the connection for an answer too.
func (c *call) make(to *pgconn.Config, accept, answer func()) {
	network, addr := pgconn.NetworkAddress(to.Host, to.Port)
	conn, err := (&net.Dialer{Timeout: timing.UnansweredLimit}).Dial(network, addr)
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ENOENT) {
		answer()
	}
	if err != nil {
		return
	}
	defer conn.Close()
	accept()
	request, _ := new(pgproto3.SSLRequest).Encode(nil)
	_ = conn.SetDeadline(c.began.Add(loginTimeout + timing.UnansweredLimit))
	_, _ = conn.Write(request) // the read fails too
	if _, err = conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		answer()
	}
}
