package foreignkey

import (
	"context"
	"slices"
	"strconv"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// In PostgreSQL a new child locks its parent, so FOR UPDATE on the parent waits for the children under way and keeps new ones
// out. Here whoever locks a parent so takes its key's lock too, as a remover does.

// Held is some parents that a transaction has locked.
type Held struct {
	Key  *catalog.ForeignKey
	keys []byte // an array of tokens; nil for all parents
}

// StandInsTo returns the keys between stores that refer to a table or its partitions.
func StandInsTo(table *catalog.Relation) []*catalog.ForeignKey {
	keys := slices.DeleteFunc(slices.Clone(table.ReferencedBy), func(key *catalog.ForeignKey) bool { return !key.StandIn })
	for _, child := range table.Children {
		if child.Root == table.Root {
			keys = append(keys, StandInsTo(child)...)
		}
	}
	return keys
}

// FindHeld returns the parents at some places, an array of ctids or nil for any, that the transaction has locked or else
// is about to. It returns nil if there are none.
func (e *Enforcer) FindHeld(ctx context.Context, key *catalog.ForeignKey, places []byte, locked bool) (*Held, error) {
	if string(places) == "{}" {
		return nil, nil
	}
	q := e.call(key, "held", nil, strconv.FormatBool(!locked))
	q.Params[1] = places
	rows, err := e.exec(ctx, key.Parent, Read, q)
	switch {
	case err != nil || len(rows) == 0:
		return nil, err
	case rows[0][0] == nil:
		return &Held{Key: key}, nil
	}
	return &Held{key, []byte(literal.Array(firstColumn(rows)))}, nil
}

// Exclude waits for those who have written children of the parents, and keeps others from doing so.
func (e *Enforcer) Exclude(ctx context.Context, h *Held) error {
	q := e.call(h.Key, "exclude", nil)
	q.Params[1] = h.keys
	_, err := e.exec(ctx, h.Key.Child, Lock, q)
	return err
}

// TryExclude is Exclude, unless that would have to wait.
func (e *Enforcer) TryExclude(ctx context.Context, h *Held) (bool, error) {
	rows, err := e.exec(ctx, h.Key.Child, Lock, e.tryQuery(h))
	return err == nil && isTrue(rows[0][0]), err
}

// AreFree says whether the parents have no child under way. It asks outside the transaction, and keeps no lock.
func (e *Enforcer) AreFree(ctx context.Context, h *Held) (bool, error) {
	owner, err := e.tx.Owner(ctx, h.Key.Child)
	if err != nil {
		return false, err
	}
	rows, err := e.prober.query(ctx, e.tx.Client(), owner, e.tryQuery(h))
	return err == nil && isTrue(rows[0][0]), err
}

func (e *Enforcer) tryQuery(h *Held) wire.Query {
	q := wire.Text(`SELECT cleave.try_exclude($1, $2, $3)`, e.prober.token, strconv.Itoa(h.Key.StandInID), "")
	q.Params[2] = h.keys
	return q
}
