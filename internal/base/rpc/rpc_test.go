package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/config"
	"cleave/internal/base/contain"
	"cleave/internal/base/rpc"
	"cleave/internal/base/secret"
	"cleave/internal/pg/sqlstate"
)

// coordinator is a server that can be frozen, killed, or cut off from its one store.
type coordinator struct {
	frozen  sync.RWMutex
	cutOff  atomic.Bool
	kill    context.CancelFunc
	entered chan struct{}
}

func start(t testing.TB, count int) (*config.Cluster, []*coordinator) {
	c := &config.Cluster{Secret: secret.New()}
	var all []*coordinator
	listeners := make([]net.Listener, count)
	for i := range listeners {
		listeners[i] = listen(t)
		c.Coordinators = append(c.Coordinators, config.Process{Name: fmt.Sprint(i), Addr: listeners[i].Addr().String()})
	}
	for i, listener := range listeners {
		name, co := fmt.Sprint(i), &coordinator{entered: make(chan struct{}, 1)}
		s := rpc.NewServer(c, func(string) bool {
			co.frozen.RLock()
			defer co.frozen.RUnlock()
			return !co.cutOff.Load()
		})
		s.Handle("name", func(context.Context, []byte) ([]byte, error) { return []byte(name), nil })
		s.Handle("echo", func(_ context.Context, request []byte) ([]byte, error) { return request, nil })
		s.Handle("refuse", func(context.Context, []byte) ([]byte, error) { return nil, sqlstate.Errorf("23505", "twice") })
		s.Handle("fail", func(context.Context, []byte) ([]byte, error) {
			return nil, fmt.Errorf("a later step: %w", sqlstate.Errorf("23505", "twice"))
		})
		s.Handle("panic", func(context.Context, []byte) ([]byte, error) { panic("a bug") })
		s.Handle("hang", func(ctx context.Context, _ []byte) ([]byte, error) {
			co.entered <- struct{}{}
			<-t.Context().Done()
			return nil, ctx.Err()
		})
		s.Hears = open(t, c).Hears
		var ctx context.Context
		ctx, co.kill = context.WithCancel(t.Context())
		go s.Serve(ctx, listener)
		all = append(all, co)
	}
	return c, all
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func open(t testing.TB, c *config.Cluster) *rpc.Client {
	client := rpc.Open(c, c.StoreNames)
	t.Cleanup(client.Close)
	return client
}

func awaitServedBy(t testing.TB, client *rpc.Client, want string) {
	t.Helper()
	require.Eventually(t, func() bool {
		name, _ := client.Call(t.Context(), 0, "name", nil)
		return string(name) == want
	}, time.Minute, 5*time.Millisecond)
}

func TestCallsGetTheirOwnRepliesAndErrors(t *testing.T) {
	t.Parallel()
	c, _ := start(t, 1)
	client := open(t, c)
	awaitServedBy(t, client, "0")
	var calls errgroup.Group
	for i := range 200 {
		calls.Go(func() error {
			request := bytes.Repeat([]byte{byte(i)}, i*i)
			if reply, err := client.Call(t.Context(), 0, "echo", request); err != nil || !bytes.Equal(request, reply) {
				return fmt.Errorf("call %d got another reply: %w", i, err)
			}
			return nil
		})
	}
	require.NoError(t, calls.Wait())

	_, err := client.Call(t.Context(), 0, "refuse", nil)
	require.Equal(t, "23505", sqlstate.Of(err))
	_, err = client.Call(t.Context(), 0, "fail", nil)
	require.ErrorContains(t, err, "a later step")
	require.Empty(t, sqlstate.Of(err), "only the handler's own refusal says that nothing was applied")
	_, err = client.Call(t.Context(), 0, "nothing", nil)
	require.ErrorContains(t, err, "no method")
	_, err = client.Call(t.Context(), 0, "echo", make([]byte, rpc.MaxMessage))
	require.ErrorIs(t, err, rpc.ErrNotSent)
}

func TestClientMovesOnAndComesBack(t *testing.T) {
	t.Parallel()
	c, all := start(t, 2)
	client := open(t, c)
	loseCall := func(co *coordinator, fault func()) {
		lost := make(chan error)
		go func() {
			_, err := client.Call(t.Context(), 0, "hang", nil)
			lost <- err
		}()
		<-co.entered
		fault()
		require.ErrorIs(t, <-lost, rpc.ErrLost)
	}
	awaitServedBy(t, client, "0")
	loseCall(all[0], all[0].frozen.Lock)
	awaitServedBy(t, client, "1")
	all[0].frozen.Unlock()
	awaitServedBy(t, client, "0")

	all[0].cutOff.Store(true)
	awaitServedBy(t, client, "1")
	loseCall(all[1], all[1].kill)
	_, err := client.Call(t.Context(), 0, "name", nil)
	require.ErrorIs(t, err, rpc.ErrNotSent)
	name, err := client.Call(t.Context(), rpc.AnyStore, "name", nil)
	require.NoError(t, err)
	require.Equal(t, "0", string(name))
}

func TestARouterThatCannotReachTheKeeperGoesThroughAnother(t *testing.T) {
	t.Parallel()
	c, all := start(t, 2)
	cutOff := *c
	cutOff.Coordinators = slices.Clone(c.Coordinators)
	cutOff.Coordinators[0].Addr = listen(t).Addr().String() // which never answers
	client := open(t, &cutOff)
	awaitKeeper := func(want string) {
		require.Eventually(t, func() bool {
			p, _ := client.Keeper()
			if p == nil {
				return false
			}
			name, _ := p.Call(t.Context(), "name", nil)
			return string(name) == want
		}, time.Minute, 5*time.Millisecond)
	}
	awaitKeeper("0")
	require.False(t, client.Hears("0"), "it is no witness itself")
	all[0].frozen.Lock()
	awaitKeeper("1")
	all[0].frozen.Unlock()
	awaitKeeper("0")
	all[0].kill()
	awaitKeeper("1")
	all[1].kill()
	require.Eventually(t, func() bool { p, settled := client.Keeper(); return p == nil && settled }, time.Minute, 5*time.Millisecond)
}

func TestStoresAreKnownByNameWhileOneIsTakenOut(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	before := &config.Cluster{
		Secret: secret.New(), Coordinators: []config.Process{{Addr: listener.Addr().String()}},
		Stores: []config.Store{{Name: "first"}, {Name: "leaving"}, {Name: "last"}},
	}
	after := *before
	after.Stores = []config.Store{{Name: "first"}, {Name: "last"}}
	go rpc.NewServer(&after, func(name string) bool { return slices.Contains(after.StoreNames(), name) }).Serve(t.Context(), listener)
	client := open(t, before)
	require.Eventually(t, func() bool { return client.Reaches(0) }, time.Minute, 5*time.Millisecond)
	require.False(t, client.Reaches(1))
	require.True(t, client.Reaches(2))
}

func TestAnotherClustersRouterIsRefused(t *testing.T) {
	t.Parallel()
	c, _ := start(t, 1)
	stranger := open(t, &config.Cluster{Secret: secret.New(), Coordinators: c.Coordinators})
	awaitServedBy(t, open(t, c), "0")
	require.Never(t, func() bool { return stranger.Reaches(rpc.AnyStore) }, 500*time.Millisecond, 10*time.Millisecond)
}

func BenchmarkCall(b *testing.B) {
	c, _ := start(b, 1)
	client := open(b, c)
	awaitServedBy(b, client, "0")
	request := make([]byte, 300)
	b.SetParallelism(8)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := client.Call(b.Context(), 0, "echo", request); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestAHandlersPanicFailsOnlyItsCall(t *testing.T) {
	c, _ := start(t, 1)
	client := open(t, c)
	awaitServedBy(t, client, "0")
	_, err := client.Call(t.Context(), 0, "panic", nil)
	require.ErrorContains(t, err, contain.ErrPanic.Error())
	awaitServedBy(t, client, "0")
}
