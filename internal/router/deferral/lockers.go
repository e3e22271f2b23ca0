package deferral

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"cleave/internal/commit/xact"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A row that was locked and not changed has no new version, so a deferred update cannot tell that it has been
// overtaken. This file keeps a transaction's locks of that kind, and reports them before it commits.

// bareLock is a lock on a row that the transaction is not known to have changed.
type bareLock struct {
	table   *catalog.Relation
	row     string // "" for any of the table's
	exact   bool   // that is the name which the queue knows
	changed int    // 1 + the number of the last savepoint before its update, or 0
}

// lockedTables returns the tables in which a statement may lock a row and leave it unchanged.
func lockedTables(p *analyze.Plan) []*catalog.Relation {
	if p.Kind == analyze.Lock {
		return nil
	}
	tables := slices.Clip(p.Locks)
	for _, change := range p.Changes {
		if change.Skips {
			tables = append(tables, change.Table.Root)
		}
	}
	return tables
}

// hidesRowLock says whether a statement's dynamic SQL may do that, in a table that only the store can name.
func (d *Deferral) hidesRowLock(r *state.Request) bool {
	return r.Opaque && (r.State.HidesRowLock || state.Passes(r, analyze.QuotesRowLock)) && d.Stores.First().Last().State.Watched
}

// reportsFirst says whether a statement must keep its locks until they are reported, and so cannot commit in its own pipeline.
func (d *Deferral) reportsFirst(r *state.Request) bool {
	return r.Alone && r.MayWrite && !r.Commits && !r.NoTransaction && (slices.ContainsFunc(lockedTables(r.Plan), d.hasQueue) || d.hidesRowLock(r))
}

// noteLocks follows a statement that has run.
func (d *Deferral) noteLocks(r *state.Request, tag string) {
	for _, table := range r.Locks {
		if !slices.Contains(d.lockedIn, table.Qualified) {
			d.lockedIn = append(d.lockedIn, table.Qualified)
		}
	}
	if p := r.RanAt; p != nil && hasUnseenLocks(p, r) && !slices.Contains(d.unseenIn, p) {
		d.unseenIn = append(d.unseenIn, p)
	}
	u := &d.use
	named := u.template != nil && u.rows != nil
	if named && r.MayWrite && d.bare != nil && strings.HasSuffix(tag, " "+strconv.Itoa(len(u.rows))) {
		for i, l := range d.bare {
			if l.changed == 0 && l.exact == u.exact && slices.Contains(u.rows, l.row) {
				d.bare[i].changed = d.Tx.LastSavepoint + 1
			}
		}
	}
	if u.misses && tag == "SELECT 0" {
		return
	}
	tables := lockedTables(r.Plan)
	if d.hidesRowLock(r) && !r.NoTransaction && (!r.Commits || !r.Alone) {
		tables = slices.Concat(tables, d.askLocks(r.RanAt, rowLocksSQL))
	}
	for _, table := range tables {
		rows := []string{""}
		if named && u.Kind == shape.Lock && !r.MayWrite && table == u.Table && len(d.bare) < maxDeferred {
			rows = u.rows
		}
		for _, row := range rows {
			d.keepBare(bareLock{table: table, row: row, exact: row != "" && u.exact})
		}
	}
}

const rowLocksSQL = `SELECT * FROM cleave.tables_with_row_locks()`

func (d *Deferral) keepBare(l bareLock) {
	if !slices.Contains(d.bare, l) {
		d.bare = append(d.bare, l)
	}
}

// lateLocks returns the tables in which a participant's deferred triggers may lock rows, and whether their dynamic SQL may.
func (d *Deferral) lateLocks(p *txn.Participant) (tables []*catalog.Relation, hidden bool) {
	for _, rel := range d.Tx.View.Catalog.Relations {
		if len(rel.Triggers) > 0 && (slices.Contains(p.Wrote, store.AllTables) || slices.Contains(p.Wrote, rel.Root.Qualified)) {
			for _, does := range d.LateTriggers(rel) {
				tables, hidden = append(tables, lockedTables(does)...), hidden || does.State.HidesRowLock
			}
		}
	}
	return tables, hidden
}

// NoteLateLocks follows the deferred triggers that a participant has fired ahead of its commit.
func (d *Deferral) NoteLateLocks(p *txn.Participant) {
	tables, hidden := d.lateLocks(p)
	if hidden && d.Stores.First().Last().State.Watched {
		tables = append(tables, d.askLocks(p, rowLocksSQL)...)
	}
	for _, table := range tables {
		d.keepBare(bareLock{table: table})
	}
}

// commitAsOutsider has a store count a participant among the outsiders, if its commit may fire a trigger that locks a hot row.
func (d *Deferral) commitAsOutsider(p *txn.Participant) error {
	if !p.Writer || !p.Begun() || d.bare == nil && !slices.Contains(p.Wrote, store.AllTables) {
		return nil
	}
	if tables, _ := d.lateLocks(p); !d.Stores.First().Last().State.Watched || !slices.ContainsFunc(tables, d.MustQueue) {
		return nil
	}
	if _, err := d.Tx.Exec(p, wire.Query{SQL: `SELECT pg_catalog.pg_advisory_xact_lock_shared(1668050493, 0), ` + beOutsider}); err != nil {
		return err
	}
	return d.noteOutsider(p)
}

func (d *Deferral) noteOutsider(p *txn.Participant) error {
	if err := d.tell(p.Store, noteSQL, []byte("\x00outsider")); err != nil {
		return errOtherwise("Its locks on rows could not be noted: " + err.Error())
	}
	return nil
}

// hasUnseenLocks says whether a statement's dynamic SQL could lock rows that have tickets, although none of its texts shows that.
func hasUnseenLocks(p *txn.Participant, r *state.Request) bool {
	return r.Opaque && txn.TakesSnapshot(r.Kind) && !r.NoTransaction && xact.Queued(p.Store.Last().State, store.AllTables)
}

// QueueOutsider goes ahead of such a statement. From then on the store counts the transaction's inserts as it does a direct client's.
func QueueOutsider(p *txn.Participant, r *state.Request) {
	if hasUnseenLocks(p, r) && !r.Commits {
		p.Conn().QueueSilent(&wire.Query{SQL: `SELECT ` + beOutsider})
	}
}

const beOutsider = `pg_catalog.set_config('cleave.outsider', 'on', true)`

// AsOutsider runs a statement that commits by itself. If it may lock rows, which no report could follow in time, its
// store counts it among the outsiders: see cleave.outsiders.
func (d *Deferral) AsOutsider(p *txn.Participant, r *state.Request, run func() error) error {
	if !r.Commits || !r.MayWrite || !slices.ContainsFunc(lockedTables(r.Plan), d.hasQueue) && !d.hidesRowLock(r) && !hasUnseenLocks(p, r) {
		return run()
	}
	conn := p.Conn()
	defer func() {
		if _, err := conn.Exec(context.Background(), wire.Query{SQL: `SELECT cleave.be_outsider(false)`}); err != nil {
			conn.Close()
		}
	}()
	if _, err := conn.Exec(context.Background(), wire.Query{SQL: `SELECT cleave.be_outsider(true)`}); err != nil {
		return err
	}
	if err := d.noteOutsider(p); err != nil {
		return err
	}
	return run()
}

// bareAgain follows a rollback to a savepoint, which may undo an update and keep the lock from before it.
func (d *Deferral) bareAgain(savepoint int) {
	for i, l := range d.bare {
		if l.changed > savepoint {
			d.bare[i].changed = 0
		}
	}
}

// noteSQL does not wait for the standbys. The transaction's own commit in that store makes the note durable.
const noteSQL = `SELECT pg_catalog.set_config('synchronous_commit', 'off', true), cleave.disturb($1)`

// noteUnseenLocks counts a participant among the outsiders if it may have such locks, and ids that its store has not counted.
func (d *Deferral) noteUnseenLocks(p *txn.Participant) error {
	if !slices.Contains(d.unseenIn, p) || !d.Any() && !slices.ContainsFunc(d.Tx.Participants(), func(other *txn.Participant) bool { return other != p && other.Writer }) {
		return nil
	}
	return d.noteOutsider(p)
}

// ReportLocks comes before a commit. A transaction that writes nothing can be taken to have come first.
func (d *Deferral) ReportLocks() error {
	for _, p := range d.Tx.Participants() {
		if err := cmp.Or(d.commitAsOutsider(p), d.noteUnseenLocks(p)); err != nil {
			return err
		}
	}
	if d.bare == nil || !d.Any() && !slices.ContainsFunc(d.Tx.Participants(), func(p *txn.Participant) bool { return p.Writer }) {
		return nil
	}
	d.bare = slices.DeleteFunc(d.bare, func(l bareLock) bool { return l.changed != 0 || !d.hasQueue(l.table) })
	for len(d.bare) > 0 {
		table, named := d.bare[0].table, true
		locked := batch.Locked{Table: table.Qualified}
		d.bare = slices.DeleteFunc(d.bare, func(l bareLock) bool {
			if l.table.Qualified == table.Qualified {
				locked.Rows, named = append(locked.Rows, l.row), named && l.exact
			}
			return l.table.Qualified == table.Qualified
		})
		if !named {
			locked.Rows = nil
		}
		at := d.Tx.View.Place(table.Group).Store
		if at == nil {
			return errOtherwise("Table " + table.Qualified + " has no owner.")
		}
		if err := d.tell(at, noteSQL, d.hot.queue.Report(d.Tx.Context(), &d.queue, at.Index, locked)); err != nil {
			return errOtherwise("Its lock on a hot row could not be noted: " + err.Error())
		}
	}
	return nil
}
