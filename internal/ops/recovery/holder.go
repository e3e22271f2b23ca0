package recovery

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/node"
	"cleave/internal/node/postgres"
	"cleave/internal/pg/pgbackrest"
)

var errDeposed = errors.New("the node is no longer its store's primary")

// duringTerm ends the work's context once the node no longer leads in a term.
func duringTerm(ctx context.Context, c *config.Cluster, n config.Node, term uint64, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		const patience = 10 * time.Second // for a supervisor that is slow to answer
		for heard := time.Now(); sleep.For(ctx, pollEvery); {
			self, err := node.Status(ctx, c, n)
			if err == nil && self.Role == node.Primary && self.Term == term {
				heard = time.Now()
			} else if err == nil || time.Since(heard) > patience {
				cancel(errDeposed)
			}
		}
	}()
	err := work(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errDeposed) {
		return errDeposed
	}
	return err
}

// holdLocks keeps a plain `pgbackrest expire` or `backup` of this machine off the node's stanza, since that would pass no guard.
// cleave's own have other locks.
func (k *keeper) holdLocks(ctx context.Context) {
	locks := pgbackrest.Locks{}
	var complaint string
	for pause := time.Duration(0); sleep.For(ctx, pause); pause = min(2*pause+time.Second, checkEvery) {
		stanza := postgres.Stanza(k.cluster, k.store, k.node)
		info, err := k.repo.stanza(stanza).Info(ctx)
		if err == nil {
			err = locks.Hold(ctx, stanza, info)
		}
		if err != nil && err.Error() != complaint && ctx.Err() == nil {
			complaint = err.Error()
			slog.Warn("cannot keep pgBackRest's own expiry off the stanza", "error", err)
		}
	}
}

// login returns the options with which pgBackRest can back up a node of this machine.
func login(ctx context.Context, c *config.Cluster, sc config.Store, n config.Node) (_ pgbackrest.Options, err error) {
	password := c.Secrets().InUse.Password()
	if len(c.Secrets().Accepted()) > 1 {
		if password, err = postgres.Password(ctx, c, n); err != nil {
			return nil, err
		}
	}
	noTimeouts := "PGOPTIONS=-c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0" // which are meant for applications
	if postgres.Major(n) >= 17 {
		noTimeouts += " -c transaction_timeout=0"
	}
	_, err = Open(c, c.Archive.Name)
	return append(postgres.Archiver(c, sc, n), "PGPASSWORD="+password, noTimeouts), err
}
