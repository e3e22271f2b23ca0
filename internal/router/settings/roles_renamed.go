package settings

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// Nothing tells a router of a direct change to roles, and the later stores follow one only within seconds. So whoever takes a role by
// name asks the first store which that is. From then on the session has its OID, and cleave.require_role holds each connection to that.

const askAgainAfter = 20 * time.Millisecond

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

// errDown ends a question to a store that has no primary.
var errDown = errors.New("the store is down")

// ask waits out a slow store or a failover, since a role must not pass for want of an answer. It does not wait out an outage.
func (k *Keeper) ask(at *store.Store, sql string, args []any, into ...any) error {
	ctx, cancel := context.WithCancel(k.Tx.Context())
	defer cancel()
	down := at.Down()
	go func() {
		select {
		case <-down:
			cancel()
		case <-ctx.Done():
		}
	}()
	for at.AwaitUnlessDown(ctx) == nil {
		err := at.Last().Pool.QueryRow(ctx, sql, args...).Scan(into...)
		if answer, ok := errors.AsType[*pgconn.PgError](err); err == nil || ok && answer.Severity == "ERROR" && answer.Code != sqlstate.Canceled {
			return err
		}
		sleep.For(ctx, askAgainAfter)
	}
	return cmp.Or(context.Cause(k.Tx.Context()), errDown)
}

// lookUpRole returns nothing if the first store has no such role, or is down, when no role can change.
func (k *Keeper) lookUpRole(name string) (v roleVersion, _ error) {
	err := k.ask(k.Stores.First(), `SELECT coalesce(oid, 0), coalesce(a.xmin, '0') FROM (SELECT) one LEFT JOIN pg_authid a ON rolname = $1`, []any{name}, &v.id, &v.xmin)
	if v.id != 0 {
		k.NoteRole(name, v.id)
	}
	if errors.Is(err, errDown) || sqlstate.Of(err) == sqlstate.InsufficientPrivilege { // no store is split off then
		err = nil
	}
	return v, err
}

// confirmRole follows a statement that has taken a role. It fails if that name still means another in some store.
// A store that has followed one version of the role is not asked again.
func (k *Keeper) confirmRole(name string) error {
	v, err := k.lookUpRole(name)
	if err != nil || v.id == 0 {
		return err
	}
	for _, at := range k.Tx.View.Seeded {
		if seen, _ := k.followed.Load(roleIn{at, name}); at.Index == 0 || seen == v {
			continue
		}
		if err := k.ask(at, `SELECT cleave.require_role($1, $2, $3)`, []any{k.Token(), name, v.id}, nil); err == nil {
			k.followed.Store(roleIn{at, name}, v)
		} else if !errors.Is(err, errDown) {
			return err
		}
	}
	return nil
}
