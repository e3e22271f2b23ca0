// Package clock gives a transaction one time in every store.
package clock

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/txtime"
	"cleave/internal/store"
)

// A transaction has one time. It is that of the store in which the transaction begins, so one that stays there pays
// nothing. It is the router's if BEGIN came too long before, or if statements are deferred.
//
// Any other store is given it: a statement takes it as a parameter, and stored code through cleave.set_time. That misses a keyword
// such as CURRENT_TIMESTAMP in the first store's definitions, which stay as clients wrote them. A transaction that runs such code
// must take its time from that store. See now_reserve.go. For a need that the schema does not show, the router goes by habit.

const (
	// clockSlack is how long after BEGIN a store's time still counts as BEGIN's.
	clockSlack = 5 * time.Millisecond

	// pauseLimit is how long a client may be silent after BEGIN before its transaction stops waiting to see where it will run.
	pauseLimit = 100 * time.Millisecond

	firstGuesses = 32   // transactions of a new kind that take the first store's time, in case they need it
	habitLength  = 4096 // transactions that take a store's time after the last one that needed it
	maxHabits    = 4096
	maxTexts     = 64 // of one plan, that differ even without their literals
)

// Clock gives each of a session's transactions one time.
type Clock struct {
	*state.Session
	*Shared
	moment
	avoidedFirst bool         // its last transaction block had no use for the first store
	usedFirst    bool         // it had one; neither is set in a new session
	lateFor      *store.Store // a transaction of its own has begun too late for this store's time
	lastNeeded   *store.Store // its last transaction block needed this store's time
	defined      bool         // its own DDL has had a keyword, which the router's catalog may lack

	message  message
	wants    state.ByStore[wants]
	heard    state.ByStore[heard]
	deferral Deferral
}

// Deferral has the statements that a transaction has deferred.
type Deferral interface {
	// crowded says whether so many transactions defer that a connection for each would be felt.
	Crowded() bool
	// SetTime gives the deferred rows another time.
	SetTime(now []byte)
}

// Shared is what a router's sessions have learnt about their transactions' need for a time.
type Shared struct {
	habits       *lru.Cache[string, *habit] // by the shape of a transaction's first statement
	neededClocks sync.Map                   // the stores whose own time a transaction has needed
}

// NewShared returns a router's.
func NewShared() *Shared {
	all := &Shared{}
	all.habits, _ = lru.New[string, *habit](maxHabits)
	return all
}

// New returns a session's.
func New(s *state.Session, all *Shared, d Deferral) *Clock {
	return &Clock{Session: s, Shared: all, wants: state.NewByStore[wants](s), heard: state.NewByStore[heard](s), deferral: d}
}

// Dropped implements state.Part.
func (c *Clock) Dropped(p *txn.Participant) {
	if c.Undone(p); c.from == p {
		if c.from, c.own = nil, false; c.unused {
			c.now = nil
		}
	}
}

// ShareAgain comes before another try of a statement, which may have counted on the time of a participant that has been dropped since.
func (c *Clock) ShareAgain(r *state.Request) error {
	if !r.OwnTime || c.from != nil || c.now == nil {
		return nil
	}
	r.OwnTime = false
	return c.ShareTime(r)
}

// Undone follows a rollback to a savepoint of the router's own, which may take away what a participant has been told.
func (c *Clock) Undone(p *txn.Participant) { c.heard.Forget(p) }

// Timekeeper returns the participant whose own time is the transaction's, or nil.
func (c *Clock) Timekeeper() *txn.Participant { return c.from }

// Time returns the transaction's, in binary format, or nil until that is known.
func (c *Clock) Time() []byte { return c.now }

// TakeTime takes the result of NowQuery.
func (c *Clock) TakeTime(r wire.Result) { c.now, c.unused = r.Rows[0][0], true }

// Fix says that deferred statements can no longer be given another time.
func (c *Clock) Fix() { c.loose = false }

// moment is a transaction's time.
type moment struct {
	from  *txn.Participant // whose now() it is; nil if it is the router's
	now   []byte           // in binary format, once it is known
	late  bool             // its client was slow to follow BEGIN
	read  bool             // a statement has used it, so it can no longer change
	own   bool             // a statement could see no other store's
	told  telling
	habit *habit // nil before the first statement

	unused    bool // it was asked for with the present statement, and has been passed on to nothing
	deferring bool // that statement was rehearsed
	loose     bool // only deferred statements have read it, and they can still be given another
	retimed   bool

	// underWay is since when it is too late to begin in a store for its time: a statement has been answered, or the client has paused.
	underWay time.Time

	unasked *txn.Participant   // whose time could have come with a statement
	ahead   bool               // a store has begun before the first statement
	paused  bool               // its client was still silent at pauseLimit
	spares  []*txn.Participant // begun then, in case it needs their time
}

// habit is what the transactions that begin with one statement go on to need.
type habit struct {
	askedFor  atomic.Bool // their time, in another store
	ownTime   atomic.Pointer[store.Store]
	toldLate  atomic.Pointer[store.Store] // has been told their time only after they had locked rows there
	left      atomic.Int32                // transactions that will take their time from OwnTime
	deferring atomic.Int32                // and those that will although they begin by deferring
}

// timeMemo is kept with a plan.
type timeMemo struct {
	rewritten *lru.Cache[string, txtime.Timed]
	habit     *habit
}

func (c *Clock) timeMemoOf(plan *analyze.Plan) *timeMemo {
	memo, ok := plan.TimeMemo.Load().(*timeMemo)
	if ok {
		return memo
	}
	memo = &timeMemo{habit: &habit{}}
	memo.rewritten, _ = lru.New[string, txtime.Timed](min(maxTexts, 1+maxTexts*analyze.SmallText/(1+len(plan.Shape))))
	memo.habit.ownTime.Store(c.Stores.First())
	if c.mayNeedOwnTime() {
		memo.habit.left.Store(firstGuesses)
	}
	shape := plan.Digest()
	if known, ok, _ := c.habits.PeekOrAdd(shape, memo.habit); ok && known.left.Load() >= memo.habit.left.Load() {
		memo.habit = known // it outlasts a schema change
	}
	c.habits.Add(shape, memo.habit)
	plan.TimeMemo.Store(memo)
	return memo
}

// ShareTime makes a statement see its transaction's time.
func (c *Clock) ShareTime(r *state.Request) error {
	if r.Kind == analyze.Lock && c.habit == nil {
		c.reserveForLock()
	}
	if !state.RunsQuery(r) {
		return nil
	}
	c.unused = false
	c.defined = c.defined || (r.Kind == analyze.DDL || r.HiddenDDL || r.Temp) && state.Mentions(r, analyze.TimeKeyword)
	c.timeCall(r)
	if err := c.refuseComparedTimes(r); err != nil {
		return err
	}
	timed := c.NeedsStatementTime(r)
	if !timed && r.Alone && r.Time.Cascades == nil && r.Kind != analyze.DDL && !c.spreadsWords(r) {
		return c.equateStatementTime(r)
	}
	if c.habit == nil {
		if err := c.chooseClock(r); err != nil {
			return err
		}
	}
	hidden, err := c.spellTimeWords(r)
	if err != nil {
		return err
	}
	if t := c.timeIn(r, hidden); t.Any() {
		err = c.bringTime(r, &t)
	} else {
		c.tellAheadOfLock(r)
	}
	if err == nil && timed {
		err = c.tellStatementTime(r)
	}
	return err
}

// timeIn adds to a statement's plan what only its session and its values show. Hidden says that those have a word such as 'now'.
func (c *Clock) timeIn(r *state.Request, hidden bool) analyze.Time {
	t, temporary := r.Time, c.UsesTemporary(r.Plan)
	unseen := temporary || r.Opaque || c.Tx.ChangedSchema && t.Any()
	t.Spells, t.Stored = t.Spells || hidden, t.Stored || hidden || unseen
	if r.Alone && r.Kind == analyze.DDL && t.Spells && !t.InText {
		if tree, _ := r.Tree(); tree.GetAlterTableStmt() != nil { // only its table's owner reads the time, and is spared cleave.share_time_words
			t.Spells = hidden
		}
	}
	if t.Defaults && c.spellsNoDefaults(r) { // decided once, since the view may change while the statement waits for its store
		t.Defaults = false
		t.Note(catalog.KeywordClock)
	}
	if t.Stored && !c.canTell() ||
		unseen && c.defined && r.Kind != analyze.DDL && (len(c.Pinned) > 0 || c.Tx.ChangedSchema) ||
		t.Dynamic() && c.Tx.View.Analyzer.KeywordOn(c.mayBeInFirst, true) ||
		temporary && r.Kind == analyze.Insert && c.Tx.View.Analyzer.KeywordOn(anyTable, true) { // as after CREATE TEMP TABLE ... LIKE
		t.Note(catalog.KeywordClock)
	}
	if t.Given != catalog.NoClock && state.Mentions(r, analyze.TimeKeyword) {
		t.Note(t.Given)
	}
	// RESET ALL makes a store forget what it was told, and a block's DDL would store a keyword's replacement.
	if r.Time.Stored && slices.Contains(r.State.ResetNames, catalog.AnySetting) || t.Block && len(r.Hidden) > 0 {
		t.Note(catalog.OwnClock)
	}
	return t
}

func anyTable(*catalog.Relation) bool { return true }

func (c *Clock) bringTime(r *state.Request, t *analyze.Time) error {
	home, err := c.MainHome(r)
	if err != nil {
		return err
	}
	if t.Dynamic() && c.Tx.View.Analyzer.OwnClockOn(func(table *catalog.Relation) bool { return c.Tx.View.Place(table.Group).Store == home }) {
		t.Note(catalog.OwnClock)
	}
	if err := c.useReserved(home); err != nil {
		return err
	}
	if err := c.takeOwnTime(r, t, home); err != nil {
		return err
	}
	if t.Spells && c.from == nil && !c.tooLateFor(c.Tx.Participant(home)) { // which spares the store cleave.share_time_words
		c.now = nil
	}
	c.fixTime(home)
	only := t.Cascades == nil && r.Kind != analyze.DDL && c.RunsOnlyAt(r.Plan, home)
	if r.OwnTime = c.from != nil && c.from.Store == home; r.OwnTime && only {
		return nil
	}
	if err := c.readClock(); err != nil {
		return err
	}
	if t.Stored || t.Cascades != nil {
		c.tellTime(c.Tx.Participant(home), !only)
	}
	if t.Spells {
		c.tellWords(r, t)
	}
	return c.giveTime(r, t, home)
}

// fixTime comes before a statement reads the time. If that is still open, it is the home's.
func (c *Clock) fixTime(home *store.Store) {
	if c.from == nil && c.now == nil {
		c.from = c.Tx.Participant(home)
	}
	c.read, c.loose = true, false
}

// mayNeedOwnTime says whether the first store may run code that could not be told another store's time.
func (c *Clock) mayNeedOwnTime() bool {
	return c.Tx.View.Analyzer.KeywordOn(c.mayBeInFirst, false) || c.Tx.View.Analyzer.RunsAnyText() || !c.canTell()
}

// spreadsWords says whether a lone statement's words for the time could be parsed in several stores.
func (c *Clock) spreadsWords(r *state.Request) bool {
	return (r.Time.Words || r.Time.Spells || r.Time.Parses && r.Time.InText || wordParams(&r.Query) != nil) && c.spansStores(r)
}

func (c *Clock) spansStores(r *state.Request) bool {
	homes, _ := c.Route(r.Plan, nil) // running it reports any error
	return len(homes) > 1
}

// beginsAt says whether a first statement is sure to begin its transaction in a store.
func (c *Clock) beginsAt(r *state.Request, at *store.Store) bool {
	return c.RunsOnlyAt(r.Plan, at) && (!r.Opaque || at.Index == 0)
}

// chooseClock comes before a transaction's first statement.
func (c *Clock) chooseClock(r *state.Request) error {
	tx := &c.Tx
	c.habit = c.timeMemoOf(r.Plan).habit
	var foreseen []*store.Store
	if !r.Alone && (len(tx.View.Owners) > 1 || tx.View.AnyMoving()) {
		foreseen = c.foreseen()
	}
	defer c.reserveAll(slices.DeleteFunc(slices.Clone(foreseen), func(at *store.Store) bool { return c.beginsAt(r, at) }))
	c.chooseSpare(c.habit.left.Load() > 0 && tx.Isolation != txn.Serializable, foreseen)
	if c.from != nil && c.from.Lost() && c.from.OnlyBegun() && len(tx.Log) == 0 { // see AwaitFirstQuery
		c.Tx.Drop(c.from)
	}
	if c.from != nil {
		c.habit.left.Add(-min(c.habit.left.Load(), 1))
		return nil
	}
	if c.message.time != nil && c.habit.left.Load() <= firstGuesses { // an earlier transaction of the same query string has used it
		c.now = c.message.time
		return nil
	}
	// A flip could take the statement to another store, whose time it would then read.
	moving := c.Tx.View.AnyMoving() && slices.ContainsFunc(slices.Concat(r.Reads, r.Writes), func(rel *catalog.Relation) bool { return c.Tx.View.Place(rel.Group).Peer != "" })
	left, at := c.habit.left.Load(), c.habit.ownTime.Load()
	likely := (moving || len(c.Tx.View.Owners) > 1) && (left > firstGuesses || left > 0 && !c.late)
	if likely {
		c.habit.left.Add(-1)
	} else if at = nil; !c.late && !r.Alone && slices.Contains(foreseen, c.Stores.First()) {
		at = foreseen[0]
	}
	switch {
	case at == nil || tx.Isolation == txn.Serializable || !c.isUp(at) || c.missed(at) || !moving && c.beginsAt(r, at):
	case c.mayReserve(at) && c.mayAskTime() && !tx.BegunAt(at):
		if c.takeReserved(at); c.from != nil {
			return nil
		}
		if !likely || !at.Last().Valid() {
			break
		}
		fallthrough
	case likely || tx.BegunAt(at) || c.Pinned[at] != nil || tx.Isolation == txn.RepeatableRead: // which may not ask a reserve
		c.from = tx.Participant(at)
		err := c.readClock()
		c.unused = true
		return err
	}
	if c.late {
		c.now = binaryTime(tx.Started)
	}
	return nil
}

// chooseDeferredClock is chooseClock for a first statement that is rehearsed. Its transaction needs no store's time unless
// its statements run after all. So in a crowd only what its kind has needed while deferring is worth a wait for a connection.
func (c *Clock) chooseDeferredClock(r *state.Request) error {
	tx, foreseen := &c.Tx, c.foreseen()
	defer c.reserveAll(foreseen)
	c.habit, c.deferring = c.timeMemoOf(r.Plan).habit, true
	guesses := c.habit.left.Load() > 0 && c.habit.left.Add(-1) >= 0 && !c.deferral.Crowded()
	needs := c.habit.deferring.Load() > 0 && c.habit.deferring.Add(-1) >= 0 || guesses
	c.chooseSpare(needs, foreseen)
	if p := c.from; p != nil && p.OnlyBegun() && (p.Lost() || !needs && len(tx.Log) == 0 && !slices.Contains(foreseen, p.Store)) { // see AwaitFirstQuery
		c.Tx.Drop(p)
	}
	switch at := c.habit.ownTime.Load(); {
	case c.from != nil:
	case needs && at.Last().Valid() && !c.missed(at):
		c.from = tx.Participant(at)
	case len(foreseen) > 0 && c.mayReserve(foreseen[0]) && c.mayAskTime():
		c.takeReserved(foreseen[0])
	}
	return c.readClock()
}

// Retime comes before a deferring transaction locks a hot row of the first store, whose triggers may see no other time than
// that store's. It takes that time, if nobody can tell.
func (c *Clock) Retime(at *store.Store) error {
	p := c.Tx.Participant(at)
	if c.habit == nil || at.Index != 0 || c.read && !c.loose || !c.mayNeedOwnTime() {
		return nil
	}
	if c.retimed = true; c.from == p {
		return nil
	}
	if c.missed(at) {
		c.retimed = false
		return nil
	}
	c.from, c.now = p, nil
	if err := c.readClock(); err != nil {
		return err
	}
	c.deferral.SetTime(c.now)
	return nil
}

// End follows a transaction, and notes whether it had a use for the first store.
func (c *Clock) End(bool) {
	if c.habit != nil && c.habit.left.Load() <= 0 {
		c.lateFor = nil
	}
	if tx := &c.Tx; c.deferring {
		c.avoidedFirst = c.habit.deferring.Load() <= 0
		c.usedFirst = !c.avoidedFirst
	} else if tx.State == state.Explicit && tx.Last != nil && c.habit != nil {
		c.avoidedFirst = tx.Last.Store.Index != 0 && c.habit.left.Load() <= 0 && !tx.ChangedSchema
		c.usedFirst = !c.avoidedFirst
	}
	if c.Tx.State == state.Explicit && c.habit != nil {
		if c.lastNeeded = nil; c.own && c.from != nil && !c.deferring {
			c.lastNeeded = c.from.Store
		}
	}
	c.moment = moment{}
	c.wants.Clear()
	c.heard.Clear()
}

// StartClock notes a transaction's first statement, and says whether its pipeline should end with NowQuery.
func (c *Clock) StartClock(p *txn.Participant, r *state.Request) bool {
	if c.habit == nil || c.now != nil || c.from != nil && c.from != p {
		return false
	}
	if c.from = p; !c.ahead {
		c.unasked = p
	}
	return txn.TakesSnapshot(r.Kind) && c.habit.askedFor.Load()
}

// takeOwnTime makes the transaction's time that of any store in which the statement could see no other.
func (c *Clock) takeOwnTime(r *state.Request, t *analyze.Time, home *store.Store) error {
	needsOwn := func(kind catalog.Clock, at *store.Store) bool {
		return kind == catalog.OwnClock || kind == catalog.KeywordClock && at.Index == 0
	}
	if needsOwn(t.Needs(), home) && (r.Kind != analyze.DDL || !c.fillsElsewhere(r)) {
		if err := c.ReadIn(home); err != nil {
			return err
		}
	}
	for _, cascade := range t.Cascades {
		if at := c.Tx.View.Place(cascade.Table.Group).Store; at != nil && needsOwn(cascade.Clock, at) {
			if err := c.ReadIn(at); err != nil {
				return err
			}
		}
	}
	return nil
}

// spellsNoDefaults is true of an INSERT that cannot come to run in the first store, as the others' defaults can be told the time.
// It is also true where the role may not be allowed to name the columns that have them.
func (c *Clock) spellsNoDefaults(r *state.Request) bool {
	byColumn := func(table *catalog.Relation) bool {
		return slices.ContainsFunc(table.Columns, func(column *catalog.Column) bool { return column.Granted })
	}
	return r.Kind == analyze.Insert && (c.Tx.ChangedSchema || slices.ContainsFunc(r.Writes, byColumn) || !slices.ContainsFunc(r.Writes, c.mayBeInFirst))
}

func (c *Clock) mayBeInFirst(table *catalog.Relation) bool {
	place := c.Tx.View.Place(table.Group)
	return place.Store == nil || place.Store.Index == 0 || place.Peer == c.Stores.First().Name
}

// fillsElsewhere is true of an ALTER TABLE that is too late for the first store's time, and has no rows there to fill.
func (c *Clock) fillsElsewhere(r *state.Request) bool {
	tree, _ := r.Tree() // it has been parsed before
	named := tree.GetAlterTableStmt().GetRelation()
	if named == nil || c.UsesTemporary(r.Plan) || !c.tooLateFor(c.Tx.Participant(c.Stores.First())) {
		return false
	}
	if c.Tx.ChangedSchema {
		if _, err := c.CatalogInTransaction(); err != nil {
			return false
		}
	}
	table := c.CurrentCatalog().Lookup(r.Path, named.Schemaname, named.Relname)
	return table != nil && !c.mayBeInFirst(table)
}

// ReadIn notes that a store reads its own time, or has.
func (c *Clock) ReadIn(at *store.Store) error {
	if err := c.useReserved(at); err != nil {
		return err
	}
	p := c.Tx.Participant(at)
	if c.read && c.from != p && c.own {
		e := unsupported.TwoTimes.Errorf("the transaction would see one now() in store %s and another in store %s", c.from.Store.Name, at.Name)
		e.Hint = "Some code reads its own store's time, by CURRENT_TIMESTAMP or its like. Write now() there."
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
		e.Hint = "Nothing was applied. Run the transaction again, and it will take its time from that store. " +
			"Stored code that calls now() in place of CURRENT_TIMESTAMP and its like never needs that."
		return e
	default:
		c.from, c.now = p, nil
		if p.Reserved() { // which may turn out to be lost
			return c.ReadIn(at)
		}
	}
	c.own, c.read, c.loose = true, true, false
	return nil
}

const postgresEpoch = 946684800e6

func binaryTime(t time.Time) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(t.UnixMicro()-postgresEpoch))
}

// NowQuery reads a store's time.
var NowQuery = wire.Query{SQL: `SELECT CURRENT_TIMESTAMP`, ResultFormats: []int16{pgtype.BinaryFormatCode}}

func (c *Clock) readClock() error {
	if c.unused = false; c.now == nil && c.from != nil && c.from.Reserved() && c.mayAskTime() {
		c.readReserved()
	}
	switch from := c.from; {
	case c.now != nil:
	case from == nil:
		c.now = binaryTime(c.Tx.Started)
	default:
		if c.unasked == from {
			c.habit.askedFor.Store(true)
		}
		if err := c.Tx.BeforeSnapshot(from); err != nil {
			return err
		}
		results, err := c.Tx.Exec(from, NowQuery)
		if err != nil {
			return err
		}
		c.from, c.now = from, results[0].Rows[0][0]
	}
	return nil
}

// StartDeferredClock is ShareTime for a statement that is rehearsed.
func (c *Clock) StartDeferredClock(r *state.Request, reads, loosely bool) error {
	if c.habit == nil && r.Alone {
		c.habit = c.timeMemoOf(r.Plan).habit
	} else if c.habit == nil {
		if err := c.chooseDeferredClock(r); err != nil {
			return err
		}
	}
	if !reads {
		return nil
	}
	c.read, c.loose = c.read || !r.Alone, loosely && (c.loose || !c.read)
	return c.readClock()
}
