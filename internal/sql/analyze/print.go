package analyze

import (
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
)

// errPrint is no passing fault, so its client must not be told to try again.
func errPrint(why string) error {
	e := unsupported.Syntax.Errorf("the router must rewrite this statement, and cannot print it: %s", why)
	e.Hint = "Write it another way, as with 'A'::bpchar for char 'A'."
	return e
}

// grammar is the version that the printer expects a tree to carry.
var grammar = sync.OnceValue(func() int32 {
	empty, _ := pg.Parse("")
	return empty.GetVersion()
})

// Print turns a tree into SQL. It reads the text back, so that a fault in the printer cannot change what
// a statement means.
func Print(tree *pg.Node) (string, error) {
	var work int64
	if isDeeper(tree, protowire.DefaultRecursionLimit, &work) { // the printer recurses on the C stack, and no such tree could be read back
		return "", ErrStackDepth
	}
	defer makeRoom(work, printParses)()
	tree = proto.CloneOf(tree)
	options := takeCopyOptions(tree.GetCopyStmt())
	sql, err := pg.Deparse(&pg.ParseResult{Version: grammar(), Stmts: []*pg.RawStmt{{Stmt: bracketed(tree)}}})
	if err != nil {
		return "", errPrint(err.Error())
	}
	sql = strings.ReplaceAll(sql, bracket+"(", "(")
	again, err := parse(sql)
	if err != nil || len(again) != 1 || !proto.Equal(normalized(again[0].Stmt), normalized(tree)) {
		return "", errPrint("the parser does not read it back as it was")
	}
	return sql + options, nil
}

// ErrStackDepth is PostgreSQL's error for what is nested too deeply.
var ErrStackDepth = sqlstate.Errorf(sqlstate.TooComplex, "stack depth limit exceeded")

// printParses is how many parses take as much memory as a print.
const printParses = 2

// isDeeper also adds up about what a parse of the tree's text would take.
func isDeeper(m proto.Message, levels int, work *int64) bool {
	deeper := levels == 0
	*work += parseTokenBytes * 2 / 3
	if text, ok := m.(*pg.String); ok {
		*work += int64(len(text.GetSval())) * parseTextBytes
	}
	Children(m, func(child proto.Message) { deeper = deeper || isDeeper(child, levels-1, work) })
	return deeper
}

// bracket names a made-up function. The printer leaves out some parentheses that matter, but never a call's.
const bracket = "cleave_bracket_"

// bracketed returns a copy of a tree with a call of bracket around each operand that has operands of its own.
func bracketed(tree *pg.Node) *pg.Node {
	tree = proto.CloneOf(tree)
	var wrap []*pg.Node
	Walk(tree, func(m proto.Message) bool {
		if cast, ok := m.(*pg.TypeCast); ok && cast.Arg.GetAConst() != nil {
			wrap = append(wrap, cast.Arg) // or 't'::boolean comes out as true
		}
		if part, ok := m.(*pg.A_Indirection); ok && part.Arg.GetCaseExpr() != nil {
			wrap = append(wrap, part.Arg)
		}
		if isOperation(m) {
			Children(m, func(child proto.Message) {
				n, _ := child.(*pg.Node)
				for _, operand := range append([]*pg.Node{n}, n.GetList().GetItems()...) {
					if isOperation(Unwrap(operand)) {
						wrap = append(wrap, operand)
					}
				}
			})
		}
		return true
	})
	for _, n := range wrap {
		n.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(bracket)}, []*pg.Node{{Node: n.Node}}, 0).Node
	}
	return tree
}

func isOperation(m proto.Message) bool {
	switch n := m.(type) {
	case *pg.A_Expr, *pg.BoolExpr, *pg.NullTest, *pg.BooleanTest, *pg.CollateClause, *pg.TypeCast, *pg.JsonIsPredicate:
		return true
	case *pg.SubLink:
		return n.Testexpr != nil
	case *pg.FuncCall:
		return n.Funcformat == pg.CoercionForm_COERCE_SQL_SYNTAX
	}
	return false
}

// normalized drops from a tree what does not affect its meaning.
func normalized(tree *pg.Node) *pg.Node {
	Walk(tree, func(m proto.Message) bool {
		locations(m, func(field protoreflect.FieldDescriptor, _ int) { m.ProtoReflect().Clear(field) })
		if table, ok := m.(*pg.JsonTable); ok {
			table.Lateral = false // it is so with or without the word, which the printer drops
		}
		if b, ok := m.(*pg.BoolExpr); ok && b.Boolop != pg.BoolExprType_NOT_EXPR {
			b.Args = Operands(b.Boolop, b.Args...)
		}
		return true
	})
	return tree
}

// Operands flattens nested ANDs or ORs.
func Operands(op pg.BoolExprType, nodes ...*pg.Node) (flat []*pg.Node) {
	for _, n := range nodes {
		if b := n.GetBoolExpr(); b.GetBoolop() == op {
			flat = append(flat, Operands(op, b.Args...)...)
		} else if n != nil {
			flat = append(flat, n)
		}
	}
	return flat
}
