package front

import (
	"cleave/internal/pg/unsupported"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
)

// refuseStrayPages refuses a function on a relation's pages or statistics, if it could be given a placeholder.
func (s *session) refuseStrayPages(r *state.Request) error {
	if !state.RunsQuery(r) || r.Kind == analyze.DDL {
		return nil
	}
	s.Tx.SurveyOwners()
	homes, err := s.Route(r.Plan, nil)
	if err != nil || len(homes) == 1 && (r.State.HiddenPages == "" || len(s.Tx.View.Owners) == 1) {
		return err
	}
	e := unsupported.Pages.Errorf("a function on a relation's pages or statistics must run in the store that owns it, and that is not certain here")
	e.Detail = r.State.HiddenPages
	e.Hint = "Name the relation by a string constant, in a statement that uses no other store."
	return e
}
