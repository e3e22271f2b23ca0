package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/control"
	"cleave/internal/move/check"
	"cleave/internal/move/seed"
	"cleave/internal/store"
	"cleave/internal/store/group"
)

// Client gives movers their orders and waits for the results. An order stands when its call is interrupted, and the
// same call made again waits for it.
type Client struct {
	Stores  *store.Set
	Control *control.Client
	// Show is told how a job is doing while a call waits for it.
	Show func(Job, Progress)
	// EndFeeds lets Finish and Abort empty a copy that logical replication reads.
	EndFeeds bool
}

// LeftError reports a call that stopped waiting for an order that stands.
type LeftError struct{ Err error }

func (e *LeftError) Error() string {
	return fmt.Sprintf("stopped waiting (%v). The order stands and may already be carried out: "+
		"repeat the command to see it through, or see `cleave status`", e.Err)
}

func (e *LeftError) Unwrap() error { return e.Err }

// errNothingToDo leaves a job as it is.
var errNothingToDo = errors.New("nothing to do")

// order changes a group's job, given where the group is now.
func (c *Client) order(ctx context.Context, name string, change func(*Job, group.Group, group.Place) error) (Job, error) {
	lookup, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	g, err := group.Get(lookup, c.Stores, name)
	if err != nil {
		return Job{}, err
	}
	sent := false
	r, err := jobTable(c.Control).Update(ctx, name, func(j *Job, _ bool) error {
		place, err := group.Locate(ctx, c.Stores, g)
		if err == nil {
			err = change(j, g, place)
		}
		sent = err == nil
		return err
	})
	switch {
	case errors.Is(err, errNothingToDo):
		err = nil
	case err != nil && sent:
		err = fmt.Errorf("the order may or may not stand; repeat the command: %w", err)
	}
	return r.Value, err
}

// wait returns the job once it is done, or once a later move has replaced it.
func (c *Client) wait(ctx context.Context, name string, job Job, done func(Job) bool) (Job, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tables := jobTable(c.Control).Watch(ctx)
	ticks := time.NewTicker(reportEvery)
	defer ticks.Stop()
	for serial, lastSign := job.Serial, time.Now(); !done(job); {
		select {
		case <-ctx.Done():
			return job, &LeftError{context.Cause(ctx)}
		case records := <-tables:
			if i := slices.IndexFunc(records, func(r control.Record[Job]) bool { return r.Key == name }); i >= 0 {
				job = records[i].Value
			} else if _, err := jobTable(c.Control).Get(ctx, name); errors.Is(err, control.ErrNotFound) {
				return job, fmt.Errorf("the control members have lost the move's record; run `cleave move %s --to %s` again", name, job.To)
			}
		case <-ticks.C:
			if c.show(ctx, name, job) {
				lastSign = time.Now()
			}
		}
		if job.Serial != serial {
			return job, errors.New("that move has ended and another has begun; see `cleave status`")
		}
		if time.Since(lastSign) > moverPatience {
			return job, &LeftError{errors.New("no mover reports; start one with `cleave mover`, and see that the control members are up")}
		}
	}
	return job, nil
}

// moverPatience is how long a call waits without a sign of any mover.
const moverPatience = time.Minute

func (c *Client) show(ctx context.Context, name string, job Job) (moverLives bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	r, err := progressTable(c.Control).Get(ctx, name)
	if err == nil && r.Value.describes(job) {
		c.Show(job, r.Value)
		return true
	}
	c.Show(job, Progress{Detail: "waiting for a mover"})
	processes, _ := c.Control.Processes(ctx)
	return slices.ContainsFunc(processes, func(p control.Process) bool { return p.Role == config.RoleMover })
}

// Job returns a group's job as it stands.
func (c *Client) Job(ctx context.Context, name string) (Job, error) {
	return c.order(ctx, name, func(*Job, group.Group, group.Place) error { return errNothingToDo })
}

// Move starts to move a group, and returns once it is copied, verified and following. The job is not Active if the
// group was in that store already.
func (c *Client) Move(ctx context.Context, name, to string, limit int) (Job, error) {
	if _, err := c.Stores.Get(to); err != nil {
		return Job{}, err
	}
	job, err := c.order(ctx, name, func(j *Job, g group.Group, place group.Place) error {
		next := Job{Serial: j.Serial + 1, Group: g.ID, From: place.Store.Name, To: to, Stage: Preparing, Limit: limit, LastStallMS: j.LastStallMS, Unforced: place.Peer == ""}
		switch {
		case j.Active() && j.To != to:
			return fmt.Errorf("group %s is moving from %s to %s; use `cleave reverse`, or `finish` or `abort` that move first", name, j.From, j.To)
		case j.Active():
			return j.requireUnderWay(name)
		case place.Peer == "" && next.From == to:
			return errNothingToDo
		case len(g.Tables)+len(g.Sequences) == 0 && to != c.Stores.First().Name: // to which every group must be able to return
			return fmt.Errorf("the tables of group %s have been dropped; declare it again with `cleave group create --replace`", name)
		case place.Peer == "":
			if err := c.checkMove(ctx, name, to); err != nil {
				return err
			}
		case next.From == to: // the job was lost
			next.From = place.Peer
		case place.Peer != to:
			return fmt.Errorf("group %s is still paired with store %s; run `cleave move %[1]s --to %[2]s` and end that move first", name, place.Peer)
		}
		*j = next
		return nil
	})
	if err != nil || !job.Active() {
		return job, err
	}
	job, err = c.wait(ctx, name, job, Job.isJudged)
	switch {
	case err != nil:
		return job, err
	case job.Stage == Moving && job.Fault != "":
		return job, job.stopped(name)
	case job.Stage == Aborted && job.Failure != "":
		return job, fmt.Errorf("the move failed and was undone: %s", job.Failure)
	case job.Verdict == nil:
		return job, fmt.Errorf("the move was %s by another command", job.Stage)
	}
	return job, job.Verdict.Err(name)
}

// Settle ends a move whose job has been lost, and leaves its group where it is.
func (c *Client) Settle(ctx context.Context, name string) error {
	place, err := locate(ctx, c.Stores, name)
	if err == nil {
		_, err = c.Move(ctx, name, place.Store.Name, 0)
	}
	if err == nil {
		_, err = c.Finish(ctx, name, func(Job) error { return nil })
	}
	return err
}

func (j Job) isJudged() bool {
	return j.Verdict.isCurrent() || !j.Active() || j.Stage == Moving && j.Fault != ""
}

func (c *Client) checkMove(ctx context.Context, name, to string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if err := c.awaitFiles(ctx, to, true); err != nil {
		return err
	}
	report, err := check.Run(ctx, c.Stores, name, to)
	if err != nil {
		return err
	}
	return report.Err()
}

// Err is nil if the copies are equal.
func (v *Verdict) Err(name string) error {
	if v.Equal {
		return nil
	}
	return fmt.Errorf("%d rows differ between the copies, which blocks any flip; run `cleave verify %s --repair`", v.Differing, name)
}

// FlipOptions say which way a flip goes and how.
type FlipOptions struct {
	Reverse  bool   // back to the store that the move began in
	Force    bool   // although traffic was seen that would be refused afterwards
	Waived   string // the names of the findings that are not to block it, with commas between
	Evict    bool   // roll back slow writers, if the group is never without one
	Withdraw bool   // take back a flip that is waiting

	CarryFeeds bool // have the group's publications go on in the other store
}

// Flip gives the group to the move's target, or back, and returns the answered request.
func (c *Client) Flip(ctx context.Context, name string, o FlipOptions) (FlipRequest, error) {
	job, err := c.order(ctx, name, func(j *Job, _ group.Group, _ group.Place) error { return j.askFlip(name, o) })
	if err != nil {
		return FlipRequest{}, err
	}
	asked := job.Flip
	job, err = c.wait(ctx, name, job, func(j Job) bool { return !j.Flip.Pending || j.Flip.Serial != asked.Serial || !j.Active() })
	switch {
	case err != nil:
		return asked, err
	case job.Flip.Serial != asked.Serial:
		return asked, errors.New("the flip has ended and another was asked for; see `cleave status`")
	case job.Flip.Pending:
		return asked, fmt.Errorf("the move was %s before the flip. %s", job.Stage, job.Failure)
	case o.Withdraw && job.Flip.Refusal == "":
		return job.Flip, fmt.Errorf("too late: the group has flipped to %s", asked.To)
	case !o.Withdraw && job.Flip.Refusal != "":
		return job.Flip, fmt.Errorf("the group stays where it was: %s", job.Flip.Refusal)
	}
	return job.Flip, nil
}

func (j *Job) askFlip(name string, o FlipOptions) error {
	if err := j.requireUnderWay(name); err != nil {
		return err
	}
	to := j.To
	if o.Reverse {
		to = j.From
	}
	switch {
	case o.Withdraw && !j.Flip.Pending:
		return fmt.Errorf("no flip of group %s is waiting", name)
	case o.Withdraw:
		j.Flip.Withdraw = true
	case j.Flip.Pending && j.Flip.To != to:
		return fmt.Errorf("a flip to %s is waiting; let it end, or take it back with `cleave flip %s --withdraw`", j.Flip.To, name)
	case j.Flip.Pending:
		j.Flip.Waived = strings.Trim(j.Flip.Waived+","+o.Waived, ",")
		j.Flip.Force, j.Flip.Evict, j.Flip.CarryFeeds = j.Flip.Force || o.Force, j.Flip.Evict || o.Evict, j.Flip.CarryFeeds || o.CarryFeeds
	default:
		j.Flip = FlipRequest{Serial: j.Flip.Serial + 1, To: to, Force: o.Force, Waived: o.Waived, Evict: o.Evict, CarryFeeds: o.CarryFeeds, Pending: true}
	}
	j.Unforced = j.Unforced && !o.Force
	return nil
}

// Verify compares the two copies afresh, under live writes, and with repair makes the follower agree.
func (c *Client) Verify(ctx context.Context, name string, repair bool) (*Verdict, error) {
	job, err := c.order(ctx, name, func(j *Job, _ group.Group, _ group.Place) error {
		if j.Verdict != nil || repair && !j.Repair || j.holdsVerification() {
			j.withdrawVerdict(repair)
		}
		return j.requireUnderWay(name)
	})
	if err != nil {
		return nil, err
	}
	job, err = c.wait(ctx, name, job, Job.isJudged)
	if err == nil && job.Verdict == nil {
		err = cmp.Or(job.requireUnderWay(name), job.stopped(name))
	}
	return job.Verdict, err
}

// Finish empties the old copy of a flipped group, if confirm agrees. There is no way back afterwards, so it waits for a
// verification that is under way, and keeps an old copy that differs.
func (c *Client) Finish(ctx context.Context, name string, confirm func(Job) error) (Job, error) {
	flipped, alone := false, false // a store that is being taken out has no copy to compare
	job, err := c.order(ctx, name, func(j *Job, _ group.Group, place group.Place) error {
		_, unlisted := c.Stores.Get(j.From)
		flipped, alone = j.Stage == Moving && place.Store.Name == j.To, unlisted != nil
		return errNothingToDo
	})
	if err == nil && flipped && !alone {
		job, err = c.wait(ctx, name, job, func(j Job) bool { return j.isJudged() || j.Paused || j.Stage != Moving })
	}
	if err != nil {
		return job, err
	}
	return c.end(ctx, name, Finishing, Finished, func(j Job, owner string) error {
		switch {
		case owner != j.To:
			return fmt.Errorf("group %s is still in %s; run `cleave flip %[1]s` first, or `cleave abort %[1]s`", name, owner)
		case j.Flip.Pending:
			return fmt.Errorf("a flip to %s is waiting; let it end, or take it back with `cleave flip %s --withdraw`", j.Flip.To, name)
		case j.Verdict != nil && !j.Verdict.Equal:
			return fmt.Errorf("%d rows differ between the copies, and the one in %s may be right. `cleave verify %s` names them. "+
				"Put them right through a router if need be, and run `cleave verify %[3]s --repair`", j.Verdict.Differing, j.From, name)
		case !j.isJudged() && !alone:
			return fmt.Errorf("the copies have yet to be compared; run `cleave resume %s` if the move is paused, and try again", name)
		}
		if err := c.spareFeeds(ctx, j, j.From, name); err != nil {
			return err
		}
		return confirm(j)
	})
}

// Abort undoes a move whose group is in the store that it began in.
func (c *Client) Abort(ctx context.Context, name string) (Job, error) {
	return c.end(ctx, name, Aborting, Aborted, func(j Job, owner string) error {
		if owner != j.From {
			return fmt.Errorf("group %s has flipped to %s; run `cleave reverse %[1]s` first, or `cleave finish %[1]s`", name, owner)
		}
		return c.spareFeeds(ctx, j, j.To, name)
	})
}

// feedPatience is how long the end of a move waits to hear of the other store's feeds. It can do without that store, unless a flip was forced.
const feedPatience = 3 * time.Second

// spareFeeds fails if emptying a store's copy would end logical replication from it.
func (c *Client) spareFeeds(ctx context.Context, j Job, follower, name string) error {
	ctx, cancel := context.WithTimeout(ctx, feedPatience)
	defer cancel()
	var feeds string
	if at, err := c.Stores.Get(follower); err == nil && !c.EndFeeds && j.Stage == Moving {
		if feeds, err = check.FeedsOfCopy(ctx, at, j.Group); err != nil && !j.Unforced {
			return fmt.Errorf("store %s does not say whether logical replication reads its copy of group %s; try again when it answers, or add --force: %w", follower, name, err)
		}
	}
	if feeds == "" {
		return nil
	}
	return fmt.Errorf("store %s feeds the changes of its copy of group %s to %s, which would get no more, with no error. "+
		"Have the readers use the group's owner, and then take the tables out of each publication, or add --force", follower, name, feeds)
}

func (c *Client) end(ctx context.Context, name string, during, after Stage, allow func(j Job, owner string) error) (Job, error) {
	job, err := c.order(ctx, name, func(j *Job, _ group.Group, place group.Place) error {
		if j.Stage == during || j.Stage == after {
			return errNothingToDo
		}
		if err := j.requireUnderWay(name); err != nil {
			return err
		}
		err := allow(*j, place.Store.Name)
		j.Stage, j.Failure, j.Fault = during, "", ""
		return err
	})
	if err != nil {
		return job, err
	}
	job, err = c.wait(ctx, name, job, func(j Job) bool { return j.Stage != during || during == Finishing && j.Fault != "" })
	switch {
	case err != nil || job.Stage == after:
	case job.Stage == during:
		err = fmt.Errorf("the move is still %s: %s. It goes on by itself once that is put right", during, job.Fault)
	default:
		err = fmt.Errorf("the move goes on: %s", job.Failure)
	}
	return job, err
}

// Pace pauses, resumes or throttles a move, as change says.
func (c *Client) Pace(ctx context.Context, name string, change func(*Job)) (Job, error) {
	return c.order(ctx, name, func(j *Job, _ group.Group, _ group.Place) error {
		change(j)
		return j.requireUnderWay(name)
	})
}

// Reconcile lets groups flip again after DDL that bypassed the routers, if the stores' schemas agree. Every move is
// verified anew.
func (c *Client) Reconcile(ctx context.Context) error {
	first, err := c.Stores.First().Await(ctx)
	if err != nil {
		return err
	}
	for _, name := range c.Stores.Missing(first.State) {
		if err := c.awaitFiles(ctx, name, false); err != nil {
			return err
		}
	}
	jobs := jobTable(c.Control)
	return seed.Reconcile(ctx, c.Stores, func(ctx context.Context) error {
		records, err := jobs.List(ctx)
		for _, r := range records {
			if err == nil && r.Value.Active() {
				_, err = jobs.Update(ctx, r.Key, func(j *Job, _ bool) error { j.withdrawVerdict(false); return nil })
			}
		}
		return err
	})
}
