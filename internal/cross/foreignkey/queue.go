package foreignkey

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/cross/foreignkey/keyorder"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

type job = func(context.Context) error

// queue is the work of a statement that has removed parents.
type queue struct {
	changes  []analyze.Change
	schedule *keyorder.Schedule[job] // nil until a store reports a removed parent
	key      *catalog.ForeignKey     // of the running job
	acted    bool                    // its action has changed a row
	watchers []watcher
	earlier  []operation // of the client's statement, and of the jobs that have run
}

// watcher is an AFTER trigger that has fired, in the client's statement or in the action of a key.
type watcher struct {
	analyze.Trigger
	during *catalog.ForeignKey
	plan   *analyze.Plan // nil until it is needed
}

func (q *queue) ran(plan *analyze.Plan) {
	if q.schedule == nil {
		q.changes = append(q.changes, plan.Changes...)
	}
	for _, t := range plan.AfterTriggers {
		if !slices.ContainsFunc(q.watchers, func(w watcher) bool { return w.Trigger == t }) {
			q.watchers = append(q.watchers, watcher{Trigger: t, during: q.key})
		}
	}
}

func (q *queue) waiting() bool { return q.schedule != nil && q.schedule.Waiting() }

func (e *Enforcer) schedule() *keyorder.Schedule[job] {
	if e.queue.schedule == nil {
		e.queue.schedule = keyorder.New[job](e.queue.changes, e.isDeferred)
		e.queue.schedule.Succeeded(true)
		e.queue.earlier = operationsOf(e.queue.schedule.Reach())
		for _, c := range e.queue.changes {
			e.queue.earlier = append(e.queue.earlier, operation{c.Table, c.Deleted})
		}
	}
	return e.queue.schedule
}

// orderMatters says whether all removed parents must be known before any is served.
func (e *Enforcer) orderMatters(ctx context.Context, table *catalog.Relation) bool {
	return e.schedule().Tangled() || slices.ContainsFunc(table.ReferencedBy, func(key *catalog.ForeignKey) bool {
		return slices.ContainsFunc(e.affected(key, nil), func(t *catalog.Relation) bool {
			return e.watcherOf(ctx, t, true) != nil || seesStatement(t, true) != nil || seesStatement(t, false) != nil
		})
	})
}

// runNext runs one job, and refuses the statement if PostgreSQL's order could have had another outcome.
func (e *Enforcer) runNext(ctx context.Context) error {
	schedule := e.schedule()
	if schedule.Tangled() {
		for _, w := range e.noted {
			check := func(ctx context.Context) error { return e.checkWritten(ctx, w) }
			schedule.Add(keyorder.Event{Key: w.key, Cause: keyorder.ChildWritten}, check, len(w.tokens), false)
		}
		e.noted = nil
	}
	run, watchers := schedule.Next(), len(e.queue.watchers)
	e.queue.acted = false
	if err := run(ctx); err != nil {
		return e.doubtViolation(schedule, err)
	}
	if err := e.checkWatchers(ctx, schedule.Reach()); err != nil {
		return err
	}
	if err := e.queue.noteOperations(schedule.Reach()); err != nil {
		return err
	}
	if !e.queue.acted { // so it fired no row's trigger
		e.queue.watchers = append(e.queue.watchers[:watchers], slices.DeleteFunc(e.queue.watchers[watchers:], func(w watcher) bool { return w.Row })...)
	}
	return errOrder(schedule.Succeeded(e.queue.acted))
}

// noteOperations follows a job. One that has changed no row has set off no further key.
func (q *queue) noteOperations(reach []keyorder.Event) error {
	if !q.acted {
		reach = reach[:min(1, len(reach))]
	}
	own := operationsOf(reach)
	err := refuseIfSplit(q.key, own, q.earlier)
	q.earlier = append(q.earlier, slices.DeleteFunc(own, func(op operation) bool { return slices.Contains(q.earlier, op) })...)
	return err
}

// checkWatchers refuses a job if an earlier AFTER trigger, which PostgreSQL fires later, could have told.
func (e *Enforcer) checkWatchers(ctx context.Context, reach []keyorder.Event) error {
	for i, event := range reach {
		if event.Cause == keyorder.ChildWritten || i > 0 && !e.queue.acted {
			continue
		}
		if w := e.watcherOf(ctx, event.Key.Child, e.queue.acted && event.Acts()); w != nil {
			return refusal(unsupported.KeyTrigger, "Change the children first, or make the trigger a deferred constraint trigger.",
				"trigger %q of %s uses %s, and would fire before foreign key %q between stores has reached it",
				w.Name, w.Table, event.Key.Child, e.queue.key.Name)
		}
	}
	return nil
}

// watcherOf returns a trigger that fired before the running key, and may have written the table, or read it.
func (e *Enforcer) watcherOf(ctx context.Context, table *catalog.Relation, reads bool) *watcher {
	for i := range e.queue.watchers {
		w := &e.queue.watchers[i]
		if w.during != nil && w.during == e.queue.key {
			continue
		}
		if w.plan == nil {
			w.plan = e.tx.Routine(w.Function)
		}
		if slices.Contains(w.plan.Writes, table.Root) || reads && e.mayUse(ctx, w.plan, w.plan.Reads, table, w.Table) {
			return w
		}
	}
	return nil
}

// Failed returns the error for a client's statement that a store has refused.
func (e *Enforcer) Failed(plan *analyze.Plan, err error) error {
	if violation(err) == nil {
		return err
	}
	return e.doubtViolation(keyorder.New[job](plan.Changes, e.isDeferred), err)
}

func violation(err error) *pgconn.PgError {
	if v, _ := errors.AsType[*pgconn.PgError](err); v != nil && strings.HasPrefix(v.Code, "23") {
		return v
	}
	return nil
}

// doubtViolation replaces a violation that PostgreSQL might have repaired in time.
func (e *Enforcer) doubtViolation(schedule *keyorder.Schedule[job], err error) error {
	v := violation(err)
	if v == nil {
		return err
	}
	ofKey := v.Code == sqlstate.ForeignKeyViolation || v.Code == sqlstate.RestrictViolation
	table := e.tx.Catalog().Lookup(nil, v.SchemaName, v.TableName)
	named := table != nil && slices.ContainsFunc(table.Root.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.Name == v.ConstraintName })
	doubt := schedule.Failed(func(event keyorder.Event) bool {
		return (table == nil || table.Root.OID == event.Key.Child.Root.OID) && (!named || event.Key.Name == v.ConstraintName) &&
			(ofKey != event.Acts() || event.Action() == catalog.SetDefault)
	})
	if doubt == nil {
		return err
	}
	return errOrder(doubt)
}

func errOrder(d *keyorder.Doubt) error {
	if d == nil {
		return nil
	}
	return refusal(unsupported.KeyOrder, "Change the children first, in statements of their own, or put the keys' tables in one group.",
		"the outcome may depend on the order of foreign keys %q of %s and %q of %s, which a cascade between stores cannot keep",
		d[0].Name, d[0].Child, d[1].Name, d[1].Child)
}
