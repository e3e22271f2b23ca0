package control

import (
	"context"
	"errors"
	"os"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"cleave/internal/base/sleep"
)

// leaseTTL is about how long a dead process keeps its locks and its registration.
const leaseTTL = 3 * time.Second

// Errors of locks.
var (
	ErrLocked    = errors.New("another process holds the lock")
	ErrLeaseLost = errors.New("the lease on the control members ran out")
)

// lease is an etcd lease that is renewed until release is called. Its context ends before etcd can expire it,
// unless this process is paused.
type lease struct {
	id      clientv3.LeaseID
	ctx     context.Context
	release func()
}

func (c *Client) newLease(ctx context.Context) (*lease, error) {
	l := &lease{}
	var asked time.Time
	err := c.do(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		asked = time.Now()
		resp, err := etcd.Grant(ctx, int64(leaseTTL/time.Second))
		if err == nil {
			l.id = resp.ID
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var end context.CancelCauseFunc
	l.ctx, end = context.WithCancelCause(ctx)
	go func() {
		c.keepAlive(l.ctx, l.id, asked)
		end(ErrLeaseLost)
	}()
	l.release = func() {
		end(nil)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), attemptTimeout/2)
		defer cancel()
		_, _ = c.members[c.preferred.Load()].Revoke(ctx, l.id) // else it runs out
	}
	return l, nil
}

// keepAlive returns when ctx ends or the lease may have run out.
func (c *Client) keepAlive(ctx context.Context, id clientv3.LeaseID, renewed time.Time) {
	for alive := true; alive && sleep.For(ctx, leaseTTL/6); {
		valid, cancel := context.WithDeadline(ctx, renewed.Add(leaseTTL))
		err := c.do(valid, func(ctx context.Context, etcd *clientv3.Client) error {
			renewed = time.Now()
			_, err := etcd.KeepAliveOnce(ctx, id)
			if errors.Is(err, rpctypes.ErrLeaseNotFound) {
				alive = false
				return nil
			}
			return err
		})
		cancel()
		alive = alive && err == nil
	}
}

func (c *Client) locks() Table[int] { return NewTable[int](c, "locks", 1) }

func (c *Client) requireFree(ctx context.Context, key string) error {
	resp, err := c.get(ctx, c.locks().prefix+key, clientv3.WithCountOnly())
	if err == nil && resp.Count > 0 {
		return ErrLocked
	}
	return err
}

// TryLock takes the lock on key, or returns ErrLocked. Held ends when ctx does or the lock is lost, and the caller must
// then still call release. A paused holder can run on after its lock is lost, so a lock only spares duplicate work.
func (c *Client) TryLock(ctx context.Context, key string) (held context.Context, release func(), err error) {
	if err := c.requireFree(ctx, key); err != nil {
		return nil, nil, err
	}
	l, err := c.newLease(ctx)
	if err != nil {
		return nil, nil, err
	}
	if _, err := c.locks().swap(l.ctx, key, 0, os.Getpid(), clientv3.WithLease(l.id)); err != nil {
		l.release()
		if errors.Is(err, ErrConflict) {
			err = ErrLocked
		}
		return nil, nil, err
	}
	return l.ctx, l.release, nil
}

// Lock is TryLock that waits, through outages too, until it has the lock or ctx ends. It first waits to see the lock
// stay free for as long as patience, which leaves a holder whose lease has lapsed time to take it again.
func (c *Client) Lock(ctx context.Context, key string, patience time.Duration) (held context.Context, release func(), err error) {
	for freeSince := time.Now(); ; {
		if err = c.requireFree(ctx, key); err == nil && time.Since(freeSince) >= patience {
			if held, release, err = c.TryLock(ctx, key); err == nil {
				return held, release, nil
			}
		}
		if err != nil {
			freeSince = time.Now()
		}
		if !sleep.For(ctx, 2*retryEvery) {
			return nil, nil, errors.Join(context.Cause(ctx), err)
		}
	}
}
