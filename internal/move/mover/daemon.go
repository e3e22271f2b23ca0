package mover

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/control"
	"cleave/internal/store"
)

// Run is the mover process. It returns when ctx ends.
func Run(ctx context.Context, c *config.Cluster, name string, jobs *control.Client) error {
	stores, err := store.Open(c, nil)
	if err != nil {
		return err
	}
	defer stores.Close()
	stores.AllowIdling()

	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { sweep(ctx, stores, jobs) })
	running.Go(func() { sweepArrivals(ctx, stores) })
	running.Go(func() { sweepWitnessed(ctx, stores) })
	running.Go(func() { keepKnown(ctx, stores, jobs) })
	running.Go(func() { capOutboxes(ctx, stores) })
	workers := map[string]*worker{}
	for records := range jobTable(jobs).Watch(ctx) {
		for _, r := range records {
			w := workers[r.Key]
			if w == nil {
				w = &worker{cluster: c, stores: stores, control: jobs, mover: name, name: r.Key, changed: make(chan struct{})}
				workers[r.Key] = w
				running.Go(func() { w.serve(ctx) })
			}
			w.hear(ctx, r)
		}
	}
	return nil
}

// A mover that has lost a job, and lives to see it, was slow and not dead. On overloaded machines its successor is too,
// and each takeover throws work away. So the loser gives its successor this long to get a lapsed lock back.
const losersPatience = 20 * time.Second

// serve competes for the group's job whenever there is work to do.
func (w *worker) serve(ctx context.Context) {
	for ctx.Err() == nil {
		if _, err := w.await(ctx, Job.needsMover); err != nil {
			return
		}
		active, stop := w.while(ctx, Job.needsMover)
		w.stores.First().Lend(1) // which keeps the leases, also of one that may have to take over
		w.stores.Rouse(active)
		for patience := time.Duration(0); active.Err() == nil; patience = losersPatience {
			w.withLock(active, patience)
		}
		w.stores.First().Lend(-1)
		stop()
	}
}

// withLock works until ctx ends or another mover has the job's lock. The work goes on while the control members
// are down, since the outbox would otherwise grow, and the stores keep two movers from harming each other.
func (w *worker) withLock(ctx context.Context, patience time.Duration) {
	key := "move/" + w.name
	held, release, err := w.control.Lock(ctx, key, patience)
	if err != nil {
		return
	}
	ctx, stop := context.WithCancel(ctx)
	var keeper sync.WaitGroup
	keeper.Go(func() {
		defer stop()
		for err == nil {
			w.unlocked.Store(false)
			<-held.Done()
			w.unlocked.Store(true)
			release()
			held, release, err = w.relock(ctx, key)
		}
	})
	slog.Info("taking up a job", "group", w.name)
	w.work(ctx)
	stop()
	keeper.Wait()
}

// giveWay follows the loss of the stream to another mover. One whose lock has lapsed does not take it back, as the other may have the lock.
func (w *worker) giveWay(ctx context.Context) {
	for w.unlocked.Load() && sleep.For(ctx, retryEvery) {
	}
}

func (w *worker) relock(ctx context.Context, key string) (context.Context, func(), error) {
	for ctx.Err() == nil {
		held, release, err := w.control.TryLock(ctx, key)
		if err == nil || errors.Is(err, control.ErrLocked) {
			return held, release, err
		}
		sleep.For(ctx, retryEvery)
	}
	return nil, nil, ctx.Err()
}
