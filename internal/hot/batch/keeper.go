package batch

import (
	"context"
	"sync/atomic"

	"cleave/internal/base/contain"
	"cleave/internal/base/rpc"
)

// A panic may leave a queue's state half changed. So that Service stops, and a new one takes its place. To routers and stores that is the loss
// of a coordinator: its open tickets fail, the deciders say how its commits have ended, and its last batches are foreigners to the next.

// Keeper is a process's Service of the moment.
type Keeper struct {
	Cluster
	current atomic.Pointer[Service]
}

// NewKeeper returns a Keeper that works until the stores are closed.
func NewKeeper(c Cluster) *Keeper {
	k := &Keeper{Cluster: c}
	k.current.Store(newService(c))
	return k
}

func (k *Keeper) service() *Service {
	s := k.current.Load()
	if s.life.Err() == nil || k.Stores.Context().Err() != nil {
		return s
	}
	if next := newService(k.Cluster); !k.current.CompareAndSwap(s, next) {
		next.stop()
	}
	return k.current.Load()
}

// Serve takes the routers' requests.
func (k *Keeper) Serve(server *rpc.Server) {
	for name, handle := range map[string]func(*Service, context.Context, []byte) ([]byte, error){
		method: (*Service).handle, recallMethod: (*Service).recall, expectMethod: (*Service).expect,
	} {
		server.Handle(name, func(ctx context.Context, request []byte) ([]byte, error) { return handle(k.service(), ctx, request) })
	}
}

// HeldUp says whether a commit waits for a lock. No store shows that: a batch leaves such a member out, to try again later.
func (k *Keeper) HeldUp(ctx context.Context) bool { return k.service().heldUp(ctx) }

// Call is for the Keeper's own process.
func (k *Keeper) Call(_ context.Context, _ string, request []byte) ([]byte, error) {
	return k.service().handle(k.Stores.Context(), request)
}

// Tell is Call without its outcome.
func (k *Keeper) Tell(method string, request []byte) {
	_, _ = k.Call(k.Stores.Context(), method, request)
}

// HasLost is false, since the Keeper's own process has no better choice.
func (*Keeper) HasLost(int) bool { return false }

// guard runs a job that the queue relies on.
func (s *Service) guard(job func()) {
	if !contain.Runs(job) {
		s.stop()
	}
}

// start is guard on a goroutine of its own.
func (s *Service) start(job func()) { contain.Go(func() { s.guard(job) }) }
