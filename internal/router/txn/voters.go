package txn

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"cleave/internal/base/contain"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A plan shows what a statement is sure to be able to do, and no plan shows that it has done nothing. So each store is asked
// that before the commit. Whatever changes a row, a sequence's value or the catalog gives its transaction an id.

// Effects decide how a participant commits. They stay if it is dropped, since its work is about to be repeated.
type Effects struct {
	Wrote       []string // tables, or store.AllTables
	Writer      bool     // it may have changed something
	Drew        bool     // it may have moved a sequence
	DrewNothing bool     // its store has said so of its transaction's one statement
	Locker      bool     // it holds locks that others rely on
	ReadsLate   bool     // a deferred trigger may read tables inside its commit
	MustDecide  bool     // it has done something that PREPARE TRANSACTION refuses

	written     []*catalog.Relation        // those of Wrote that a plan has shown, as they were named then
	planned     int64                      // the version of the catalog when it ran its first statement
	plans       []*analyze.Plan            // that it has run, unless there are over maxPlans
	serialReads map[*catalog.Relation]bool // what it has read under SERIALIZABLE

	declared bool     // it has run DECLARE ... WITH HOLD
	queried  bool     // it has run a query of the client's
	obscure  bool     // whose plan does not show all that it runs
	rereads  bool     // or has functions that take snapshots of their own
	holds    bool     // its commit runs a cursor WITH HOLD
	consults []string // the tables that its deferred checks and triggers may read, or store.AllTables
}

const maxPlans = 32

// NoteWrite records that it may have changed a table.
func (p *Participant) NoteWrite(table string) {
	p.Writer, p.Wrote = true, with(p.Wrote, table)
}

// NoteTable is NoteWrite for a table of the catalog.
func (p *Participant) NoteTable(table *catalog.Relation) {
	if p.NoteWrite(table.Qualified); !slices.Contains(p.written, table) {
		p.written = append(p.written, table)
	}
}

// Written returns the tables that NoteTable has been given.
func (p *Participant) Written() []*catalog.Relation { return p.written }

// MayHaveDrawn is Drew, or else whether it has run code that no plan shows.
func (p *Participant) MayHaveDrawn() bool { return p.Drew || p.obscure && p.Writer }

func with(tables []string, table string) []string {
	if slices.Contains(tables, table) {
		return tables
	}
	return append(tables, table)
}

// NoteUse records what a statement may do to a participant.
func (tx *Tx) NoteUse(p *Participant, plan *analyze.Plan) {
	p.planned, p.DrewNothing = cmp.Or(p.planned, tx.View.Catalog.Version), false
	if len(p.plans) <= maxPlans && !slices.Contains(p.plans, plan) {
		p.plans = append(p.plans, plan)
	}
	if tx.NoteReads(plan); plan.Opaque || len(plan.Reads) > 0 {
		tx.NoteRead(p.Store)
	}
	for _, rel := range plan.Writes {
		p.NoteTable(rel)
		p.noteDeferred(rel)
	}
	obscure := plan.Opaque || plan.Unknown && plan.Kind != analyze.DDL || plan.SeenToWrite.Load()
	if obscure && plan.MayWrite {
		p.noteUnseenWrite()
	}
	if plan.LargeObjects && plan.MayWrite && p.Store.Last().State.Feeds { // a logical message is in no table, and its reader needs it in order
		p.NoteWrite(store.AllTables)
	}
	p.queried, p.obscure = p.queried || TakesSnapshot(plan.Kind), p.obscure || obscure || plan.State.WritesInCast
	p.rereads = p.rereads || len(plan.Rereads) > 0
	p.Writer = p.Writer || plan.MayWrite || plan.Notifies
	p.Drew = p.Drew || len(plan.Sequences) > 0 || plan.State.Nextval || plan.State.SetsSequences
	p.Locker = p.Locker || len(plan.Locks) > 0 || plan.Advisory && !plan.SessionLock
	p.MustDecide, p.declared = p.MustDecide || plan.Notifies || plan.Temp || plan.DiffsView || plan.Hold, p.declared || plan.Hold
	tx.ChangedSettings = tx.ChangedSettings || plan.SessionState
	tx.SettingsLast = tx.SettingsLast || plan.SessionState && !plan.State.SetsLocally
}

func (p *Participant) noteUnseenWrite() {
	p.NoteWrite(store.AllTables)
	p.consults = with(p.consults, store.AllTables)
}

// noteDeferred records what the commit of a write to the table or its partitions may read.
func (p *Participant) noteDeferred(rel *catalog.Relation) {
	for _, key := range slices.Concat(rel.ForeignKeys, rel.ReferencedBy) {
		if key.Deferrable && !key.StandIn {
			p.consults = with(with(p.consults, key.Parent.Root.Qualified), key.Child.Root.Qualified)
		}
	}
	if slices.ContainsFunc(rel.Triggers, func(t *catalog.Trigger) bool { return t.Deferrable }) {
		p.consults = with(p.consults, store.AllTables)
	}
	for _, child := range rel.Children {
		p.noteDeferred(child)
	}
}

// hasIDOrHoldSQL goes by the clock only to rule out the cursors of earlier transactions, and only if none is known to be new.
const hasIDOrHoldSQL = `SELECT pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL,
	EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable AND ($1 OR creation_time OPERATOR(pg_catalog.>=) CURRENT_TIMESTAMP))`

// FindWriters comes before a commit, and gives a vote to each participant that needs one although no plan has said so.
func (tx *Tx) FindWriters() error {
	if err := tx.confirmOneStore(); err != nil {
		return err
	}
	inDoubt := func(p *Participant) bool {
		return p.begun && p.queried && p.conn != nil && (!p.Writer || p.obscure) && !slices.Contains(p.Wrote, store.AllTables)
	}
	if !slices.ContainsFunc(tx.participants, inDoubt) {
		return nil
	}
	var asking contain.Group
	var last *Participant
	for _, p := range tx.participants {
		if !inDoubt(p) {
			continue
		}
		if previous := last; previous != nil {
			asking.Go(func() error { return tx.askIfWritten(previous) })
		}
		last = p
	}
	if last == nil {
		return nil
	}
	return cmp.Or(tx.askIfWritten(last), asking.Wait())
}

// askIfWritten needs no lease, since a store that says no has nothing to lose.
func (tx *Tx) askIfWritten(p *Participant) error {
	ownID := (p.Locker || p.Drew) && !p.obscure // which a row lock or a draw gives it too
	saidNo := p.checkedAt == p.conn.Queued && p.lastCheck.Tag == "SELECT 0" && !p.obscure
	if (ownID || saidNo) && !p.MustDecide {
		return nil
	}
	results, err := p.conn.Exec(context.Background(), wire.Text(hasIDOrHoldSQL, strconv.FormatBool(p.declared || !p.conn.Pinned())))
	if err != nil {
		if IsLost(err) && !p.obscure && !p.MustDecide {
			return nil
		}
		return err
	}
	row := results[0].Rows[0]
	if p.holds = string(row[1]) == "t"; string(row[0]) == "t" && !ownID {
		p.noteUnseenWrite()
	}
	return nil
}
