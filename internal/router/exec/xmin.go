package exec

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/router/versions"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// shown is what a transaction's client has been told, of two things that would match on one PostgreSQL.
type shown struct {
	id   bool
	xmin []*catalog.Relation // of these tables, outside the first store
}

// GuardXmin refuses a statement that could show how a table's xmin differs from one PostgreSQL's.
func (x *Executor) GuardXmin(r *state.Request) error {
	if !state.RunsQuery(r) || r.Kind == analyze.DDL && r.State.Xmin == nil {
		return nil
	}
	if x.shown.id = x.shown.id || r.State.ShowsID; r.State.ShowsID {
		if i := slices.IndexFunc(x.shown.xmin, x.hasWritten); i >= 0 {
			return unlikeID(x.shown.xmin[i])
		}
	}
	if err := x.claimStoredIDs(r); err != nil {
		return err
	}
	tables, hidden := slices.Clone(r.State.Xmin), r.State.HidesXmin
	if texts := passingXmin(r); texts != nil {
		tables, hidden = slices.Concat(tables, r.Reads, r.Writes, analyze.TablesNamedIn(x.Tx.View.Catalog, texts...)), true
	}
	var elsewhere []*store.Store
	for _, table := range slices.DeleteFunc(tables, x.Versions.Exempts) {
		at, err := x.locateXmin(r, table)
		if err == nil && (r.State.RowVersion || hidden) {
			err = x.claimSeen(at, table, false)
		}
		if err == nil && at.Index != 0 {
			err = x.claim(at, table, versions.Read, unlikeID)
			elsewhere, x.shown.xmin = append(elsewhere, at), append(x.shown.xmin, table)
		}
		if err != nil {
			return err
		}
		if at.Index != 0 && x.shown.id && hidden {
			return unlikeID(table)
		}
	}
	if elsewhere == nil || !x.shown.id {
		return nil
	}
	if err := x.shareID(r, elsewhere); err != nil {
		return err
	}
	return x.RewriteTree(r, func(tree *pg.Node) (bool, error) { return analyze.WrapXmin(tree, "cleave", "other_xmin"), nil })
}

// locateXmin returns the store of a table whose xmin a statement reads, if that may claim it.
func (x *Executor) locateXmin(r *state.Request, table *catalog.Relation) (*store.Store, error) {
	at, err := x.Tx.Locate(table, false)
	switch {
	case err != nil:
		return nil, err
	case at.Index != 0 && analyze.HoldsIDs(table):
		return nil, unlikeID(table)
	case r.State.HidesXmin && r.Kind != analyze.Do && r.Kind != analyze.DDL: // a stored view or function may lend its owner's rights
		return at, nil
	}
	return at, x.Versions.RequireRight(x.Tx.Context(), at, table, x.Login.User, !r.Opaque && !r.State.HidesXmin)
}

// passingXmin returns a statement's text and values, if they could give dynamic SQL the column's name. A write's values are data.
func passingXmin(r *state.Request) []string {
	if !r.Opaque || analyze.Insert <= r.Kind && r.Kind <= analyze.Merge {
		return nil
	}
	texts := []string{r.Query.SQL}
	for _, value := range r.Query.Params {
		texts = append(texts, string(value))
	}
	if !slices.ContainsFunc(texts, analyze.QuotesXmin) {
		return nil
	}
	return texts
}

// claimStoredIDs is for a read of the ids that other tables' triggers have stored.
func (x *Executor) claimStoredIDs(r *state.Request) error {
	for _, table := range r.State.IDsOf {
		at, err := x.Tx.Locate(table, false)
		if err == nil && at.Index != 0 {
			err = x.claim(at, table, versions.Identified, unlikeID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// claimIdentified comes before a commit, since the client may keep its id and meet the rows later.
func (x *Executor) claimIdentified() error {
	for _, p := range x.Tx.Participants() {
		if !x.shown.id || p.Store.Index == 0 {
			continue
		}
		for _, table := range p.Written() {
			if err := x.claim(p.Store, table, versions.Identified, unlikeID); err != nil {
				return err
			}
		}
	}
	return nil
}

// MayNest says whether a statement may run under a savepoint of the router's, which gives its rows another xmin than its transaction's id.
func (x *Executor) MayNest(plan *analyze.Plan) bool {
	return onlyDeletes(plan) || !slices.ContainsFunc(plan.Writes, func(table *catalog.Relation) bool {
		at := x.Tx.View.Place(table.Group).Store
		if at == nil {
			return true
		}
		granted, _ := x.Versions.Claim(x.Tx.Context(), at, table, versions.Nested)
		return !granted
	})
}

// onlyDeletes says whether a statement leaves no row of its own.
func onlyDeletes(plan *analyze.Plan) bool {
	updates := func(c analyze.Change) bool { return !c.Deleted }
	return plan.Kind == analyze.Delete && !slices.ContainsFunc(slices.Concat(plan.Changes, plan.Actions), updates) &&
		!slices.ContainsFunc(plan.Writes, func(table *catalog.Relation) bool { return !changes(plan, table) })
}

func changes(plan *analyze.Plan, table *catalog.Relation) bool {
	return slices.ContainsFunc(slices.Concat(plan.Changes, plan.Actions), func(c analyze.Change) bool { return c.Table.Root == table.Root })
}

func (x *Executor) hasWritten(table *catalog.Relation) bool {
	return slices.ContainsFunc(x.Tx.Participants(), func(p *txn.Participant) bool {
		return slices.ContainsFunc(p.Written(), func(written *catalog.Relation) bool { return written.Root.OID == table.Root.OID })
	})
}

func (x *Executor) claim(at *store.Store, table *catalog.Relation, use versions.Use, refusal func(*catalog.Relation) error) error {
	switch granted, err := x.Versions.Claim(x.Tx.Context(), at, table, use); {
	case err != nil:
		return sqlstate.Errorf(sqlstate.Retry, "could not ask store %s about the xmin of %s: %v", at.Name, table, err)
	case !granted:
		return refusal(table)
	}
	return nil
}

// claimSeen is for a statement that may compare the xmin of rows.
func (x *Executor) claimSeen(at *store.Store, table *catalog.Relation, once bool) error {
	if err := x.claim(at, table, versions.Compared.Once(once), sharedXmin); err != nil {
		return err
	}
	return x.claim(at, table, versions.Seen.Once(once), sharedXmin)
}

const declareVersions = "If xmin is only a row's version, list the table under row_versions in the cluster file, and restart the routers."

func sharedXmin(table *catalog.Relation) error {
	e := unsupported.Xmin.Errorf("rows of %s may not have their own transactions' xmin, since they were committed in a batch or written under a savepoint of cleave's", table)
	e.Hint = declareVersions
	return e
}

func unlikeID(table *catalog.Relation) error {
	e := unsupported.Xmin.Errorf("clients cannot have both the xmin of %s and the ids of its writers, which are the first store's and would not match", table)
	e.Hint = "Keep the id in a column, and compare with that. " + declareVersions
	return e
}
