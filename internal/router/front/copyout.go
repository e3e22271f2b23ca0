package front

import (
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
)

var saysBinary = regexp.MustCompile(`(?i)binary`)

// describeCopy gives a binary COPY TO a query with the same columns. Its arrays and row values have a store's type OIDs in
// them, and nothing in its reply says where.
func (s *session) describeCopy(r *state.Request) error {
	if r.Kind != analyze.CopyOut || !saysBinary.MatchString(r.SQL) {
		return nil
	}
	tree, err := r.Tree()
	if err != nil {
		return err
	}
	n := tree.GetCopyStmt()
	if !slices.ContainsFunc(n.GetOptions(), func(option *pg.Node) bool {
		return option.GetDefElem().GetDefname() == "format" && option.GetDefElem().GetArg().GetString_().GetSval() == "binary"
	}) {
		return nil
	}
	if n.GetQuery() != nil {
		r.Query.Copies, err = analyze.Print(n.GetQuery())
		return err
	}
	table := s.CurrentCatalog().Lookup(r.Path, n.GetRelation().GetSchemaname(), n.GetRelation().GetRelname())
	if table == nil { // it is in the first store, if anywhere
		return nil
	}
	var columns []string
	for _, name := range n.GetAttlist() {
		columns = append(columns, pgx.Identifier{name.GetString_().GetSval()}.Sanitize())
	}
	for _, c := range table.Columns {
		if !c.Generated && n.GetAttlist() == nil {
			columns = append(columns, c.Quoted)
		}
	}
	r.Query.Copies = "SELECT " + strings.Join(columns, ", ") + " FROM " + table.Qualified
	return nil
}
