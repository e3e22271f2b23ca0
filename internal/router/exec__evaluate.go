package router

import (
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/txn"
)

// evaluate runs a query of one row, made from pieces of the request, and returns that row as text.
func (x *executor) evaluate(r *request, sql string) ([][]byte, error) {
	piece := &request{query: r.query}
	piece.query.SQL, piece.query.ResultFormats, piece.query.Once = sql, nil, true
	p, err := x.evaluator(piece)
	if err != nil {
		return nil, err
	}
	results, err := x.tx.Exec(p, piece.query)
	if err != nil {
		return nil, err
	}
	return results[0].Rows[0], nil
}

// evaluator analyses such a query, and returns the participant that is to run it.
func (x *executor) evaluator(piece *request) (*txn.Participant, error) {
	found, err := x.analyze(piece.query.SQL)
	if err != nil {
		return nil, err
	}
	if piece.Statement = found[0]; piece.Params == 0 {
		piece.query.ParamOIDs, piece.query.ParamFormats, piece.query.Params = nil, nil, nil
	}
	homes, err := x.route(piece.Plan, nil)
	if err != nil {
		return nil, err
	}
	if len(homes) > 1 || piece.MayWrite || len(piece.Reads) > 0 || piece.LastValue || piece.SessionState || piece.Advisory {
		return nil, sqlstate.Errorf(sqlstate.Unsupported, "a router cannot evaluate this argument; select its value first")
	}
	if err := x.tx.Isolate(piece.Plan, piece.alone, homes); err != nil {
		return nil, err
	}
	p := x.tx.Participant(homes[0])
	x.noteUse(p, piece)
	if draws(piece.Plan) {
		x.sequences.missPending()
		x.sequences.miss(piece.Plan)
	}
	return p, nil
}
