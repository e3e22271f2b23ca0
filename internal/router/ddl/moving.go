package ddl

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/move/cutover"
	"cleave/internal/move/replicate"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/store/pool"
)

// admitWhileMoving refuses DDL that would leave a moving table with different rows in its two stores. Other DDL enters its
// groups as a write does. Before a transaction's first DDL, which may lock the relay out, it lets the followers catch up.
func (d *Runner) admitWhileMoving(r *state.Request) error {
	if !d.Tx.ChangedSchema && len(d.Tx.View.Seeded) > 1 {
		d.Tx.SurveyOwners() // a store that the router rests on tells it of no move
	}
	if !d.Tx.View.AnyMoving() {
		return nil
	}
	tree, err := r.Tree()
	if err != nil {
		return err
	}
	tables := map[int][]string{}
	for _, rel := range r.Writes {
		if group := rel.Root.Group; d.Tx.View.Place(group).Peer != "" {
			tables[group] = append(tables[group], rel.Root.Qualified)
		}
	}
	if len(tables) > 0 || tree.GetAlterTableStmt().GetObjtype() == pg.ObjectType_OBJECT_TYPE {
		if err := replicate.AllowsDDL(tree); err != nil {
			return err
		}
	}
	if !d.Tx.ChangedSchema {
		if err := d.awaitCopies(tables); err != nil {
			return err
		}
		d.awaitFollowers(tree, tables)
	}
	for _, rel := range r.Writes {
		if tables[rel.Root.Group] != nil && !r.NoTransaction {
			if err := d.enterBothCopies(rel.Root); err != nil {
				return err
			}
		}
	}
	return d.enterForRename(tree.GetRenameStmt())
}

// enterBothCopies enters a relation's group. A flip opens the new owner before the old one will take DDL, so this finishes it.
func (d *Runner) enterBothCopies(rel *catalog.Relation) error {
	if _, err := d.Tx.Locate(rel, true); err != nil {
		return err
	}
	place := d.Tx.View.Place(rel.Group)
	if place.Peer == "" {
		return nil
	}
	old, err := d.Stores.Get(place.Peer)
	if err != nil || follows(old, rel.Group, place.Epoch) {
		return err
	}
	ctx, cancel := context.WithTimeout(d.Tx.Context(), store.HoldLimit)
	defer cancel()
	if _, err = cutover.Conclude(ctx, d.Stores, old, rel.Group); errors.Is(err, fence.ErrUnknown) { // the move has only just begun
		return nil
	}
	return d.explainOutage(old, err)
}

func follows(at *store.Store, group int, epoch int64) bool {
	g := at.Last()
	if g == nil {
		return false
	}
	a, _ := g.State.Group(group)
	return a.State == store.Follower && a.Epoch == epoch
}

// enterForRename enters the moving groups that have a sequence in a schema which is renamed, since a hand-over names those.
func (d *Runner) enterForRename(rename *pg.RenameStmt) error {
	if rename.GetRenameType() != pg.ObjectType_OBJECT_SCHEMA {
		return nil
	}
	for _, rel := range d.Tx.View.Catalog.Relations {
		if rel.Kind == catalog.Sequence && rel.Schema == rename.Subname && d.Tx.View.Place(rel.Group).Peer != "" {
			if err := d.enterBothCopies(rel); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitCopies lets a copy that DDL keeps interrupting build its index. A transaction that others may be waiting for goes on at once.
func (d *Runner) awaitCopies(tables map[int][]string) error {
	if d.holdsLocks() {
		return nil
	}
	for group, names := range tables {
		follower, err := d.Stores.Get(d.Tx.View.Place(group).Peer)
		if err != nil {
			return err
		}
		for _, name := range names {
			err := d.Tx.Aside(follower, d.Login, d.Settings, func(conn *pool.Conn) error {
				_, err := conn.Exec(d.Tx.Context(), wire.Text(replicate.AwaitCopySQL, name))
				return err
			})
			if code := sqlstate.Of(err); code == sqlstate.Canceled || code == sqlstate.LockNotAvailable && !d.Tx.BegunAt(follower) {
				return err // the statement itself will meet any other trouble
			}
		}
	}
	return nil
}

func (d *Runner) holdsLocks() bool {
	return slices.ContainsFunc(d.Tx.Participants(), func(p *txn.Participant) bool { return p.Writer || p.Locker })
}

func (d *Runner) awaitFollowers(tree *pg.Node, tables map[int][]string) {
	deadline := time.Now().Add(replicate.CatchUpLimit)
	if d.holdsLocks() {
		deadline = time.Now().Add(replicate.BriefCatchUp)
	}
	for group, names := range tables {
		if !replicate.ChecksRows(tree) {
			names = nil
		}
		place := d.Tx.View.Place(group)
		follower, err := d.Stores.Get(place.Peer)
		if err == nil {
			err = replicate.CatchUp(d.Tx.Context(), group, names, place.Store, follower, deadline)
		}
		if err != nil { // the DDL may well succeed without
			slog.Info("a follower did not catch up before a schema change", "group", group, "error", err)
		}
	}
}

// blameFollower looks into DDL that the rows of a following copy failed. Only the owner's rows can give the client
// PostgreSQL's own answer.
func (d *Runner) blameFollower(r *state.Request, at *store.Store, err error) error {
	failure := failedByRows(err)
	if failure == nil {
		return err
	}
	for _, rel := range r.Writes {
		place := d.Tx.View.Place(rel.Root.Group)
		if place.Peer != at.Name && (place.Store == at || !mayKeepCopy(at) || failure.TableName == "") {
			continue
		}
		if place.Store.Index > at.Index { // it has not had its turn
			p := d.Tx.Participant(place.Store)
			p.Writer = true
			if _, err := d.Tx.Exec(p, d.Broadcasting(), r.Query); err != nil {
				return err
			}
		}
		e := unsupported.Lagging.Errorf("the copy of %s in store %s is not ready for this change", rel.Root, at.Name)
		e.Detail = fmt.Sprintf("It still has rows that the owner has changed: %s.", failure.Message)
		e.Hint = "Commit changes to the rows first, in a transaction of their own. Then try again when cleave status shows the copy caught up."
		return e
	}
	return err
}

// broadcastAlone runs DDL that cannot be in a transaction in one store, marked as a router's.
func (d *Runner) broadcastAlone(p *txn.Participant, r *state.Request) (string, error) {
	if err := d.Tx.Connect(p); err != nil {
		return "", err
	}
	conn := p.Conn()
	if _, err := conn.Exec(context.Background(), wire.Text(`SELECT cleave.broadcast($1, false)`, d.Token())); err != nil {
		return "", err
	}
	tag, err := d.runUntilNotUpset(p, r)
	if _, err := conn.Exec(context.Background(), wire.Query{SQL: `RESET cleave.ddl`}); err != nil || !conn.Pinned() {
		conn.Close() // the statement may have read the mark, which is good for as long as the connection
	}
	return tag, d.blameFollower(r, p.Store, err)
}

// refuseOwnIDs is for DDL that would fill a table with the transaction id of a store other than the first.
func (d *Runner) refuseOwnIDs(r *state.Request) error {
	for _, rel := range r.Writes {
		if place := d.Tx.View.Place(rel.Root.Group); r.State.FillsWithID && (place.Store != d.Stores.First() || place.Peer != "") {
			e := unsupported.StoreNumber.Errorf("the rows of %s would get their own store's transaction id or position in the log, and clients know only the first store's", rel)
			e.Hint = "Add the column, set its default, and fill it with UPDATE."
			return e
		}
	}
	return nil
}
