package exec

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// truncateAcross runs a TRUNCATE of tables in several stores. PostgreSQL truncates a table only together with those
// that refer to it, so a store also gets the empty placeholders of those.
func (x *Executor) truncateAcross(homes []*store.Store, r *state.Request) (tag string, err error) {
	for i, at := range homes {
		share := *r
		if share.Query, err = x.truncateShare(at, r); err != nil {
			return "", err
		}
		share.Portal.Describe = r.Portal.Describe && i == 0
		p := x.Tx.Participant(at)
		var parents []string
		for _, rel := range r.Writes {
			if x.Tx.View.Place(rel.Group).Store == at {
				p.NoteTable(rel)
				if slices.ContainsFunc(rel.ReferencedBy, func(key *catalog.ForeignKey) bool { return x.Tx.View.Place(key.Child.Group).Store != at }) {
					parents = append(parents, rel.Qualified)
				}
			}
		}
		if r.Opaque {
			p.NoteWrite(store.AllTables)
		}
		hushed, err := x.Tx.Exec(p, x.Broadcasting(), wire.Text(`SELECT cleave.hush_placeholders($1, $2)`, x.Token(), literal.Array(x.placeholdersIn(at, r.Writes))),
			wire.Text(`SELECT cleave.refuse_published_truncate($1)`, literal.Array(parents)))
		if err != nil {
			return "", err
		}
		if tag, err = x.RunInside(p, &share); sqlstate.Of(err) == sqlstate.StaleEpoch && x.keepsCopy(at, r) {
			e := unsupported.Truncate.Errorf("store %s cannot truncate these tables while it keeps a copy of one for a move", at.Name)
			e.Hint = "Use DELETE, or finish the move first."
			return "", e
		} else if err != nil {
			return "", err
		}
		x.Attempt.Heard = "ExecuteTruncateGuts" // "truncate cascades to ..."
		wake := wire.Text(`SELECT cleave.wake_triggers($1, $2)`, x.Token(), string(hushed[1].Rows[0][0]))
		// RESTART IDENTITY revives the sequences of placeholders.
		if _, err := x.Tx.Exec(p, append(slices.Clip(state.HideToken), wake, wire.Query{SQL: `SELECT cleave.reconcile()`}, wire.Query{SQL: `SET LOCAL cleave.ddl = ''`})...); err != nil {
			return "", err
		}
		if r.RanAt = p; r.SessionState && i < len(homes)-1 { // what its triggers have left; AfterStatement looks in the last store
			if err := x.FollowSessionState(r); err != nil {
				return "", err
			}
		}
	}
	return tag, nil
}

// placeholdersIn names those of some tables that a store does not own, and their partitions.
func (x *Executor) placeholdersIn(at *store.Store, tables []*catalog.Relation) (names []string) {
	for _, rel := range tables {
		if x.Tx.View.Place(rel.Group).Store != at {
			names = append(append(names, rel.Qualified), x.placeholdersIn(at, rel.Children)...)
		}
	}
	return names
}

// keepsCopy says whether a store follows the owner of a table that the statement writes.
func (x *Executor) keepsCopy(at *store.Store, r *state.Request) bool {
	return slices.ContainsFunc(r.Writes, func(rel *catalog.Relation) bool { return x.Tx.View.Place(rel.Group).Peer == at.Name })
}

// truncateShare returns the statement without the tables that a store neither owns nor needs.
func (x *Executor) truncateShare(at *store.Store, r *state.Request) (wire.Query, error) {
	tree, err := r.Tree()
	if err != nil || tree.GetTruncateStmt().GetBehavior() == pg.DropBehavior_DROP_CASCADE {
		return r.Query, err
	}
	resolve := func(n *pg.Node) *catalog.Relation {
		name := n.GetRangeVar()
		if rel := x.Tx.View.Catalog.Lookup(r.Path, name.Schemaname, name.Relname); rel != nil {
			return rel.Root
		}
		return &catalog.Relation{}
	}
	stmt := tree.GetTruncateStmt()
	var needed []*catalog.Relation
	for _, n := range stmt.Relations {
		if rel := resolve(n); x.Tx.View.Place(rel.Group).Store == at {
			needed = append(needed, rel)
		}
	}
	for i := 0; i < len(needed); i++ {
		for _, key := range needed[i].ReferencedBy {
			if !slices.Contains(needed, key.Child.Root) {
				needed = append(needed, key.Child.Root)
			}
		}
	}
	stmt.Relations = slices.DeleteFunc(stmt.Relations, func(n *pg.Node) bool {
		rel := resolve(n)
		return x.Tx.View.Place(rel.Group).Store != at && !slices.Contains(needed, rel)
	})
	if len(stmt.Relations) == 0 {
		return wire.Query{}, unsupported.FiredElsewhere.Errorf("a trigger on TRUNCATE cannot use a table of store %s", at.Name)
	}
	sql, err := analyze.Print(tree)
	return wire.Query{SQL: sql, Once: true}, err
}
