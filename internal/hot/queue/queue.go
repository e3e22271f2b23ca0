// Package queue decides in which order transactions get the hot rows. It does no I/O and reads no clock: its methods
// take events, and Advance returns what to do about them.
//
// A transaction has one of two parts to play at a row. A member has deferred its update, and commits in a batch with
// others. A holder needs the row's true value, and locks it in the store once the queue has granted it the row. So
// nobody waits for a hot row inside PostgreSQL, which serves a crowd slowly and not in order, and the two take turns.
//
// A row serves a hundred times as many members as holders. So members pass a backlog of holders. Those wait for
// as long as that takes, as they would in PostgreSQL.
//
// The queue is no lock. A batch still locks its rows in the store and checks every answer, and whoever does not ask
// the queue, a foreigner, only delays it. But an update is also a mutex, and one that is deferred takes effect later
// than its client believes. So a batch confirms what a member has read after it, and an id that follows it is under a ticket:
//
//   - Ids are drawn in the order of tickets, and members that share a row are decided in that order. Ids that no client
//     has seen are drawn as their batch starts, which is when it is given its place in that order, or under a ticket of the member's own.
//   - A ticket is passed, and its transaction refused, if a later id, a holder or a foreigner gets to one of its rows
//     first. A guest does not count. Others wait for it in order to spare it that, for as long as it is renewed. Roamers, which cannot name their rows, wait briefly.
//
// A foreigner shows in the row's version, which the queue knows before it grants a ticket, and which each batch
// compares under the row's lock. One that only locks the row reports to Overtaken, or shows in a Trace.
// models/queue.pml checks the order of ids on one row, and the simulation in this package's tests checks the other rules.
package queue

import (
	"slices"
	"time"
)

// The bounds of waits. None of them is needed for a right answer.
const (
	ticketPatience = time.Second // others wait this long for a ticket that is not renewed, unless the stores are slow
	holderPatience = 500 * time.Millisecond
	// A wait here is no edge for a deadlock detector. So a transaction that others may be waiting for gives up.
	latePatience         = time.Second
	memberPatience       = 10 * time.Second // well within the life of a transaction's id
	contestPatience      = 2 * time.Second  // tickets wait this long for foreigners to cease
	calmAfter            = 50 * time.Millisecond
	likelyFor            = 25 * time.Millisecond // after its first row last changed hands
	agedAfter            = 50 * time.Millisecond
	longHold             = 250 * time.Millisecond
	dueAfter             = 75 * time.Millisecond // a member lets holders go first for this long
	yieldEach, mostYield = 8 * time.Millisecond, 150 * time.Millisecond
	nearFor              = 1700 * time.Millisecond // an Approach keeps its place
	nearAt               = 4                       // holders that wait ahead

	reinspectEvery = 5 * time.Millisecond
	freshFor       = 25 * time.Millisecond // is the news that a row is free, for a client with a lock_timeout
	keptFor        = time.Second           // is what is known of a row that nobody wants, and a claim that has ended
	contestedAt    = 3                     // foreigners in a row, after which batches lock first and draw afterwards

	maxDepth  = 4 // undecided batches of one lane
	slowDepth = 2
	slowStep  = 120 * time.Millisecond // maxDepth of these are about as long as a batch may stand idle in a store
	minPace   = time.Millisecond
	maxPace   = 80 * time.Millisecond
	batchGap  = 8 * time.Millisecond // between those of patient members
	company   = 32                   // members that need not wait for that, since they cost as much as a batch itself does
)

// ID names a transaction.
type ID uint64

// Want is what a request asks for.
type Want int

// The requests. A transaction has at most one under way.
const (
	nothing  Want = iota
	Free          // an answer once no client holds the rows
	Ticket        // a ticket that covers the rows
	Hold          // the rows, until End
	Claim         // values of unique keys, until End
	Commit        // a place in a batch
	Approach      // an answer once few holders are ahead of it. It keeps its place for a Hold.
	Roam          // that some tables have no tickets, until End
	Draw          // a ticket's turn at some sequences, until Drawn
	Interest      // that an Outwait waits for it at the rows, until End
	Outwait       // an answer once the earlier interests in the rows have ended
	Entry         // an answer once a flip could wait for one more holder. Any rows are all that it is likely to want.
)

// Request is an event from a transaction.
type Request struct {
	Want Want
	Rows []string // or the values of a Claim, or the tables of Roam
	Late bool     // it has written or locked rows in a store
	// Reader says that it may hold any other lock there, as on a table that it has read, or an advisory one.
	Reader bool
	// Patient, of Ticket and Commit, says that it is in a crowd, and may wait a little for company.
	Patient bool

	Taken bool // of Free: it has just seen one of the rows locked
	Drops bool // of Claim: it gives the values up

	Limit time.Duration // of Roam: after this long it is told the rows that it waits for, unless that is 0. An Entry is then granted.
	// Pin, of Roam, has it wait for no client, and start with the rows of the tickets locked against it: for its Limit, and then until one is needed.
	Pin bool

	Kind   uint32 // of Hold and Approach: the same for all who run the same statement
	Moving bool   // of those too: it writes a group that is moving

	Last bool // of Hold: it is about to commit, and has all its ids
	Sole bool // of Hold: it takes no lock in the store, so nobody else may be granted the row
	// Falters, of Hold, says that it expects to fail. It would give each row a version otherwise, and that passes the other tickets soon enough.
	Falters bool
	// Guest, of Hold, says that it expects to draw only from its Sequences, and to be done soon. Before any other draw it asks again.
	Guest      bool
	Timed      bool // of a guest's: it has a lock_timeout, which a wait for a batch in the store could use up
	Unreported bool // of a guest's: it takes these further rows as any holder does
	// Further, of Hold, says that it has locked a hot row already. Another holder may be waiting for that in the store.
	Further bool
	// Likely, of a first Hold, has rows that it will probably go on to ask for. Newcomers keep off those for a moment, so that it need not wait with its first.
	Likely []string

	IDs    bool // of Ticket and Commit: it draws ids now
	Counts bool // of Ticket: it asks how many are ahead
	// Sequences, of Ticket and Draw, are those that it draws from now. Later has those for which it is likely to ask for a Draw.
	Sequences, Later []string
	Baton            int64 // of Draw: a lock that it holds in its store until its statement ends; 0 if the ids come with the answer
	// Pioneer, of Ticket, says that nobody is to draw after it. It may draw again, and a rival's id in between would
	// pass it. Or it may turn holder, and would pass the rival.
	Pioneer bool

	Lane     string // of Commit: its decider
	Ticketed bool   // of Commit and Hold: it relies on a ticket
	Again    bool   // of Commit: an earlier attempt may still hold locks
	// DrawsEarly, of Commit, lets its hidden ids be drawn before its batch starts.
	DrawsEarly bool
	// Fires, of Commit, has the sequences that its triggers draw from in its batch.
	Fires []string

	// Of Commit: no batch has one member that Does what another Shuns.
	Does, Shuns []string

	// A holder that has found its rows in the versions that it was told asks for them again, to hear of any foreigner
	// who has only locked one. Leaves then has, by row, the version that its update will give, or 0.
	Leaves []uint32
}

// Verdict is the answer to a request.
type Verdict int

// The verdicts.
const (
	Granted   Verdict = iota
	Recheck           // granted, but another has had the claim
	Denied            // no ticket or claim can be had: run the statement
	Passed            // the ticket no longer holds
	Impatient         // it has waited as long as it may; nothing was applied
	Withdrawn         // by End
)

// Action is something for the queue's owner to do. It is one of Answer, Inspection, Drawing, Start and Turn.
type Action any

// Answer ends a request. A Commit that gets into a batch has its answer from there.
type Answer struct {
	ID       ID
	Verdict  Verdict
	Batons   []int64  // of Draw and of a guest's Hold: the locks that its statement must first wait for
	Place    uint64   // of a Ticket that has ids: it rises in their order
	Ahead    int      // of a Ticket that Counts: the most others at one of its rows that have a ticket or are to commit
	Versions []uint32 // of Hold with a ticket: by row, the version that the store must still show
	Lockers  []uint32 // of a Hold that is served as a guest's: by row, the last whose lock was no stranger's
	Awaited  []string // of a Roam: the rows whose tickets it has not waited out
	Traces   []Trace  // of a Roam with Pin: as in Inspection, for those rows, whose locks are to be reported to Seen
	// Quiet, of Hold, says that no member has come lately. The holder may then lock further rows while it asks for them.
	// It must still have them granted before it commits.
	Quiet bool
}

// Inspection asks for a look at rows, to be reported to Seen.
type Inspection struct {
	Rows    []string
	Traces  []Trace // the last of each
	Patient bool    // all who wait for it are
}

// troubled is the cell of the members that have met a lock, or may meet one of their own.
const troubled = -1

type txn struct {
	id ID
	Request
	since      time.Time // of its request
	rows       []*row    // of its request
	renewed    time.Time
	prepared   time.Time // when it first asked to commit
	held       []*row
	heldSince  time.Time
	sole       bool
	locked     bool     // it has reported that it has its rows in the store
	shown      bool     // it has been sole, so its client may know values that it has yet to lock
	roams      []string // tables, since heldSince
	pinned     []string // rows of those
	interested bool
	behind     *txn // whose interest it was last found to wait for
	claims     []string
	waited     bool      // for a claim
	near       bool      // its Approach has been answered
	admitted   time.Time // when it was granted Entry
	began      time.Time // to wait for its rows, perhaps with an Approach

	guest
	ticket   *ticket
	batch    *Batch
	ended    bool      // while it was in a batch
	cell     int       // it shares a batch only with members of the same one
	resume   time.Time // it starts no batch before
	delays   int
	gaveUp   bool // a ticket of its own
	stranded bool // its last batch has failed for want of a store
}

// Queue is the state of all rows that one process orders. The zero value is not usable.
type Queue struct {
	// Fits says whether two members can share a batch that the first one leads.
	Fits func(leader, other ID) bool
	// TableOf names a row's table, as Roam does.
	TableOf func(row string) string
	// FlipIsNear says whether any has been asked for.
	FlipIsNear func() bool

	txns     map[ID]*txn
	line     []*txn // those that want or have anything, in order of arrival
	rows     map[string]*row
	lanes    map[string]*lane
	tardy    map[uint32]tardiness // by Kind
	series   []string             // all the sequences that members have drawn from
	parked   []*Batch             // whose turns wait for guests or an Inspection
	claims   map[string]ID
	released [2]map[string]bool // claims that have lately ended: the newer and the older
	entrance entrance
	swept    time.Time
	stamp    uint64 // orders tickets and draws
	passes   uint64
	vacated  uint64    // the pass that follows the last holder's end
	jammed   uint64    // the pass that follows the last in which a guest waited for batches
	joined   time.Time // when a member last asked for anything
	drew     time.Time // when a client was last given ids with a ticket
	branched time.Time // when a statement last had a turn to draw for itself
	overdue  time.Time // when one was last found to have used up its preparedPatience
	tempo    tempo
	cells    int
	actions  []Action
}

// New returns an empty queue.
func New() *Queue {
	return &Queue{
		Fits: func(ID, ID) bool { return true }, TableOf: func(string) string { return "" }, FlipIsNear: func() bool { return true },
		txns: map[ID]*txn{}, rows: map[string]*row{}, lanes: map[string]*lane{},
		tardy: map[uint32]tardiness{}, claims: map[string]ID{}, released: [2]map[string]bool{{}, {}},
	}
}

// Ask takes a request.
func (q *Queue) Ask(now time.Time, id ID, r Request) {
	t := q.enter(id)
	if r.Want != Hold || !t.near || t.held != nil {
		t.began = now
	}
	t.Request, t.since, t.rows, t.waited = r, now, nil, false
	if t.ticket != nil {
		q.noteRequest(t.ticket, &r)
	}
	if r.Want == Claim || r.Want == Roam {
		return
	}
	for _, name := range r.Rows {
		if at := q.row(name); !slices.Contains(t.rows, at) {
			t.rows = append(t.rows, at)
		}
	}
	q.askAsGuest(now, t)
	if r.Want == Commit || r.Want == Ticket {
		q.joined = now
	}
	if r.Want == Commit && t.prepared.IsZero() {
		t.prepared = now
	}
	if r.Want == Commit && r.Again {
		t.cell = troubled
	}
	switch k := t.ticket; {
	case r.Ticketed && (k == nil || r.Want == Commit && r.IDs && k.first != 0): // hidden ids would have no place in its order
		q.answer(t, Passed)
	case !r.Ticketed && !r.Sole && r.Want != Free && r.Want != Outwait: // it has locked the ticket's rows, or never heard of it
		q.dropTicket(t)
	}
}

// enter puts a transaction at the end of the line, unless a ticket, a row, an Approach or an Entry keeps its place.
func (q *Queue) enter(id ID) *txn {
	old := q.txns[id]
	if old != nil && (old.ticket != nil || old.held != nil || old.near || !old.admitted.IsZero()) {
		return old
	}
	t := &txn{id: id}
	if old != nil {
		*t = *old
		old.Want, old.ended = nothing, true
	}
	q.txns[id], q.line = t, append(q.line, t)
	return t
}

// End gives up all that a transaction has or wants. One that is in a batch shares that batch's fate.
func (q *Queue) End(now time.Time, id ID) {
	t := q.txns[id]
	if t == nil {
		return
	}
	if t.ended = true; t.batch != nil {
		return
	}
	if t.Want != nothing {
		q.answer(t, Withdrawn)
	}
	delete(q.txns, id)
	q.dropTicket(t)
	q.endRoaming(now, t)
	q.seeOff(now, t)
	q.release(now, t)
	for _, name := range t.claims {
		delete(q.claims, name)
		q.released[0][name] = true
	}
}

// EndButForClaims leaves those to a later End.
func (q *Queue) EndButForClaims(now time.Time, id ID) {
	var claims []string
	if t := q.txns[id]; t != nil && t.batch == nil {
		claims, t.claims = t.claims, nil
	}
	if q.End(now, id); claims != nil {
		q.enter(id).claims = claims
	}
}

// release takes back the rows that a transaction has been granted.
func (q *Queue) release(now time.Time, t *txn) {
	for _, r := range t.held {
		if r.holders[0] == t && (len(r.holders) > 1 || r.number == q.passes && r.queued > 0) {
			r.relayed = now
		}
		// A guest keeps no member waiting. If each had some promoted, they would starve the holders of their other rows.
		if r.holders, r.seen = without(r.holders, t), now; !slices.Contains(t.visits, r) {
			r.vacated, q.vacated = q.passes+1, q.passes+1
		}
		if !t.sole && !slices.Contains(t.reported, r) {
			r.doubt()
			r.known = false
		}
	}
	t.held, t.near, t.locked = nil, false, false
}

func (q *Queue) answer(t *txn, v Verdict) {
	t.Want = nothing
	q.actions = append(q.actions, Answer{ID: t.id, Verdict: v})
}

// Waiting counts, by row, the transactions that have asked for it and are in no batch.
func (q *Queue) Waiting(count func(row string)) {
	for _, t := range q.line {
		if t.Want != nothing && t.batch == nil {
			for _, r := range t.rows {
				count(r.name)
			}
		}
	}
}

func without[T comparable](list []T, item T) []T {
	if i := slices.Index(list, item); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}
