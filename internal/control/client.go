// Package control is the client of the cluster's etcd, which holds jobs, their progress, the live processes and the
// audit log. No promise rests on it: traffic goes on while it is down.
package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/base/sleep"
)

const (
	root           = "/cleave/"
	attemptTimeout = time.Second      // at one member, doubled each time that all have missed it
	mostDoublings  = 3                // which outlast etcd's own limit for a request
	callTimeout    = 10 * time.Second // at all of them, unless a majority runs
	slowTimeout    = 2 * time.Minute  // if it does, as when its disks stall
	retryEvery     = 50 * time.Millisecond
)

// ErrUnavailable means that no majority of the control members answered. A write may or may not have been applied.
var ErrUnavailable = errors.New("the control members do not answer; start a majority of them with `cleave control`")

// Client reaches the control members. It connects to each one apart, so that a paused member costs one short timeout
// and not a share of every call.
type Client struct {
	members   []*clientv3.Client
	preferred atomic.Int32
}

// Open does not wait for any member.
func Open(c *config.Cluster) (*Client, error) {
	client := &Client{}
	for _, m := range c.Control {
		etcd, err := Dial(c, m.Addr)
		if err != nil {
			client.Close()
			return nil, fmt.Errorf("control member %s: %w", m.Name, err)
		}
		client.members = append(client.members, etcd)
	}
	return client, nil
}

// Dial returns a plain etcd client of one member.
func Dial(c *config.Cluster, addr string) (*clientv3.Client, error) {
	reconnect := backoff.DefaultConfig
	reconnect.BaseDelay, reconnect.MaxDelay = retryEvery, time.Second/2
	return clientv3.New(clientv3.Config{
		Endpoints:       []string{"https://" + addr},
		TLS:             c.TLS(),
		Logger:          zap.NewNop(),
		MaxUnaryRetries: 1,
		DialOptions: []grpc.DialOption{
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: callTimeout}),
			grpc.WithNoProxy(),
			grpc.WithContextDialer(connect),
			grpc.WithChainUnaryInterceptor(failFast),
			grpc.WithAuthority(secret.ServerName),
		},
	})
}

// connect gives up a connection whose packets go unacknowledged. After a cut, TCP would send them again only after as long as the
// cut has lasted, and a new connection is there at once.
func connect(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: attemptTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: leaseTTL, Interval: attemptTimeout}}
	dialer.Control = func(_, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(leaseTTL.Milliseconds()))
		}), err)
	}
	return dialer.DialContext(ctx, "tcp", addr)
}

// failFast makes a call to a member that is down fail at once, where etcd's client would wait for the member.
func failFast(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	return call(ctx, method, req, reply, conn, append(opts, grpc.WaitForReady(false))...)
}

// Close ends every connection.
func (c *Client) Close() {
	for _, m := range c.members {
		_ = m.Close()
	}
}

// Ping succeeds while a majority of the members works. A check of readiness has time for one attempt only, and a member that has just
// joined can leave its clients waiting for seconds, so it soon asks all the others too.
func (c *Client) Ping(ctx context.Context) error {
	asking, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	answered := errors.New("another member has answered")
	for _, member := range c.members {
		defer time.AfterFunc(attemptTimeout/4, func() {
			if _, err := member.Get(clientv3.WithRequireLeader(asking), root, clientv3.WithCountOnly()); err == nil {
				cancel(answered)
			}
		}).Stop()
	}
	if _, err := c.get(asking, root, clientv3.WithCountOnly()); !errors.Is(context.Cause(asking), answered) {
		return err
	}
	return nil
}

// do tries call at one member after another until it succeeds. Call must be safe to repeat.
func (c *Client) do(ctx context.Context, call func(context.Context, *clientv3.Client) error) error {
	if len(c.members) == 0 {
		return fmt.Errorf("%w (the cluster file names none)", ErrUnavailable)
	}
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	began, missed := time.Now(), 0
	for madeRoom := false; ; {
		i := c.preferred.Load()
		attempt, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), attemptTimeout<<min(missed/len(c.members), mostDoublings))
		err := call(attempt, c.members[i])
		if attempt.Err() != nil {
			missed++
		}
		cancel()
		if err == nil || isTooLarge(err) {
			return err
		}
		if errors.Is(err, rpctypes.ErrNoSpace) {
			if madeRoom {
				return ErrFull
			}
			madeRoom = c.makeRoom(ctx, c.members[i]) == nil
		}
		if !errors.Is(ctx.Err(), context.Canceled) {
			c.preferred.CompareAndSwap(i, (i+1)%int32(len(c.members)))
		}
		if !sleep.For(ctx, retryEvery) || time.Since(began) > callTimeout && !c.majorityRuns(ctx) {
			return fmt.Errorf("%w (%w)", ErrUnavailable, err)
		}
	}
}

// majorityRuns asks for what each member has in memory, which takes neither a leader nor a disk.
func (c *Client) majorityRuns(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var running atomic.Int32
	var asking sync.WaitGroup
	for _, member := range c.members {
		asking.Go(func() {
			if _, err := member.MemberList(ctx, clientv3.WithSerializable()); err == nil {
				running.Add(1)
			}
		})
	}
	asking.Wait()
	return 2*int(running.Load()) > len(c.members)
}

// isTooLarge says whether etcd or the call's own transport has refused a request, as every member would.
func isTooLarge(err error) bool {
	return errors.Is(err, rpctypes.ErrRequestTooLarge) || status.Code(err) == codes.ResourceExhausted
}

func (c *Client) get(ctx context.Context, key string, opts ...clientv3.OpOption) (resp *clientv3.GetResponse, err error) {
	err = c.do(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		resp, err = etcd.Get(ctx, key, opts...)
		return err
	})
	return resp, err
}
