// Package sequences answers currval and lastval for a session, and shows a client no id that a failover could give again.
package sequences

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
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
	// DiscardSequences makes a connection forget its values.
	DiscardSequences = wire.Query{SQL: "DISCARD SEQUENCES"}
	// AnyDraw stands for a statement that may draw from any sequence.
	AnyDraw = &analyze.Plan{Opaque: true}
)

// Tracker answers currval and lastval for a session.
type Tracker struct {
	*state.Session
	*Shared
	sequenceValues
	draws       []draw           // of its transaction
	opened      []draw           // those of them that may have left a cursor, which draws as it is read
	overtaken   []draw           // that were given up for a deferred draw, and whose currval their connections still have
	lastDrew    *txn.Participant // of the last of them
	drewOutside bool             // a deferred insert of its transaction has, on no connection of its own
	drewSince   bool             // a statement has run since, that may have drawn

	caughtUp bool // with its user's habit of asking

	conns    state.ByStore[connSequences]
	unkept   unkept
	evaluate func(r *state.Request, sql string) ([][]byte, error)
	deferral Deferral
}

// connSequences is what a participant's present connection remembers of sequences.
type connSequences struct {
	ownsSequences bool // it has no currval from another transaction
	noted         bool // it may have one, and has noted it before its last draw
	readBack      bool // the session has its lastval
}

// Deferral has the statements that a transaction has deferred.
type Deferral interface {
	// DrewOn returns the run of the store's server that has given them ids, or 0.
	DrewOn(at *store.Store) int64
	// WillDraw says whether one of them has yet to draw.
	WillDraw() bool
}

// Shared is what a router has learnt about its users.
type Shared struct {
	sequenceUsers sync.Map // user -> asksRouter or asksStore
}

// New returns a session's. Evaluate runs a query of one row, made from pieces of a request.
func New(s *state.Session, all *Shared, evaluate func(*state.Request, string) ([][]byte, error), d Deferral) *Tracker {
	return &Tracker{Session: s, Shared: all, conns: state.NewByStore[connSequences](s), evaluate: evaluate, deferral: d}
}

// Dropped implements state.Part.
func (seq *Tracker) Dropped(p *txn.Participant) {
	seq.conns.Forget(p)
	seq.leave(p.Store)
	seq.overtaken = nil
}

// Discard is DISCARD SEQUENCES.
func (seq *Tracker) Discard() {
	seq.draws, seq.overtaken = nil, nil
	seq.Forget()
	for _, p := range seq.Tx.Participants() {
		seq.conns.Of(p).ownsSequences = false
	}
}

// DoubtOrder says that the latest draw may have come before an earlier one in another store.
func (seq *Tracker) DoubtOrder() { seq.draws[len(seq.draws)-1].doubtful = true }

// sequenceValues is what currval and lastval would give a session.
type sequenceValues struct {
	values  map[string]string // by sequenceKey; a value that was missed is empty
	sources map[string]source // of those that a failover may yet give again
	last    string            // the key of lastval's sequence
	role    string            // that could read lastval,
	schema  uint64            // under this schema
	since   time.Time         // it must not be given values that were cached before this
	late    []*analyze.Plan   // of the triggers and cursors that may draw when its transaction commits
	set     bool              // its transaction may have called setval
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

// Draws says whether a statement may use a sequence.
func Draws(plan *analyze.Plan) bool { return len(plan.Sequences) > 0 || drawsUnseen(plan) }

// drawsUnseen says whether a statement may use sequences that the catalog does not show, such as temporary ones.
func drawsUnseen(plan *analyze.Plan) bool {
	return plan.Opaque || plan.Unknown && (plan.MayWrite || plan.State.Nextval || plan.State.SetsSequences) && plan.Kind != analyze.DDL
}

// QueueSequenceReset goes ahead of a statement.
func (seq *Tracker) QueueSequenceReset(p *txn.Participant, r *state.Request) {
	if r.State.TakesCursor {
		seq.NoteFetch(p)
	}
	if !Draws(r.Plan) && !r.LastValue || r.NoTransaction {
		return
	}
	// A lastval that has been read back must not be read again, after another store has drawn a later one.
	overtaken := (r.State.Lastval || r.State.FreeSQL) && seq.lastDrew != p
	if seq.conns.Of(p).noted = false; !seq.conns.Of(p).ownsSequences || seq.conns.Of(p).readBack && !r.LastValue || overtaken {
		if seq.conns.Of(p).ownsSequences && slices.ContainsFunc(seq.draws, func(d draw) bool { return d.at == p }) {
			seq.MissPending()
		}
		seq.overtaken = slices.DeleteFunc(seq.overtaken, func(d draw) bool { return d.at == p })
		if seq.conns.Of(p).noted = seq.keepsCache(p, r); seq.conns.Of(p).noted {
			p.Conn().QueueSilent(new(aboutSequences(`SELECT cleave.note_drawn($1, $2)`, r.Plan)))
		} else {
			p.Conn().QueueSilent(&DiscardSequences)
			p.Conn().CachedSince = time.Time{}
		}
		seq.conns.Of(p).ownsSequences, seq.conns.Of(p).readBack = !seq.conns.Of(p).noted, false
	}
	if p.Conn().CachedSince.IsZero() && seq.drawsCached(r.Plan) {
		p.Conn().CachedSince = time.Now()
	}
	seq.set = seq.set || r.State.SetsSequences
	seq.NoteDraw(p, r.Plan)
	if d := (draw{at: p, plan: r.Plan}); Draws(r.Plan) && (r.Kind == analyze.Declare || r.State.Cursors || r.Opaque) && !slices.Contains(seq.opened, d) {
		seq.opened = append(seq.opened, d)
	}
	if r.Hold && Draws(r.Plan) { // the commit reads it to its end
		seq.late = append(seq.late, r.Plan)
	}
}

// NoteFetch comes before a read of a cursor whose query is not known.
func (seq *Tracker) NoteFetch(p *txn.Participant) {
	for _, d := range seq.opened {
		if d.at == p {
			seq.NoteDraw(p, d.plan)
		}
	}
}

// MissEarlyTriggers comes before deferred triggers may be fired ahead of the commit.
func (seq *Tracker) MissEarlyTriggers() error {
	if seq.late == nil {
		return nil
	}
	err := seq.ReadBackDraws()
	for _, trigger := range seq.late {
		seq.Miss(trigger)
	}
	return err
}

// keepsCache says whether a statement can run on what the participant's connection remembers of sequences.
func (seq *Tracker) keepsCache(p *txn.Participant, r *state.Request) bool {
	l := &r.State
	if !p.Conn().CachedSince.After(seq.since) || seq.set || r.LastValue || l.Lastval || l.SetsSequences || l.FreeSQL ||
		r.Commits || r.Kind == analyze.CopyIn || r.Kind == analyze.Declare || r.Portal.MaxRows > 0 {
		return false
	}
	asks, _ := seq.sequenceUsers.Load(seq.Login.User)
	return asks != asksStore
}

// CachedAfter returns when a connection may have begun to cache ids, if the session is to be given those.
func (seq *Tracker) CachedAfter() time.Time {
	if seq.set {
		return time.Now()
	}
	return seq.since.Add(1) // which is never zero
}

func (seq *Tracker) drawsCached(plan *analyze.Plan) bool {
	cached := func(rel *catalog.Relation) bool { return rel.Cached }
	return slices.ContainsFunc(plan.Sequences, cached) || plan.Opaque && slices.ContainsFunc(seq.Tx.View.Catalog.Relations, cached)
}

// NoteDraw records a statement that may draw. The participant is nil if it is deferred.
func (seq *Tracker) NoteDraw(p *txn.Participant, plan *analyze.Plan) {
	if !Draws(plan) {
		return
	}
	for _, trigger := range plan.State.AtCommit {
		if !slices.Contains(seq.late, trigger) {
			seq.late = append(seq.late, trigger)
		}
	}
	d := draw{p, plan, slices.ContainsFunc(seq.draws, func(other draw) bool { return other.at == p && (other.doubtful || seq.lastDrew != p) })}
	seq.draws = append(slices.DeleteFunc(seq.draws, func(other draw) bool { return other.at == p && other.plan == plan }), d)
	seq.lastDrew, seq.drewSince = p, true
}

// AsksForSequences says whether the session's user has been seen to call currval or lastval.
func (seq *Tracker) AsksForSequences() bool {
	_, asks := seq.sequenceUsers.Load(seq.Login.User)
	return asks
}

// ReadsBackAtOnce says whether a statement's pipeline should end with DrawnQuery.
func (seq *Tracker) ReadsBackAtOnce(r *state.Request) bool {
	return Draws(r.Plan) && r.Kind != analyze.CopyIn && !r.NoTransaction &&
		(seq.conns.Of(r.RanAt).noted || r.Alone && !strings.Contains(strings.ToLower(r.Shape), "returning") || seq.AsksForSequences() && (seq.caughtUp || len(seq.draws) < 2))
}

// CatchUp comes before a statement. Another session may have shown meanwhile that the user asks, and the next draw would then be read back in place of earlier ones.
func (seq *Tracker) CatchUp(plan *analyze.Plan) error {
	if seq.caughtUp || !Draws(plan) || !seq.AsksForSequences() {
		return nil
	}
	seq.caughtUp = true
	return seq.ReadBackDraws()
}

// DrawnQuery reads back what a statement has drawn.
func DrawnQuery(plan *analyze.Plan) wire.Query {
	return aboutSequences(`SELECT * FROM cleave.drawn($1, $2)`, plan)
}

func aboutSequences(sql string, plan *analyze.Plan) wire.Query {
	var names []string
	for _, sequence := range plan.Sequences {
		names = append(names, sequence.Qualified)
	}
	return wire.Text(sql, strings.Join(names, "\n"), strconv.FormatBool(drawsUnseen(plan)))
}

// KeepDrawn takes the result of the latest draw's DrawnQuery.
func (seq *Tracker) KeepDrawn(r wire.Result) {
	last := len(seq.draws) - 1
	d := seq.draws[last]
	seq.draws = seq.draws[:last]
	seq.MissPending()
	seq.storeDrawn(d, r)
}

func (seq *Tracker) storeDrawn(d draw, r wire.Result) {
	seq.conns.Of(d.at).readBack = true
	v, last, at, by := &seq.sequenceValues, []byte(nil), d.at.Store, primaryOf(d.at)
	for _, row := range r.Rows { // lastval comes first
		if len(row[0]) == 0 {
			last, v.last, v.role, v.schema = row[1], "", seq.Env.Role, seq.Tx.SchemaStamp()
			seq.putDrawn(lastValue, string(last), at, by)
			continue
		}
		key := seq.sequenceKey(d.plan, string(row[0]))
		if seq.putDrawn(key, string(row[1]), at, by); v.last == "" && last != nil && string(row[1]) == string(last) {
			v.last = key
		} else if v.last == key { // setval has changed it
			seq.putDrawn(lastValue, string(row[1]), at, by)
		}
	}
	if d.doubtful {
		v.put(lastValue, "")
	}
}

// sequenceKey is a sequence's OID in the first store, or its name if the catalog lacks it.
func (seq *Tracker) sequenceKey(plan *analyze.Plan, name string) string {
	for _, known := range [][]*catalog.Relation{plan.Sequences, seq.Tx.View.Catalog.Relations} {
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
	delete(v.sources, key)
}

// Forget starts anew, as at a login.
func (v *sequenceValues) Forget() { *v = sequenceValues{since: time.Now()} }

// End gives up on the values that have not been read back.
func (seq *Tracker) End(committed bool) {
	seq.endSources(committed)
	seq.conns.Clear()
	seq.unkept, seq.overtaken = unkept{}, nil
	for _, trigger := range seq.late {
		seq.Miss(trigger)
	}
	seq.late, seq.opened, seq.lastDrew, seq.drewOutside = nil, nil, nil, false
	if seq.MissPending(); seq.set {
		seq.set, seq.since = false, time.Now()
	}
}

// MissPending gives up on the values that have not been read back.
func (seq *Tracker) MissPending() {
	for _, d := range seq.draws {
		seq.Miss(d.plan)
	}
	seq.draws = seq.draws[:0]
}

// Miss gives up on the values that a statement may draw, so that asking for them is an error.
func (seq *Tracker) Miss(plan *analyze.Plan) {
	seq.overtaken = nil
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

// ReadBackDraws asks the participants for all that they have drawn.
func (seq *Tracker) ReadBackDraws() error {
	for ; len(seq.overtaken) > 0; seq.overtaken = seq.overtaken[1:] {
		d := seq.overtaken[0]
		results, err := seq.Tx.Exec(d.at, DrawnQuery(d.plan))
		if err != nil {
			return err
		}
		for _, row := range results[0].Rows {
			if len(row[0]) > 0 { // and not lastval
				seq.putDrawn(seq.sequenceKey(d.plan, string(row[0])), string(row[1]), d.at.Store, primaryOf(d.at))
			}
		}
	}
	for ; len(seq.draws) > 0; seq.draws = seq.draws[1:] {
		d := seq.draws[0]
		if d.at == nil || !seq.conns.Of(d.at).ownsSequences {
			seq.Miss(d.plan)
			continue
		}
		results, err := seq.Tx.Exec(d.at, DrawnQuery(d.plan))
		if err != nil {
			return err
		}
		seq.storeDrawn(d, results[0])
	}
	return nil
}

// BeforeFill saves the values that such DDL has its stores forget.
func (seq *Tracker) BeforeFill(stores []*store.Store) error {
	err := seq.ReadBackDraws()
	for _, at := range stores {
		notes := seq.conns.Of(seq.Tx.Participant(at))
		notes.ownsSequences, notes.noted = false, false
	}
	return err
}

// AfterFill reads back what it has drawn in a store, before cleave uses up the placeholders' sequences there.
func (seq *Tracker) AfterFill(p *txn.Participant) error {
	results, err := seq.Tx.Exec(p, wire.Query{SQL: `SELECT * FROM cleave.sequence_values('', true)`})
	if err == nil {
		seq.storeDrawn(draw{at: p, plan: AnyDraw}, results[0])
	}
	return err
}

// StoreMayAsk says whether a value must be drawn on the transaction's own connection, where alone stored code can find it.
func (seq *Tracker) StoreMayAsk(drawn []*catalog.Relation) bool {
	asks, _ := seq.sequenceUsers.Load(seq.Login.User)
	return len(drawn) > 0 && asks == asksStore || slices.ContainsFunc(drawn, seq.Tx.View.Catalog.Recalls)
}

// NoteDeferredDraw keeps what currval and lastval are to give. An empty value is one that the router does not know.
// What the participants remember is older, so they forget it.
func (seq *Tracker) NoteDeferredDraw(sequence *catalog.Relation, value string) {
	kept := seq.overtaken
	if slices.ContainsFunc(seq.draws, func(d draw) bool { return d.at == nil || drawsUnseen(d.plan) || !seq.conns.Of(d.at).ownsSequences }) {
		kept = nil
	} else {
		kept = append(kept, seq.draws...)
	}
	seq.MissPending()
	seq.overtaken = slices.DeleteFunc(kept, func(d draw) bool {
		return slices.ContainsFunc(d.plan.Sequences, func(drawn *catalog.Relation) bool { return drawn.OID == sequence.OID })
	})
	for _, p := range seq.Tx.Participants() {
		seq.conns.Of(p).ownsSequences = false
	}
	seq.drewOutside, seq.drewSince = true, false
	v := &seq.sequenceValues
	at := seq.Tx.View.Place(sequence.Group).Store
	by := at.Last().Primary
	if run := seq.deferral.DrewOn(at); run != 0 && run != by.Run() {
		by = nil
	}
	seq.putDrawn(keyOf(sequence), value, at, by)
	seq.putDrawn(lastValue, value, at, by)
	v.last, v.role, v.schema, seq.lastDrew = keyOf(sequence), "", 0, nil
}

// FollowLateDraw goes ahead of a deferred insert that runs after all, and only then draws its ids. Unless it insists,
// those stay missed rather than that others are. Overtaken says that lastval is not to be one of them.
func (seq *Tracker) FollowLateDraw(p *txn.Participant, r *state.Request, insists, overtaken bool) error {
	if !insists && slices.ContainsFunc(seq.overtaken, func(d draw) bool { return d.at == p }) {
		return nil
	}
	if err := seq.Tx.Open(p); err != nil {
		return err
	}
	since := seq.drewSince
	if seq.QueueSequenceReset(p, r); since || overtaken {
		seq.DoubtOrder()
	}
	seq.drewSince = since
	return nil
}
