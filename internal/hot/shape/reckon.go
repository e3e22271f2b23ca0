package shape

import (
	"encoding/binary"
	"math/big"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// All who want a row wait while a store evaluates its borrower's statement. So one that only adds, multiplies and compares whole
// numbers is reckoned in the router. That gives up at a null, an overflow or a condition that is false, and the store has the word.

// Reckoning works out a Loan's outcome for one row, from that of another execution, the model.
type Reckoning struct {
	loan                  *Loan
	holds                 term
	inputs, kept, results []term
}

// term is an expression. Its type is a whole number's, or boolean, or that of the transaction's time.
type term struct {
	oid   uint32
	value func(*operands) int64
}

// operands are those of one execution.
type operands struct {
	query  *wire.Query // the rehearsal
	row    Value
	unsure bool
}

func (o *operands) decode(oid uint32, value []byte) int64 {
	text, _ := Text(storedAs(oid), value)
	return o.parse(oid, text)
}

func (o *operands) parse(oid uint32, text string) int64 {
	n, err := strconv.ParseInt(text, 10, 16<<slices.Index(integers, storedAs(oid)))
	o.unsure = o.unsure || err != nil
	return n
}

func (o *operands) encode(t term) []byte {
	value, _ := Binary(storedAs(t.oid), strconv.FormatInt(t.value(o), 10))
	return value
}

func storedAs(oid uint32) uint32 {
	if oid == pgtype.TimestamptzOID {
		return pgtype.Int8OID
	}
	return oid
}

// reckoner turns expressions into terms. Its writer's error says that one is of no such kind.
type reckoner struct {
	*writer
	inputs []term
}

func newReckoner(w *writer) *reckoner {
	return &reckoner{writer: &writer{Statement: w.Statement, table: w.table, query: w.query, own: w.own}}
}

// reckon returns nil if each execution needs a store. Types are those of the rehearsal's columns.
func (l *Loan) reckon(w lending, kept []string, types []uint32) *Reckoning {
	r, k := &Reckoning{loan: l}, newReckoner(w.writer)
	values := func(texts []string, oid func(i int) uint32) (terms []term) {
		for i, text := range texts {
			terms = append(terms, k.term(k.parse(text)))
			k.require(terms[i].oid == oid(i) && oid(i) != pgtype.BoolOID)
		}
		return terms
	}
	r.inputs = values(w.inputs, func(i int) uint32 { return l.Update.Spec.Update.Inputs[i].Carrier })
	k.inputs = r.inputs
	r.kept = values(kept, func(i int) uint32 { return l.kept[i].BaseOID })
	r.results = values(w.results, func(i int) uint32 { return storedAs(types[l.Width-l.Returns+i]) })
	r.holds = k.term(k.parse(w.holds))
	k.require(l.picks == 1 && !slices.ContainsFunc(l.read, func(c *Column) bool { return !slices.Contains(integers, c.BaseOID) }))
	if k.err != nil {
		return nil
	}
	return r
}

func (k *reckoner) require(ok bool) bool {
	k.block(!ok, errNotPlain)
	return k.err == nil
}

func (k *reckoner) term(n *pg.Node) term {
	switch m := analyze.Unwrap(n).(type) {
	case *pg.A_Const:
		if m.GetBoolval() != nil {
			return truth(func(*operands) bool { return m.GetBoolval().GetBoolval() })
		}
		k.require(m.GetIval() != nil)
		return term{pgtype.Int4OID, func(*operands) int64 { return int64(m.GetIval().GetIval()) }}
	case *pg.ParamRef:
		return k.parameter(int(m.GetNumber()) - 1)
	case *pg.ColumnRef:
		_, name := analyze.SplitName(m.GetFields())
		return k.named(name)
	case *pg.TypeCast:
		return k.cast(k.term(m.GetArg()), m.GetTypeName())
	case *pg.A_Expr:
		return k.operation(m)
	case *pg.BoolExpr:
		return k.connective(m)
	case *pg.BooleanTest:
		k.require(m.GetBooltesttype() == pg.BoolTestType_IS_NOT_FALSE)
		return k.term(m.GetArg())
	case *pg.FuncCall:
		if schema, name := analyze.SplitName(m.GetFuncname()); k.require(schema == "pg_catalog" && name == "num_nulls" && len(m.GetArgs()) == 1) {
			argument := k.term(m.GetArgs()[0])
			return term{pgtype.Int4OID, func(o *operands) int64 { argument.value(o); return 0 }}
		}
	}
	k.require(false)
	return term{}
}

func truth(holds func(*operands) bool) term {
	return term{pgtype.BoolOID, func(o *operands) int64 {
		if holds(o) {
			return 1
		}
		return 0
	}}
}

func (k *reckoner) parameter(i int) term {
	oid := k.query.oids[i]
	k.require(i < k.own && slices.Contains(integers, oid) || i >= k.own && k.query.Needs[i-k.own].Kind == Time)
	return term{oid, func(o *operands) int64 {
		if o.query.ParamFormat(i) == pgtype.BinaryFormatCode {
			return o.decode(oid, o.query.Params[i])
		}
		return o.parse(oid, string(o.query.Params[i]))
	}}
}

func (k *reckoner) named(name string) term {
	for i, input := range k.inputs {
		if name == InputName(i) {
			return input
		}
	}
	for _, c := range k.table.Columns {
		if name == ColumnName(c.Number) && slices.Contains(integers, c.BaseOID) {
			return term{c.BaseOID, func(o *operands) int64 { return o.decode(c.BaseOID, o.row[c.Number]) }}
		}
	}
	k.require(false)
	return term{}
}

func (k *reckoner) cast(from term, to *pg.TypeName) term {
	schema, name := analyze.SplitName(to.GetNames())
	k.require((schema == "" || schema == "pg_catalog") && to.GetTypmods() == nil && to.GetArrayBounds() == nil)
	i := slices.IndexFunc(integers, func(oid uint32) bool { return operandTypes[oid] == name })
	if name == operandTypes[from.oid] || !k.require(i >= 0 && slices.Contains(integers, from.oid)) {
		return from
	}
	return term{integers[i], func(o *operands) int64 { return o.parse(integers[i], strconv.FormatInt(from.value(o), 10)) }}
}

var (
	arithmetic  = map[string]func(z, x, y *big.Int) *big.Int{"+": (*big.Int).Add, "-": (*big.Int).Sub, "*": (*big.Int).Mul}
	comparisons = map[string][]int{"=": {0}, "<>": {-1, 1}, "<": {-1}, "<=": {-1, 0}, ">": {1}, ">=": {0, 1}}
)

func (k *reckoner) operation(e *pg.A_Expr) term {
	schema, name := analyze.SplitName(e.GetName())
	left, right := k.term(e.GetLexpr()), k.term(e.GetRexpr())
	sizes := []int{slices.Index(integers, left.oid), slices.Index(integers, right.oid)}
	apply, signs := arithmetic[name], comparisons[name]
	switch {
	case !k.require(e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && schema == "" && slices.Min(sizes) >= 0 && (apply != nil || signs != nil)):
		return term{}
	case apply == nil:
		return truth(func(o *operands) bool {
			return slices.Contains(signs, big.NewInt(left.value(o)).Cmp(big.NewInt(right.value(o))))
		})
	}
	oid := integers[slices.Max(sizes)]
	return term{oid, func(o *operands) int64 {
		return o.parse(oid, apply(new(big.Int), big.NewInt(left.value(o)), big.NewInt(right.value(o))).String())
	}}
}

// connective evaluates every operand, since PostgreSQL may.
func (k *reckoner) connective(e *pg.BoolExpr) term {
	terms := make([]term, len(e.GetArgs()))
	for i, n := range e.GetArgs() {
		terms[i] = k.term(n)
	}
	return truth(func(o *operands) bool {
		var holding int64
		for _, t := range terms {
			holding += t.value(o)
		}
		if e.GetBoolop() == pg.BoolExprType_AND_EXPR {
			return int(holding) == len(terms)
		}
		return holding > 0 == (e.GetBoolop() == pg.BoolExprType_OR_EXPR)
	})
}

// Outcome takes the rehearsal as it would be sent, with the formats of its results. It is false if a store must evaluate that.
func (r *Reckoning) Outcome(model Outcome, q *wire.Query, row string, value Value) (Outcome, bool) {
	l, o := r.loan, &operands{query: q, row: value}
	out := Outcome{Step: Step{Row: row, Columns: model.Columns, Matches: true}, Sight: binary.BigEndian.AppendUint32(nil, uint32(len(l.read)))}
	for _, c := range l.read { // as record_send has it
		o.decode(c.BaseOID, value[c.Number])
		out.Sight = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out.Sight, c.BaseOID), uint32(len(value[c.Number])))
		out.Sight = append(out.Sight, value[c.Number]...)
	}
	for _, t := range r.inputs {
		out.Inputs = append(out.Inputs, o.encode(t))
	}
	for _, t := range r.kept {
		out.kept = append(out.kept, o.encode(t))
	}
	for i, t := range r.results {
		if out.Returning = append(out.Returning, o.encode(t)); q.ResultFormats[l.Width-l.Returns+i] == pgtype.TextFormatCode {
			out.Returning[i] = strconv.AppendInt(nil, t.value(o), 10)
		}
	}
	return out, r.holds.value(o) != 0 && !o.unsure
}
