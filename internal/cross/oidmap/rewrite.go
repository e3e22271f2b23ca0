package oidmap

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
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
		from, toNumber := analyze.NumberOf(n)
		_, fromObject := analyze.IsObject(cast.GetArg())
		to, toObject := analyze.IsObject(n)
		switch {
		case isTableOID(n) && !local[n]:
			err = lookUp(n, outward, "oid", "%s::oid")
		case toNumber:
			if !isMapped(from) {
				return false, Refusal("the OID of a " + from)
			}
			err = lookUp(cast.Arg, outward, "oid", "%s::oid")
		case cast != nil && toObject && !fromObject && !local[cast.Arg] && analyze.MayBeOID(cast.Arg):
			err = lookUp(cast.Arg, inward, "text", input(to))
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

// Parameters translates the OIDs among the parameters that a statement casts to a type such as regclass. It replaces the
// query's list, and leaves the old one as it was.
func (m *Map) Parameters(tree *pg.Node, q *wire.Query) error {
	given := q.Params
	q.Params = slices.Clone(given)
	for _, n := range analyze.Find[*pg.Node](tree) {
		to, toObject := analyze.IsObject(n)
		i := int(n.GetTypeCast().GetArg().GetParamRef().GetNumber()) - 1
		if !toObject || i < 0 || i >= len(given) {
			continue
		}
		isText := q.ParamFormat(i) == pgtype.TextFormatCode
		var oid uint64
		switch {
		case isText && analyze.IsNumber(given[i]):
			oid, _ = strconv.ParseUint(strings.TrimSpace(string(given[i])), 10, 32)
		case !isText && len(given[i]) == 4 && (i >= len(q.ParamOIDs) || q.ParamOIDs[i] != pgtype.TextOID && q.ParamOIDs[i] != pgtype.VarcharOID):
			oid = uint64(binary.BigEndian.Uint32(given[i]))
		}
		switch {
		case oid < FirstUser:
		case !isMapped(to):
			return Refusal("the OID of a " + to)
		case isText:
			q.Params[i] = strconv.AppendUint(nil, uint64(m.inward(uint32(oid))), 10)
		default:
			q.Params[i] = binary.BigEndian.AppendUint32(nil, m.inward(uint32(oid)))
		}
	}
	return nil
}

// inward returns the store's OID of a type or a table.
func (m *Map) inward(oid uint32) uint32 {
	for there, first := range m.tables {
		if first == oid {
			return there
		}
	}
	return m.ToStore(oid)
}

// Refusal is the error for an OID that cannot be translated.
func Refusal(what string) error {
	e := unsupported.StoreNumber.Errorf("%s would be that of another store than the catalog's", what)
	e.Hint = "Select the object's name, as with tableoid::regclass, or ask the catalog in a statement of its own."
	return e
}

func isMapped(objectType string) bool { return objectType == "regclass" || objectType == "regtype" }

// input is the format that turns a text into a value of the type. If that has no map, the text must be a name.
func input(objectType string) string {
	if isMapped(objectType) {
		return "pg_catalog." + objectType + "in(%s::cstring)"
	}
	return "pg_catalog." + objectType + "in(cleave.require_name(%s)::cstring)"
}

func isTableOID(n *pg.Node) bool { return analyze.ColumnName(n) == "tableoid" }

// staysLocal returns the uses of tableoid whose value only the store sees.
func staysLocal(tree *pg.Node) map[*pg.Node]bool {
	local := map[*pg.Node]bool{}
	keep := func(nodes ...*pg.Node) {
		for _, n := range nodes {
			local[n] = isTableOID(n)
		}
	}
	all := analyze.Find[*pg.Node](tree)
	var arranging []*pg.Node
	for _, n := range all {
		keep(analyze.LocalOperands(analyze.Unwrap(n))...)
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
