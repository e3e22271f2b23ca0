package rotate

import (
	"context"
	"errors"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/control"
	"cleave/internal/node"
	"cleave/internal/node/postgres"
)

// A store that has been released has only its nodes, and nothing of cleave's in its database. So the nodes are asked themselves, and
// there is no token to change.

func (r Rotation) running(ctx context.Context) (all []control.Process, _ error) {
	if !r.Cluster.HasOnlyStores() {
		return r.Control.Processes(ctx)
	}
	for _, sc := range r.Cluster.Stores {
		for _, n := range sc.Nodes {
			asking, cancel := context.WithTimeout(ctx, 10*pollEvery)
			secrets, err := node.Secrets(asking, r.Cluster, n)
			if cancel(); err == nil {
				all = append(all, control.Process{Name: n.Name, Secrets: secrets})
			} else if errors.Is(err, node.ErrOtherFile) {
				return nil, err
			}
		}
	}
	return all, nil
}

func (r Rotation) readyReleased(ctx context.Context, ring secret.Ring) (err error) {
	for _, sc := range r.Cluster.Stores {
		if err == nil && ring.Previous != "" && sc.External == "" {
			err = r.until(ctx, "store "+sc.Name, func() (string, error) { return "", r.setPassword(ctx, sc, ring) })
		}
	}
	return err
}

// setPassword tries each node, since only the primary can commit.
func (r Rotation) setPassword(ctx context.Context, sc config.Store, ring secret.Ring) (failures error) {
	alter, err := alterPassword(ring)
	if err != nil {
		return err
	}
	try := func(n config.Node) error {
		ctx, cancel := context.WithTimeout(ctx, 25*pollEvery)
		defer cancel()
		conn, err := postgres.Connect(ctx, r.Cluster, n)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		_, err = conn.Exec(ctx, alter)
		return err
	}
	for _, n := range sc.Nodes {
		if err = try(n); err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
