package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/control"
	"cleave/internal/move/cutover"
	"cleave/internal/move/replicate"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

const (
	retryEvery    = 250 * time.Millisecond
	worthCounting = 50_000 // changed rows
)

var lagSeconds = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "cleave_move_lag_seconds",
	Help: "How far the following copy of a group is behind its owner.",
}, []string{"group"})

// errOvertaken ends work that the job no longer asks for.
var errOvertaken = errors.New("the job has changed")

// worker serves one group's jobs in a mover.
type worker struct {
	cluster *config.Cluster
	stores  *store.Set
	control *control.Client
	mover   string
	name    string

	stageBegan time.Time   // as far as this mover has seen; only work's goroutine uses it
	unlocked   atomic.Bool // the job's lock has lapsed

	mu      sync.Mutex
	job     control.Record[Job]
	changed chan struct{} // closed and replaced by each new revision of the job
	detail  string
	waits   []*string // for locks; the last is shown in the detail's place
	aside   string
	stream  *replicate.Stream
	last    Progress     // the latest report with figures, which may be another mover's
	flip    cutover.Flip // of the pending request, as far as this mover made it
}

// work does what the job's stage calls for, again and again, until ctx ends.
func (w *worker) work(ctx context.Context) {
	w.inherit(ctx)
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporter.Go(func() { w.report(ctx) })
	var failures replicate.Streak
	for last := (Job{}); ctx.Err() == nil; {
		job := w.current()
		if !job.sameStage(last) {
			last, w.stageBegan, failures = job, time.Now(), replicate.Streak{}
		}
		stage, stop := w.while(ctx, job.sameStage)
		err := w.runStage(fence.OnWait(stage, w.sayWait), job)
		if stage.Err() != nil {
			err = nil
		}
		if failures.Note(err) {
			slog.Warn("the move will try again", "group", w.name, "stage", job.Stage, "error", err)
		}
		if fault := failures.Fault(); fault != "" {
			w.giveUp(stage, job, fault)
		}
		if err != nil {
			w.say("trying again after: " + failures.Problem())
			sleep.For(stage, retryEvery)
		}
		if errors.Is(err, replicate.ErrSuperseded) {
			w.giveWay(stage)
		}
		stop()
	}
}

// giveUp undoes a move that cannot be set up. At any other stage the commands that wait are told, and the work is tried again.
func (w *worker) giveUp(ctx context.Context, job Job, fault string) {
	if job.Stage == Preparing {
		_ = w.advance(ctx, job, Aborting, fault) // or else after the next try
	} else if job.Fault != control.Abridge(fault) {
		_ = w.update(ctx, job.sameStage, func(j *Job) { j.Fault = fault })
	}
}

func (j Job) sameStage(other Job) bool { return j.Serial == other.Serial && j.Stage == other.Stage }

func (w *worker) runStage(ctx context.Context, job Job) error {
	switch { // these can do without the other store
	case job.Stage == Finishing:
		return w.end(ctx, job, job.To, job.From, Finished)
	case job.Stage == Aborting:
		return w.end(ctx, job, job.From, job.To, Aborted)
	case job.Leftover != "" && givenUp(w.stores, job.To):
		return w.update(ctx, job.sameStage, func(j *Job) { j.Leftover = "" }) // the sweep does the rest
	}
	from, err := w.stores.Get(job.From)
	if err != nil {
		return err
	}
	to, err := w.stores.Get(job.To)
	if err != nil {
		return err
	}
	switch job.Stage {
	case Preparing:
		return w.prepare(ctx, job, from, to)
	case Moving:
		return w.follow(ctx, job, from, to)
	default:
	}
	if job.Leftover != "" {
		return w.tidy(ctx, job, from, job.To)
	}
	<-ctx.Done()
	return nil
}

func (w *worker) current() Job {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.job.Value
}

func (w *worker) see(r control.Record[Job]) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.Revision > w.job.Revision {
		w.adopt(r)
	}
}

// adopt needs mu.
func (w *worker) adopt(r control.Record[Job]) {
	w.job = r
	close(w.changed)
	w.changed = make(chan struct{})
}

// reread asks for the job. Its revision may have gone back, because control members that have lost their data count from one again.
func (w *worker) reread(ctx context.Context) error {
	w.mu.Lock()
	known := w.job.Revision
	w.mu.Unlock()
	r, err := jobTable(w.control).Get(ctx, w.name)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && (w.job.Revision == known || r.Revision > w.job.Revision) {
		w.adopt(r)
	}
	return err
}

// hear takes in what a watch has shown, which may be older than what the worker knows.
func (w *worker) hear(ctx context.Context, r control.Record[Job]) {
	for w.see(r); ctx.Err() == nil && !reflect.DeepEqual(w.current(), r.Value); sleep.For(ctx, retryEvery) {
		if err := w.reread(ctx); !errors.Is(err, control.ErrUnavailable) {
			return
		}
	}
}

// await returns the job once it is ready.
func (w *worker) await(ctx context.Context, ready func(Job) bool) (Job, error) {
	for ctx.Err() == nil {
		w.mu.Lock()
		job, changed := w.job.Value, w.changed
		w.mu.Unlock()
		if ready(job) {
			return job, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return Job{}, context.Cause(ctx)
}

// while returns a context that lasts for as long as the job satisfies holds.
func (w *worker) while(ctx context.Context, holds func(Job) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		_, _ = w.await(ctx, func(j Job) bool { return !holds(j) })
		cancel(errOvertaken)
	}()
	return ctx, func() { cancel(nil) }
}

// update changes the job if it still satisfies holds. It outlasts an outage of the control members.
func (w *worker) update(ctx context.Context, holds func(Job) bool, change func(*Job)) error {
	for {
		r, err := jobTable(w.control).Update(ctx, w.name, func(j *Job, _ bool) error {
			if !holds(*j) {
				return errOvertaken
			}
			change(j)
			j.abridge()
			return nil
		})
		switch {
		case err == nil || errors.Is(err, errOvertaken):
			w.see(r)
			return nil
		case ctx.Err() != nil || !errors.Is(err, control.ErrUnavailable):
			return err
		}
	}
}

// advance moves the job from its stage to the next.
func (w *worker) advance(ctx context.Context, job Job, next Stage, failure string) error {
	slog.Info("the move has a new stage", "group", w.name, "stage", next, "failure", failure)
	w.say("")
	return w.update(ctx, job.sameStage, func(j *Job) { j.Stage, j.Failure, j.Fault = next, failure, "" })
}

// say sets what commands and the status show beside the figures.
func (w *worker) say(detail string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.detail = detail
}

// sayWait shows a wait until it is over.
func (w *worker) sayWait(what string) (over func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waits = append(w.waits, &what)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.waits = slices.DeleteFunc(w.waits, func(other *string) bool { return other == &what })
	}
}

func (w *worker) report(ctx context.Context) {
	defer lagSeconds.DeleteLabelValues(w.name)
	for ctx.Err() == nil {
		job := w.current()
		p := w.progress()
		p.Detail = control.Abridge(p.Detail)
		if p.LagMS != nil {
			lagSeconds.WithLabelValues(w.name).Set(*p.LagMS / 1000)
		}
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		_ = progressTable(w.control).Put(brief, w.name, p) // the next report makes up for a lost one
		cancel()
		unchanged, stop := w.while(ctx, func(j Job) bool { return j.sameStage(job) && j.Flip == job.Flip })
		sleep.For(unchanged, reportEvery)
		stop()
	}
}

// inherit takes over the figures of the last report, and the clock of a pending flip, so that faults cannot put off its end for ever.
func (w *worker) inherit(ctx context.Context) {
	job, last := w.current(), control.Record[Progress]{}
	if job.Flip.Pending || job.Stage == Moving && job.Verdict == nil {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		last, _ = progressTable(w.control).Get(brief, w.name) // or they start again
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.last = last.Value
	if w.flip.Dragged = 0; last.Value.Serial == job.Serial && last.Value.FlipSerial == job.Flip.Serial {
		w.flip.Dragged = last.Value.Dragged
	}
}

func (w *worker) progress() Progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := Progress{Serial: w.job.Value.Serial, At: time.Now(), Mover: w.mover, Detail: w.detail}
	if len(w.waits) > 0 {
		p.Detail = *w.waits[len(w.waits)-1]
	}
	p.FlipSerial, p.Dragged = w.job.Value.Flip.Serial, w.flip.Dragged
	if w.last.Serial == p.Serial && w.job.Value.Verdict == nil { // until the stream has measured the tables
		p.RowsCopied, p.RowsTotal, p.Done = w.last.RowsCopied, w.last.RowsTotal, w.last.Done
	}
	if w.stream == nil {
		return p
	}
	s := w.stream.Progress()
	if p.Copied, p.RowsPerSecond = s.Copied, s.RowsPerSecond; s.RowsTotal > 0 {
		p.RowsCopied, p.RowsTotal, p.Done = s.RowsCopied, s.RowsTotal, s.Done
		w.last = p
	}
	if w.job.Value.Verdict == nil || !s.Copied {
		p.SecondsLeft = math.Ceil(s.Left.Seconds())
	}
	if !s.Paused {
		p.Restarts = s.Restarts
	}
	if !s.MeasuredAt.IsZero() {
		p.LagMS = new(milliseconds(s.Lag))
	}
	switch problem := cmp.Or(p.Restarts, s.Problem); {
	case problem != "" && p.Detail != "":
		p.Detail += "; " + problem
	case problem != "":
		p.Detail = problem
	case s.Paused:
		p.Detail = "paused; `cleave resume " + w.name + "` goes on"
	case s.Step != "" && !s.Copied && (s.Step == replicate.Indexing || w.job.Value.Verdict == nil):
		p.Detail = string(s.Step)
	case !s.Copied && !s.MeasuredAt.IsZero() && w.job.Value.Verdict != nil:
		p.Detail = "copying a table again; a flip or a reversal waits for that"
	case s.Backlog && p.Detail == "":
		p.Detail = "working off a backlog"
	case p.Detail == "":
		p.Detail = w.aside
	}
	if s.ChangedLeft >= worthCounting && p.Detail != "" && !s.Paused {
		p.Detail += fmt.Sprintf("; %d changed rows are left", s.ChangedLeft)
	}
	return p
}
