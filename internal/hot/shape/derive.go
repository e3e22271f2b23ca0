package shape

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/txtime"
)

// Derivation works out an insert's rows from the rehearsal of another execution, the model, without a store.
//
// It knows whole numbers, and checks that keep one between constants. All else must be as it was in the model.
type Derivation struct {
	in     *Insertion
	cells  []cell
	fixed  []int      // the parameters that must equal the model's
	bounds [][2]int64 // by column
}

// cell is a value that need not be the model's.
type cell struct {
	row, column int
	param       int // or -1 for a Slot
	oid         uint32
	slot        int
}

// Derivation returns nil if each execution of the insert needs a rehearsal of its own.
func (s *Statement) Derivation(in *Insertion, paramOIDs []uint32) *Derivation {
	t, w := in.Table, newWriter(s, in.Table, paramOIDs)
	stamped, _ := w.findStamps(catalog.Insert, nil)
	if slices.Contains(in.returned, -1) || in.Skips || in.Handed != nil || !in.Timed || stamped != nil || in.Cached != nil || t.RowSecurity ||
		slices.ContainsFunc(t.Columns, func(c *Column) bool { return c.Generated }) ||
		slices.ContainsFunc(in.Slots, func(slot Slot) bool { return !slot.Hidden && !slot.shown }) {
		return nil
	}
	d := &Derivation{in: in, bounds: slices.Repeat([][2]int64{{math.MinInt64, math.MaxInt64}}, len(t.Columns))}
	tangled := make([]bool, len(t.Columns)) // in a check that only a store can evaluate
	tangle := func(n *pg.Node, column func(name string) int) {
		for _, ref := range analyze.Find[*pg.ColumnRef](n) {
			_, name := analyze.SplitName(ref.GetFields())
			if w.block(column(name) < 0, ErrUnknownCode); w.err == nil {
				tangled[column(name)] = true
			}
		}
	}
	read := func(check string, column func(name string) int) {
		if n := w.parse(check); !d.narrow(n, column) {
			tangle(n, column)
		}
	}
	for _, check := range t.Checks {
		read(check, t.index)
	}
	for _, index := range t.Indexes {
		for _, term := range append(slices.Clip(index.Terms), cmp.Or(index.Predicate, "true")) {
			if n := w.parse(term); mayFail(n) {
				tangle(n, t.index)
			}
		}
	}
	for i, c := range t.Columns {
		for _, check := range c.DomainChecks {
			read(check, func(string) int { return i })
		}
	}
	for n, list := range s.tree.GetInsertStmt().GetSelectStmt().GetSelectStmt().GetValuesLists() {
		for i, value := range w.givenValues(list.GetList().GetItems()) {
			slot := slices.IndexFunc(in.Slots, func(slot Slot) bool { return slot.Row == n && slot.Column == i })
			param := int(value.GetParamRef().GetNumber()) - 1
			switch c := t.Columns[i]; {
			case slices.Contains(in.timed, [2]int{n, i}):
			case slot >= 0:
				d.cells = append(d.cells, cell{row: n, column: i, param: -1, slot: slot})
			case param < 0 || tangled[i] || !slices.Contains(integers, c.BaseOID):
				d.fix(w, cmp.Or(value, w.parse(cmp.Or(c.Default, "NULL"))))
			case slices.Contains(integers, paramOIDs[param]):
				d.cells = append(d.cells, cell{row: n, column: i, param: param, oid: paramOIDs[param]})
			case paramOIDs[param] == t.Relation.Columns[i].TypeOID: // a domain
				d.cells = append(d.cells, cell{row: n, column: i, param: param, oid: c.BaseOID})
			default:
				d.fix(w, value)
			}
		}
	}
	if w.err != nil || d.cells == nil {
		return nil
	}
	return d
}

// mayFail is false of an expression that only compares.
func mayFail(n *pg.Node) bool {
	return len(analyze.Find[*pg.FuncCall](n)) > 0 ||
		slices.ContainsFunc(analyze.Find[*pg.TypeCast](n), func(c *pg.TypeCast) bool { return c.GetArg().GetAConst() == nil }) ||
		slices.ContainsFunc(analyze.Find[*pg.A_Expr](n), func(d *pg.A_Expr) bool {
			_, name := analyze.SplitName(d.GetName())
			return !slices.Contains([]string{"=", "<>", "<", "<=", ">", ">="}, name)
		})
}

// fix takes a value that is the model's if its parameters are.
func (d *Derivation) fix(w *writer, value *pg.Node) {
	timed, _ := txtime.Replace(proto.CloneOf(value), "$1")
	w.block(timed || len(analyze.Find[*pg.SQLValueFunction](value)) > 0, ErrUnknownCode)
	for _, call := range analyze.Find[*pg.FuncCall](value) {
		schema, name := analyze.SplitName(call.GetFuncname())
		for _, f := range w.catalog.Functions(w.plan.Path, schema, name) {
			w.block(!w.isPure(f), ErrUnknownCode)
		}
	}
	for _, ref := range analyze.Find[*pg.ParamRef](value) {
		d.fixed = append(d.fixed, int(ref.GetNumber())-1)
	}
}

// narrow takes a check's bounds, and says whether they are all there is to it.
func (d *Derivation) narrow(check *pg.Node, column func(name string) int) bool {
	if all := check.GetBoolExpr(); all.GetBoolop() == pg.BoolExprType_AND_EXPR {
		return !slices.ContainsFunc(all.GetArgs(), func(term *pg.Node) bool { return !d.narrow(term, column) })
	}
	comparison := check.GetAExpr()
	_, name := analyze.SplitName(comparison.GetLexpr().GetColumnRef().GetFields())
	schema, operator := analyze.SplitName(comparison.GetName())
	limit := comparison.GetRexpr().GetAConst().GetIval()
	if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP || schema != "" || limit == nil || name == "" || column(name) < 0 ||
		!slices.Contains(integers, d.in.Table.Columns[column(name)].BaseOID) {
		return false
	}
	n, b := int64(limit.GetIval()), &d.bounds[column(name)]
	switch operator {
	case ">":
		b[0] = max(b[0], n+1)
	case ">=":
		b[0] = max(b[0], n)
	case "<":
		b[1] = min(b[1], n-1)
	case "<=":
		b[1] = min(b[1], n)
	default:
		return false
	}
	return true
}

// Rows returns an execution's rows, or nil if it needs a rehearsal. The model's rows must have passed.
//
// Nobody has looked for the rows' parents, nor for duplicates, so their Claims have no names.
func (d *Derivation) Rows(model []Row, modelQuery, q *wire.Query, now []byte, ids []int64) []Row {
	if slices.ContainsFunc(d.fixed, func(i int) bool {
		return q.ParamFormat(i) != modelQuery.ParamFormat(i) || !bytes.Equal(q.Params[i], modelQuery.Params[i]) || (q.Params[i] == nil) != (modelQuery.Params[i] == nil)
	}) {
		return nil
	}
	t, rows := d.in.Table, make([]Row, len(model))
	for n := range rows {
		rows[n] = Row{Values: slices.Clone(model[n].Values), Allowed: true, Passes: true}
		d.in.SetTime(n, rows[n].Values, now)
	}
	for _, c := range d.cells {
		var text string
		switch {
		case c.param < 0 && ids == nil:
			rows[c.row].Values[c.column] = nil
			continue
		case c.param < 0:
			text = strconv.FormatInt(ids[c.slot], 10)
		case q.ParamFormat(c.param) == pgtype.BinaryFormatCode:
			text, _ = Text(c.oid, q.Params[c.param])
		default:
			text = string(q.Params[c.param])
			if _, fits := Binary(c.oid, text); !fits {
				return nil
			}
		}
		value, fits := Binary(t.Columns[c.column].BaseOID, text)
		if n, _ := strconv.ParseInt(text, 10, 64); !fits || n < d.bounds[c.column][0] || n > d.bounds[c.column][1] {
			return nil
		}
		rows[c.row].Values[c.column] = value
	}
	for n := range rows {
		row := &rows[n]
		if d.in.Returns > 0 && !d.answer(row, &model[n], modelQuery, q) {
			return nil
		}
		for _, u := range d.in.uniques {
			index := t.Uniques[slices.IndexFunc(t.Uniques, func(other Unique) bool { return other.Name == u.name })]
			if index.NullsEqual || !slices.ContainsFunc(u.columns, func(i int) bool { return row.Values[i] == nil }) {
				row.Claims = append(row.Claims, Claim{Columns: u.columns})
			}
		}
		for i, key := range t.Relation.ForeignKeys {
			if values := t.Texts(row.Values, key.ChildColumns); values != nil {
				row.Parents = append(row.Parents, Parent{Reference: i, Values: values, Sought: d.in.local[i], Present: true})
			}
		}
	}
	return rows
}

// answer gives a row its RETURNING list, and says whether it could. Its ids must lie in the space that the model has found above its own.
func (d *Derivation) answer(row, model *Row, modelQuery, q *wire.Query) bool {
	t := d.in.Table
	for i, column := range d.in.spaced {
		number := func(value []byte) int64 {
			text, _ := Text(t.Columns[column].BaseOID, value)
			n, _ := strconv.ParseInt(text, 10, 64)
			return n
		}
		if id := number(row.Values[column]); id <= number(model.Values[column]) || model.nextUsed[i] != nil && id >= number(model.nextUsed[i]) {
			return false
		}
	}
	for i, column := range d.in.returned {
		value := row.Values[column]
		text, spelt := Text(t.Columns[column].BaseOID, value)
		switch {
		case bytes.Equal(value, model.Values[column]):
			value = model.Returning[i]
		case !spelt:
			return false
		case len(q.ResultFormats) == 0 || q.ResultFormats[min(i, len(q.ResultFormats)-1)] == pgtype.TextFormatCode:
			value = []byte(text)
		}
		row.Returning = append(row.Returning, value)
	}
	return slices.Equal(q.ResultFormats, modelQuery.ResultFormats)
}

// Apart says whether two rows are sure to differ in one of these columns. Values of some types are equal in several spellings.
func (t *Table) Apart(a, b [][]byte, columns []int) bool {
	return len(a) == len(b) && slices.ContainsFunc(columns, func(i int) bool { return family(t.Columns[i].BaseOID) != 0 && !bytes.Equal(a[i], b[i]) })
}
