package foreignkey

import (
	"context"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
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
	_, err := e.exec(ctx, h.Key.Child, Lock, e.heldQuery(h, "exclude"))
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
	q := wire.Text(`SELECT cleave.try_exclude($1, $2, $3)`, e.prober.token(), strconv.Itoa(h.Key.StandInID), "")
	q.Params[2] = h.keys
	return q
}

// A remover holds its parents' rows while it waits for their new children, where PostgreSQL holds nothing. So it first asks
// whether it would wait, and can then give the rows back.

var (
	beforeTry = wire.Query{SQL: "SAVEPOINT cleave_try"}
	undoTry   = wire.Query{SQL: "ROLLBACK TO cleave_try"}
	endTry    = wire.Query{SQL: "RELEASE cleave_try"}
)

// BusyRemoved returns parents that the client's statement has removed and that have a child under way, or nil. It keeps no lock.
func (e *Enforcer) BusyRemoved(ctx context.Context) (*Held, error) {
	if len(e.changed) == 0 || e.functions.wrote {
		return nil, nil
	}
	rows, err := e.exec(ctx, e.changed[0], Lock, wire.Text(`SELECT * FROM cleave.removed_keys($1)`, e.prober.token()))
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		id, _ := strconv.Atoi(string(row[0]))
		held := &Held{e.key(id), row[1]}
		if held.Key == nil {
			return nil, errKeyChanged()
		}
		var tried wire.Result
		_, err := e.tx.Exec(ctx, held.Key.Child, Lock, beforeTry, e.tryQuery(held).To(&tried), undoTry, endTry)
		if err != nil || !isTrue(tried.Rows[0][0]) {
			return held, err
		}
	}
	return nil, nil
}

// AwaitChildren returns once the parents have had no child under way. It keeps no lock.
func (e *Enforcer) AwaitChildren(ctx context.Context, h *Held) error {
	_, err := e.exec(ctx, h.Key.Child, Lock, beforeTry, e.heldQuery(h, "exclude"), undoTry, endTry)
	return err
}

func (e *Enforcer) heldQuery(h *Held, function string) wire.Query {
	q := e.call(h.Key, function, nil)
	q.Params[1] = h.keys
	return q
}

// Skipped locks parents on behalf of their new children, as PostgreSQL would have, so that SKIP LOCKED passes them over.
type Skipped struct{ conns map[*store.Store]*pgx.Conn }

// Add locks those of the parents that have a child under way. They must not be locked by the transaction.
func (s *Skipped) Add(ctx context.Context, e *Enforcer, h *Held) error {
	if h.keys == nil {
		return nil
	}
	child, err := e.tx.Owner(ctx, h.Key.Child)
	if err != nil {
		return err
	}
	parent, err := e.tx.Owner(ctx, h.Key.Parent)
	if err != nil {
		return err
	}
	busy, err := e.prober.query(ctx, e.tx.Client(), child, e.heldQuery(h, "busy"))
	if err != nil || len(busy) == 0 {
		return err
	}
	if s.conns[parent] == nil {
		if err := s.open(ctx, parent); err != nil {
			return err
		}
	}
	_, err = s.conns[parent].Exec(ctx, callSQL(h.Key, "pin", 2), e.prober.token(), firstColumn(busy))
	return err
}

// open takes no pooled connection, since the statement may need the last. No deadlock detector knows who waits for this one.
func (s *Skipped) open(ctx context.Context, at *store.Store) error {
	conn, err := at.Last().Connect(ctx)
	if err != nil {
		return err
	}
	if s.conns == nil {
		s.conns = map[*store.Store]*pgx.Conn{}
	}
	s.conns[at] = conn
	_, err = conn.Exec(ctx, `SET lock_timeout = '50ms'; SET idle_in_transaction_session_timeout = '1s'; BEGIN`)
	return err
}

// Release gives the locks back.
func (s *Skipped) Release(ctx context.Context) {
	for _, conn := range s.conns {
		_, _ = conn.Exec(ctx, `ROLLBACK`) // closing does the same, but later
		_ = conn.Close(ctx)
	}
	s.conns = nil
}
