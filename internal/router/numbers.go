package router

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/cross/oidmap"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
)

// translateOIDs makes a statement that runs outside the first store speak of that store's numbers, or refuses it.
func (s *session) translateOIDs(r *request) error {
	l := &r.State
	translates := (l.OIDs || l.TableOID || l.ReadsCatalog) && len(r.Reads)+len(r.Writes)+len(r.Locks) > 0
	if !translates && l.Unlike(false) == "" || !runsQuery(r) || r.Kind == analyze.DDL {
		return nil
	}
	if l.FirstOnly != "" || l.TableOID || l.OIDs && !l.ReadsCatalog {
		for _, rel := range r.Reads { // what follows is true only until a flip, which must therefore wait
			if _, err := s.owner(rel, true); err != nil {
				return err
			}
		}
	}
	if err := s.keepToFirstStore(r); err != nil || !translates {
		return err
	}
	home, err := s.mainHome(r)
	if err != nil || home.Index == 0 {
		return err
	}
	m, err := s.oids.Get(s.ctx, home, s.schemaStamp())
	if err != nil {
		return err
	}
	if l.ReadsCatalog {
		return refuseCatalogOIDs(r)
	}
	return s.rewriteTree(r, func(tree *pg.Node) (bool, error) {
		if err := m.Parameters(tree, &r.query); err != nil {
			return false, err
		}
		return m.Rewrite(tree)
	})
}

// refuseCatalogOIDs is for a statement that joins its store's own catalog, which is right for all but the numbers.
func refuseCatalogOIDs(r *request) error {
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
func (s *session) keepToFirstStore(r *request) error {
	if r.State.Unlike(false) == "" {
		return nil
	}
	homes, err := s.route(r.Plan, nil)
	if err != nil {
		return err
	}
	for _, p := range s.tx.parts {
		if r.State.AsksIfWrote && p.writer {
			homes = append(homes, p.store)
		}
	}
	for _, at := range homes {
		if what := r.State.Unlike(at.Database() == s.stores.First().Database()); what != "" && at.Index != 0 {
			e := sqlstate.Errorf(sqlstate.Unsupported, "%s would be that of store %s, and clients know only the first store's", what, at.Name)
			e.Hint = "Get it in a statement of its own and pass it as a value. For an object, use its name."
			return e
		}
	}
	return nil
}
