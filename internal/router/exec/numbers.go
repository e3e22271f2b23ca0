package exec

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/cross/oidmap"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// TranslateOIDs makes a statement that runs outside the first store speak of that store's numbers, or refuses it.
func (x *Executor) TranslateOIDs(r *state.Request) error {
	l := &r.State
	translates := (l.OIDs || l.TableOID || l.ReadsCatalog) && len(r.Reads)+len(r.Writes)+len(r.Locks) > 0
	if !translates && l.FirstOnly == "" && !l.NamesDatabase && !l.KeysByPID && !l.RowPlace || !state.RunsQuery(r) || r.Kind == analyze.DDL {
		return nil
	}
	if l.FirstOnly != "" || l.KeysByPID || l.TableOID || l.RowPlace && !r.Alone || l.OIDs && !l.ReadsCatalog {
		for _, rel := range r.Reads { // what follows is true only until a flip, which must therefore wait
			if _, err := x.Tx.Locate(rel, true); err != nil {
				return err
			}
		}
	}
	homes, err := x.Route(r.Plan, nil)
	if err == nil {
		err = x.keepToFirstStore(r, homes)
	}
	if err == nil && l.UsesOwnID() {
		err = x.shareID(r, homes)
	}
	if err != nil || !translates || len(homes) > 1 && runsInFirst(r.Plan) && !l.TableOID {
		return err
	}
	home, err := x.MainHome(r)
	if err != nil || home.Index == 0 {
		return err
	}
	m, err := x.OIDs.Get(x.Tx.Context(), home, x.Tx.SchemaStamp())
	if err != nil {
		return err
	}
	if l.ReadsCatalog {
		return refuseCatalogOIDs(r)
	}
	return x.RewriteTree(r, func(tree *pg.Node) (bool, error) {
		if err := m.Parameters(tree, &r.Query); err != nil {
			return false, err
		}
		return m.Rewrite(tree)
	})
}

// refuseCatalogOIDs is for a statement that joins its store's own catalog, which is right for all but the numbers.
func refuseCatalogOIDs(r *state.Request) error {
	if r.State.GivesOID {
		return oidmap.Refusal("an OID that is given to a function")
	}
	tree, err := r.Tree()
	if err != nil {
		return err
	}
	results := analyze.Results(tree)
	if r.MayWrite {
		results = analyze.Find[*pg.Node](tree)
	}
	for _, target := range results {
		value := target.GetResTarget().GetVal()
		for value.GetTypeCast() != nil && analyze.LocalOperands(value.GetTypeCast()) == nil {
			value = value.GetTypeCast().Arg
		}
		if analyze.IsCatalogOID(value) || analyze.ColumnName(value) == "tableoid" {
			return oidmap.Refusal("column " + analyze.ColumnName(value))
		}
	}
	return nil
}

// keepToFirstStore refuses a statement that uses what only the first store has, beside another store's tables.
func (x *Executor) keepToFirstStore(r *state.Request, homes []*store.Store) error {
	for _, p := range x.Tx.Participants() {
		if r.State.AsksIfWrote && (p.Writer || p.Locker) { // a row's lock takes an id too
			homes = append(homes, p.Store)
		}
	}
	for _, at := range homes {
		if what := r.State.Unlike(at.Database() == x.Stores.First().Database()); what != "" && at.Index != 0 {
			e := unsupported.StoreNumber.Errorf("%s would be that of store %s, and clients know only the first store's", what, at.Name)
			e.Hint = "Get it in a statement of its own and pass it as a value. For an object, use its name."
			return e
		}
	}
	return nil
}

// shareID gives a statement's stores the id that its transaction has in the first, which thereby takes part in the commit.
func (x *Executor) shareID(r *state.Request, homes []*store.Store) error {
	if len(homes) == 1 && homes[0].Index == 0 {
		return nil
	}
	if r.Commits || slices.ContainsFunc(r.Writes, func(table *catalog.Relation) bool { return table.HasRules }) {
		return unsupported.StoreNumber.Errorf("a rule, or a procedure that commits, cannot be given the transaction's id outside the first store")
	}
	const tell = `SELECT cleave.set_transaction_id($1, $2)`
	r.Alone = false
	if !slices.ContainsFunc(x.Tx.Log, func(l state.Logged) bool { return l.Query.SQL == tell }) {
		first := x.Tx.Participant(x.Stores.First())
		if err := x.Tx.BeforeSnapshot(first); err != nil {
			return err
		}
		id, err := x.Tx.Exec(first, wire.Query{SQL: `SELECT pg_catalog.pg_current_xact_id()`})
		if err != nil {
			return err
		}
		first.Writer = true
		x.Tx.Record(state.Logged{Query: wire.Text(tell, x.Token(), string(id[0].Rows[0][0]))}, first)
	}
	return x.RewriteTree(r, func(tree *pg.Node) (changed bool, _ error) {
		for _, call := range analyze.Find[*pg.FuncCall](tree) {
			if schema, name := analyze.SplitName(call.Funcname); analyze.IsOwnID(name) && (schema == "" || schema == "pg_catalog") {
				call.Funcname, changed = []*pg.Node{pg.MakeStrNode("cleave"), pg.MakeStrNode(name)}, true
			}
		}
		return changed, nil
	})
}
