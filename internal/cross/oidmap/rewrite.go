package oidmap

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
)

// Rewrite makes a statement that runs in the map's store give and take the first store's OIDs wherever they are plain
// numbers. Values of type regclass and regtype stay the store's own, as they print as names. It reports whether it
// changed the tree.
func (m *Map) Rewrite(tree *pg.Node) (changed bool, err error) {
	local := staysLocal(tree)
	analyze.NameResults(tree, func(n *pg.Node) string {
		if _, function := analyze.SplitName(n.GetFuncCall().GetFuncname()); function != "" {
			return function
		}
		_, column := analyze.SplitName(n.GetColumnRef().GetFields())
		return column
	})
	outward, inward := m.constants()
	for _, n := range slices.Backward(analyze.Find[*pg.Node](tree)) { // inner nodes first
		cast := n.GetTypeCast()
		from, fromObject := analyze.IsObject(cast.GetArg())
		to, toObject := analyze.IsObject(n)
		switch {
		case isTableOID(n) && !local[n]:
			err = lookUp(n, outward, "oid", "%s::oid")
		case fromObject && slices.Contains([]string{"oid", "int4", "int8"}, to):
			if !isMapped(from) {
				return false, Refusal("the OID of a " + from)
			}
			err = lookUp(cast.Arg, outward, "oid", "%s::oid")
		case cast != nil && toObject && isMapped(to) && !fromObject && !local[cast.Arg] && analyze.MayBeOID(cast.Arg):
			err = lookUp(cast.Arg, inward, "text", "pg_catalog."+to+"in(%s::cstring)")
		default:
			continue
		}
		if err != nil {
			return false, err
		}
		changed = true
	}
	return changed, nil
}

// Refusal is the error for an OID that cannot be translated.
func Refusal(what string) error {
	e := sqlstate.Errorf(sqlstate.Unsupported, "%s would be that of another store than the catalog's", what)
	e.Hint = "Select the object's name, as with tableoid::regclass, or ask the catalog in a statement of its own."
	return e
}

func isMapped(objectType string) bool { return objectType == "regclass" || objectType == "regtype" }

func isTableOID(n *pg.Node) bool {
	_, name := analyze.SplitName(n.GetColumnRef().GetFields())
	return name == "tableoid"
}

// staysLocal returns the uses of tableoid whose value only the store sees.
func staysLocal(tree *pg.Node) map[*pg.Node]bool {
	local := map[*pg.Node]bool{}
	keep := func(nodes ...*pg.Node) {
		for _, n := range nodes {
			local[n] = isTableOID(n)
		}
	}
	isObject := func(n *pg.Node) bool { _, ok := analyze.IsObject(n); return ok }
	all := analyze.Find[*pg.Node](tree)
	var arranging []*pg.Node
	for _, n := range all {
		_, function := analyze.SplitName(n.GetFuncCall().GetFuncname())
		operands := append([]*pg.Node{n.GetAExpr().GetLexpr(), n.GetAExpr().GetRexpr()}, n.GetAExpr().GetRexpr().GetList().GetItems()...)
		switch {
		case n.GetTypeCast() != nil && isObject(n):
			keep(n.GetTypeCast().Arg)
		case strings.HasPrefix(function, "pg_") || strings.HasSuffix(function, "_description") || strings.HasSuffix(function, "_privilege"):
			keep(n.GetFuncCall().Args...)
		case slices.ContainsFunc(operands, isObject):
			keep(operands...)
		}
		arranging = append(append(arranging, n.GetSortBy().GetNode()), n.GetSelectStmt().GetGroupClause()...)
	}
	// GROUP BY and ORDER BY must have the form that the results have.
	if !slices.ContainsFunc(all, func(n *pg.Node) bool { return isTableOID(n) && !local[n] && !slices.Contains(arranging, n) }) {
		keep(arranging...)
	}
	return local
}

// constants returns the map each way, in JSON.
func (m *Map) constants() (outward, inward []byte) {
	toFirst, toStore := map[uint32]uint32{}, map[uint32]uint32{}
	for first, there := range m.toStore {
		toFirst[there], toStore[first] = first, there
	}
	for there, first := range m.tables {
		toFirst[there], toStore[first] = first, there
	}
	outward, _ = json.Marshal(toFirst)
	inward, _ = json.Marshal(toStore)
	return outward, inward
}

// lookUp wraps an expression, which it first casts to from, so that a number which is in the map is replaced.
// The format back turns the resulting text into a value.
func lookUp(n *pg.Node, numbers []byte, from, back string) error {
	sql, err := analyze.PrintExpression(n)
	if err != nil {
		return err
	}
	text := fmt.Sprintf(`coalesce('%s'::jsonb ->> (%s)::%s::text, (%[2]s)::%[3]s::text)`, numbers, sql, from)
	wrapped, err := analyze.ParseExpression(fmt.Sprintf(back, text))
	if err == nil {
		n.Node = wrapped.GetNode()
	}
	return err
}
