package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/cross/join"
	"cleave/internal/move/traffic"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

const (
	// largeTable is the fewest rows of a table that no statement of an application should fetch whole.
	largeTable  = 20_000
	smallestRow = 32 // bytes on disk
	// estimating bounds what the estimates add to a flip.
	estimating = 30 * time.Second
	// habitual is how often a statement must have run to be more than a one-off, such as the one that filled a table.
	habitual = 5
	// pageSize stands for a LIMIT.
	pageSize = 100
	mebibyte = 1 << 20
)

// judgeFetch completes the finding for a statement that would span stores, by what it would fetch.
func (m *move) judgeFetch(ctx context.Context, ask *planners, f *Finding, seen traffic.Seen, s analyze.Statement) {
	if !slices.ContainsFunc(m.named(seen.Reads), m.isLarge(ctx, ask)) {
		f.Detail += " The router fetches the rows that it needs from the other stores. Its tables are small."
		return
	}
	if time.Since(ask.began) > estimating {
		f.Verdict = NoEstimate
		f.Detail += " The router fetches the rows that it needs from the other stores. There are too many more frequent statements to estimate them."
		return
	}
	forecast, err := m.foresee(ctx, ask, s, false)
	if err != nil && !errors.Is(err, errForeignCode) { // a value by itself is taken for text, which the depth in a recursive CTE is not
		forecast, err = m.foresee(ctx, ask, s, true)
	}
	if err != nil {
		f.Verdict, f.Action = NoEstimate, "Time it with `cleave trial` before the flip."
	}
	if errors.Is(err, errForeignCode) {
		f.Detail += " The router fetches the rows that it needs from the other stores. They were not estimated, because " + errForeignCode.Error() + "."
		return
	}
	if err != nil { // its text may hold what the application's code has read
		f.Detail += " The router fetches the rows that it needs from the other stores, and how many cannot be told without its values."
		return
	}
	var rows, bytes, inTransaction float64
	var whole []string
	needless := false
	for _, fetch := range forecast.Fetches {
		if rows, inTransaction = rows+fetch.Rows, inTransaction+fetch.Bytes; !fetch.AtHome {
			bytes += fetch.Bytes
		}
		if fetch.Whole && fetch.Rows >= largeTable {
			whole = append(whole, fetch.Table.Qualified)
			needless = needless || forecast.PlainRows > 0 && forecast.PlainRows < fetch.Rows
		}
	}
	f.Rows = rows
	slices.Sort(whole)
	all := strings.Join(slices.Compact(whole), ", ")
	switch {
	case bytes > join.DefaultLimit || inTransaction > join.DefaultLimit && seen.Count >= habitual:
		f.Verdict = BlocksFlip
		f.Detail += fmt.Sprintf(" It would fetch about %.0f MiB, and fail past %d MiB.", inTransaction/mebibyte, join.DefaultLimit/mebibyte)
	case whole != nil && (needless || seen.Count >= habitual && !m.spansNow(tablesOf(s.Plan))):
		f.Verdict = BlocksFlip
		f.Detail += fmt.Sprintf(" Each run would fetch all of %s, about %.0f rows.", all, rows)
	case whole != nil:
		f.Detail += fmt.Sprintf(" The router fetches all of %s for it, about %.0f rows.", all, rows)
	default:
		f.Detail += fmt.Sprintf(" The router fetches the rows that it needs from the other stores, about %.0f or more.", rows)
	}
	if f.Verdict == BlocksFlip {
		f.Action = "Narrow it with a filter or a key, or put its tables in one group."
	}
}

// overflow says whether a statement of stored code would fetch more than a router takes.
func (m *move) overflow(ctx context.Context, ask *planners, s analyze.Statement) string {
	if time.Since(ask.began) > estimating || !slices.ContainsFunc(s.Reads, m.isLarge(ctx, ask)) {
		return ""
	}
	forecast, _ := m.foresee(ctx, ask, s, false) // with no estimate it has no fetches
	var bytes float64
	for _, fetch := range forecast.Fetches {
		bytes += fetch.Bytes
	}
	if bytes <= join.DefaultLimit {
		return ""
	}
	return fmt.Sprintf("one of its statements would fetch about %.0f MiB, and fail past %d MiB", bytes/mebibyte, join.DefaultLimit/mebibyte)
}

func (m *move) isLarge(ctx context.Context, ask *planners) func(*catalog.Relation) bool {
	return func(r *catalog.Relation) bool { return ask.size(ctx, m.storeNow(r).Index, r) >= largeTable*smallestRow }
}

func (m *move) storeNow(r *catalog.Relation) *store.Store {
	if m.moves(r) {
		return m.source
	}
	return m.storeOf(r)
}

func (m *move) spansNow(tables []*catalog.Relation) bool {
	return slices.ContainsFunc(tables, func(r *catalog.Relation) bool { return m.storeNow(r) != m.storeNow(tables[0]) })
}

func (m *move) foresee(ctx context.Context, ask *planners, s analyze.Statement, selectsNumbers bool) (join.Forecast, error) {
	request, err := m.request(ask, s, selectsNumbers)
	if err != nil {
		return join.Forecast{}, err
	}
	return join.Foresee(ctx, request, func(r *catalog.Relation) int { return m.storeNow(r).Index })
}

// lateRefusal returns why the router would not run a statement, if that shows only in its views or as its fetches are planned.
// Inside says that it is never a whole transaction.
func (m *move) lateRefusal(ctx context.Context, ask *planners, s analyze.Statement, inside bool) string {
	if s.Kind == analyze.Truncate {
		return m.truncateRefusal(ctx, s.Writes)
	}
	request, err := m.request(ask, s, false)
	if err != nil || s.Kind == analyze.Lock || time.Since(ask.began) > estimating {
		return ""
	}
	if inside {
		request.Cut = func(context.Context, func(context.Context) error) error { return nil } // which a rehearsal never takes
	}
	if e, ok := errors.AsType[*pgconn.PgError](join.Rehearse(ctx, request)); ok && e.Code == sqlstate.Unsupported && e.Routine == "" { // which is cleave's own
		return e.Message + ", at least inside a transaction at READ COMMITTED"
	}
	return ""
}

func (m *move) request(ask *planners, s analyze.Statement, selectsNumbers bool) (join.Request, error) {
	sql, params, err := withUnknownValues(s, selectsNumbers)
	if err != nil {
		return join.Request{}, err
	}
	statements, err := m.analyzer.Get(sql, s.Path)
	if err != nil {
		return join.Request{}, err
	}
	ask.path = s.Path
	return join.Request{
		Cache: m.analyzer, Statement: statements[0], Stores: ask,
		Query: (&wire.Query{SQL: sql, Params: make([][]byte, params)}).Extensible(0),
		Owner: func(r *catalog.Relation) int { return m.storeOf(r).Index },
	}, nil
}

// withUnknownValues puts parameters in place of the strings that stand for a revived statement's values.
func withUnknownValues(s analyze.Statement, selectsNumbers bool) (sql string, params int, err error) {
	tree, err := s.Tree()
	if err != nil {
		return "", 0, err
	}
	number := func(n *pg.Node, value int64) {
		if n.GetAConst().GetSval() != nil || n.GetParamRef() != nil {
			n.Node = pg.MakeAConstIntNode(value, 0).Node
		}
	}
	keywords := map[*pg.Node]bool{} // that the grammar has made strings of
	analyze.Walk(tree, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.FuncCall:
			keywords[keywordOf(n)] = true
		case *pg.SelectStmt:
			number(n.LimitCount, pageSize)
			number(n.LimitOffset, 0)
			for i, key := range n.GroupClause {
				number(key, int64(min(i+1, len(n.TargetList))))
			}
			for _, target := range n.TargetList {
				if selectsNumbers {
					number(target.GetResTarget().Val, 1)
				}
			}
		case *pg.SortBy:
			number(n.Node, 1)
		case *pg.TypeName:
			n.Typmods = nil
		case *pg.Node:
			if operand := n.GetAExpr().GetRexpr(); n.GetAExpr().GetLexpr() == nil && operand.GetAConst() != nil {
				n.Node = operand.Node // a negative number
			}
			if n.GetAConst().GetSval() != nil && !keywords[n] {
				n.Node = pg.MakeParamRefNode(0, 0).Node
			}
		}
		return true
	})
	// A parameter that is no longer used would have no type.
	numbers := map[int32]int32{}
	analyze.Walk(tree, func(m proto.Message) bool {
		if ref, ok := m.(*pg.ParamRef); ok {
			if ref.Number == 0 || numbers[ref.Number] == 0 {
				params++
				numbers[ref.Number] = int32(params) //nolint:gosec // a shape is short
			}
			ref.Number = numbers[ref.Number]
		}
		return true
	})
	sql, err = analyze.Print(tree)
	return sql, params, err
}

// keywordOf returns the argument of a call that has to stay a keyword, or nil.
func keywordOf(n *pg.FuncCall) *pg.Node {
	switch _, name := analyze.SplitName(n.Funcname); {
	case n.Funcformat != pg.CoercionForm_COERCE_SQL_SYNTAX:
	case name == "extract":
		if n.Args[0].GetAConst().GetSval().GetSval() == "0" { // it was a string
			n.Args[0] = pg.MakeAConstStrNode("epoch", 0)
		}
		return n.Args[0]
	case strings.Contains(name, "normalize") && len(n.Args) > 1:
		return n.Args[1]
	}
	return nil
}
