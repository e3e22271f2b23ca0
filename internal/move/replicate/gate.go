package replicate

import (
	"context"
	"time"
)

// Each piece of a load's work passes one gate, which holds it for a pause, for the operator's limit, for the governor and for room in the target.
// A backlog is the application's own changes, which the relay has to keep up with. Only a pause holds that. See journal/one-gate.md.

// cost is what the gate needs to know of a piece of work.
type cost struct {
	bytes  int64 // that it adds to the target
	spared bool  // it does not take its turn, since it disturbs no client or must not fall further behind
	whole  bool  // it cannot be cut short, and may take hours, so no rest follows it
}

// pass runs work once it may. That returns its rows, as the limit counts them.
func (s *session) pass(l *load, c cost, work func() (rows int64, err error)) error {
	done, err := s.enterGate(s.ctx, l, c.spared)
	if err != nil {
		return err
	}
	return s.leaveGate(s.ctx, l, c, done, work)
}

// enterGate is the first half of pass, for a caller that cuts its work to the size that the throttle then allows.
func (s *session) enterGate(ctx context.Context, l *load, spared bool) (done func(rows int64), err error) {
	if spared || l.isBacklog() {
		return func(int64) {}, s.awaitUnheld(ctx, l)
	}
	return s.throttle.admit(ctx)
}

// leaveGate is the second half.
func (s *session) leaveGate(ctx context.Context, l *load, c cost, done func(rows int64), work func() (int64, error)) (err error) {
	var rows int64
	defer func() { done(rows) }()
	if l.isBacklog() {
		_, err = work()
		return err
	}
	written, err := s.awaitRoom(ctx, c.bytes)
	if err != nil {
		return err
	}
	defer written()
	if err := s.awaitUnheld(ctx, l); err != nil { // the wait for room may have been long
		return err
	}
	began := time.Now()
	if rows, err = work(); err == nil && !c.spared && !c.whole {
		s.throttle.rest(began)
	}
	return err
}

// slice passes statements on a load's table in the target, which give way to DDL and to a pause. They are made when their turn comes.
func (s *session) slice(t *table, l *load, c cost, sql func(*table) string) error {
	err := s.pass(l, c, func() (int64, error) { return 0, s.check(s.writeStep(l, sql(s.latest(t)))) })
	if err == nil {
		s.meter.noteStep(l.Relation, "", 0, nil)
	}
	return err
}

// targetIsFree says that work in the target alone disturbs nobody: it has no clients, its machine is not the source's, and the operator has set no limit.
func (s *session) targetIsFree() bool {
	return s.from.host != s.to.host && s.throttle.rowsPerSecond() == 0 && !hasClients(s.ctx, s.target.Last())
}

func (st *Stream) awaitUnheld(ctx context.Context, l *load) error {
	return st.throttle.await(ctx, func() bool { return !st.throttle.paused || st.isAwaited(l) })
}

// holds says that the operator has paused a load.
func (st *Stream) holds(l *load) bool { return st.throttle.isPaused() && !st.isAwaited(l) }

// isAwaited says that the load is a backlog, and that something which works in spite of a pause waits for it.
func (st *Stream) isAwaited(l *load) bool {
	return l.isBacklog() && st.drains.Load()+st.verifications.Load() > 0
}
