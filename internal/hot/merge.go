package hot

import (
	"cmp"
	"math/bits"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/analyze"
	"cleave/internal/catalog"
	"cleave/internal/wire"
)

// Starting a statement costs PostgreSQL more than inserting a row does, so a batch sends like inserts as one. Their
// number is a power of two, which keeps the statements few enough to stay prepared.
const (
	maxMerged = 32
	maxParams = 1<<16 - 1
)

// merge turns steps into calls. The updates come first, and each part's inserts keep their order. A part's updates are
// of different rows, and neither they nor its inserts read what another of its statements writes.
func merge(steps []*Step) (calls []call) {
	type ranked struct {
		*Step
		rank int
	}
	var inserts []ranked
	count := map[*waiter]int{}
	for i, s := range steps {
		if s.Row != "" {
			calls = append(calls, call{query: &s.Query, steps: steps[i : i+1]})
			continue
		}
		inserts = append(inserts, ranked{s, count[s.owner]})
		count[s.owner]++
	}
	slices.SortStableFunc(inserts, func(a, b ranked) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.SQL, b.SQL)) })
	for len(inserts) > 0 {
		first := inserts[0].Step
		alike := []*Step{first}
		for _, s := range inserts[1:min(len(inserts), maxMerged, max(maxParams/(len(first.Params)+1), 1))] {
			if first.MergedTag == "" || s.MergedTag == "" || s.SQL != first.SQL || len(s.Unchecked) != len(first.Unchecked) || s.owner.apart || !slices.Equal(s.ParamOIDs, first.ParamOIDs) {
				break
			}
			alike = append(alike, s.Step)
		}
		c := callFor(alike[:1<<(bits.Len(uint(len(alike)))-1)])
		calls, inserts = append(calls, c), inserts[len(c.steps):]
	}
	return calls
}

func callFor(steps []*Step) call {
	first := steps[0]
	sql, ok := repeated(first.SQL, len(first.Params), len(steps))
	if !ok {
		return call{query: &first.Query, steps: steps[:1]}
	}
	q := (&wire.Query{SQL: sql}).Extensible(len(steps) * len(first.Params))
	for _, s := range steps {
		for i, value := range s.Params {
			q.Append(value, s.ParamOIDs[i], s.ParamFormat(i))
		}
	}
	return call{query: &q, steps: steps}
}

// repeated returns an insert with its rows repeated, each time with parameters of their own.
func repeated(sql string, params, times int) (string, bool) {
	if times == 1 {
		return "", false
	}
	text := remembered(form{sql, "repeat", times}, func() (text string) {
		if tree, err := (analyze.Statement{SQL: sql}).Tree(); err == nil {
			repeatRows(tree.GetInsertStmt().GetSelectStmt().GetSelectStmt(), params, times)
			text, _ = analyze.Print(tree) // the inserts go one by one if it fails
		}
		return text
	})
	return text, text != ""
}

func repeatRows(values *pg.SelectStmt, params, times int) {
	rows := values.GetValuesLists()
	for i := 1; i < times; i++ {
		for _, row := range rows {
			row = proto.CloneOf(row)
			analyze.Replace(row, func(n *pg.Node) *pg.Node {
				if ref := n.GetParamRef(); ref != nil {
					ref.Number += int32(i * params)
				}
				return nil
			})
			values.ValuesLists = append(values.ValuesLists, row)
		}
	}
}

// MergedTag returns an insert's tag if nothing could tell that its rows went in with other transactions', or else "".
func (t *Template) MergedTag() string {
	if t.IsUpdate() || t.Returns || hasInsertTriggers(t.Table.Root) ||
		slices.ContainsFunc(t.Table.Root.ForeignKeys, func(key *catalog.ForeignKey) bool { return key.Parent.Root == t.Table.Root }) {
		return ""
	}
	return t.Tag
}
