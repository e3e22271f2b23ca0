package exec

import (
	"cleave/internal/pg/unsupported"
	"cleave/internal/router/sequences"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// Evaluate runs a query of one row, made from pieces of the request, and returns that row as text.
func (x *Executor) Evaluate(r *state.Request, sql string) ([][]byte, error) {
	piece := &state.Request{Query: r.Query}
	piece.Query.SQL, piece.Query.ResultFormats, piece.Query.Once = sql, nil, true
	p, err := x.Evaluator(piece)
	if err != nil {
		return nil, err
	}
	results, err := x.Tx.Exec(p, piece.Query)
	if err != nil {
		return nil, err
	}
	return results[0].Rows[0], nil
}

// Evaluator analyses such a query, and returns the participant that is to run it.
func (x *Executor) Evaluator(piece *state.Request) (*txn.Participant, error) {
	found, err := x.Analyze(piece.Query.SQL)
	if err != nil {
		return nil, err
	}
	if piece.Statement = found[0]; piece.Params == 0 {
		piece.Query.ParamOIDs, piece.Query.ParamFormats, piece.Query.Params = nil, nil, nil
	}
	homes, err := x.Route(piece.Plan, nil)
	if err != nil {
		return nil, err
	}
	if len(homes) > 1 || piece.MayWrite || len(piece.Reads) > 0 || piece.LastValue || piece.SessionState || piece.Advisory {
		return nil, unsupported.Argument.Errorf("a router cannot evaluate this argument; select its value first")
	}
	if err := x.Tx.Isolate(piece.Plan, piece.Alone, homes); err != nil {
		return nil, err
	}
	p := x.Tx.Participant(homes[0])
	x.NoteUse(p, piece)
	if sequences.Draws(piece.Plan) {
		x.Sequences.MissPending()
		x.Sequences.Miss(piece.Plan)
	}
	return p, nil
}
