package router

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// What currval and lastval return belongs to a session, but PostgreSQL keeps it with the connection. So a participant forgets
// it before it first uses a sequence, and the router reads it back for the statements that ask (sequences.go).
//
// Reading it back costs a statement. It is done at once after a lone statement without RETURNING, which is how such
// clients work, and always for a user who has been seen to ask. Otherwise it waits until it is asked for in the same
// transaction. A value that was missed gives an error, never an older one or another session's.
//
// Forgetting also throws away the values that a sequence with a CACHE has given the connection. One that has such values
// notes what it has before the statement instead, and reads back at once what has changed.

// lastValue is the key of lastval among those of the sequences.
const lastValue = ""

var (
	// discardSequences makes a connection forget its values.
	discardSequences = wire.Query{SQL: "DISCARD SEQUENCES"}
	// anyDraw stands for a statement that may draw from any sequence.
	anyDraw = &analyze.Plan{Opaque: true}
)

// sequences answers currval and lastval for a session.
type sequences struct {
	*sessionState
	*sequencesShared
	sequenceValues
	draws       []draw           // of its transaction
	opened      []draw           // those of them that may have left a cursor, which draws as it is read
	lastDrew    *txn.Participant // of the last of them
	drewOutside bool             // a deferred insert of its transaction has, on no connection of its own

	conns    byStore[connSequences]
	unkept   unkept
	evaluate func(r *request, sql string) ([][]byte, error)
	deferral drawer
}

// connSequences is what a participant's present connection remembers of sequences.
type connSequences struct {
	ownsSequences bool // it has no currval from another transaction
	noted         bool // it may have one, and has noted it before its last draw
	readBack      bool // the session has its lastval
}

// drawer has the statements that a transaction has deferred.
type drawer interface {
	// drewOn returns the run of the store's server that has given them ids, or 0.
	drewOn(at *store.Store) int64
	// willDraw says whether one of them has yet to draw.
	willDraw() bool
}

// sequencesShared is what a router has learnt about its users.
type sequencesShared struct {
	sequenceUsers sync.Map // user -> asksRouter or asksStore
}

// newSequences returns a session's. Evaluate runs a query of one row, made from pieces of a request.
func newSequences(s *sessionState, all *sequencesShared, evaluate func(*request, string) ([][]byte, error), d drawer) *sequences {
	return &sequences{sessionState: s, sequencesShared: all, conns: newByStore[connSequences](s), evaluate: evaluate, deferral: d}
}

// dropped implements state.Part.
func (seq *sequences) dropped(p *txn.Participant) { seq.conns.forget(p) }

// discard is DISCARD SEQUENCES.
func (seq *sequences) discard() {
	seq.draws = nil
	seq.forget()
	for _, p := range seq.tx.Participants() {
		seq.conns.of(p).ownsSequences = false
	}
}

// doubtOrder says that the latest draw may have come before an earlier one in another store.
func (seq *sequences) doubtOrder() { seq.draws[len(seq.draws)-1].doubtful = true }

// sequenceValues is what currval and lastval would give a session.
type sequenceValues struct {
	values map[string]string // by sequenceKey; a value that was missed is empty
	last   string            // the key of lastval's sequence
	role   string            // that could read lastval,
	schema uint64            // under this schema
	since  time.Time         // it must not be given values that were cached before this
	late   []*analyze.Plan   // of the triggers and cursors that may draw when its transaction commits
	set    bool              // its transaction may have called setval
}

// draw is a statement that may have drawn from sequences, whose values are not yet read back.
type draw struct {
	at       *txn.Participant // nil if the statement was deferred
	plan     *analyze.Plan
	doubtful bool // if it drew nothing, the participant's lastval is older than another's
}

// askers are what a user has been seen to do.
const (
	asksRouter = iota + 1 // call currval or lastval
	asksStore             // where the router cannot answer
)

func draws(plan *analyze.Plan) bool { return len(plan.Sequences) > 0 || drawsUnseen(plan) }

// drawsUnseen says whether a statement may use sequences that the catalog does not show, such as temporary ones.
func drawsUnseen(plan *analyze.Plan) bool {
	return plan.Opaque || plan.Unknown && (plan.MayWrite || plan.State.Nextval || plan.State.SetsSequences) && plan.Kind != analyze.DDL
}

// queueSequenceReset goes ahead of a statement.
func (seq *sequences) queueSequenceReset(p *txn.Participant, r *request) {
	if r.State.TakesCursor {
		seq.noteFetch(p)
	}
	if !draws(r.Plan) && !r.LastValue || r.NoTransaction {
		return
	}
	// A lastval that has been read back must not be read again, after another store has drawn a later one.
	overtaken := (r.State.Lastval || r.State.FreeSQL) && seq.lastDrew != p
	if seq.conns.of(p).noted = false; !seq.conns.of(p).ownsSequences || seq.conns.of(p).readBack && !r.LastValue || overtaken {
		if seq.conns.of(p).ownsSequences && slices.ContainsFunc(seq.draws, func(d draw) bool { return d.at == p }) {
			seq.missPending()
		}
		if seq.conns.of(p).noted = seq.keepsCache(p, r); seq.conns.of(p).noted {
			p.Conn().QueueSilent(new(aboutSequences(`SELECT cleave.note_drawn($1, $2)`, r.Plan)))
		} else {
			p.Conn().QueueSilent(&discardSequences)
			p.Conn().CachedSince = time.Time{}
		}
		seq.conns.of(p).ownsSequences, seq.conns.of(p).readBack = !seq.conns.of(p).noted, false
	}
	if p.Conn().CachedSince.IsZero() && seq.drawsCached(r.Plan) {
		p.Conn().CachedSince = time.Now()
	}
	seq.set = seq.set || r.State.SetsSequences
	seq.noteDraw(p, r.Plan)
	if d := (draw{at: p, plan: r.Plan}); draws(r.Plan) && (r.Kind == analyze.Declare || r.State.Cursors || r.Opaque) && !slices.Contains(seq.opened, d) {
		seq.opened = append(seq.opened, d)
	}
	if r.Hold && draws(r.Plan) { // the commit reads it to its end
		seq.late = append(seq.late, r.Plan)
	}
}

// noteFetch comes before a read of a cursor whose query is not known.
func (seq *sequences) noteFetch(p *txn.Participant) {
	for _, d := range seq.opened {
		if d.at == p {
			seq.noteDraw(p, d.plan)
		}
	}
}

// missEarlyTriggers comes before deferred triggers may be fired ahead of the commit.
func (seq *sequences) missEarlyTriggers() error {
	if seq.late == nil {
		return nil
	}
	err := seq.readBackDraws()
	for _, trigger := range seq.late {
		seq.miss(trigger)
	}
	return err
}

// keepsCache says whether a statement can run on what the participant's connection remembers of sequences.
func (seq *sequences) keepsCache(p *txn.Participant, r *request) bool {
	l := &r.State
	if !p.Conn().CachedSince.After(seq.since) || seq.set || r.LastValue || l.Lastval || l.SetsSequences || l.FreeSQL ||
		r.Commits || r.Kind == analyze.CopyIn || r.Kind == analyze.Declare || r.portal.MaxRows > 0 {
		return false
	}
	asks, _ := seq.sequenceUsers.Load(seq.login.User)
	return asks != asksStore
}

func (seq *sequences) drawsCached(plan *analyze.Plan) bool {
	cached := func(rel *catalog.Relation) bool { return rel.Cached }
	return slices.ContainsFunc(plan.Sequences, cached) || plan.Opaque && slices.ContainsFunc(seq.tx.View.Catalog.Relations, cached)
}

func (seq *sequences) noteDraw(p *txn.Participant, plan *analyze.Plan) {
	if !draws(plan) {
		return
	}
	for _, trigger := range plan.State.AtCommit {
		if !slices.Contains(seq.late, trigger) {
			seq.late = append(seq.late, trigger)
		}
	}
	d := draw{p, plan, slices.ContainsFunc(seq.draws, func(other draw) bool { return other.at == p && (other.doubtful || seq.lastDrew != p) })}
	seq.draws = append(slices.DeleteFunc(seq.draws, func(other draw) bool { return other.at == p && other.plan == plan }), d)
	seq.lastDrew = p
}

func (seq *sequences) asksForSequences() bool {
	_, asks := seq.sequenceUsers.Load(seq.login.User)
	return asks
}

// readsBackAtOnce says whether a statement's pipeline should end with drawnQuery.
func (seq *sequences) readsBackAtOnce(r *request) bool {
	return draws(r.Plan) && r.Kind != analyze.CopyIn && !r.NoTransaction &&
		(seq.conns.of(r.ranAt).noted || r.alone && !strings.Contains(strings.ToLower(r.Shape), "returning") || seq.asksForSequences())
}

func drawnQuery(plan *analyze.Plan) wire.Query {
	return aboutSequences(`SELECT * FROM cleave.drawn($1, $2)`, plan)
}

func aboutSequences(sql string, plan *analyze.Plan) wire.Query {
	var names []string
	for _, sequence := range plan.Sequences {
		names = append(names, sequence.Qualified)
	}
	return wire.Text(sql, strings.Join(names, "\n"), strconv.FormatBool(drawsUnseen(plan)))
}

// keepDrawn takes the result of the latest draw's drawnQuery.
func (seq *sequences) keepDrawn(r wire.Result) {
	last := len(seq.draws) - 1
	d := seq.draws[last]
	seq.draws = seq.draws[:last]
	seq.missPending()
	seq.storeDrawn(d, r)
}

func (seq *sequences) storeDrawn(d draw, r wire.Result) {
	seq.conns.of(d.at).readBack = true
	v, last := &seq.sequenceValues, []byte(nil)
	for _, row := range r.Rows { // lastval comes first
		if len(row[0]) == 0 {
			last, v.last, v.role, v.schema = row[1], "", seq.env.role, seq.tx.SchemaStamp()
			v.put(lastValue, string(last))
			continue
		}
		key := seq.sequenceKey(d.plan, string(row[0]))
		if v.put(key, string(row[1])); v.last == "" && last != nil && string(row[1]) == string(last) {
			v.last = key
		} else if v.last == key { // setval has changed it
			v.put(lastValue, string(row[1]))
		}
	}
	if d.doubtful {
		v.put(lastValue, "")
	}
}

// sequenceKey is a sequence's OID in the first store, or its name if the catalog lacks it.
func (seq *sequences) sequenceKey(plan *analyze.Plan, name string) string {
	for _, known := range [][]*catalog.Relation{plan.Sequences, seq.tx.View.Catalog.Relations} {
		if i := slices.IndexFunc(known, func(rel *catalog.Relation) bool { return rel.Qualified == name }); i >= 0 {
			return keyOf(known[i])
		}
	}
	return name
}

func keyOf(sequence *catalog.Relation) string { return strconv.FormatUint(uint64(sequence.OID), 10) }

func (v *sequenceValues) put(key, value string) {
	if v.values == nil {
		v.values = map[string]string{}
	}
	v.values[key] = value
}

// forget starts anew, as at a login.
func (v *sequenceValues) forget() { *v = sequenceValues{since: time.Now()} }

// end gives up on the values that have not been read back.
func (seq *sequences) end(bool) {
	clear(seq.conns)
	seq.unkept = unkept{}
	for _, trigger := range seq.late {
		seq.miss(trigger)
	}
	seq.late, seq.opened, seq.lastDrew, seq.drewOutside = nil, nil, nil, false
	if seq.missPending(); seq.set {
		seq.set, seq.since = false, time.Now()
	}
}

func (seq *sequences) missPending() {
	for _, d := range seq.draws {
		seq.miss(d.plan)
	}
	seq.draws = seq.draws[:0]
}

func (seq *sequences) miss(plan *analyze.Plan) {
	v := &seq.sequenceValues
	if drawsUnseen(plan) {
		for key := range v.values {
			v.values[key] = ""
		}
	}
	v.put(lastValue, "")
	for _, sequence := range plan.Sequences {
		v.put(keyOf(sequence), "")
	}
	v.last = ""
}

func (seq *sequences) readBackDraws() error {
	for ; len(seq.draws) > 0; seq.draws = seq.draws[1:] {
		d := seq.draws[0]
		if d.at == nil || !seq.conns.of(d.at).ownsSequences {
			seq.miss(d.plan)
			continue
		}
		results, err := seq.tx.Exec(d.at, drawnQuery(d.plan))
		if err != nil {
			return err
		}
		seq.storeDrawn(d, results[0])
	}
	return nil
}

// beforeFill saves the values that such DDL has its stores forget.
func (seq *sequences) beforeFill(stores []*store.Store) error {
	err := seq.readBackDraws()
	for _, at := range stores {
		notes := seq.conns.of(seq.tx.Participant(at))
		notes.ownsSequences, notes.noted = false, false
	}
	return err
}

// afterFill reads back what it has drawn in a store, before cleave uses up the placeholders' sequences there.
func (seq *sequences) afterFill(p *txn.Participant) error {
	results, err := seq.tx.Exec(p, wire.Query{SQL: `SELECT * FROM cleave.sequence_values('', true)`})
	if err == nil {
		seq.storeDrawn(draw{at: p, plan: anyDraw}, results[0])
	}
	return err
}

// storeMayAsk says whether a value must be drawn on the transaction's own connection, where alone stored code can find it.
func (seq *sequences) storeMayAsk(drawn []*catalog.Relation) bool {
	asks, _ := seq.sequenceUsers.Load(seq.login.User)
	return len(drawn) > 0 && asks == asksStore || slices.ContainsFunc(drawn, seq.tx.View.Catalog.Recalls)
}

// noteDeferredDraw keeps what currval and lastval are to give. An empty value is one that the router does not know.
// What the participants remember is older, so they forget it.
func (seq *sequences) noteDeferredDraw(sequence *catalog.Relation, value string) {
	seq.missPending()
	for _, p := range seq.tx.Participants() {
		seq.conns.of(p).ownsSequences = false
	}
	seq.drewOutside = true
	v := &seq.sequenceValues
	v.put(keyOf(sequence), value)
	v.put(lastValue, value)
	v.last, v.role, v.schema, seq.lastDrew = keyOf(sequence), "", 0, nil
}
