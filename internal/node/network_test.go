package node_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// network carries the traffic between nodes. A cut holds bytes back until it heals, as TCP would.
type network struct {
	t      testing.TB
	cut    sync.Map // [2]int{from, to}
	slow   sync.Map // a node -> how late what it sends arrives
	resets atomic.Int64
	direct bool // there are no links to cut, and a dead node refuses connections
}

func newNetwork(t testing.TB) *network {
	n := &network{t: t}
	t.Cleanup(n.heal)
	return n
}

// block stops what some nodes send to others.
func (n *network) block(from, to []int) {
	for _, a := range from {
		for _, b := range to {
			n.cut.Store([2]int{a, b}, true)
		}
	}
}

func (n *network) partition(a, b []int) {
	n.block(a, b)
	n.block(b, a)
}

func (n *network) heal() {
	n.cut.Clear()
	n.slow.Clear()
}

// reset heals the network, and drops the connections that have bytes held back.
func (n *network) reset() {
	n.resets.Add(1)
	n.heal()
}

// pass waits for a way to be open, and says whether what waited may go on.
func (n *network) pass(from, to int) bool {
	for resets := n.resets.Load(); ; time.Sleep(10 * time.Millisecond) {
		if _, cut := n.cut.Load([2]int{from, to}); !cut {
			return n.resets.Load() == resets
		}
	}
}

// link returns the address at which node from reaches an address of node to.
func (n *network) link(from, to int, target string) string {
	if n.direct {
		return target
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = l.Close() })
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				n.pass(from, to)
				if far, err := net.Dial("tcp", target); err == nil {
					go n.relay(near, far, from, to)
					n.relay(far, near, to, from)
				}
			}()
		}
	}()
	return l.Addr().String()
}

func (n *network) relay(source, sink net.Conn, from, to int) {
	defer sink.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, err := source.Read(buffer)
		if delay, ok := n.slow.Load(from); ok {
			time.Sleep(delay.(time.Duration)) //nolint:forcetypeassert // the map holds nothing else
		}
		if !n.pass(from, to) {
			return
		}
		if _, writeErr := sink.Write(buffer[:size]); err != nil || writeErr != nil {
			return
		}
	}
}
