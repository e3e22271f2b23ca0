package front

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/exec"
	"cleave/internal/router/sequences"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

var writePipelines = promauto.NewCounter(prometheus.CounterOpts{
	Name: "cleave_write_pipelines_total", Help: "Round trips that took several of a client's pipelined writes to a store.",
})

var (
	beforeLeg = wire.Query{SQL: "SAVEPOINT cleave_pipeline"}
	keepLeg   = wire.Query{SQL: "RELEASE cleave_pipeline"}
	undoLeg   = wire.Query{SQL: "ROLLBACK TO cleave_pipeline"}
)

// runWrites sends the client the answers of r and of the writes that follow it, tags included. If done is false, none has run.
func (s *session) runWrites(r *state.Request) (tag string, done bool, err error) {
	entered := s.Tx.Entered()
	w := s.writesFor(r)
	if w == nil || !w.markParents() {
		s.Tx.LeaveGroups(entered)
		return "", false, nil
	}
	s.Tx.Queried = true
	planned, keys := s.Tx.View, s.Keys.Enforcer().Pipeline()
	end := len(w.steps) // of those that have succeeded
	var failed, unreadable []*store.Store
	for i, l := range w.legs {
		stopped, refusal := w.send(l, end, keys)
		if refusal == nil {
			outplanned := w.catchUp(l, end)
			if outplanned == nil {
				continue
			} else if !errors.Is(outplanned, exec.ErrOutplanned) || !w.undo(w.legs[:i+1]) {
				return w.answer(0, outplanned)
			}
			s.Tx.LeaveGroups(entered)
			return "", true, &exec.AgainError{Cause: outplanned, AsSent: true}
		}
		for _, st := range l.steps {
			s.executor.NoteFailed(l.Participant, st.Request)
		}
		passing, refusal := s.Tx.Diagnose(refusal, []*store.Store{l.Store}, planned)
		if passing && w.undo(w.legs[:i+1]) {
			s.Tx.LeaveGroups(entered)
			return "", false, nil
		}
		if _, refused := errors.AsType[*pgconn.PgError](refusal); passing || !refused || s.Tx.Context().Err() != nil || w.revive(l) != nil {
			return w.answer(0, refusal) // no key can be checked
		}
		end, err, failed = stopped, s.ExplainPlaceholder(l.Store, w.steps[stopped].Request, refusal), append(failed, l.Store)
		if !l.nested {
			unreadable = append(unreadable, l.Store)
		}
	}
	if at, orphan := keys.Check(s.Tx.Context(), min(end+1, len(w.steps)), failed, unreadable); orphan != nil {
		end, err = at, orphan
	}
	if err = s.Keys.AfterKeyChecks(err); err != nil {
		return w.answer(end, err)
	}
	if err := s.executor.AfterStatement(r); err != nil {
		return w.answer(0, err)
	}
	return w.answer(end, nil)
}

// catchUp follows a leg's steps before end, which have succeeded.
func (w *writes) catchUp(l *leg, end int) error {
	if !w.s.Attempt.Outplanned {
		return nil
	}
	var ran []*state.Request
	for _, st := range l.steps {
		if st.number < end {
			ran = append(ran, st.Request)
		}
	}
	return w.s.executor.CatchUp(l.Participant, ran, w.steps[0].Request)
}

// markParents is false if their legs need a savepoint and cannot have one. That keeps the transaction's earlier writes readable
// after a refusal. Where it has made none, another connection sees the same parents.
func (w *writes) markParents() bool {
	for _, l := range w.legs {
		l.untouched = w.s.executor.Untouched([]*store.Store{l.Store})
		for _, table := range l.whole.Writes {
			for _, key := range table.ForeignKeys {
				if other := w.legOf(w.s.Tx.View.Place(key.Parent.Group).Store); key.StandIn && other != nil {
					other.parents, other.nested = true, other.Writer
				}
			}
		}
	}
	return !slices.ContainsFunc(w.legs, func(l *leg) bool { return l.nested && !w.s.executor.MayNest(l.whole.Plan) })
}

// undo takes the legs back, if their stores had nothing else of the transaction.
func (w *writes) undo(legs []*leg) bool {
	if slices.ContainsFunc(legs, func(l *leg) bool { return !l.untouched }) {
		return false
	}
	for _, l := range legs {
		w.s.Tx.Drop(l.Participant)
	}
	w.s.Keys.Enforcer().Abandon()
	return true
}

// revive lets the keys' checks read a store that has refused a statement.
func (w *writes) revive(l *leg) (err error) {
	if l.nested {
		_, err = w.s.Tx.Exec(l.Participant, undoLeg, keepLeg)
	}
	return err
}

// send runs a leg's steps before end. With an error it returns the number of the step that has failed.
func (w *writes) send(l *leg, end int, keys *foreignkey.Pipeline) (int, error) {
	s, p, whole := w.s, l.Participant, &l.whole
	steps := slices.DeleteFunc(slices.Clone(l.steps), func(st *write) bool { return st.number >= end })
	if len(steps) == 0 {
		return end, nil
	}
	sink := &recorder{s: s, keys: keys, steps: steps}
	_, err := s.executor.Watching(p, whole, func() (string, error) {
		if err := s.Tx.AwaitBarrier(p, whole.Plan); err != nil {
			return "", err
		}
		s.executor.NoteUse(p, whole)
		if err := s.Tx.Open(p); err != nil {
			return "", err
		}
		w.queue(l, sink)
		writePipelines.Inc()
		if err := s.Tx.Send(p, sink); err != nil {
			return "", err
		}
		whole.ReadBacks.Deliver()
		return "", nil
	})
	if errors.Is(err, txn.ErrMarksChanged) {
		return steps[0].number, err
	}
	return sink.current().number, err
}

func (w *writes) queue(l *leg, rec *recorder) {
	s, p, whole, steps := w.s, l.Participant, &l.whole, rec.steps
	s.executor.QueueAhead(p, whole)
	if l.reorder && sequences.Draws(whole.Plan) {
		s.Sequences.DoubtOrder()
	}
	if l.nested {
		s.executor.CountSavepoint(p)
		p.Conn().QueueSilent(&beforeLeg)
	}
	if l.parents {
		p.Conn().QueueSilent(&foreignkey.TellAllParents)
	}
	for _, st := range steps {
		st.RanAt, st.recorder = p, rec
		p.Conn().QueueRelay(&st.Query, wire.Portal{Describe: st.Portal.Describe, Tagged: true}, st)
	}
	s.executor.QueueReadBacks(p, whole)
	if l.parents {
		p.Conn().QueueSilent(&foreignkey.TellFewParents)
	}
	if l.nested {
		p.Conn().QueueSilent(&keepLeg)
	}
	s.executor.QueueSchemaCheck(p, steps[0].Request)
}

// answer sends the answers of the steps before end, and then returns the next one's error.
func (w *writes) answer(end int, err error) (string, bool, error) {
	s, first := w.s, w.steps[0].Request
	if lost := w.keepDraws(end); lost != nil {
		end, err = 0, lost
	}
	for _, st := range w.steps[:min(end+1, len(w.steps))] {
		if st.number > 0 {
			w.begin()
		}
		if st.number < end {
			s.Out.Append(st.answer...)
		} else {
			s.Out.AppendNotices(st.answer)
		}
	}
	if first.Followers = &w.clientPipeline; err == nil {
		return state.SentTag, true, nil
	}
	if end > 0 {
		s.RecordStatement(first, s.Deferral.ObstacleOf(first))
	}
	s.Attempt.Plan, first.Rewritten = w.steps[end].Plan, w.steps[end].Rewritten
	s.Sequences.MissPending()
	for _, l := range w.legs { // it may have drawn for later steps
		if sequences.Draws(l.whole.Plan) {
			s.Sequences.Miss(l.whole.Plan)
		}
	}
	return "", true, err
}

// recorder is the wire.Sink of a leg's pipeline. What the router's own queries raise there counts for the nearest step.
type recorder struct {
	s     *session
	keys  *foreignkey.Pipeline
	steps []*write
	done  int
}

func (rec *recorder) current() *write { return rec.steps[min(rec.done, len(rec.steps)-1)] }

func (st *write) Message(kind byte, body []byte) error {
	st.answer.Message(kind, body)
	return nil
}

func (st *write) Notice(n *pgconn.Notice) { st.recorder.Notice(n) }

func (st *write) Take(wire.Result) { st.recorder.done++ }

func (*recorder) Message(byte, []byte) error { return nil }

func (rec *recorder) Notice(n *pgconn.Notice) {
	if st := rec.current(); n.Code == sqlstate.KeyNote {
		rec.keys.Note(st.number, n)
	} else if n.Code == sqlstate.Outplanned {
		rec.s.Attempt.Outplanned = true
	} else {
		rec.s.Attempt.Told = true
		st.answer.Notice((*pgconn.Notice)(wire.Encoded((*pgconn.PgError)(n), rec.s.Env.Encoding)))
	}
}

// keepDraws is the same for the steps before end. If it fails, so has the first.
func (w *writes) keepDraws(end int) error {
	for _, st := range w.steps {
		w.s.Sequences.NoteUnkept(st.Plan)
	}
	if !w.s.Attempt.Told && !slices.ContainsFunc(w.steps[:end], func(st *write) bool { return sequences.ShowsRows(st.Plan) }) {
		return nil
	}
	return w.s.Sequences.KeepDraws()
}
