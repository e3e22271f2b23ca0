package txn

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A flip waits for no reader, and a transaction that has a table's lock keeps its plans, so it meets no read guard. Whoever overlaps
// a hand-over is therefore caught in one of three ways, none of which goes by a table's group. See 21_departures.sql.
//
//   - A statement that begins after it is planned afresh (queueReplan).
//   - One that runs during it asks the old owner afterwards (Confirm), and before each part of its answer is sent (ConfirmSoFar).
//   - Work that commits before it can ask has the hand-over wait for it (StayQuery).

// MayBeOvertaken says whether a flip is likely to take the table away without waiting for the transaction, and the
// transaction go on in the new owner. Only the saving of an error rests on it.
func (tx *Tx) MayBeOvertaken(table *catalog.Relation) bool {
	return tx.View.Place(table.Group).Peer != "" && !tx.KeepsSnapshot() &&
		!slices.ContainsFunc(tx.entered, func(e entry) bool { return e.group == table.Group })
}

// Rereads returns what a statement reads past its snapshot: the tables of its functions, and the sequences that it selects from or may find in the catalog.
func Rereads(v *view.View, plan *analyze.Plan) []*catalog.Relation {
	if plan.SequenceScan {
		return plan.Sequences
	} else if !plan.SequenceList {
		return plan.Rereads
	}
	return append(slices.DeleteFunc(slices.Clone(v.Catalog.Relations), func(rel *catalog.Relation) bool { return rel.Kind != catalog.Sequence }), plan.Rereads...)
}

// queueReplan goes ahead of each of a participant's pipelines. A new transaction drops its stale plans by itself.
func (tx *Tx) queueReplan(p *Participant) {
	version := tx.View.Version(p.Store)
	if p.begun && p.queried && version != p.version && !tx.KeepsSnapshot() && tx.cluster.tracker.MayHaveHanded(p.Store, p.version) {
		p.conn.QueueSilent(&wire.Query{SQL: `DISCARD PLANS`})
	}
	p.version = version
}

// StayQuery has flips wait for what the participant's transaction uses from now on, and for some relations that it has yet to use.
func (tx *Tx) StayQuery(p *Participant, relations ...*catalog.Relation) wire.Query {
	names := []string{}
	for _, rel := range relations {
		names = append(names, rel.Qualified)
	}
	list, _ := json.Marshal(names) // strings cannot fail
	return wire.Text(`SELECT cleave.stay($1, $2, $3)`, tx.cluster.token(), strconv.FormatInt(p.version, 10), string(list))
}

// departure is a row of cleave.departed.
type departure struct {
	OID          uint32
	Schema, Name string
	Sequence     bool
	Handed       bool // or else only fenced
	WasReading   bool // the backend had its statement's snapshot by then
}

// A Run is a statement, or a read of a cursor, in one store.
type Run struct {
	At     *store.Store
	Routed *view.View // when it began, or its cursor was opened
	Plan   *analyze.Plan
	Direct bool                       // it is all one query of the participant's, with a new snapshot
	Later  func() []*catalog.Relation // what the statements behind it in its pipeline have read; may be nil

	cleared int64 // the version of the store's state up to which nothing that has left concerns it
	doubt   bool  // only its backend can clear it, once it has ended
}

func (run *Run) later() []*catalog.Relation {
	if run.Later == nil {
		return nil
	}
	return run.Later()
}

// AnyCode is the plan of work that the router cannot see into.
var AnyCode = &analyze.Plan{Opaque: true}

// HidesReads says whether only the store's counts can tell what a statement has read.
func HidesReads(plan *analyze.Plan) bool {
	return plan.Opaque || plan.Unknown || plan.State.TakesCursor || plan.SeenToWrite.Load()
}

// Confirm returns a run's outcome, unless it has used a table or a sequence that its store had given up.
func (tx *Tx) Confirm(run Run, outcome error) error {
	_, err := tx.ConfirmAnswer(run, outcome)
	return err
}

// ConfirmAnswer is Confirm, and says whether the rows and notices that come ahead of an error may be sent.
func (tx *Tx) ConfirmAnswer(run Run, outcome error) (fresh bool, _ error) {
	if exposed, _ := tx.exposure(&run); !exposed {
		return true, outcome
	}
	if outcome != nil && !MayComeOfRows(sqlstate.Of(outcome)) {
		return run.At.Last().Valid() && !tx.cluster.tracker.MayHaveHanded(run.At, run.Routed.Version(run.At)), outcome
	}
	err := tx.askOldOwner(run, outcome != nil)
	return err == nil, cmp.Or(err, outcome)
}

// ConfirmSoFar says whether what a run has answered until now may be sent. It fails once the run is bound to.
func (tx *Tx) ConfirmSoFar(run *Run) (bool, error) {
	if !run.doubt {
		version := run.At.Last().State.Version
		suspects, err := tx.suspects(run)
		if err != nil || len(suspects) == 0 {
			run.cleared = version
			return err == nil, err
		}
		run.doubt = true
	}
	return false, nil
}

// MayComeOfRows says whether what a statement has read could explain its error.
func MayComeOfRows(code string) bool {
	return code != "" && code != sqlstate.Canceled && code != sqlstate.OutcomeUnknown && !strings.HasPrefix(code, "40") && !strings.HasPrefix(code, "CL")
}

// exposure says whether a hand-over could concern a run, and whether that goes for what its own snapshot shows too.
func (tx *Tx) exposure(run *Run) (exposed, unguarded bool) {
	plan := run.Plan
	// A move that was known has its own guards: see QueueGuards.
	unguarded = (run.Direct && len(plan.Reads) > 0 || len(plan.Sequences) > 0) && !tx.cluster.tracker.KnewMoves(run.Routed, run.At)
	return unguarded || HidesReads(plan) || plan.SequenceList || plan.SequenceScan || len(plan.Rereads)+len(plan.Consults)+len(run.later()) > 0, unguarded
}

// suspects fails if a run's plan shows a use of what has left its store. It returns the departures that only the backend's counts can tell of.
func (tx *Tx) suspects(run *Run) ([]departure, error) {
	exposed, unguarded := tx.exposure(run)
	if !exposed {
		return nil, nil
	}
	g, err := run.At.AwaitBriefly(tx.ctx)
	since := run.Routed.Version(run.At)
	if err != nil || !tx.cluster.tracker.MayHaveHanded(run.At, max(since, run.cleared)) {
		return nil, err
	}
	p, pid := tx.Participant(run.At), uint32(0)
	if p.conn != nil {
		pid = p.conn.PID
	}
	rows, _ := g.Pool.Query(tx.ctx, `SELECT * FROM cleave.departed($1, $2)`, since, pid)
	departures, err := pgx.CollectRows(rows, pgx.RowToStructByPos[departure])
	if err != nil {
		return nil, err
	}
	for _, d := range departures {
		if tx.mayHaveUsed(run, d, unguarded) {
			return nil, errOvertaken(d)
		}
	}
	if !HidesReads(run.Plan) || !p.begun {
		return nil, nil
	}
	return departures, nil
}

func (tx *Tx) askOldOwner(run Run, failed bool) error {
	suspects, err := tx.suspects(&run)
	var oids []uint32
	for _, d := range suspects {
		if !failed {
			oids = append(oids, d.OID)
		} else if d.Handed && !tx.KeepsSnapshot() { // its counts have gone with its transaction
			return errOvertaken(d)
		}
	}
	if oids != nil {
		list, _ := json.Marshal(oids) // numbers cannot fail
		p := tx.Participant(run.At)
		p.HideToken()
		_, err = tx.Exec(p, wire.Text(`SELECT cleave.refuse_stale_uses($1, $2, $3)`, tx.cluster.token(), strconv.FormatInt(run.Routed.Version(run.At), 10), string(list)))
	}
	return err
}

// ExecRead is Exec for queries that read a table, and confirms them.
func (tx *Tx) ExecRead(p *Participant, table *catalog.Relation, queries []wire.Query) ([]wire.Result, error) {
	routed := tx.View
	results, err := tx.Exec(p, queries...)
	if err == nil && !tx.cluster.tracker.KnewMoves(routed, p.Store) {
		err = tx.askOldOwner(Run{At: p.Store, Routed: routed, Plan: &analyze.Plan{Reads: []*catalog.Relation{table}}, Direct: true}, false)
	}
	return results, err
}

// mayHaveUsed says whether a run's plan shows a use that can have come after a departure.
func (tx *Tx) mayHaveUsed(run *Run, d departure, unguarded bool) bool {
	latest := tx.cluster.tracker.Latest()
	isIt := func(rel *catalog.Relation) bool {
		now := latest.Current(rel)
		return run.Routed.Place(run.Routed.Current(rel).Group).Store == run.At &&
			(rel.Schema == d.Schema && rel.Name == d.Name || now.Schema == d.Schema && now.Name == d.Name)
	}
	if d.Sequence {
		return run.Plan.SequenceList || slices.ContainsFunc(run.Plan.Sequences, isIt)
	}
	return d.Handed && !tx.KeepsSnapshot() && (slices.ContainsFunc(slices.Concat(run.Plan.Rereads, run.Plan.Consults, run.later()), isIt) ||
		unguarded && run.Direct && !d.WasReading && slices.ContainsFunc(run.Plan.Reads, isIt))
}

func errOvertaken(d departure) error {
	return sqlstate.Errorf(sqlstate.StaleEpoch, "%s.%s has moved while the statement was using it", d.Schema, d.Name)
}
