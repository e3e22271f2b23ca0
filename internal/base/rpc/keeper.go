package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"time"

	"cleave/internal/base/config"
)

// All routers must meet at one coordinator, the keeper of the hot rows' queue: a batch of another's fails every ticket on its rows. So a router's own
// loss of a coordinator says nothing about who that is. Each coordinator tells with its pings' answers which others it hears, and one that is
// heard stays the keeper. A router that cannot reach it then has the witness relay its connection. models/keeper.pml checks that.

// witnessLapse is how many pings a witness may leave unanswered, and still be believed.
const witnessLapse = 2

// Keeper returns the first coordinator of this format that runs, or nil if none does. If that is not settled, the caller is to ask again soon.
func (c *Client) Keeper() (p *Peer, settled bool) {
	confirmed := true // the loss of all those ahead
	for i := range c.peers {
		switch p = c.peers[i].Load(); {
		case p == nil:
			witness, denied := c.witness(i)
			if witness >= 0 || !denied && !c.unreachable[i].Load() {
				return nil, false
			}
			confirmed = confirmed && denied
		case p.foreign.Load():
		case confirmed:
			return p, true
		default: // it is late with its word on that
			return nil, false
		}
	}
	return nil, true
}

// witness returns another coordinator that hears one, or -1. Denied says that some other one answers, and does not.
func (c *Client) witness(of int) (witness int, denied bool) {
	for i := range c.peers {
		if p := c.peers[i].Load(); i != of && p != nil && p.unanswered.Load() <= witnessLapse {
			if (*p.hears.Load())[of] != 0 {
				return i, false
			}
			denied = true
		}
	}
	return -1, denied
}

// Hears says whether this process has a connection of its own to a coordinator, which has answered lately.
func (c *Client) Hears(name string) bool {
	i := slices.IndexFunc(c.coordinators, func(p config.Process) bool { return p.Name == name })
	if i < 0 {
		return false
	}
	p := c.peers[i].Load()
	if p == nil || p.silent.Load() {
		return false
	}
	_, relayed := p.conn.NetConn().(abrupt)
	return !relayed
}

// connect dials a coordinator. If that takes a while, and another one hears it, it also tries through that.
func (c *Client) connect(ctx context.Context, i int) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	won, failed := make(chan *tls.Conn), make(chan error, 2)
	offer := func(conn *tls.Conn, err error) {
		if err != nil {
			failed <- err
			return
		}
		select {
		case won <- conn:
		case <-ctx.Done():
			_ = conn.NetConn().Close()
		}
	}
	go func() { offer(dial(ctx, c.security, c.coordinators[i].Addr)) }()
	for ways, relays := 1, false; ; {
		var err error
		select {
		case conn := <-won:
			return conn, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case err = <-failed:
			ways--
		case <-time.After(pingEvery):
		}
		if witness, _ := c.witness(i); witness >= 0 && !relays {
			ways, relays = ways+1, true
			go func() { offer(c.dialThrough(ctx, witness, i)) }()
		} else if ways == 0 {
			return nil, err
		}
	}
}

// dialThrough connects to a coordinator through a witness, which only passes the bytes on.
func (c *Client) dialThrough(ctx context.Context, witness, to int) (*tls.Conn, error) {
	outer, err := dial(ctx, c.security, c.coordinators[witness].Addr)
	if err != nil {
		return nil, err
	}
	if _, err := outer.Write(appendFrame(nil, kindRelay, 0, []byte(c.coordinators[to].Name))); err != nil {
		_ = outer.NetConn().Close()
		return nil, err
	}
	return greet(ctx, c.security, abrupt{outer})
}

// abrupt closes without waiting for a peer that does not read.
type abrupt struct{ *tls.Conn }

func (a abrupt) Close() error { return a.NetConn().Close() }

// relay passes the rest of a connection on to a coordinator, until either end hangs up.
func (s *Server) relay(ctx context.Context, l *link, name string) error {
	i := slices.IndexFunc(s.coordinators, func(p config.Process) bool { return p.Name == name })
	if i < 0 {
		return net.ErrClosed
	}
	far, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", s.coordinators[i].Addr)
	if err != nil {
		return err
	}
	defer far.Close()
	go func() {
		_, _ = io.Copy(l.conn, far)
		l.close()
	}()
	_, err = io.Copy(far, l.in)
	return err
}
