package mover

import (
	"context"
	"fmt"
	"slices"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/control"
)

// filePatience is many times what a process takes to notice an edit of its cluster file.
const filePatience = 30 * time.Second

// awaitFiles returns once each running process that uses the stores has one of them in its cluster file, or else none has.
func (c *Client) awaitFiles(ctx context.Context, store string, listed bool) error {
	for began := time.Now(); ; {
		running, err := c.Control.Processes(ctx)
		i := slices.IndexFunc(running, func(p control.Process) bool {
			return p.Role != config.RoleNode && p.Stores != nil && slices.Contains(p.Stores, store) != listed // an earlier release names none
		})
		if err != nil || i < 0 {
			return err
		}
		if time.Since(began) > filePatience || !sleep.For(ctx, 200*time.Millisecond) {
			return fmt.Errorf("%s on %s disagrees about store %s; copy the cluster file there, and if it is there already, read that process's log", running[i].Name, running[i].Host, store)
		}
	}
}
