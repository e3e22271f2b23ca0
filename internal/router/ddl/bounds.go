package ddl

import (
	"errors"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// A partition's bound may be any expression, and PostgreSQL keeps its value. So one store evaluates it, and the others are given that.

// withBoundOf returns a statement that a store has run, with the value that its partition's bound has there. It returns "" if there
// is none to compute.
func (d *Runner) withBoundOf(p *txn.Participant, r *state.Request) (string, error) {
	tree, err := r.Tree()
	if err != nil || !analyze.ComputesBound(tree) {
		return "", err
	}
	name, bound := tree.GetCreateStmt().GetRelation(), tree.GetCreateStmt().GetPartbound()
	for _, attach := range analyze.Find[*pg.PartitionCmd](tree) {
		name, bound = attach.Name, attach.Bound
	}
	var value []byte
	if bound != nil {
		results, err := d.Tx.Exec(p, wire.Text(`SELECT cleave.bound_of($1)`, meanings(r, name)))
		if err != nil {
			return "", err
		}
		value = results[0].Rows[0][0]
	}
	switch {
	case value == nil && tree.GetCreateStmt().GetIfNotExists(): // the name was taken
		return "", nil
	case value == nil:
		e := unsupported.Bound.Errorf("the other stores cannot be given the value of a partition's bound")
		e.Hint = "Write it as a constant, or make the partition in a statement of its own."
		return "", e
	}
	valued, err := analyze.Parse(`CREATE TABLE t PARTITION OF p ` + string(value))
	if err != nil || len(valued) != 1 {
		return "", errors.Join(errors.New("cannot read a partition's bound"), err)
	}
	proto.Reset(bound)
	proto.Merge(bound, valued[0].Stmt.GetCreateStmt().GetPartbound())
	return analyze.Print(tree)
}
