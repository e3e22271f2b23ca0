package join

import (
	"context"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// origins returns the tables and columns that the results come from. The home cannot tell, since it reads arrays in
// the tables' place. But any store can describe the statement as the client wrote it.
func (r *Request) origins(ctx context.Context) ([]wire.Origin, error) {
	if r.Origins == nil {
		return nil, nil
	}
	q := r.Query
	tree, err := parseStatement(q.SQL)
	if err != nil {
		return nil, err
	}
	if cursor := tree.GetDeclareCursorStmt(); cursor != nil {
		if q.SQL, err = analyze.Print(cursor.Query); err != nil {
			return nil, err
		}
	} else if innerQuery(tree) != tree { // its query's results are not its own
		return nil, nil
	}
	return r.Origins(ctx, r.anyStore(), q)
}

// mayUseTemporary says whether a name in the statement can mean another table in each session.
func (r *Request) mayUseTemporary() bool { return r.Statement.Temp || r.Statement.Unknown }
