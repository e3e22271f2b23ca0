package router

import (
	"regexp"
	"slices"

	"cleave/internal/cross/join"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// request is one execution of one statement.
type request struct {
	analyze.Statement
	sent   string // the client's whole text
	query  wire.Query
	portal wire.Portal
	simple bool // it came in the simple protocol
	alone  bool // nothing follows it before the client's Sync
	next   byte // the type of the message after its Execute

	recallable string // see guardRecalls
	ownTime    bool   // it reads the time of the store that runs it
	rewritten  bool   // its query is no longer the client's text
	decoys     decoys

	// These are set by running it.
	probe                 *join.Probe // goes ahead of it
	probeHolds            bool
	checksKeys            bool // it has run, and its keys are being checked
	convoy                followers
	ranAt                 *txn.Participant
	readsTime, readsDrawn bool // its pipeline ends with nowQuery, and then with drawnQuery
}

// plain returns a statement without parameters, for keeping.
func (r *request) plain() wire.Query { return wire.Query{SQL: r.SQL, Once: true} }

// endsPipeline says whether a statement would have a round trip to itself.
func (r *request) endsPipeline() bool { return r.simple || r.next == 'S' }

func runsQuery(r *request) bool {
	return r.Kind <= analyze.Truncate && r.Kind != analyze.Lock || r.Kind == analyze.Declare || r.Kind == analyze.DDL && !r.NoTransaction
}

// isAnalysed says whether PostgreSQL does more with a statement at Parse than to check its grammar.
func isAnalysed(plan *analyze.Plan) bool {
	if plan == nil || executes(plan) {
		return false
	}
	k := plan.Kind
	return analyze.Select <= k && k <= analyze.Merge || k == analyze.Call || k == analyze.Explain || k == analyze.Declare || k == analyze.DDL && plan.Inner != 0
}

// executes says whether a statement is an EXECUTE, alone or inside another.
func executes(plan *analyze.Plan) bool {
	return plan.Kind == analyze.Execute || plan.Inner == analyze.Execute
}

// mentions says whether a statement's text or parameters have something that it may hand to dynamic SQL.
func mentions(r *request, what *regexp.Regexp) bool {
	return what.MatchString(r.SQL) || slices.ContainsFunc(r.query.Params, what.Match)
}

// passes says whether a statement may hand a function the text of some command.
func passes(r *request, quotes func(string) bool) bool {
	return r.State.FreeSQL && (quotes(r.SQL) || slices.ContainsFunc(r.query.Params, func(param []byte) bool { return quotes(string(param)) }))
}

func resultFormat(r *request, column int) int16 {
	if formats := r.query.ResultFormats; len(formats) > 0 {
		return formats[min(column, len(formats)-1)]
	}
	return 0
}

// decoys are the names of a session's statements and cursors.
type decoys struct{ statements, cursors []string }

// sentTag stands for a tag that the client has been sent already.
const sentTag = "\x00sent"

// followers are the client's next statements, when they go in a request's pipeline.
type followers interface {
	// endsWithSync says whether the client's Sync follows the last.
	endsWithSync() bool
	// queue adds them to the pipeline.
	queue(*wire.Conn)
	// admit says whether a message from the store goes to the client.
	admit(kind byte) bool
	// failed takes the pipeline's error, and returns the one that counts.
	failed(error) error
	// settle leaves the session as if they had run one by one, the last ending with err. It returns false if none has begun.
	settle(err error) bool
}

func endsFailure(k analyze.Kind) bool {
	return k == analyze.Commit || k == analyze.Rollback || k == analyze.RollbackTo
}
