package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cleave/internal/base/sleep"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/move/check"
	"cleave/internal/move/cutover"
	"cleave/internal/move/feed"
	"cleave/internal/move/replicate"
	"cleave/internal/move/seed"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// serveFlips answers a request from what the stores say, so the leg that makes a flip leaves the answer to the next.
func (l *leg) serveFlips(ctx context.Context) error {
	var heldUp FlipRequest // the last one that has given up for that, and why
	for {
		job, err := l.await(ctx, func(j Job) bool { return j.Flip.Pending })
		if err != nil {
			return err
		}
		record, err := cutover.Conclude(ctx, l.stores, l.owner, l.id)
		switch {
		case err != nil:
			return err
		case record.State != store.Owner:
			return errTurned
		case job.Flip.To == l.owner.Name:
			select {
			case <-l.guarded:
			case <-time.After(guardPatience):
			}
			err = l.answer(ctx, job, record.Epoch, "")
		case job.Flip.Withdraw:
			err = l.answer(ctx, job, record.Epoch, "the flip was withdrawn")
		case heldUp.Refusal != "" && heldUp.Serial == job.Flip.Serial:
			err = l.answer(ctx, job, record.Epoch, heldUp.Refusal)
		default:
			heldUp = job.Flip
			heldUp.Refusal, err = l.runUnlessHeldUp(ctx, job)
			if refusal, ok := errors.AsType[*cutover.RefusalError](err); ok {
				err = l.answer(ctx, job, record.Epoch, refusal.Error())
			}
		}
		if err != nil && !errors.Is(err, errOvertaken) {
			return err
		}
	}
}

// guardPatience is how long the answer to a flip waits for guardDirectReads, which DDL may hold up.
const guardPatience = 3 * time.Second

func (l *leg) guardDirectReads(ctx context.Context) error {
	defer close(l.guarded)
	for _, s := range []*store.Store{l.follower, l.owner} {
		db, err := s.Pool(ctx)
		if err == nil {
			err = fence.GuardDirectReads(ctx, db, l.id)
		}
		if err != nil {
			return err
		}
		if s == l.follower { // where the relay is starting
			rest(ctx, s)
		}
	}
	return nil
}

func (l *leg) answer(ctx context.Context, job Job, epoch int64, refusal string) error {
	l.mu.Lock()
	flip := l.flip
	l.flip, l.detail = cutover.Flip{}, ""
	l.mu.Unlock()
	sameRequest := func(j Job) bool { return j.Serial == job.Serial && j.Flip.Serial == job.Flip.Serial && j.Flip.Pending }
	return l.update(ctx, sameRequest, func(j *Job) {
		j.Flip.Pending, j.Flip.Refusal, j.Flip.Epoch, j.Flip.Attempts = false, refusal, epoch, flip.Attempts
		if flip.Attempts > 0 {
			j.Flip.StallMS = milliseconds(flip.Longest)
			j.LastStallMS = j.Flip.StallMS
		}
	})
}

// A full machine takes several times a stall to work off what that has held. See journal/after-a-flip.md.
const (
	restsPerStall = 8
	longestRest   = 700 * time.Millisecond
)

// runUnlessHeldUp leaves a refusal for the next look at the stores, since the flip may have gone through meanwhile.
func (l *leg) runUnlessHeldUp(ctx context.Context, job Job) (refusal string, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { refusal = awaitHeldUp(ctx, l.stream.Progress); stop(errOvertaken) })
	err = l.runFlip(ctx, job)
	stop(nil)
	watching.Wait()
	return refusal, err
}

func (l *leg) runFlip(ctx context.Context, job Job) error {
	ctx, stop := l.while(ctx, func(j Job) bool {
		return j.Flip == job.Flip && j.Round == job.Round && j.Paused == job.Paused && j.Fault == job.Fault
	})
	defer stop()
	if err := l.readyFollower(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	l.proving, l.longProofs = replicate.Streak{}, 0
	l.mu.Lock()
	earlier := l.flip // an error may have ended a run for the same request
	l.mu.Unlock()
	flip, err := cutover.Run(ctx, cutover.Plan{
		Stores: l.stores, Source: l.owner, Target: l.follower, Group: l.id, Relay: relay{l.stream, l}, MayEvict: job.Flip.Evict,
		Check: func(ctx context.Context) error { return l.preflight(ctx, job) }, Dragged: earlier.Dragged,
		Observe: func(f cutover.Flip) {
			l.mu.Lock()
			defer l.mu.Unlock()
			f.Attempts, f.Longest = earlier.Attempts+f.Attempts, max(earlier.Longest, f.Longest)
			l.flip, l.detail = f, f.Waiting
		},
	})
	if err == nil { // the next leg begins with logins and with changes that drop plans, which can wait for the held work
		sleep.For(ctx, min(restsPerStall*flip.Stall, longestRest))
	}
	if err == nil || errors.Is(err, fence.ErrLost) && !l.stillOwner(ctx) {
		return errTurned
	}
	return err
}

func (l *leg) stillOwner(ctx context.Context) bool {
	record, err := cutover.Conclude(ctx, l.stores, l.owner, l.id)
	return err == nil && record.State == store.Owner
}

type relay struct {
	*replicate.Stream
	leg *leg
}

func (r relay) Drain(ctx context.Context) error {
	var both errgroup.Group
	both.Go(func() error { return r.DrainProved(ctx) })
	both.Go(func() error { return feed.Confirm(ctx, r.leg.owner, r.leg.id) })
	return both.Wait()
}

func (r relay) Hurry(ctx context.Context) { _ = r.Stream.Drain(ctx) } // the next drain meets any error again

func (r relay) Estimate() time.Duration { return r.Progress().DrainEstimate }

// readyFollower waits for the copy to be verified, and warms it.
func (l *leg) readyFollower(ctx context.Context) error {
	job, err := l.await(ctx, func(j Job) bool { return j.Verdict.isCurrent() || j.Paused || j.Fault != "" })
	switch {
	case err != nil:
		return err
	case job.Fault != "":
		return &cutover.RefusalError{Err: job.stopped(l.name)}
	case job.Paused:
		return &cutover.RefusalError{Err: fmt.Errorf("the move is paused; run `cleave resume %s` first", l.name)}
	case !job.Verdict.Equal:
		return errDiffer(l.name)
	}
	if err := seed.CarryClaims(ctx, l.id, l.owner, l.follower); err != nil {
		return err
	}
	l.say("warming " + l.follower.Name)
	return seed.Warm(ctx, l.id, l.owner, l.follower)
}

// preflight is the check before each attempt at a flip. The proof comes last, since any DDL after it calls for another.
func (l *leg) preflight(ctx context.Context, asked Job) error {
	db, err := l.owner.Pool(ctx)
	if err != nil {
		return err
	}
	if err := fence.Foretell(ctx, db, l.id); err != nil { // the routers get ready meanwhile
		return err
	}
	if err := l.checkFlip(ctx, asked); err != nil {
		return err
	}
	if name, err := fence.RunningSubscription(ctx, db, l.id); err != nil || name != "" {
		return cmp.Or[error](err, &cutover.RefusalError{Err: fmt.Errorf("subscription %s still writes to the group in store %s; disable it first", name, l.owner.Name)})
	}
	if err := feed.CarryPositions(ctx, l.id, l.owner, l.follower); err != nil {
		return err
	}
	return l.prove(ctx, asked)
}

func (l *leg) checkFlip(ctx context.Context, asked Job) error {
	if err := l.alignStores(ctx); isFinal(err) {
		return &cutover.RefusalError{Err: err}
	} else if err != nil {
		return err
	}
	// Reconciling withdraws the verdict before it forgives stray DDL, so read the two in the other order.
	if err := l.reread(ctx); err != nil {
		return err
	}
	if stored := l.current(); stored.Round != asked.Round || stored.Stage != Moving {
		return errOvertaken
	}
	turn, err := feed.Begin(ctx, l.owner, l.id)
	if err != nil {
		return err
	}
	if asked.Flip.CarryFeeds {
		err = turn.Carry(ctx, l.follower, l.name)
	} else {
		err = turn.Forget(ctx, l.follower)
	}
	if _, refused := errors.AsType[*feed.RefusalError](err); refused || isFinal(err) {
		return &cutover.RefusalError{Err: err}
	} else if err != nil {
		return err
	}
	if err := l.checkBlockers(ctx, asked); err != nil {
		return err
	}
	return turn.End(ctx)
}

func (l *leg) checkBlockers(ctx context.Context, asked Job) error {
	if asked.Flip.Force {
		return nil
	}
	var err error
	command := "flip"
	if asked.Flip.To == asked.From { // the way back is never blocked by applications' traffic
		command, err = "reverse", check.Reverse(ctx, l.id, l.name, l.owner, l.follower)
	} else {
		err = check.Flip(ctx, l.stores, l.name, l.follower.Name)
	}
	err = check.Waive(err, strings.Split(asked.Flip.Waived, ","))
	if _, blocked := errors.AsType[*check.BlockedError](err); blocked {
		return &cutover.RefusalError{Err: fmt.Errorf("%w\n`cleave %s %s --force` flips all the same, and --force=NAME passes only the finding with that name", err, command, l.name)}
	}
	return err
}

const (
	checkOutlasts  = 10 * time.Second // after a longer proof, the flip is checked again
	longProof      = time.Second
	mostLongProofs = 20 // that one flip makes before it gives up
)

// prove compares the tables that have changed since the verdict. If they differ, that is the verdict from now on.
func (l *leg) prove(ctx context.Context, asked Job) error {
	began := time.Now()
	l.say("verifying the tables that have changed")
	report, err := l.stream.Prove(ctx)
	switch l.proving.Note(err); {
	case l.proving.Fault() != "":
		return &cutover.RefusalError{Err: err}
	case err != nil:
		return err
	case report.Differing > 0:
		err = l.update(ctx, asked.sameRound, func(j *Job) { j.Verdict = &Verdict{Report: *report, Proof: proof} })
		return cmp.Or(err, errDiffer(l.name))
	case report.Rows == 0 || time.Since(began) < longProof:
		return nil
	}
	if l.longProofs++; l.longProofs > mostLongProofs {
		return &cutover.RefusalError{Err: errors.New("its tables are altered or truncated faster than they can be verified; hold that back, and ask again")}
	}
	if time.Since(began) > checkOutlasts {
		return errors.New("checking again after the verification")
	}
	return nil
}

func errDiffer(name string) error {
	return &cutover.RefusalError{Err: fmt.Errorf("the two copies differ; run `cleave verify %s --repair` first", name)}
}

// alignStores makes sure that the follower can stand in the owner's place.
func (l *leg) alignStores(ctx context.Context) error {
	if err := seed.CheckDrift(ctx, l.stores, l.id, l.owner, l.follower); err != nil {
		return err
	}
	if err := seed.Roles(ctx, l.stores, l.follower); err != nil {
		return err
	}
	for _, s := range []*store.Store{l.owner, l.follower} {
		db, err := s.Pool(ctx)
		if err != nil {
			return err
		}
		if err := fence.Reconcile(ctx, db); err != nil {
			return err
		}
	}
	db, err := l.follower.Pool(ctx)
	if err == nil {
		err = fence.ForgetCachedValues(ctx, db, l.id)
	}
	if err != nil {
		return err
	}
	return foreignkey.StandIn(ctx, l.stores, l.id)
}
