package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"cleave/internal/base/sleep"
	"cleave/internal/control"
	"cleave/internal/move/cutover"
	"cleave/internal/move/replicate"
	"cleave/internal/store"
)

// errTurned ends a leg, because the group may have a new owner.
var errTurned = errors.New("the group has flipped")

// leg is the time in which one store owns a moving group and the other follows.
type leg struct {
	*worker
	id              int
	owner, follower *store.Store
	stream          *replicate.Stream
	verifying       replicate.Streak // guarded by mu
	proving         replicate.Streak // for the flip under way
	longProofs      int              // likewise
	guarded         chan struct{}    // closed once the follower refuses every read by a direct client
}

// follow runs one leg: it copies, relays, verifies when asked, and returns after a flip.
func (w *worker) follow(ctx context.Context, job Job, from, to *store.Store) error {
	l, err := w.beginLeg(ctx, job.Group, from, to)
	if err != nil {
		return err
	}
	l.stream = replicate.New(l.id, l.owner, l.follower, replicate.Options{})
	l.obey(w.current())
	w.watch(l.stream)
	defer w.watch(nil)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return l.relay(ctx) })
	tasks.Go(func() error { return l.serveVerifications(ctx) })
	tasks.Go(func() error { return l.recheck(ctx) })
	tasks.Go(func() error { return l.guardDirectReads(ctx) })
	tasks.Go(func() error { return l.serveFlips(ctx) })
	tasks.Go(func() error { return l.reportFaults(ctx, job) })
	tasks.Go(func() error {
		_, err := w.await(ctx, func(j Job) bool { l.obey(j); return false })
		return err
	})
	if err := tasks.Wait(); !errors.Is(err, errTurned) {
		return err
	}
	return nil
}

func (w *worker) watch(stream *replicate.Stream) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stream, w.detail = stream, ""
}

// beginLeg concludes any flip that was left half done, and returns once no router reads the follower.
func (w *worker) beginLeg(ctx context.Context, id int, a, b *store.Store) (*leg, error) {
	for _, l := range []*leg{{owner: a, follower: b}, {owner: b, follower: a}} {
		if _, err := cutover.Conclude(ctx, w.stores, l.follower, id); err != nil {
			return nil, err
		}
		record, err := cutover.Conclude(ctx, w.stores, l.owner, id)
		if err != nil {
			return nil, err
		}
		if record.State == store.Owner {
			l.worker, l.id, l.guarded = w, id, make(chan struct{})
			return l, l.follower.Announce(ctx)
		}
	}
	return nil, fmt.Errorf("neither %s nor %s owns the group", a.Name, b.Name)
}

func (l *leg) obey(j Job) {
	l.stream.SetPaused(j.Paused)
	l.stream.SetLimit(j.Limit)
}

func (l *leg) relay(ctx context.Context) error {
	err := l.stream.Run(ctx)
	if errors.Is(err, replicate.ErrNotFollower) {
		sleep.For(ctx, cutover.Deadline) // if the flip is ours, let it end the leg
		return errTurned
	}
	return err
}

// reportFaults undoes a move whose first copy cannot succeed. A later fault stops the commands that wait, and the stream keeps trying.
func (l *leg) reportFaults(ctx context.Context, began Job) error {
	for sleep.For(ctx, retryEvery) {
		l.mu.Lock()
		job, fault := l.job.Value, control.Abridge(cmp.Or(l.stream.Progress().Fault, l.verifying.Fault()))
		l.mu.Unlock()
		var err error
		switch {
		case fault == job.Fault:
		case fault != "" && job.Verdict == nil && job.Round == 0 && l.owner.Name == job.From:
			err = l.advance(ctx, began, Aborting, fault)
		default:
			err = l.update(ctx, began.sameStage, func(j *Job) { j.Fault = fault })
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (l *leg) serveVerifications(ctx context.Context) error {
	for {
		job, err := l.await(ctx, func(j Job) bool { return !j.Verdict.isCurrent() && !j.holdsVerification() })
		if err != nil {
			return err
		}
		if !l.stream.Progress().Copied {
			sleep.For(ctx, 20*time.Millisecond)
			continue
		}
		round, stop := l.while(ctx, func(j Job) bool { return job.sameRound(j) && !j.holdsVerification() })
		l.say("verifying")
		verdict, err := l.verify(round, job)
		overtaken := round.Err() != nil
		if stop(); overtaken && err != nil {
			l.say("")
			continue
		}
		l.mu.Lock()
		l.verifying.Note(err)
		l.mu.Unlock()
		if err != nil {
			l.say("verifying again after: " + err.Error())
			sleep.For(ctx, retryEvery)
			continue
		}
		l.say("")
		if err := l.update(ctx, job.sameRound, func(j *Job) { j.Verdict = verdict }); err != nil {
			return err
		}
	}
}

func (l *leg) verify(ctx context.Context, job Job) (*Verdict, error) {
	name, repair := fmt.Sprintf("%d/%d/%d", proof, job.Serial, job.Round), job.Repair && job.Verdict == nil
	report, err := l.stream.Verify(ctx, replicate.Verification{Name: name, Repair: repair, TrustBuilds: job.Round == 0})
	if err != nil {
		return nil, err
	}
	last := report
	if repair && report.Differing > 0 {
		if last, err = l.stream.Verify(ctx, replicate.Verification{Name: name}); err != nil {
			return nil, err
		}
	}
	return &Verdict{Report: *report, Equal: last.Differing == 0, Proof: proof}, nil
}
