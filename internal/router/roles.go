package router

import (
	"context"
	"maps"
	"strconv"
	"sync"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store/pool"
)

// PostgreSQL ties a session to its roles by OID, but a connection takes a role by name, and names can change hands. So a
// session keeps its roles' OIDs in the first store, and looks their names up again after each schema change. The OIDs are
// among its settings, which tells a connection that has another role of the same name from one that needs no change.

const rolesTimeout = 2 * time.Second

const roleID = "cleave.id_of_"

// roleList is the first store's roles.
type roleList struct {
	mu     sync.Mutex
	schema uint64 // the stamp that it is true of
	ids    map[string]uint32
	names  map[uint32]string
}

// knownRoles returns the roles as of the session's schema, or afresh if one of wanted is not among those. It returns
// nothing while the first store is down, when no role can change either.
func (k *settingsKeeper) knownRoles(wanted ...string) (ids map[string]uint32, names map[uint32]string) {
	l, schema := &k.roles, k.tx.SchemaStamp()
	l.mu.Lock()
	defer l.mu.Unlock()
	current := l.ids != nil && l.schema >= schema
	for _, name := range wanted {
		current = current && l.ids[name] != 0
	}
	if current {
		return l.ids, l.names
	}
	g := k.stores.First().Last()
	if !g.Valid() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(k.life, rolesTimeout)
	defer cancel()
	if g.Pool.QueryRow(ctx, `SELECT json_object_agg(rolname, oid::int8), json_object_agg(oid, rolname) FROM pg_roles`).Scan(&ids, &names) != nil {
		return nil, nil
	}
	l.schema, l.ids, l.names = schema, ids, names
	return ids, names
}

// identifyRoles puts the OIDs of the roles that values name among them.
func (k *settingsKeeper) identifyRoles(values map[string]string) {
	for _, setting := range roleSettings {
		delete(values, roleID+setting)
		if name, ok := values[setting]; ok && name != "none" {
			ids, _ := k.knownRoles(name)
			values[roleID+setting] = strconv.FormatUint(uint64(ids[name]), 10)
		}
	}
}

// followRoles comes before a transaction. It ends a session whose role is gone, which could do nothing more.
func (k *settingsKeeper) followRoles() error {
	if k.rolesAsOf == k.tx.SchemaStamp() {
		return nil
	}
	schema := k.tx.SchemaStamp()
	_, names := k.knownRoles()
	if names == nil {
		return nil
	}
	user, values := k.login.User, k.settings.Values()
	follow := func(id uint32, name string) string {
		if id == 0 {
			return name
		}
		if names[id] == "" {
			k.doomed = sqlstate.Errorf(sqlstate.InvalidAuthorization, "terminating connection because role %q has been dropped", name)
		}
		return names[id]
	}
	renamed := follow(k.login.ID, user)
	for _, setting := range roleSettings {
		if id, err := strconv.ParseUint(values[roleID+setting], 10, 32); err == nil {
			name := follow(uint32(id), values[setting])
			if k.startup[setting] == values[setting] {
				k.startup[setting] = name
				delete(values, pool.StartsWith+setting)
			}
			values[setting] = name
		}
	}
	if k.doomed != nil {
		return k.doomed
	}
	if k.rolesAsOf = schema; renamed == user && maps.Equal(values, k.settings.Values()) {
		return nil
	}
	k.login.User = renamed
	if err := k.adoptSettings(values); err != nil {
		k.doomed = err // or it would go on under the old names
	}
	return k.doomed
}

// roleSettings are those that name a role. Each has its OID under roleID and its name.
var roleSettings = []string{"session_authorization", "role"}
