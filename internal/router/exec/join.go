package exec

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/crashpoint"
	"cleave/internal/base/shortcut"
	"cleave/internal/commit/xact"
	"cleave/internal/cross/join"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// errMoved reports a cut that may have been taken on a store that had already handed a table over.
var errMoved = errors.New("a table moved while the statement took its snapshots")

// runAcross runs a statement whose tables are in several stores. Homes lists those that it writes or locks first.
func (x *Executor) runAcross(homes []*store.Store, r *state.Request) (string, error) {
	if r.Alone && !r.MayWrite {
		x.Deferral.YieldToBacklog()
	}
	a, err := x.newAcross(homes, r)
	if err != nil {
		return "", err
	}
	a.begun, a.start = x.Tx.Begun(), x.Out.Mark()
	a.mayOverlap = r.Portal.Name == "" && r.Portal.MaxRows == 0 && x.onlyAnswers(r)
	work := func() (string, error) {
		tag, err := a.run(r)
		if errors.Is(err, errDisproved) {
			a.mayOverlap = false
			return a.run(r)
		}
		return tag, err
	}
	var tag string
	switch conn := x.Signalled(); {
	case conn == nil:
		tag, err = work()
	case a.participants[x.Stores.First().Index] == nil && !r.MayWrite && len(r.Writes) == 0:
		a.hears = true
		tag, err = x.hearingSignals(conn, work)
	default:
		a.hears, a.mayOverlap = true, false
		tag, err = x.hearingForwarded(conn, work)
	}
	if a.letGo(); err != nil {
		a.dropSnapshots()
		err = a.startOver(r, err)
	}
	if err == nil || errors.Is(err, errOutdated) || errors.Is(err, errMoved) {
		a.unmark()
	}
	if errors.Is(err, errOutdated) || errors.Is(err, errMoved) {
		return "", cmp.Or[error](a.awaitNewer(), &AgainError{Cause: err})
	}
	if errors.Is(err, errLeaderFailed) {
		r.Join.FailedLeaders++
		return "", &AgainError{Cause: err}
	}
	if errors.Is(err, txn.ErrMomentGone) {
		r.Join.MissedCut = true
		return "", &AgainError{Cause: err, Waits: true}
	}
	x.Tx.Revealed(nil)
	for _, p := range a.participants {
		if !p.Begun() && !p.Reserved() && !r.Alone && err == nil {
			x.Tx.Release(p)
		}
	}
	return tag, err
}

// onlyAnswers says whether a read has no effect but its answer.
func (x *Executor) onlyAnswers(r *state.Request) bool {
	return r.Kind == analyze.Select && !r.Advisory && !r.Notifies && !strategy.NeedsFollowUp(r.Plan, len(x.Pinned) > 0)
}

func (a *across) run(r *state.Request) (tag string, err error) {
	x := a.x
	defer a.memory.Release()
	defer a.leaveSharedJoin()
	a.evaluating = false
	home, query, err := a.rewrite(r)
	if err != nil {
		return "", err
	}
	if a.answer != nil {
		x.NoteUse(a.snapshotted[0], r)
		r.RanAt, x.Tx.Last = a.snapshotted[0], a.snapshotted[0]
		x.Out.Append(a.answer.Messages...)
		return a.answer.Tag, nil
	}
	crashpoint.Hit("join/fetched")
	if a.evaluating = true; !a.throughout {
		a.unmark()
	}
	p := a.participants[home]
	rewritten := *r
	rewritten.Query, r.RanAt, r.Origins = query, p, query.Origins
	rewritten.Query.Once = query.Once || r.State.Folds
	evaluate := func() (string, error) {
		if x.NoteUse(p, r); a.loose && !p.Begun() {
			return x.runAlone(p, &rewritten)
		}
		return x.RunInside(p, &rewritten)
	}
	switch {
	case a.proof != nil:
		tag, err = a.besideProof(p, &rewritten, evaluate)
	case len(r.Writes) == 0 && (len(r.Rereads) == 0 || a.snapshotted != nil):
		tag, err = evaluate()
	default: // its functions, triggers and constraints read after the cut
		tag, err = x.Watching(p, r, func() (string, error) {
			if err := x.Tx.AwaitBarrier(p, r.Plan); err != nil {
				return "", err
			}
			return evaluate()
		})
	}
	for i := 0; i < len(a.afterwards) && err == nil && p.Begun(); i++ {
		p.Owe(a.afterwards[i])
	}
	if err == nil {
		a.serveCompanions(r, home)
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		e.Position = 0 // is not in the client's text
	}
	return tag, err
}

// across is one statement's use of several stores. It implements join.Stores.
type across struct {
	x            *Executor
	participants map[int]*txn.Participant // by the index of the store
	owners       map[int]int              // the index of each group's store
	epochs       map[int]int64
	tables       []xact.Table // that it reads
	plan         *analyze.Plan
	cache        *analyze.Cache // of the catalog that it was planned by
	newer        atomic.Int64   // a later version of that, which a store has shown
	unsurveyed   atomic.Bool    // a store has had direct DDL, which no version shows yet
	traced       sync.Map       // its keys are the indexes of the stores where no event trigger saw that
	memory       join.Reservation
	afterwards   []wire.Query // for its home
	again

	mayLoosen, loose bool // each pipeline is a transaction of its own, in the stores where none has begun
	mayOverlap       bool
	mayTally         bool
	hears            bool        // a connection sleeps meanwhile, for a signal to hit
	holdsAsItGoes    bool        // each pipeline takes the table locks
	proof            *join.Proof // that is still to be run

	snapshotted []*txn.Participant // by takeSnapshots
	ownBegin    string             // the transaction's, from before that
	member      membership
	answer      *wire.Answer // from the leader of a shared join

	connecting func() error // nil unless that has been put off
}

func (x *Executor) newAcross(homes []*store.Store, r *state.Request) (*across, error) {
	a := &across{x: x, participants: map[int]*txn.Participant{}, owners: map[int]int{}, epochs: map[int]int64{}, plan: r.Plan}
	a.memory.Memory, a.cache = x.joinMemory, x.Planner()
	for i, rel := range slices.Concat(r.Reads, r.Writes, r.Locks, r.Sequences) {
		at, err := x.Tx.Locate(rel, false)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(homes, at) {
			homes = append(homes, at)
		}
		a.owners[rel.Group], a.epochs[rel.Group] = at.Index, x.Tx.View.Place(rel.Group).Epoch
		if i < len(r.Reads) {
			a.tables = append(a.tables, xact.Table{Store: at, Name: rel.Qualified})
		}
	}
	if first := x.Stores.First(); runsInFirst(r.Plan) && !slices.Contains(homes, first) {
		homes = append(homes, first)
	}
	slices.SortFunc(homes, func(x, y *store.Store) int { return x.Index - y.Index })
	for _, at := range homes {
		a.participants[at.Index] = x.Tx.Participant(at)
	}
	// Connections are taken in one order, and before commits are held for the cut. A lone read may turn out to need none.
	a.connecting = sync.OnceValue(func() error {
		for _, at := range homes {
			if err := x.Tx.Connect(a.participants[at.Index]); err != nil {
				return err
			}
		}
		return nil
	})
	if r.Alone && strategy.PlainJoin(r.Plan) && len(x.Pinned) == 0 {
		return a, nil
	}
	return a, a.connect()
}

// connect gives all the participants their connections, unless they have had them.
func (a *across) connect() error {
	if a.connecting == nil {
		return nil
	}
	return a.connecting()
}

// runsInFirst says whether a statement needs what only the first store has: the session's advisory locks and temporary
// tables, or the catalog whose OIDs clients know.
func runsInFirst(p *analyze.Plan) bool {
	free := len(p.Writes)+len(p.Locks)+len(p.Sequences) == 0
	return p.Advisory || p.Temp || p.LargeObjects || p.Unknown || free && (p.SystemCatalog || len(p.Reads) == 0)
}

func (a *across) request(cache *analyze.Cache, r *state.Request) join.Request {
	return join.Request{
		Cache: cache, Statement: r.Statement, Query: r.Query, Role: a.x.Env.Role, Token: a.x.Token(),
		Stores: a, Owner: a.owner, Home: join.Anywhere, Limit: join.DefaultLimit, Memory: &a.memory,
		AskOfView: a.askOfView, Origins: a.origins, Mark: a.mark, Hold: a.holdStill, Fetched: a.x.Tx.NoteFetched,
		Careful: r.Join.Failure != nil, Unsteady: r.Join.Unsteady,
	}
}

func (a *across) rewrite(r *state.Request) (home int, query wire.Query, err error) {
	x, tx, request := a.x, &a.x.Tx, a.request(a.cache, r)
	if runsInFirst(r.Plan) {
		request.Home = x.Stores.First().Index
	}
	if tx.Frozen == nil && !tx.KeepsSnapshot() && !r.MayWrite && !r.Opaque && len(r.Locks) == 0 && !x.Off.Has(shortcut.OptimisticJoins) {
		first := request
		first.Optimistic, a.mayLoosen = a, r.Alone && x.onlyAnswers(r)
		a.holdsAsItGoes = true
		home, query, err = join.Rewrite(x.Tx.Context(), first)
		if a.holdsAsItGoes = false; !errors.Is(err, join.ErrNeedsCut) {
			return home, query, err
		}
		a.loose, a.mayTally = false, a.mayLoosen && !errors.Is(err, join.ErrManyRows)
	}
	switch {
	case tx.Frozen != nil:
		err = a.hold()
	case r.Alone && (tx.Isolation == txn.RepeatableRead || hasOneSnapshot(r.Plan)):
		err = a.takeSnapshots(r, request)
	default:
		request.Cut, request.Afterwards = a.cut, func(queries []wire.Query) { a.afterwards = queries }
		err = a.hold()
	}
	if err != nil || a.answer != nil {
		return 0, query, err
	}
	return join.Rewrite(x.Tx.Context(), request)
}

// hasOneSnapshot says whether a statement cannot tell REPEATABLE READ from READ COMMITTED.
func hasOneSnapshot(p *analyze.Plan) bool {
	return !p.MayWrite && !p.Advisory && len(p.Locks)+len(p.Rereads) == 0 && !p.State.AsksIsolation
}

// takeSnapshots makes a statement that is a whole transaction REPEATABLE READ.
// Its home can then read its own tables as of the cut.
func (a *across) takeSnapshots(r *state.Request, request join.Request) error {
	x := a.x
	a.ownBegin, x.Tx.Begin = x.Tx.Begin, "BEGIN ISOLATION LEVEL REPEATABLE READ"
	for _, p := range a.participants {
		a.snapshotted = append(a.snapshotted, p)
	}
	slices.SortFunc(a.snapshotted, func(p, q *txn.Participant) int { return p.Store.Index - q.Store.Index })
	a.begun, a.saved = nil, nil // their transactions end here
	a.connecting = nil          // this does it
	if err := a.tally(r, request); a.answer != nil || err != nil {
		return err
	}
	booked := func(*txn.Moment) {}
	if a.mayShare(r) {
		booked = a.enrolment(r, join.AsCompanion(request))
	}
	moment, err := x.Tx.AwaitMoment(a.snapshotted, a.tables, r.Join.MissedCut, booked)
	if err != nil {
		return err
	}
	defer moment.Leave()
	if a.answer, err = a.awaitLeader(); a.answer != nil || err != nil {
		return err
	}
	if err := x.Tx.ShareMoment(moment, a.snapshotted, a.tables, a.holdIn); err != nil {
		return err
	}
	return a.confirmOwners()
}

// dropSnapshots undoes takeSnapshots after an error. The statement may run again, and under one snapshot the second pass
// of an optimistic read would prove nothing.
func (a *across) dropSnapshots() {
	for _, p := range a.snapshotted {
		a.x.Tx.Drop(p)
		a.x.Tx.Begin = a.ownBegin
	}
}

func (a *across) cut(ctx context.Context, snapshot func(context.Context) error) error {
	if err := a.x.Tx.Cut(ctx, a.tables, snapshot); err != nil {
		return err
	}
	return a.confirmOwners()
}

func (a *across) confirmOwners() error {
	for _, rel := range a.plan.Reads {
		at, err := a.x.Tx.Locate(rel, false)
		if err != nil {
			return err
		}
		if at.Index != a.owners[rel.Group] || a.x.Tx.View.Place(rel.Group).Epoch != a.epochs[rel.Group] {
			return errMoved
		}
	}
	return nil
}

func (a *across) owner(rel *catalog.Relation) int { return a.owners[rel.Group] }

func (a *across) Exec(_ context.Context, at int, queries ...wire.Query) ([]wire.Result, error) {
	if !a.holdsAsItGoes {
		return a.exec(at, queries)
	}
	return a.execHeld(at, queries)
}

func (a *across) exec(at int, queries []wire.Query) ([]wire.Result, error) {
	if err := a.connect(); err != nil {
		return nil, err
	}
	p := a.participants[at]
	if a.mayShunScans() {
		queries = slices.Concat([]wire.Query{suspendJIT.To(new(wire.Result))}, queries, []wire.Query{resumeJIT.To(new(wire.Result))})
	}
	if a.plan == nil || !a.plan.State.Folds {
		return a.send(p, queries)
	}
	// Fetches stay prepared, also for a statement that its client has planned each time.
	var discarded wire.Result
	results, err := a.send(p, append([]wire.Query{discardPlans.To(&discarded)}, queries...))
	if discarded.Completed() && p.Conn() != nil {
		p.Conn().PlannedFor = a.x.PID
	}
	return results, err
}

// A fetch may have to scan a table, where the client's statement would not. Before PostgreSQL 18, a plan that goes against a setting
// such as enable_seqscan costs enough to be compiled, which takes seconds.
var (
	suspendJIT = wire.Query{SQL: `SELECT pg_catalog.set_config('jit', 'off', pg_catalog.set_config('cleave.jit', pg_catalog.current_setting('jit'), true) IS NOT NULL)`}
	resumeJIT  = wire.Query{SQL: `SELECT pg_catalog.set_config('jit', pg_catalog.current_setting('cleave.jit'), true)`}
)

func (a *across) mayShunScans() bool {
	byDefault, _ := a.x.Defaults.Value("enable_seqscan")
	return byDefault == "off" || a.x.Tx.ChangedSettings || strings.Contains(a.x.Settings.Key(), "enable_")
}

func (a *across) send(p *txn.Participant, queries []wire.Query) ([]wire.Result, error) {
	x := a.x
	if a.proof == nil && (!a.loose || p.Begun()) { // a proof only follows up, and leaves the session to the statement beside it
		return x.Tx.Exec(p, queries...)
	}
	if err := x.Tx.OpenAlone(p); err != nil {
		return nil, err
	}
	var all wire.Results
	p.Conn().QueueAll(queries, &all)
	err := x.Tx.Send(p, nil)
	return all.Distribute(queries), err
}
