package router

import (
	"slices"
	"strconv"
	"strings"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// cascade runs a foreign key's action as if it were a statement of the client's, with all that it can reach.
func (x *executor) cascade(p *txn.Participant, table *catalog.Relation, access foreignkey.Access, queries []wire.Query) error {
	if at := x.tx.SerialAt; at != nil && at != p.Store {
		return sqlstate.Errorf(sqlstate.Unsupported, "a SERIALIZABLE transaction cannot cascade from store %s to %s in store %s", at.Name, table, p.Store.Name)
	}
	like, err := x.tx.View.Analyzer.Get(cascadeLike(table, access), x.env.path)
	if err != nil {
		return err
	}
	r := &request{Statement: like[0]}
	homes, err := x.route(r.Plan, nil)
	if err != nil {
		return err
	}
	if len(homes) > 1 {
		return sqlstate.Errorf(sqlstate.Unsupported, "a cascade to %s fires triggers that use both store %s and store %s", table, homes[0].Name, homes[1].Name)
	}
	if err := x.tx.AwaitBarrier(p, r.Plan); err != nil {
		return err
	}
	x.noteUse(p, r)
	x.keys.watchLateWrites(r.Plan)
	if table.RowSecurity {
		queries = append([]wire.Query{x.requireActorUnseen(table, r.Plan)}, queries...)
	}
	if err := x.tx.Open(p); err != nil {
		return err
	}
	x.queueBeforeUses(p, r)
	for i := range queries {
		p.Conn().QueueSilent(&queries[i])
	}
	x.queueAfterUses(p, r)
	if _, err = x.tx.Send(p, &x.relay); err != nil {
		return err
	}
	return x.keys.enforcer().Ran(x.tx.Context(), r.Plan)
}

// requireActorUnseen fails a cascade that cannot run as its table's owner, if the triggers in its plan could tell.
func (x *executor) requireActorUnseen(table *catalog.Relation, plan *analyze.Plan) wire.Query {
	var reached []string
	for _, rel := range slices.Concat(plan.Reads, plan.Writes) {
		reached = append(reached, rel.Qualified)
	}
	return wire.Text(`SELECT cleave.require_actor_unseen($1, $2, $3, $4)`, x.token, table.Qualified, literal.Array(reached), strconv.FormatBool(plan.Opaque))
}

// cascadeLike returns a statement that can do all that an action on the table can.
func cascadeLike(table *catalog.Relation, access foreignkey.Access) string {
	if access == foreignkey.Delete {
		return "DELETE FROM " + table.Qualified
	}
	var sets []string
	for _, key := range table.ForeignKeys {
		for _, c := range key.ChildColumns {
			sets = append(sets, c.Quoted+" = DEFAULT")
		}
	}
	return "UPDATE " + table.Qualified + " SET " + strings.Join(sets, ", ")
}
