package control

import (
	"context"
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
}

func (c *Client) processes() Table[Process] { return NewTable[Process](c, "processes", 1) }

// Register keeps p among the live processes whenever the members answer, and returns when ctx ends.
func (c *Client) Register(ctx context.Context, p Process) {
	for log := (errorLog{what: "cannot register this process"}); ; {
		l, err := c.newLease(ctx)
		if err == nil {
			if err = c.processes().put(l.ctx, p.Name, p, clientv3.WithLease(l.id)); err == nil {
				<-l.ctx.Done()
			}
			l.release()
		}
		log.note(ctx, err)
		if !sleep.For(ctx, 4*retryEvery) {
			return
		}
	}
}

// Processes lists the processes that were alive within the last few seconds.
func (c *Client) Processes(ctx context.Context) ([]Process, error) {
	records, err := c.processes().List(ctx)
	return values(records), err
}
