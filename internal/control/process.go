package control

import (
	"context"
	"reflect"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"cleave/internal/base/sleep"
)

// Process is a running member of the cluster.
type Process struct {
	Role    string    `json:"role"`
	Name    string    `json:"name"`
	PID     int       `json:"pid"`
	Host    string    `json:"host"`
	Version string    `json:"version"`
	Started time.Time `json:"started"`
	Stores  []string  `json:"stores,omitempty"`  // in its cluster file
	Secrets string    `json:"secrets,omitempty"` // their fingerprint
}

func (c *Client) processes() Table[Process] { return NewTable[Process](c, "processes", 1) }

// Register keeps a process among the live processes whenever the members answer, and returns when ctx ends.
func (c *Client) Register(ctx context.Context, describe func() Process) {
	for log := (errorLog{what: "cannot register this process"}); ; {
		l, err := c.newLease(ctx)
		if err == nil {
			err = c.keepRecord(l, describe)
			l.release()
		}
		log.note(ctx, err)
		if !sleep.For(ctx, 4*retryEvery) {
			return
		}
	}
}

func (c *Client) keepRecord(l *lease, describe func() Process) error {
	for last := (Process{}); l.ctx.Err() == nil; sleep.ToBeat(l.ctx, time.Second) {
		if now := describe(); !reflect.DeepEqual(now, last) {
			if err := c.processes().put(l.ctx, now.Name, now, clientv3.WithLease(l.id)); err != nil {
				return err
			}
			last = now
		}
	}
	return nil
}

// Processes lists the processes that were alive within the last few seconds.
func (c *Client) Processes(ctx context.Context) ([]Process, error) {
	records, err := c.processes().List(ctx)
	return values(records), err
}
