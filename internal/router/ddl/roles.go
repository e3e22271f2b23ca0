package ddl

import (
	"encoding/json"

	"cleave/internal/base/contain"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// noteRoleWrites follows DDL, whose changes to roles have reached every store.
func (d *Runner) noteRoleWrites(stores []*store.Store) error {
	var asking contain.Group
	ids := make([]map[string]string, len(stores))
	for i, at := range stores {
		var writes, roles wire.Result
		p, queries := d.Tx.Participant(at), []wire.Query{wire.Text(`SELECT cleave.role_writes()`).To(&writes)}
		if at.Index == 0 {
			queries = append(queries, d.NoteRoles())
		} else {
			queries = append(queries, wire.Text(`SELECT cleave.protect_own_role($1)`, d.Token()))
		}
		if len(stores) > 1 {
			queries = append(queries, wire.Text(`SELECT cleave.role_ids($1)`, d.Token()).To(&roles))
		}
		asking.Go(func() error {
			if _, err := d.Tx.Exec(p, queries...); err != nil || len(stores) == 1 {
				return err
			}
			*d.roleWrites.Of(p) = string(writes.Rows[0][0])
			return json.Unmarshal(roles.Rows[0][0], &ids[i])
		})
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	return requireSameRoles(stores, ids)
}

// requireSameRoles refuses DDL while a name has passed to another role in the first store, and not yet in a later one.
// A grant would go to the wrong role there, for good.
func requireSameRoles(stores []*store.Store, ids []map[string]string) error {
	for i, later := range ids {
		for name, id := range later {
			if first, exists := ids[0][name]; exists && first != id {
				e := sqlstate.Errorf(sqlstate.Retry, "store %s has not yet followed a direct change to the roles", stores[i].Name)
				e.Hint = "Nothing was applied. A coordinator passes it on within seconds; run the statement again then."
				return e
			}
		}
	}
	return nil
}
