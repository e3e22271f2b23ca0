package ddl

import (
	"cmp"
	"context"
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/base/contain"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/router/sequences"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// broadcast is one DDL statement on its way through the stores.
type broadcast struct {
	*Runner
	stores []*store.Store
	r      *state.Request
	keys   *foreignkey.SchemaChange

	guards
	nested []hiddenDDL
	born   births
	draws  bool   // it may fill a column from a sequence
	valued string // the statement with its partition's bound as the first store has computed it, if any
}

// anyDDL stands for a schema change at the barrier.
var anyDDL = &analyze.Plan{Kind: analyze.DDL}

func (b *broadcast) run() (tag string, err error) {
	if b.guards, err = b.aroundEvaluation(b.r); err != nil {
		return "", err
	}
	b.before = slices.Concat([]wire.Query{b.Broadcasting()}, b.keys.Before, b.before)
	if tree, _ := b.r.Tree(); tree.GetReassignOwnedStmt() != nil {
		b.before = append(b.before, wire.Text(`SELECT cleave.lend_schema($1, true)`, b.Token()))
		b.after = append(b.after, wire.Text(`SELECT cleave.lend_schema($1, false)`, b.Token()))
	}
	fromNew, byCall := b.fillsColumn(b.r)
	if b.draws = fromNew || byCall; b.draws {
		if err := b.sequences.BeforeFill(b.stores); err != nil {
			return "", err
		}
		b.before = append(b.before, sequences.DiscardSequences)
	}
	filled := b.filledColumns(b.r)
	if filled != "" {
		b.before = append(b.before, wire.Text(`SELECT pg_catalog.set_config('cleave.compared_fills', $1, true)`, filled))
	}
	first := b.Tx.Participant(b.stores[0])
	if tag, err = b.changeFirst(first); err != nil {
		return "", b.explain(first.Store, err)
	}
	if err := b.finish(); err != nil {
		return "", err
	}
	if err := b.compareFills(b.stores, filled); err != nil {
		return "", err
	}
	return tag, b.readAgain(b.stores)
}

// finish does the rest in all stores, at once unless the application's code has a part in it.
func (b *broadcast) finish() error {
	errs := make([]error, len(b.stores))
	var working contain.Group
	for _, at := range b.stores { // connections are taken in one order
		if err := b.Tx.Connect(b.Tx.Participant(at)); err != nil && !txn.IsLost(err) { // the statement finds another
			return b.explain(at, err)
		}
	}
	for i, at := range b.stores {
		p := b.Tx.Participant(at)
		working.Go(func() error {
			if i > 0 {
				errs[i] = b.changeOther(p)
			}
			if errs[i] == nil {
				errs[i] = b.finishStore(p, b.stores, b.keys)
			}
			return errs[i]
		})
		if b.evaluates || b.draws || b.r.HiddenDDL || b.nested != nil {
			if working.Wait() != nil {
				break
			}
		}
	}
	if working.Wait() != nil {
		i := slices.IndexFunc(errs, func(err error) bool { return err != nil })
		return b.explain(b.stores[i], errs[i])
	}
	return nil
}

func (b *broadcast) explain(at *store.Store, err error) error {
	err = ExplainUpset(b.r, err)
	return b.explainOutage(at, b.blameFollower(b.r, at, b.keys.Explain(b.ExplainPlaceholder(at, b.r, err))))
}

// explainOutage says why DDL needs a store that is down, and what can be done.
func (d *Runner) explainOutage(at *store.Store, err error) error {
	if at.Index == 0 || at.Last().Valid() || !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	e := sqlstate.Errorf(sqlstate.Retry, "%v", err)
	e.Hint = "Nothing was applied. DDL needs every store that has the schema. Bring that store back, or if it holds no group, " +
		"take it out of the cluster file and run cleave reconcile."
	return e
}

func (b *broadcast) changeFirst(p *txn.Participant) (tag string, err error) {
	p.Writer = true
	if err := b.Tx.AwaitBarrier(p, anyDDL); err != nil {
		return "", err
	}
	routed := b.Tx.View
	err = b.despiteCopies(p, b.r, func() (err error) {
		if _, err := b.Tx.Exec(p, append([]wire.Query{wire.Text(`SELECT cleave.await_other_ddl($1)`, b.Token())}, b.before...)...); err != nil {
			return err
		}
		routed = b.Tx.View
		if tag, err = b.executor.RunInside(p, b.r); err == nil && len(b.after) > 0 {
			_, err = b.Tx.Exec(p, b.after...)
		}
		return err
	})
	err = b.confirm(b.Tx.Tx, p, routed, err)
	if err == nil && len(b.stores) > 1 {
		b.valued, err = b.withBoundOf(p, b.r)
	}
	if err == nil && reassigns(b.r) {
		_, err = b.Tx.Exec(p, b.checkTeams())
	}
	if err == nil {
		err = b.follow(p)
	}
	if err == nil {
		err = b.listKeys(p, b.keys)
	}
	return tag, err
}

// checkTeams holds DDL that no event trigger sees to the roles of the groups whose tables it has locked.
func (d *Runner) checkTeams() wire.Query {
	return wire.Text(`SELECT cleave.check_teams($1)`, d.Token())
}

// reassigns says whether a statement may change tables' owners, which fires no event trigger.
func reassigns(r *state.Request) bool {
	tree, _ := r.Tree() // it has been parsed before
	return slices.ContainsFunc(append([]*pg.Node{tree}, r.Hidden...), func(n *pg.Node) bool { return n.GetReassignOwnedStmt() != nil })
}

func (b *broadcast) changeOther(p *txn.Participant) error {
	p.Writer = true
	elsewhere, err := clock.DdlElsewhere(b.r)
	if err == nil {
		elsewhere, err = b.forDatabaseOf(p.Store, b.r, elsewhere)
	}
	if err == nil {
		err = b.Tx.AwaitBarrier(p, anyDDL)
	}
	if err != nil {
		return err
	}
	if elsewhere.SQL = cmp.Or(b.valued, elsewhere.SQL); b.r.Kind == analyze.DDL && b.r.Inner != 0 && b.r.SystemCatalog {
		tree, _ := analyze.Statement{SQL: elsewhere.SQL}.Tree() // the first store has run it
		if elsewhere.SQL, err = analyze.Print(withoutRows(analyze.AsCreateTableAs(tree))); err != nil {
			return err
		}
	}
	if elsewhere.SQL, err = b.forTablespacesOf(p, elsewhere.SQL, false); err != nil {
		return err
	}
	queries := []wire.Query{elsewhere}
	if tree, _ := b.r.Tree(); tree.GetCreateFunctionStmt() != nil && b.HasTemporary() { // which its body may name
		queries = []wire.Query{{SQL: `SET LOCAL check_function_bodies = off`}, elsewhere}
	} else if elsewhere.SQL == "" || detachOf(tree) != nil && slices.Contains(b.finalized, p.Store) {
		queries = nil
	}
	if err = b.despiteCopies(p, b.r, func() error { return b.exec(b.Tx.Tx, p, queries...) }); err != nil {
		return err
	}
	return b.follow(p)
}

// follow deals with what the statement has brought about in a store: draws, further DDL, and new tables.
func (b *broadcast) follow(p *txn.Participant) (err error) {
	if b.draws {
		err = b.sequences.AfterFill(p)
	}
	if err == nil && len(b.stores) > 1 {
		err = b.followNested(p, b.r, b.keys, &b.nested)
	}
	if err == nil && len(b.Tx.View.Catalog.Groups) > 0 {
		err = b.born.place(b.Session, p)
	}
	return err
}

// guards are the queries that go around a statement.
type guards struct {
	before, after []wire.Query
	evaluates     bool // it may call the application's functions
}

// exec runs queries between the guards.
func (g guards) exec(tx *txn.Tx, p *txn.Participant, queries ...wire.Query) error {
	routed := tx.View
	_, err := tx.Exec(p, slices.Concat(g.before, queries, g.after)...)
	return g.confirm(tx, p, routed, err)
}

// confirm returns the statement's outcome, unless a flip has overtaken its functions.
func (g guards) confirm(tx *txn.Tx, p *txn.Participant, routed *view.View, outcome error) error {
	if !g.evaluates {
		return outcome
	}
	return tx.Confirm(txn.Run{At: p.Store, Routed: routed, Plan: txn.AnyCode}, outcome)
}

// aroundEvaluation returns what goes before and after DDL that may evaluate functions, which must not take a placeholder for its table.
func (d *Runner) aroundEvaluation(r *state.Request) (g guards, _ error) {
	tree, err := r.Tree()
	if err != nil || len(d.Tx.View.Seeded) < 2 {
		return g, err
	}
	alter := tree.GetAlterTableStmt()
	attaches := len(analyze.Find[*pg.PartitionBoundSpec](tree)) > 0 // every store keeps a bound's value
	if (alter != nil || attaches || tree.GetAlterDomainStmt() != nil) && len(analyze.Find[*pg.FuncCall](tree)) > 0 {
		g = guards{[]wire.Query{d.CountUses(state.NoLocks)}, []wire.Query{d.ConfirmUses()}, true}
	}
	g.before = append(d.rewindPlaceholders(r, tree), g.before...)
	if alter == nil || attaches {
		return g, nil
	}
	begin := wire.Text(`SELECT cleave.begin_alter($1, pg_catalog.string_to_array($2, pg_catalog.chr(1)))`, d.Token(), meanings(r, alter.Relation))
	g.before, g.after = append(g.before, begin), append(g.after, wire.Query{SQL: `SET LOCAL cleave.alters_shell = off`})
	return g, nil
}
