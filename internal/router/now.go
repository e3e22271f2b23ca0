package router

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/txtime"
	"cleave/internal/store"
)

// A transaction has one time. It is that of the store in which the transaction begins, so one that stays there pays
// nothing. It is the router's if BEGIN came too long before, or if statements are deferred.
//
// Any other store is given it. A statement takes it as a parameter, and functions and stored expressions through
// cleave.set_time. The first store's have not been rewritten for that, and dynamic SQL cannot be. A transaction that
// runs such code must take its time from the store that runs it, which the router foresees by habit.

const (
	// clockSlack is how long after BEGIN a store's time still counts as BEGIN's.
	clockSlack = 5 * time.Millisecond

	// lateLimit is the same for a transaction that finds out only later that it needs a store's time.
	lateLimit = 100 * time.Millisecond

	// pauseLimit leaves time to begin in a store before that.
	pauseLimit = lateLimit / 2

	firstGuesses = 32   // transactions of a new kind that take the first store's time, in case they need it
	habitLength  = 4096 // transactions that take a store's time after the last one that needed it
	maxHabits    = 4096
	maxTexts     = 64 // of one plan, that differ even without their literals
)

// clock gives each of a session's transactions one time.
type clock struct {
	*sessionState
	*clockShared
	moment
	avoidedFirst bool         // its last transaction block had no use for the first store
	usedFirst    bool         // it had one; neither is set in a new session
	lateFor      *store.Store // a transaction of its own has begun too late for this store's time
	lastNeeded   *store.Store // its last transaction block needed this store's time

	toldTime byStore[bool] // the participant's stored code has the transaction's time
	deferral postponer
}

// postponer has the statements that a transaction has deferred.
type postponer interface {
	// crowded says whether so many transactions defer that a connection for each would be felt.
	crowded() bool
	// setTime gives the deferred rows another time.
	setTime(now []byte)
}

// clockShared is what a router's sessions have learnt about their transactions' need for a time.
type clockShared struct {
	habits       *lru.Cache[string, *habit] // by the shape of a transaction's first statement
	neededClocks sync.Map                   // the stores whose own time a transaction has needed
}

// newClockShared returns a router's.
func newClockShared() *clockShared {
	all := &clockShared{}
	all.habits, _ = lru.New[string, *habit](maxHabits)
	return all
}

// newClock returns a session's.
func newClock(s *sessionState, all *clockShared, d postponer) *clock {
	return &clock{sessionState: s, clockShared: all, toldTime: newByStore[bool](s), deferral: d}
}

// dropped implements state.Part.
func (c *clock) dropped(p *txn.Participant) {
	if c.undone(p); c.from == p {
		c.from, c.own = nil, false
	}
}

// undone follows a rollback to a savepoint of the router's own, which may take away what a participant has been told.
func (c *clock) undone(p *txn.Participant) { c.toldTime.forget(p) }

// time returns the transaction's, in binary format, or nil until that is known.
func (c *clock) time() []byte { return c.now }

// takeTime takes the result of nowQuery.
func (c *clock) takeTime(r wire.Result) { c.now = r.Rows[0][0] }

// fix says that deferred statements can no longer be given another time.
func (c *clock) fix() { c.loose = false }

// moment is a transaction's time.
type moment struct {
	from  *txn.Participant // whose now() it is; nil if it is the router's
	now   []byte           // in binary format, once it is known
	late  bool             // its client was slow to follow BEGIN
	read  bool             // a statement has used it, so it can no longer change
	own   bool             // a statement could see no other store's
	told  bool             // the other participants need it for their stored code
	habit *habit           // nil before the first statement

	deferring bool // that statement was rehearsed
	loose     bool // only deferred statements have read it, and they can still be given another
	retimed   bool

	asked time.Duration // after BEGIN, when the present statement came

	paused bool               // its client was still silent at pauseLimit
	spares []*txn.Participant // begun then, in case it needs their time
}

// habit is what the transactions that begin with one statement go on to need.
type habit struct {
	askedFor  atomic.Bool // their time, in another store
	ownTime   atomic.Pointer[store.Store]
	left      atomic.Int32 // transactions that will take their time from ownTime
	deferring atomic.Int32 // and those that will although they begin by deferring
	retimes   atomic.Int32 // rises with each of those that has locked a row after all, and falls with the others
}

// A kind of which more than one in retimeWeight goes on to lock a row keeps guessing in a crowd, which for such a mix is
// more likely a stall than a sale. It would be too late for the store's time afterwards.
const (
	retimeWeight = 8
	oftenRetimed = 4 * retimeWeight
	maxRetimes   = 4 * oftenRetimed
)

// noteDeferring follows a transaction that began by deferring. A lost update only delays the habit.
func (h *habit) noteDeferring(tookTime bool) {
	if n := h.retimes.Load(); tookTime {
		h.retimes.Store(min(n+retimeWeight-1, maxRetimes))
	} else if n > 0 {
		h.retimes.Store(n - 1)
	}
}

// guessesInACrowd says whether its deferring transactions have lately needed a store's time often.
func (h *habit) guessesInACrowd() bool { return h.retimes.Load() > oftenRetimed }

// timeMemo is kept with a plan.
type timeMemo struct {
	rewritten *lru.Cache[string, txtime.Timed]
	habit     *habit
}

func (c *clock) timeMemoOf(plan *analyze.Plan) *timeMemo {
	memo, ok := plan.TimeMemo.Load().(*timeMemo)
	if ok {
		return memo
	}
	memo = &timeMemo{habit: &habit{}}
	memo.rewritten, _ = lru.New[string, txtime.Timed](maxTexts)
	memo.habit.ownTime.Store(c.stores.First())
	if c.tx.View.Analyzer.StoresTime() {
		memo.habit.left.Store(firstGuesses)
	}
	if known, ok, _ := c.habits.PeekOrAdd(plan.Shape, memo.habit); ok && known.left.Load() >= memo.habit.left.Load() {
		memo.habit = known // it outlasts a schema change
	}
	c.habits.Add(plan.Shape, memo.habit)
	plan.TimeMemo.Store(memo)
	return memo
}

// shareTime makes a statement see its transaction's time.
func (c *clock) shareTime(r *request) error {
	if err := c.equateStatementTime(r); err != nil {
		return err
	}
	if !runsQuery(r) || r.alone && r.Time.Cascades == nil && r.Kind != analyze.DDL && !c.spreadsWords(r) {
		return nil
	}
	if c.asked = time.Since(c.tx.Started); c.habit == nil {
		if c.tx.Alone || c.tx.state == implicit && !c.tx.Connected() { // the delay is the router's own, and there was no BEGIN to be true to
			c.asked = 0
		}
		if err := c.chooseClock(r); err != nil {
			return err
		}
	}
	if err := c.spellTimeWords(r); err != nil {
		return err
	}
	if err := c.shareWithBlock(r); err != nil {
		return err
	}
	if err := c.shareWithDynamicSQL(r); err != nil {
		return err
	}
	t := r.Time
	if !t.Any() && !c.usesTemporary(r.Plan) {
		return nil
	}
	home, err := c.mainHome(r)
	if err == nil {
		err = c.takeOwnTime(r, home)
	}
	if err != nil {
		return err
	}
	if c.from == nil && c.now == nil {
		c.from = c.tx.Participant(home)
	}
	c.read, c.loose = true, false
	if r.ownTime = c.from != nil && c.from.Store == home; r.ownTime && t.Cascades == nil && r.Kind != analyze.DDL && c.runsOnlyAt(r.Plan, home) {
		return nil
	}
	return c.giveTime(r, home)
}

// spreadsWords says whether a lone statement's words for the time could be parsed in several stores.
func (c *clock) spreadsWords(r *request) bool {
	if !r.Time.Words && wordParams(&r.query) == nil {
		return false
	}
	homes, _ := c.route(r.Plan, nil) // running it reports any error
	return len(homes) > 1
}

// chooseClock comes before a transaction's first statement.
func (c *clock) chooseClock(r *request) error {
	tx := &c.tx
	c.habit = c.timeMemoOf(r.Plan).habit
	c.chooseSpare(c.habit.left.Load() > 0 && tx.Isolation != txn.Serializable)
	if c.from != nil && c.from.Lost() && c.from.OnlyBegun() && len(tx.log) == 0 { // see awaitFirstQuery
		c.tx.Drop(c.from)
	}
	if c.from != nil {
		c.habit.left.Add(-min(c.habit.left.Load(), 1))
		return nil
	}
	// A flip could take the statement to another store, whose time it would then read.
	moving := c.tx.View.AnyMoving() && slices.ContainsFunc(slices.Concat(r.Reads, r.Writes), func(rel *catalog.Relation) bool { return c.tx.View.Place(rel.Group).Peer != "" })
	if left := c.habit.left.Load(); (moving || len(c.tx.View.Owners) > 1) && tx.Isolation != txn.Serializable && (left > firstGuesses || left > 0 && !c.late) {
		c.habit.left.Add(-1)
		if at := c.habit.ownTime.Load(); at.Last().Valid() && !c.missed(at) && (moving || !c.runsOnlyAt(r.Plan, at) || r.Opaque && at.Index != 0) {
			c.from = tx.Participant(at)
			return c.readClock()
		}
	}
	if c.late {
		c.now = binaryTime(tx.Started)
	}
	return nil
}

// chooseDeferredClock is chooseClock for a first statement that is rehearsed. Its transaction needs no store's time unless
// its statements run after all. So in a crowd, where each guess would cost a new connection, only what its kind has needed
// while deferring counts.
func (c *clock) chooseDeferredClock(r *request) error {
	tx := &c.tx
	c.habit, c.deferring = c.timeMemoOf(r.Plan).habit, true
	guesses := c.habit.left.Load() > 0 && c.habit.left.Add(-1) >= 0 && (c.habit.guessesInACrowd() || !c.deferral.crowded())
	needs := c.habit.deferring.Load() > 0 && c.habit.deferring.Add(-1) >= 0 || guesses
	c.chooseSpare(needs)
	if c.from != nil && c.from.OnlyBegun() && (c.from.Lost() || !needs && len(tx.log) == 0) { // see awaitFirstQuery
		c.tx.Drop(c.from)
	}
	if at := c.habit.ownTime.Load(); c.from == nil && needs && at.Last().Valid() && !c.missed(at) {
		c.from = tx.Participant(at)
	}
	return c.readClock()
}

// retime comes before a deferring transaction locks a hot row of the first store, whose triggers see no other time than
// that store's. It takes that time, if nobody can tell.
func (c *clock) retime(at *store.Store) error {
	p := c.tx.Participant(at)
	if c.habit == nil || at.Index != 0 || c.read && !c.loose || !c.tx.View.Analyzer.StoresTime() {
		return nil
	}
	if c.retimed = true; c.from == p {
		return nil
	}
	if time.Since(c.tx.Started) > lateLimit && !p.Begun() {
		c.retimed = false
		return nil
	}
	c.from, c.now = p, nil
	if err := c.readClock(); err != nil {
		return err
	}
	c.deferral.setTime(c.now)
	return nil
}

// end follows a transaction, and notes whether it had a use for the first store.
func (c *clock) end(bool) {
	if c.habit != nil && c.habit.left.Load() <= 0 {
		c.lateFor = nil
	}
	if tx := &c.tx; c.deferring {
		c.habit.noteDeferring(c.own)
		c.avoidedFirst = c.habit.deferring.Load() <= 0 && !c.habit.guessesInACrowd()
		c.usedFirst = !c.avoidedFirst
	} else if tx.state == explicit && tx.last != nil && c.habit != nil {
		c.avoidedFirst = tx.last.Store.Index != 0 && c.habit.left.Load() <= 0
		c.usedFirst = !c.avoidedFirst
	}
	if c.tx.state == explicit && c.habit != nil {
		if c.lastNeeded = nil; c.own && c.from != nil && !c.deferring {
			c.lastNeeded = c.from.Store
		}
	}
	c.moment = moment{}
	clear(c.toldTime)
}

// startClock notes a transaction's first statement, and says whether its pipeline should end with nowQuery.
func (c *clock) startClock(p *txn.Participant, r *request) bool {
	if c.habit == nil || c.now != nil || c.from != nil && c.from != p {
		return false
	}
	c.from = p
	return txn.TakesSnapshot(r.Kind) && c.habit.askedFor.Load()
}

// takeOwnTime makes the transaction's time that of any store in which the statement could see no other.
func (c *clock) takeOwnTime(r *request, home *store.Store) error {
	t, first := r.Time, c.stores.First()
	// A temporary table's defaults are unknown, and those of a table that the transaction has changed cannot be read.
	stored := t.Stored || t.InText && c.spellsNoDefaults(r) || r.Kind == analyze.Insert && c.usesTemporary(r.Plan)
	if t.Own || home == first && (stored || t.InText && r.Kind == analyze.DDL && !c.fillsElsewhere(r)) {
		if err := c.takeTimeOf(home); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(t.Cascades, func(rel *catalog.Relation) bool { return c.tx.View.Place(rel.Group).Store == first }) {
		c.read = c.read || t.Own
		return c.takeTimeOf(first)
	}
	return nil
}

// spellsNoDefaults is true of an INSERT that cannot come to run in the first store, as the others' defaults can be told the time.
// It is also true where the role may not be allowed to name the columns that have them.
func (c *clock) spellsNoDefaults(r *request) bool {
	byColumn := func(table *catalog.Relation) bool {
		return slices.ContainsFunc(table.Columns, func(column *catalog.Column) bool { return column.Granted })
	}
	return r.Kind == analyze.Insert && (c.tx.ChangedSchema || slices.ContainsFunc(r.Writes, byColumn) || !slices.ContainsFunc(r.Writes, c.mayBeInFirst))
}

func (c *clock) mayBeInFirst(table *catalog.Relation) bool {
	place := c.tx.View.Place(table.Group)
	return place.Store == nil || place.Store.Index == 0 || place.Peer == c.stores.First().Name
}

// fillsElsewhere is true of an ALTER TABLE that is too late for the first store's time, and has no rows there to fill.
func (c *clock) fillsElsewhere(r *request) bool {
	tree, _ := r.Tree() // it has been parsed before
	named := tree.GetAlterTableStmt().GetRelation()
	if named == nil || c.usesTemporary(r.Plan) || !c.tooLateFor(c.tx.Participant(c.stores.First())) {
		return false
	}
	if c.tx.ChangedSchema {
		if _, err := c.catalogInTransaction(); err != nil {
			return false
		}
	}
	table := c.currentCatalog().Lookup(r.Path, named.Schemaname, named.Relname)
	return table != nil && !c.mayBeInFirst(table)
}

func (c *clock) takeTimeOf(at *store.Store) error {
	p := c.tx.Participant(at)
	if c.read && c.from != p && c.own {
		e := sqlstate.Errorf(sqlstate.Unsupported, "the transaction would see one now() in store %s and another in store %s", c.from.Store.Name, at.Name)
		e.Hint = "Dynamic SQL and rules read their own store's time. Pass now() to them as a value, as with EXECUTE ... USING."
		return e
	}
	c.habit.ownTime.Store(at)
	c.neededClocks.LoadOrStore(at, true)
	if c.habit.left.Store(habitLength); c.deferring && !c.retimed {
		c.habit.deferring.Store(habitLength)
	}
	switch {
	case c.from == p:
	case c.tooLateFor(p):
		c.lateFor = at
		e := sqlstate.Errorf(sqlstate.Retry, "the transaction needs the now() of store %s, and began without it", at.Name)
		e.Hint = "Nothing was applied. Run the transaction again, and it will take its time from that store."
		return e
	default:
		c.from, c.now = p, nil
	}
	c.own = true
	return nil
}

const postgresEpoch = 946684800e6

func binaryTime(t time.Time) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(t.UnixMicro()-postgresEpoch))
}

var nowQuery = wire.Query{SQL: `SELECT pg_catalog.now()`, ResultFormats: []int16{pgtype.BinaryFormatCode}}

func (c *clock) readClock() error {
	switch from := c.from; {
	case c.now != nil:
	case from == nil:
		c.now = binaryTime(c.tx.Started)
	default:
		if from.Begun() {
			c.habit.askedFor.Store(true)
		}
		if err := c.tx.BeforeSnapshot(from); err != nil {
			return err
		}
		results, err := c.tx.Exec(from, nowQuery)
		if err != nil {
			return err
		}
		c.from, c.now = from, results[0].Rows[0][0]
	}
	return nil
}

// startDeferredClock is shareTime for a statement that is rehearsed.
func (c *clock) startDeferredClock(r *request, reads, loosely bool) error {
	if c.habit == nil && r.alone {
		c.habit = c.timeMemoOf(r.Plan).habit
	} else if c.habit == nil {
		if err := c.chooseDeferredClock(r); err != nil {
			return err
		}
	}
	if !reads {
		return nil
	}
	c.read, c.loose = c.read || !r.alone, loosely && (c.loose || !c.read)
	return c.readClock()
}
