package ddl

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/move/replicate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// A following copy lacks what its owner has not committed, or has committed lately, so its rows may fail DDL that the owner's pass.
// The copy then gives way: see schema/45_recopies.sql.

const wouldRewriteCopy = "CL014"

var (
	beforeTry = []wire.Query{{SQL: `SAVEPOINT cleave_copy`}, {SQL: `SET LOCAL cleave.may_give_up = on`}}
	undoTry   = wire.Query{SQL: `ROLLBACK TO cleave_copy`}
	afterTry  = []wire.Query{{SQL: `SET LOCAL cleave.may_give_up = off`}, {SQL: `RELEASE cleave_copy`}}
)

var mayCatchRows = regexp.MustCompile(`(?i)others|violation|sqlstate`)

// failedByRows returns the error if a table's rows may be the cause.
func failedByRows(err error) *pgconn.PgError {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if ok && (strings.HasPrefix(failure.Code, "22") || strings.HasPrefix(failure.Code, "23") || failure.Code == wouldRewriteCopy) {
		return failure
	}
	return nil
}

// despiteCopies runs a statement in one store, and again after emptying each copy there that is in its way, or if another schema change has upset it.
func (d *Runner) despiteCopies(p *txn.Participant, r *state.Request, run func() error) error {
	tree, _ := r.Tree() // it has been parsed before
	changesTable := tree.GetAlterTableStmt() != nil || tree.GetIndexStmt() != nil
	readsRows := changesTable || r.HiddenDDL || tree.GetAlterDomainStmt() != nil || replicate.ChecksRows(tree)
	mayFail := locksItsTable(tree) || readsRows && (d.follows(p.Store) || mayKeepCopy(p.Store))
	if !mayFail {
		return run()
	}
	for named := true; ; named = subjectOf(r, tree) == "" { // a second failure gives up all the partitions at once
		outcome := d.underSavepoint(p, tree, run)
		failure := failedByRows(outcome)
		if failure == nil {
			return outcome
		}
		suspects := []string{subjectOf(r, tree)}
		if failure.TableName != "" {
			if suspects = append(suspects, pgx.Identifier{failure.SchemaName, failure.TableName}.Sanitize()); named {
				slices.Reverse(suspects)
			}
		}
		if emptied, err := d.giveUpOneOf(p, suspects); err != nil || !emptied {
			return cmp.Or(err, outcome)
		}
	}
}

// underSavepoint undoes a statement that rows have made fail, and repeats one that has been upset.
func (d *Runner) underSavepoint(p *txn.Participant, tree *pg.Node, run func() error) error {
	for try := 1; ; try++ {
		if _, err := d.Tx.Exec(p, beforeTry...); err != nil {
			return err
		}
		outcome := run()
		again := upset(tree, outcome) && try < upsetTries
		if again || failedByRows(outcome) != nil {
			if err := d.Tx.RollBackTo(p, undoTry); err != nil {
				return err
			}
			d.clock.Undone(p)
		} else if outcome != nil {
			return outcome
		}
		if _, err := d.Tx.Exec(p, afterTry...); err != nil || !again {
			return cmp.Or(err, outcome)
		}
	}
}

func (d *Runner) follows(at *store.Store) bool {
	return slices.ContainsFunc(d.Tx.View.Seeded, func(owner *store.Store) bool { return slices.Contains(d.Tx.View.Followers(owner), at.Name) })
}

// mayKeepCopy says whether a store has followed a group. Its copy outlasts the move for a while.
func mayKeepCopy(at *store.Store) bool {
	g := at.Last()
	return g != nil && slices.ContainsFunc(g.State.Authority, func(a store.Authority) bool { return a.State == store.Follower })
}

// subjectOf lists what the table that a statement changes may be, or nothing.
func subjectOf(r *state.Request, tree *pg.Node) string {
	if name := cmp.Or(tree.GetAlterTableStmt().GetRelation(), tree.GetIndexStmt().GetRelation()); name != nil {
		return meanings(r, name)
	}
	return ""
}

func (d *Runner) giveUpOneOf(p *txn.Participant, suspects []string) (bool, error) {
	for _, names := range suspects {
		results, err := d.Tx.Exec(p, d.Broadcasting(), wire.Text(`SELECT cleave.give_up_copy($1, $2)`, d.Token(), names))
		if err != nil {
			return false, err
		}
		if emptied := results[1].Rows[0][0]; emptied != nil {
			*d.stale.Of(p) = append(*d.stale.Of(p), string(emptied))
			return true, nil
		}
	}
	return false, nil
}

// filledColumns lists the columns that a statement adds while a group is moving.
func (d *Runner) filledColumns(r *state.Request) string {
	tree, _ := r.Tree() // it has been parsed before
	var names []string
	for _, cmd := range tree.GetAlterTableStmt().GetCmds() {
		if cmd := cmd.GetAlterTableCmd(); cmd.GetSubtype() == pg.AlterTableType_AT_AddColumn && d.Tx.View.AnyMoving() {
			names = append(names, cmd.GetDef().GetColumnDef().GetColname())
		}
	}
	return strings.Join(names, "\x01")
}

// compareFills finds the copies whose rows have got other values in those columns than their owners'.
func (d *Runner) compareFills(stores []*store.Store, columns string) error {
	fills := map[string]string{}
	for i := 0; columns != "" && i < len(stores); i++ {
		p := d.Tx.Participant(stores[i])
		results, err := d.Tx.Exec(p, wire.Text(`SELECT * FROM cleave.fills($1, $2)`, d.Token(), columns))
		if err != nil {
			return err
		}
		for _, row := range results[0].Rows {
			table, values := string(row[0]), string(row[1])
			if others, seen := fills[table]; seen && others != values {
				*d.stale.Of(p) = append(*d.stale.Of(p), table)
			}
			fills[table] = values
		}
	}
	return nil
}

// readAgain tells the owners of the copies that the statement has found stale.
func (d *Runner) readAgain(stores []*store.Store) error {
	tables := slices.Concat(d.stale.All()...)
	d.stale.Clear()
	for i := 0; len(tables) > 0 && i < len(stores); i++ {
		if _, err := d.Tx.Exec(d.Tx.Participant(stores[i]), wire.Text(`SELECT cleave.read_again($1, $2)`, d.Token(), strings.Join(tables, "\x01"))); err != nil {
			return err
		}
	}
	return nil
}
