package mover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cleave/internal/commit/xact"
	"cleave/internal/move/check"
	"cleave/internal/move/seed"
	"cleave/internal/store"
)

// unusedFor is how long no application must have used a store through a router before it is released.
const unusedFor = 5 * time.Second

// Release takes a store out of the cluster with its one group, and makes a plain database of it. It may be repeated.
func (c *Client) Release(ctx context.Context, name string) error {
	leaving, err := c.Stores.Get(name)
	if err != nil {
		return err
	}
	first, err := c.Stores.First().AwaitBriefly(ctx)
	if err := errors.Join(err, c.awaitFiles(ctx, name, false)); err != nil {
		return err
	}
	if _, enrolled := first.State.Roll[name]; enrolled {
		err = c.Stores.RequireWhole(first.State)
		if err == nil {
			err = seed.Release(ctx, c.Stores, leaving, c.admitRelease)
		}
	}
	if err != nil {
		return err
	}
	return seed.Strip(ctx, c.Stores, leaving)
}

// admitRelease returns the store's group, if nothing ties that to the cluster.
func (c *Client) admitRelease(ctx context.Context, first, leaving *store.Grant) (held store.Authority, _ error) {
	var ids []int
	var names []string
	var untidy, used bool
	err := first.Pool.QueryRow(ctx, `SELECT array_agg(id), array_agg(name), EXISTS (SELECT FROM cleave.leftovers JOIN cleave.groups ON id = group_id) FROM cleave.groups`).
		Scan(&ids, &names, &untidy)
	if err == nil {
		err = leaving.Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE gid ^@ 'cleave:' AND database = current_database()) OR EXISTS (
			SELECT FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE datname = current_database() AND locktype = 'advisory' AND classid = $1
				AND (state <> 'idle' OR state_change > now() - $2::interval))`,
			xact.OriginLockClass, unusedFor).Scan(&used)
	}
	here := slices.DeleteFunc(slices.Clone(leaving.State.Authority), func(a store.Authority) bool {
		return a.State == store.Follower && a.Peer == "" || !slices.Contains(ids, a.Group)
	})
	switch name := leaving.Store.Name; {
	case err != nil:
		return held, err
	case len(here) != 1:
		return held, fmt.Errorf("store %s has %d groups, and must have one", name, len(here))
	case here[0].Peer != "" || untidy:
		return held, errors.New("a move has yet to be finished, or tidied up; `cleave status` shows it")
	case used:
		return held, fmt.Errorf("applications still use store %s through the routers; connect them straight to it", name)
	}
	group := names[slices.Index(ids, here[0].Group)]
	crossings, err := check.Crossings(ctx, c.Stores, group)
	if len(crossings) > 0 {
		err = fmt.Errorf("%s ties the group to other tables; `cleave crossings %s` lists all that do", crossings[0].ID, group)
	}
	return here[0], err
}
