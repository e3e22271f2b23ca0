package exec

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// lockAcross runs LOCK a relation at a time, so that the locks are taken in the client's order.
func (x *Executor) lockAcross(r *state.Request) (string, error) {
	if r.Alone {
		return "", state.OutsideBlock("LOCK TABLE")
	}
	tree, err := r.Tree()
	if err != nil {
		return "", err
	}
	lock := tree.GetLockStmt()
	for _, relation := range lock.Relations {
		lock.Relations = []*pg.Node{relation}
		sql, err := analyze.Print(tree)
		if err != nil {
			return "", err
		}
		if r.RanAt, err = x.lockOne(sql, r.Path); err != nil {
			return "", err
		}
	}
	x.Tx.Revealed(nil)
	x.NoRows(r)
	return "LOCK TABLE", nil
}

// lockOne locks a table, or a view in each store that has one of its tables.
func (x *Executor) lockOne(sql string, path []string) (last *txn.Participant, _ error) {
	statements, err := cmp.Or(x.Tx.Analyzer, x.Tx.View.Analyzer).Get(sql, path)
	if err != nil {
		return nil, err
	}
	one := &state.Request{Statement: statements[0], Query: wire.Query{SQL: sql, Once: true}, Simple: true}
	homes, err := x.Route(one.Plan, nil)
	if err != nil {
		return nil, err
	}
	all := one.Locks
	for _, at := range homes {
		one.Plan = &analyze.Plan{Kind: analyze.Lock}
		for _, rel := range all {
			if owner, _ := x.Tx.Locate(rel, true); owner == at { // route has entered its group, so this cannot fail
				one.Locks = append(one.Locks, rel)
			}
		}
		last = x.Tx.Participant(at)
		x.NoteUse(last, one)
		if _, err := x.RunInside(last, one); err != nil {
			return nil, err
		}
	}
	return last, nil
}
