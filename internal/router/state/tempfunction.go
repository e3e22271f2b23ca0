package state

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// TempFunction is the last that the session has created by its name. It may since have been dropped or rolled back.
type TempFunction struct {
	*catalog.Function
	Store *store.Store
}

// TempFunctionsIn returns those that a statement names.
func (s *Session) TempFunctionsIn(st analyze.Statement) (named []TempFunction, tree *pg.Node) {
	if len(s.pins.functions) == 0 || !strings.Contains(strings.ToLower(st.SQL), "pg_temp") {
		return nil, nil
	}
	tree, _ = st.Tree() // it has been parsed before
	for _, name := range analyze.TemporaryNames(tree) {
		if f, ok := s.pins.functions[name]; ok {
			named = append(named, f)
		}
	}
	return named, tree
}

// RefuseTemporarySetters refuses a temporary view, or a trigger on a temporary table, whose function changes settings. They are in
// no catalog, so no plan would show that, and the other stores would miss the change.
func (s *Session) RefuseTemporarySetters(r *Request) error {
	if r.Kind != analyze.DDL || !r.Temp && !s.UsesTemporary(r.Plan) || len(s.Tx.View.Seeded) < 2 {
		return nil
	}
	tree, _ := r.Tree() // it has been parsed before
	names := [][]*pg.Node{tree.GetCreateTrigStmt().GetFuncname()}
	if tree.GetViewStmt() != nil {
		for _, call := range analyze.Find[*pg.FuncCall](tree) {
			names = append(names, call.Funcname)
		}
	}
	for _, parts := range names {
		schema, name := analyze.SplitName(parts)
		for _, f := range s.Tx.View.Catalog.Functions(r.Path, schema, name) {
			if does := s.Tx.View.Analyzer.Routine(f, r.Path); does.State.SetsSetting || does.State.HidesSetting || does.SessionState && does.Settings != nil {
				e := unsupported.TemporaryElsewhere.Errorf("a temporary relation cannot call %s, since other stores would miss the settings that it changes", name)
				e.Hint = "Call it in a statement's own text."
				return e
			}
		}
	}
	return nil
}

// KeepTempFunction notes one that a store has created.
func (s *Session) KeepTempFunction(f *catalog.Function, at *store.Store) {
	if s.pins.functions == nil {
		s.pins.functions = map[string]TempFunction{}
	}
	s.pins.functions[f.Name] = TempFunction{f, at}
}

// HomeOfTempFunction returns nil if the session has created none of that name.
func (s *Session) HomeOfTempFunction(name string) *store.Store {
	return s.pins.functions[name].Store
}
