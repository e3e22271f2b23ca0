package batch

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A batch checks its rows' foreign keys by where the parents are now, whether or not the key has a stand-in. A parent in
// the same store is locked, as PostgreSQL would. For one elsewhere, the batch follows package foreignkey's rule: it takes
// the key's lock in the child's store, and then looks.
//
// A parent that its own transaction inserts, updates or has locked needs no look. It still needs the key's lock, unless the
// child is in the decider: otherwise it could be committed and deleted while the child is prepared, and invisible.

// keyCheck is one foreign key of a batch's rows.
type keyCheck struct {
	shape.Reference
	owner    *store.Store // of the parent
	open     bool
	borrows  bool                // a member's role may not lock it
	key      *catalog.ForeignKey // if that is another store
	locks    foreignkey.Keys
	sought   foreignkey.Keys // the parents to look for
	values   [][]string      // of those
	children map[string][]*member
}

var errUnsettled = sqlstate.Errorf(sqlstate.StaleEpoch, "this process does not yet know the tables, or where they are")

func (sh *share) addParent(m *member, spec *shape.Spec, parent Parent) error {
	ref := spec.References[parent.Reference]
	at := slices.IndexFunc(sh.keys, func(k *keyCheck) bool { return k.OID == ref.OID })
	if at < 0 {
		k := &keyCheck{Reference: ref, children: map[string][]*member{}}
		if k.owner, k.open = sh.picture.Owner(ref.Group); k.owner != sh.at {
			keys := sh.picture.Catalog.ForeignKeys
			i := slices.IndexFunc(keys, func(key *catalog.ForeignKey) bool { return key.OID == ref.OID && key.StandIn })
			if k.owner == nil || i < 0 {
				return errUnsettled
			}
			k.key = keys[i]
		}
		at, sh.keys = len(sh.keys), append(sh.keys, k)
	}
	k := sh.keys[at]
	if parent.Secured && (k.key == nil || sh.at == sh.decider.at) {
		return nil
	}
	k.borrows = k.borrows || parent.Borrows && !parent.Secured
	token := foreignkey.Token(parent.Values)
	k.locks.Add(token)
	if k.children[token] = append(k.children[token], m); !parent.Secured && k.sought.Add(token) {
		k.values = append(k.values, parent.Values)
	}
	return nil
}

// secure adds the statement that locks the parents, or the keys.
func (k *keyCheck) secure(sh *share) {
	if k.key != nil && len(k.locks.Tokens()) > 0 {
		sh.add(sh.prober.Share(k.key, &k.locks), func(r wire.Result) {
			for _, fields := range r.Rows { // a remover of the parent has the lock
				for _, m := range k.children[string(fields[0])] {
					m.delay()
				}
			}
		})
	}
	if k.key != nil || len(k.sought.Tokens()) == 0 {
		return
	}
	q := wire.Query{ParamFormats: binaryFormat}
	var arrays, names, equal []string
	for i, column := range k.ParentColumns {
		values := array{ItemType: pgtype.TextOID}
		for _, key := range k.values {
			values.Add(append([]byte{}, key[i]...))
		}
		q.Params, arrays, names = append(q.Params, values.Bytes()), append(arrays, fmt.Sprintf("$%d::text[]", i+1)), append(names, fmt.Sprintf("k%d", i))
		equal = append(equal, fmt.Sprintf("p.%s = k.k%d::%s", column, i, k.Types[i]))
	}
	q.SQL = fmt.Sprintf(`SELECT n, EXISTS (SELECT FROM %[1]s p WHERE %[2]s OFFSET 0) FROM unnest(%[3]s) WITH ORDINALITY k (%[4]s, n)
		WHERE NOT EXISTS (SELECT FROM %[1]s p WHERE %[2]s FOR KEY SHARE SKIP LOCKED)`,
		k.Parent, strings.Join(equal, " AND "), strings.Join(arrays, ", "), strings.Join(names, ", "))
	if k.borrows {
		q.SQL = `SELECT * FROM cleave.lock_parents($2, $3::text, $4, $5::text, $1)`
		q.Params = append(q.Params, []byte(sh.Token()), []byte(k.Parent), []byte(k.ParentColumns[0]), []byte(k.Types[0]))
	}
	sh.add(q, func(r wire.Result) {
		for _, fields := range r.Rows {
			n, _ := strconv.Atoi(string(fields[0]))
			for _, m := range k.children[k.sought.Tokens()[n-1]] {
				if string(fields[1]) == "t" {
					m.delay()
				} else {
					m.refuse(k.gone())
				}
			}
		}
	})
}

func (k *keyCheck) gone() string {
	return fmt.Sprintf("A row of %s that it refers to has gone.", k.Parent)
}

// look refuses the members whose parents are not in the other store.
func (k *keyCheck) look(ctx context.Context, r *run) error {
	client := foreignkey.Client{Login: r.origin.login, Settings: r.origin.settings}
	missing, err := r.prober.Missing(ctx, client, k.owner, k.key, k.sought.Tokens(), func() error { return r.Barrier.Wait(ctx, k.owner, []string{k.Parent}) })
	if err == nil {
		err = k.confirmOwner(ctx, r)
	}
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, token := range missing {
		for _, m := range k.children[token] {
			if m.fate == pending {
				m.refuse(k.gone())
				err = errSpoilt
			}
		}
	}
	return err
}

// confirmOwner makes sure that the parent had not been handed to another store by the time of the look. It does not wait
// for a flip, which may be waiting for the batch's members.
func (k *keyCheck) confirmOwner(ctx context.Context, r *run) error {
	if at, open := r.Picture().Owner(k.Group); at == k.owner && open && k.open && k.owner.Last().Valid() {
		return nil
	}
	g, err := k.owner.Refresh(ctx)
	if err != nil {
		return err
	}
	if a, _ := g.State.Group(k.Group); a.State == store.Handed || a.State == store.Follower {
		return errUnsettled
	}
	return nil
}
