package router

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// tempFunction is the last that the session has created by its name. It may since have been dropped or rolled back.
type tempFunction struct {
	*catalog.Function
	store *store.Store
}

// tempFunctionsIn returns those that a statement names.
func (s *sessionState) tempFunctionsIn(st analyze.Statement) (named []tempFunction, tree *pg.Node) {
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

// refuseTemporarySetters refuses a temporary view, or a trigger on a temporary table, whose function changes settings. They are in
// no catalog, so no plan would show that, and the other stores would miss the change.
func (s *sessionState) refuseTemporarySetters(r *request) error {
	if r.Kind != analyze.DDL || !r.Temp && !s.usesTemporary(r.Plan) || len(s.tx.View.Seeded) < 2 {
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
		for _, f := range s.tx.View.Catalog.Functions(r.Path, schema, name) {
			if does := s.tx.View.Analyzer.Routine(f, r.Path); does.State.SetsSetting || does.State.HidesSetting || does.SessionState && does.Settings != nil {
				e := sqlstate.Errorf(sqlstate.Unsupported, "a temporary relation cannot call %s, since other stores would miss the settings that it changes", name)
				e.Hint = "Call it in a statement's own text."
				return e
			}
		}
	}
	return nil
}

// keepTempFunction notes one that a store has created.
func (s *sessionState) keepTempFunction(f *catalog.Function, at *store.Store) {
	if s.pins.functions == nil {
		s.pins.functions = map[string]tempFunction{}
	}
	s.pins.functions[f.Name] = tempFunction{f, at}
}

// homeOfTempFunction returns nil if the session has created none of that name.
func (s *sessionState) homeOfTempFunction(name string) *store.Store {
	return s.pins.functions[name].store
}
