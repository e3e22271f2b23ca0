package settings

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store/pool"
)

// PostgreSQL ties a session to its roles by OID, but a connection takes a role by name, and names can change hands. So a
// session keeps its roles' OIDs in the first store, and looks their names up again after each schema change. The OIDs are
// among its settings, which tells a connection that has another role of the same name from one that needs no change.

// RolesTimeout bounds a query about roles in the first store.
const RolesTimeout = 2 * time.Second

// roleList is the first store's roles.
type roleList struct {
	mu     sync.Mutex
	schema uint64 // the rolesStamp that it is true of
	ids    map[string]uint32
	names  map[uint32]string
}

// rolesStamp grows whenever a name may have changed hands.
func (k *Keeper) rolesStamp() uint64 { return k.Tx.SchemaStamp() + k.Pools.Renames.Load() }

// KnownRoles returns the roles as of the session's schema, or afresh if one of wanted is not among those. It returns
// nothing while the first store is down, when no role can change either.
func (k *Keeper) KnownRoles(wanted ...string) (ids map[string]uint32, names map[uint32]string) {
	l, schema := &k.roles, k.rolesStamp()
	l.mu.Lock()
	defer l.mu.Unlock()
	current := l.ids != nil && l.schema >= schema
	for _, name := range wanted {
		current = current && l.ids[name] != 0
	}
	if current {
		return l.ids, l.names
	}
	g := k.Stores.First().Last()
	if !g.Valid() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(k.Life, RolesTimeout)
	defer cancel()
	if g.Pool.QueryRow(ctx, `SELECT json_object_agg(rolname, oid::int8), json_object_agg(oid, rolname) FROM pg_roles`).Scan(&ids, &names) != nil {
		return nil, nil
	}
	l.schema, l.ids, l.names = schema, ids, names
	return ids, names
}

// identifyRoles puts the OIDs of the roles that values name among them.
func (k *Keeper) identifyRoles(values map[string]string) {
	for _, setting := range RoleSettings {
		delete(values, pool.RoleID+setting)
		if name, ok := values[setting]; ok && name != "none" {
			ids, _ := k.KnownRoles(name)
			values[pool.RoleID+setting] = strconv.FormatUint(uint64(ids[name]), 10)
		}
	}
}

// renewRoleNames follows a commit that may have passed names to other roles, before or after the session took its own.
func (k *Keeper) renewRoleNames(p *txn.Participant, values map[string]string) {
	named := func(setting string) bool { return values[setting] != "" && values[setting] != "none" }
	if !slices.ContainsFunc(RoleSettings, named) {
		return
	}
	results, err := p.Conn().Exec(context.Background(), wire.Query{SQL: `SELECT SESSION_USER, CURRENT_USER`})
	if err != nil {
		k.Doomed = state.ErrSessionLost(p.Store)
		return
	}
	k.Pools.Renames.Add(1)
	for i, setting := range RoleSettings {
		if named(setting) {
			values[setting] = string(results[0].Rows[0][i])
		}
	}
}

// FollowRoles comes before a transaction. It ends a session whose role is gone, which could do nothing more.
func (k *Keeper) FollowRoles() error {
	schema := k.rolesStamp()
	if k.rolesAsOf == schema {
		return nil
	}
	_, names := k.KnownRoles()
	if names == nil {
		return nil
	}
	user, values := k.Login.User, k.Settings.Values()
	follow := func(id uint32, name string) string {
		if id == 0 {
			return name
		}
		if names[id] == "" {
			k.Doomed = sqlstate.Errorf(sqlstate.InvalidAuthorization, "terminating connection because role %q has been dropped", name)
		}
		return names[id]
	}
	renamed := follow(k.Login.ID, user)
	for _, setting := range RoleSettings {
		if id, err := strconv.ParseUint(values[pool.RoleID+setting], 10, 32); err == nil {
			name := follow(uint32(id), values[setting])
			if k.Startup[setting] == values[setting] {
				k.Startup[setting] = name
				delete(values, pool.StartsWith+setting)
			}
			values[setting] = name
		}
	}
	if k.Doomed != nil {
		return k.Doomed
	}
	if k.rolesAsOf = schema; renamed == user && maps.Equal(values, k.Settings.Values()) {
		return nil
	}
	k.Login.User = renamed
	if err := k.AdoptSettings(values); err != nil {
		k.Doomed = err // or it would go on under the old names
	}
	return k.Doomed
}

// RoleSettings are those that name a role. Each has its OID under pool.RoleID and its name.
var RoleSettings = []string{"session_authorization", "role"}
