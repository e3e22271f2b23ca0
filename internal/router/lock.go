package router

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// lockAcross runs LOCK a relation at a time, so that the locks are taken in the client's order.
func (x *executor) lockAcross(r *request) (string, error) {
	if r.alone {
		return "", outsideBlock("LOCK TABLE")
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
		if r.ranAt, err = x.lockOne(sql, r.Path); err != nil {
			return "", err
		}
	}
	x.tx.Revealed(nil)
	x.noRows(r)
	return "LOCK TABLE", nil
}

// lockOne locks a table, or a view in each store that has one of its tables.
func (x *executor) lockOne(sql string, path []string) (last *txn.Participant, _ error) {
	statements, err := cmp.Or(x.tx.analyzer, x.tx.View.Analyzer).Get(sql, path)
	if err != nil {
		return nil, err
	}
	one := &request{Statement: statements[0], query: wire.Query{SQL: sql, Once: true}, simple: true}
	homes, err := x.route(one.Plan, nil)
	if err != nil {
		return nil, err
	}
	all := one.Locks
	for _, at := range homes {
		one.Plan = &analyze.Plan{Kind: analyze.Lock}
		for _, rel := range all {
			if owner, _ := x.tx.Locate(rel, true); owner == at { // route has entered its group, so this cannot fail
				one.Locks = append(one.Locks, rel)
			}
		}
		last = x.tx.Participant(at)
		x.noteUse(last, one)
		if _, err := x.runInside(last, one); err != nil {
			return nil, err
		}
	}
	return last, nil
}
