package control

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// ErrFull means that etcd refuses writes, although its history has been dropped.
var ErrFull = errors.New("the control members' database is full; check the room on their disks")

// makeRoom drops etcd's history, and lifts the alarm by which it refuses every write once it has met its quota. Nothing else would.
func (c *Client) makeRoom(ctx context.Context, etcd *clientv3.Client) error {
	now, err := etcd.Get(ctx, root, clientv3.WithCountOnly())
	if err != nil {
		return err
	}
	if _, err := etcd.Compact(ctx, now.Header.Revision, clientv3.WithCompactPhysical()); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	for _, m := range c.members {
		brief, cancel := context.WithTimeout(ctx, 2*attemptTimeout)
		_, _ = m.Defragment(brief, m.Endpoints()[0]) // one that is still too large raises the alarm again
		cancel()
	}
	_, err = etcd.AlarmDisarm(ctx, &clientv3.AlarmMember{})
	return err
}
