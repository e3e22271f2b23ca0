package router

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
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
func (s *session) runWrites(r *request) (tag string, done bool, err error) {
	entered := s.tx.Entered()
	w := s.writesFor(r)
	if w == nil {
		s.tx.LeaveGroups(entered)
		return "", false, nil
	}
	s.tx.Queried = true
	w.markParents()
	planned, keys := s.tx.View, s.keys.enforcer().Pipeline()
	end := len(w.steps) // of those that have succeeded
	var failed []*store.Store
	for i, l := range w.legs {
		stopped, refusal := w.send(l, end, keys)
		if refusal == nil {
			continue
		}
		passing, refusal := s.tx.Diagnose(refusal, []*store.Store{l.Store}, planned)
		if passing && w.undo(w.legs[:i+1]) {
			s.tx.LeaveGroups(entered)
			return "", false, nil
		}
		if _, refused := errors.AsType[*pgconn.PgError](refusal); passing || !refused || s.tx.Context().Err() != nil || w.revive(l) != nil {
			return w.answer(0, refusal) // no key can be checked
		}
		end, err, failed = stopped, s.explainPlaceholder(l.Store, w.steps[stopped].request, refusal), append(failed, l.Store)
	}
	if at, orphan := keys.Check(s.tx.Context(), min(end+1, len(w.steps)), failed); orphan != nil {
		end, err = at, orphan
	}
	if err = s.keys.afterKeyChecks(err); err != nil {
		return w.answer(end, err)
	}
	if err := s.executor.afterStatement(r); err != nil {
		return w.answer(0, err)
	}
	return w.answer(end, nil)
}

func (w *writes) markParents() {
	for _, l := range w.legs {
		l.untouched = w.s.executor.untouched([]*store.Store{l.Store})
		for _, table := range l.whole.Writes {
			for _, key := range table.ForeignKeys {
				if other := w.legOf(w.s.tx.View.Place(key.Parent.Group).Store); key.StandIn && other != nil {
					other.parents = true
				}
			}
		}
	}
}

// undo takes the legs back, if their stores had nothing else of the transaction.
func (w *writes) undo(legs []*leg) bool {
	if slices.ContainsFunc(legs, func(l *leg) bool { return !l.untouched }) {
		return false
	}
	for _, l := range legs {
		w.s.tx.Drop(l.Participant)
	}
	w.s.keys.enforcer().Abandon()
	return true
}

// revive lets the keys' checks read a store that has refused a statement.
func (w *writes) revive(l *leg) (err error) {
	if l.parents {
		_, err = w.s.tx.Exec(l.Participant, undoLeg, keepLeg)
	}
	return err
}

// send runs a leg's steps before end. With an error it returns the number of the step that has failed.
func (w *writes) send(l *leg, end int, keys *foreignkey.Pipeline) (int, error) {
	s, p, whole := w.s, l.Participant, &l.whole
	steps := slices.DeleteFunc(slices.Clone(l.steps), func(st *step) bool { return st.number >= end })
	if len(steps) == 0 {
		return end, nil
	}
	sink := &recorder{s: s, keys: keys, steps: steps}
	_, err := s.executor.watching(p, whole, func() (string, error) {
		if err := s.tx.AwaitBarrier(p, whole.Plan); err != nil {
			return "", err
		}
		s.executor.noteUse(p, whole)
		if err := s.tx.Open(p); err != nil {
			return "", err
		}
		w.queue(l, steps)
		writePipelines.Inc()
		results, err := s.tx.Send(p, sink)
		if err != nil {
			return "", err
		}
		s.executor.takeReadBacks(whole, results[len(steps):])
		return "", nil
	})
	if errors.Is(err, txn.ErrMarksChanged) {
		return steps[0].number, err
	}
	return sink.current().number, err
}

func (w *writes) queue(l *leg, steps []*step) {
	s, p, whole := w.s, l.Participant, &l.whole
	s.executor.queueAhead(p, whole)
	if l.reorder && draws(whole.Plan) {
		s.sequences.doubtOrder()
	}
	if l.parents {
		s.executor.countSavepoint(p)
		p.Conn().QueueSilent(&beforeLeg)
		p.Conn().QueueSilent(&foreignkey.TellAllParents)
	}
	for _, st := range steps {
		st.ranAt = p
		p.Conn().QueueRelay(&st.query, wire.Portal{Describe: st.portal.Describe, Tagged: true})
	}
	s.executor.queueReadBacks(p, whole)
	if l.parents {
		p.Conn().QueueSilent(&foreignkey.TellFewParents)
		p.Conn().QueueSilent(&keepLeg)
	}
}

// answer sends the answers of the steps before end, and then returns the next one's error.
func (w *writes) answer(end int, err error) (string, bool, error) {
	s, first := w.s, w.steps[0].request
	if lost := w.keepDraws(end); lost != nil {
		end, err = 0, lost
	}
	for _, st := range w.steps[:min(end+1, len(w.steps))] {
		if st.number > 0 {
			w.begin()
		}
		if st.number < end {
			s.out.Append(st.answer...)
		} else {
			s.out.AppendNotices(st.answer)
		}
	}
	if first.convoy = &w.convoy; err == nil {
		return sentTag, true, nil
	}
	if end > 0 {
		s.recordStatement(first, s.deferral.obstacleOf(first))
	}
	s.attempt.plan, first.rewritten = w.steps[end].Plan, w.steps[end].rewritten
	s.sequences.missPending()
	for _, l := range w.legs { // it may have drawn for later steps
		if draws(l.whole.Plan) {
			s.sequences.miss(l.whole.Plan)
		}
	}
	return "", true, err
}

// recorder is the wire.Sink that keeps each step's answer.
type recorder struct {
	s     *session
	keys  *foreignkey.Pipeline
	steps []*step
	done  int
}

func (rec *recorder) current() *step { return rec.steps[min(rec.done, len(rec.steps)-1)] }

func (rec *recorder) Message(kind byte, body []byte) error {
	if rec.current().answer.Message(kind, body); kind == 'C' {
		rec.done++
	}
	return nil
}

func (rec *recorder) Notice(n *pgconn.Notice) {
	if st := rec.current(); n.Code == sqlstate.KeyNote {
		rec.keys.Note(st.number, n)
	} else {
		rec.s.attempt.told = true
		st.answer.Notice((*pgconn.Notice)(wire.Encoded((*pgconn.PgError)(n), rec.s.env.encoding)))
	}
}

// keepDraws is the same for the steps before end. If it fails, so has the first.
func (w *writes) keepDraws(end int) error {
	for _, st := range w.steps {
		w.s.sequences.noteUnkept(st.Plan)
	}
	if !w.s.attempt.told && !slices.ContainsFunc(w.steps[:end], func(st *step) bool { return showsRows(st.Plan) }) {
		return nil
	}
	return w.s.sequences.keepDraws()
}
