package settings

import (
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store/pool"
)

// namesTablespaces says whether a SET is one that only the first store can judge, since another may lack a tablespace.
func namesTablespaces(r *state.Request) bool {
	if r.Name != "default_tablespace" && r.Name != "temp_tablespaces" {
		return false
	}
	tree, _ := r.Tree() // it has been parsed before
	args := tree.GetVariableSetStmt().GetArgs()
	return len(args) > 1 || len(args) == 1 && args[0].GetAConst().GetSval().GetSval() != ""
}

// forAnyStore returns a SET that has run as the other participants must follow it.
func (k *Keeper) forAnyStore(p *txn.Participant, r *state.Request, set wire.Query) (wire.Query, error) {
	if len(k.Stores.All()) == 1 || !namesTablespaces(r) {
		return set, nil
	}
	shown, err := k.Tx.Exec(p, wire.Query{SQL: "SHOW " + r.Name})
	if err != nil {
		return set, err
	}
	return pool.Assignments(map[string]string{r.Name: string(shown[0].Rows[0][0])}, r.Local)[0], nil
}
