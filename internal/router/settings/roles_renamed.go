package settings

import (
	"context"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// Nothing tells a router of a direct change to roles, and the later stores follow one only within seconds. So whoever takes a role by
// name asks the first store which that is. From then on the session has its OID, and cleave.require_role holds each connection to that.

type roleIn struct {
	store *store.Store
	name  string
}

// roleVersion tells a role that has kept its name from one that has lost it and got it back.
type roleVersion struct{ id, xmin uint32 }

// NoteRole takes what the first store has just said of a name.
func (k *Keeper) NoteRole(name string, id uint32) {
	k.roles.mu.Lock()
	defer k.roles.mu.Unlock()
	if known := k.roles.ids[name]; known != id && known != 0 {
		k.Pools.Renames.Add(1)
	}
}

// lookUpRole returns nothing if the first store has no such role, or does not answer.
func (k *Keeper) lookUpRole(name string) (v roleVersion) {
	if g := k.Stores.First().Up(); g != nil {
		ctx, cancel := context.WithTimeout(k.Tx.Context(), RolesTimeout)
		defer cancel()
		if g.Pool.QueryRow(ctx, `SELECT oid, xmin FROM pg_authid WHERE rolname = $1`, name).Scan(&v.id, &v.xmin) == nil {
			k.NoteRole(name, v.id)
		}
	}
	return v
}

// confirmRole follows a statement that has taken a role. It fails if that name still means another in some store.
// A store that has followed one version of the role is not asked again.
func (k *Keeper) confirmRole(name string) error {
	v := k.lookUpRole(name)
	for _, at := range k.Tx.View.Seeded {
		g := at.Up()
		if seen, _ := k.followed.Load(roleIn{at, name}); v.id == 0 || at.Index == 0 || g == nil || seen == v {
			continue
		}
		ctx, cancel := context.WithTimeout(k.Tx.Context(), RolesTimeout)
		_, err := g.Pool.Exec(ctx, `SELECT cleave.require_role($1, $2)`, name, v.id)
		if cancel(); err == nil {
			k.followed.Store(roleIn{at, name}, v)
		} else if sqlstate.Of(err) == sqlstate.Retry {
			return err
		}
	}
	return nil
}
