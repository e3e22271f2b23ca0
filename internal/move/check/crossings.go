package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Crossing is something that ties a group to other tables.
type Crossing struct {
	ID string `json:"id"` // the same wherever the tables are, and whoever uses it
	Finding
}

// Crossings lists what would span stores if a group had one to itself: first what would fail, and then by the rows fetched in a second.
func Crossings(ctx context.Context, stores *store.Set, groupName string) ([]Crossing, error) {
	m, err := plan(ctx, stores, groupName, "")
	if err != nil {
		return nil, err
	}
	defer m.beginSurvey(ctx)()
	m.checkBonds()
	m.checkUnread()
	m.checkViews()
	for _, step := range []func(context.Context) error{m.checkFunctions, m.checkForeignKeys, m.checkMaterializedViews, m.checkTraffic} {
		if err := cmp.Or(step(ctx), m.failure); err != nil {
			return nil, fmt.Errorf("list the crossings of group %s: %w", groupName, err)
		}
	}
	m.report.sort()
	all := []Crossing{}
	for _, f := range slices.DeleteFunc(m.report.Findings, func(f Finding) bool { return f.Kind == isolationKind }) {
		all = append(all, Crossing{strings.Join(strings.Fields(f.Kind+" "+cmp.Or(f.identity, f.Subject)), " "), f})
	}
	cost := func(c Crossing) float64 { return c.PerSecond * max(c.Rows, 1) }
	slices.SortStableFunc(all, func(a, b Crossing) int {
		return cmp.Or(cmp.Compare(slices.Index(verdicts, a.Verdict), slices.Index(verdicts, b.Verdict)), cmp.Compare(cost(b), cost(a)))
	})
	return all, nil
}

// onTables names tables without their stores.
func onTables(tables []*catalog.Relation) string {
	var names []string
	for _, r := range tables {
		names = append(names, r.Qualified)
	}
	slices.Sort(names)
	return "on " + strings.Join(slices.Compact(names), ", ")
}
