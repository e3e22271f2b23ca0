package sequences

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
)

// NameSequences writes in the names of sequences that a statement takes as parameters, so that it can go to their store.
func (seq *Tracker) NameSequences(r *state.Request) error {
	if !r.Opaque || len(r.Query.Params) == 0 || len(seq.Tx.View.Seeded) < 2 || !strings.Contains(strings.ToLower(r.Shape), "val") || !state.ParamsFit(r) {
		return nil
	}
	return seq.RewriteTree(r, func(tree *pg.Node) (bool, error) {
		q, changed := r.Query.Extensible(0), false
		for _, call := range analyze.Find[*pg.FuncCall](tree) {
			if _, name := analyze.SplitName(call.Funcname); (name == "nextval" || name == "setval") && len(call.Args) > 0 {
				changed = writeInNames(call.Args[0], &q) || changed
			}
		}
		for i, oid := range q.ParamOIDs {
			inUse := func(p *pg.ParamRef) bool { return int(p.Number) == i+1 }
			if changed && oid == 0 && !slices.ContainsFunc(analyze.Find[*pg.ParamRef](tree), inUse) {
				q.ParamOIDs[i] = pgtype.TextOID
			}
		}
		if changed {
			r.Query = q
		}
		return changed, nil
	})
}

func writeInNames(argument *pg.Node, q *wire.Query) (changed bool) {
	for _, n := range analyze.Find[*pg.Node](argument) {
		i := int(n.GetParamRef().GetNumber()) - 1
		if i < 0 || q.ParamFormats[i] != pgtype.TextFormatCode || strings.Trim(string(q.Params[i]), "0123456789") == "" {
			continue
		}
		n.Node, changed = pg.MakeAConstStrNode(string(q.Params[i]), 0).Node, true
	}
	return changed
}
