package state

import (
	"time"

	"regexp"
	"slices"

	"cleave/internal/commit/xact"
	"cleave/internal/cross/join"
	"cleave/internal/move/traffic"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Request is one execution of one statement.
type Request struct {
	analyze.Statement
	Sent   string // the client's whole text
	Query  wire.Query
	Portal wire.Portal
	Simple bool // it came in the simple protocol
	Alone  bool // nothing follows it before the client's Sync
	Next   byte // the type of the message after its Execute

	Recallable  string // see GuardRecalls
	OwnTime     bool   // it reads the time of the store that runs it
	TimedByBind bool   // its statement_timestamp() is that of its Bind, which must begin its transaction
	Rewritten   bool   // its query is no longer the client's text
	Decoys      Decoys

	OnlyDeferred bool // it may not run yet: an earlier call of stored code has to, or it needs a savepoint
	Counted      bool // it is a call that the router has given cleave.note_row

	Notification string // the NOTIFY that the router holds in place of its own

	// These are set by running it.
	Probe        *join.Probe // goes ahead of it
	ShowsNoDraws bool        // its rows can have nothing that its transaction has drawn and its client does not know
	DrawsKept    bool        // what it has drawn would survive a failover
	ProbeHolds   bool
	Listing      *Listing // goes ahead of it too
	InOrder      []string // the tables for which its snapshot is taken, and checked, before it runs
	Order        WriteOrder
	RanAhead     bool // of its barrier, and may have missed a commit
	Yields       int  // how often it has given its rows back to their new children
	Early        *Early
	ChecksKeys   bool // it has run, and its keys are being checked
	Join         JoinTries
	Followers    Followers
	Observation  *traffic.Observation // of what its dynamic SQL uses, if this run has one
	RanAt        *txn.Participant
	Origins      []wire.Origin  // of its query's results, if that spans stores
	Tag          wire.Tag       // of its last run
	ReadBacks    wire.Postponed // what the router asks after it, which counts if it succeeds
}

// ProbeHandler returns the handler of its Probe's result.
func (r *Request) ProbeHandler() wire.Handler { return (*probeHandler)(r) }

type probeHandler Request

func (r *probeHandler) Take(result wire.Result) { r.ProbeHolds = r.Probe.Holds(result) }

// Plain returns a statement without parameters, for keeping.
func (r *Request) Plain() wire.Query { return wire.Query{SQL: r.SQL, Once: true} }

// EndsPipeline says whether a statement would have a round trip to itself.
func (r *Request) EndsPipeline() bool { return r.Simple || r.Next == 'S' }

// RunsQuery says whether a statement evaluates expressions, and so may call functions.
func RunsQuery(r *Request) bool {
	return r.Kind <= analyze.Truncate && r.Kind != analyze.Lock || r.Kind == analyze.Declare || r.Kind == analyze.DDL && !r.NoTransaction
}

// IsAnalysed says whether PostgreSQL does more with a statement at Parse than to check its grammar.
func IsAnalysed(plan *analyze.Plan) bool {
	if plan == nil || Executes(plan) {
		return false
	}
	k := plan.Kind
	return analyze.Select <= k && k <= analyze.Merge || k == analyze.Call || k == analyze.Explain || k == analyze.Declare || k == analyze.DDL && plan.Inner != 0
}

// Executes says whether a statement is an EXECUTE, alone or inside another.
func Executes(plan *analyze.Plan) bool {
	return plan.Kind == analyze.Execute || plan.Inner == analyze.Execute
}

// Mentions says whether a statement's text or parameters have something that it may hand to dynamic SQL.
func Mentions(r *Request, what *regexp.Regexp) bool {
	return what.MatchString(r.SQL) || slices.ContainsFunc(r.Query.Params, what.Match)
}

// Passes says whether a statement may hand a function the text of some command.
func Passes(r *Request, quotes func(string) bool) bool {
	return r.State.FreeSQL && (quotes(r.SQL) || slices.ContainsFunc(r.Query.Params, func(param []byte) bool { return quotes(string(param)) }))
}

// ResultFormat returns the format in which the client wants a column.
func ResultFormat(r *Request, column int) int16 {
	if formats := r.Query.ResultFormats; len(formats) > 0 {
		return formats[min(column, len(formats)-1)]
	}
	return 0
}

// Decoys are the names of a session's statements and cursors.
type Decoys struct{ Statements, Cursors []string }

// SentTag stands for a tag that the client has been sent already.
const SentTag = "\x00sent"

// JoinTries is what the earlier tries of a statement that spans stores have met.
type JoinTries struct {
	Failure       error // of a fetch's filter
	Unsteady      int   // changes to its policies' tables
	FailedLeaders int   // of the shared joins that it has been in
	MissedCut     bool  // its snapshots were gone before it had its connections
}

// Followers are the client's next statements, when they go in a request's pipeline.
type Followers interface {
	// Tables returns what they read.
	Tables() []*catalog.Relation
	// EndsWithSync says whether the client's Sync follows the last.
	EndsWithSync() bool
	// Queue adds them to the pipeline. Those of their answers that count go to the sink.
	Queue(*wire.Conn, wire.Sink)
	// Failed takes the pipeline's error, and whether the request itself has completed. It returns the error that counts.
	Failed(completed bool, err error) error
	// Requests returns them.
	Requests() []*Request
	// Settle leaves the session as if they had run one by one, the last ending with err. It returns false if none has begun.
	Settle(err error) bool
}

// EndsFailure says whether a statement may run in a transaction that has failed.
func EndsFailure(k analyze.Kind) bool {
	return k == analyze.Commit || k == analyze.Rollback || k == analyze.RollbackTo
}

// Listing asks a store for the prepared participants that a read could miss.
type Listing struct {
	Twice         bool // also after the read's snapshot
	Before, After wire.Result
}

// WriteOrder is how a write that is a whole transaction gets a snapshot that shows commits in order.
type WriteOrder struct {
	Judged  bool // the statement that is running is such a write
	Patient bool // it had better not start over
	Tries   int
	First   time.Time // when they began
	OnCut   bool      // this one begins on a cut, and not between listings
	Began   time.Time
	Listing Listing
	Confirm func() bool // follows the run, and says whether its cut has held
}

// Answered says whether the store has.
func (l *Listing) Answered() bool { return l.Before.Tag != "" && (!l.Twice || l.After.Tag != "") }

// Parse returns those answers.
func (l *Listing) Parse() (before, after xact.Listing) {
	if l.Twice {
		after = xact.ParseListing(l.After.Rows[0])
	}
	return xact.ParseListing(l.Before.Rows[0]), after
}
