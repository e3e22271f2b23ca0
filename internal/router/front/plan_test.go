package front

import (
	"fmt"
	"math/bits"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"cleave/internal/router/strategy"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog/catalogtest"
)

// TestPlans needs no cluster. To accept a change of testdata/plans, run it with -rewrite.
func TestPlans(t *testing.T) {
	require.LessOrEqual(t, len(steps), bits.OnesCount64(uint64(^stepSet(0))))
	schema, err := os.ReadFile("../testdata/traffic.sql")
	require.NoError(t, err)
	catalog, _ := catalogtest.Load(t, string(schema))
	cache := analyze.NewCache(catalog)
	datadriven.RunTest(t, "testdata/plans", func(t *testing.T, d *datadriven.TestData) string {
		var out strings.Builder
		for sql := range strings.Lines(d.Input) {
			sql = strings.TrimSpace(sql)
			found, err := cache.Get(sql, []string{"public"})
			require.NoError(t, err)
			p := planOf(found[0].Plan)
			require.Same(t, p, planOf(found[0].Plan))
			fmt.Fprintf(&out, "%s\n  %s\n", sql, describePlan(found[0].Plan, p))
			if p.plainOf(found[0], catalog) != nil {
				out.WriteString("  or the plain program\n")
			}
		}
		return out.String()
	})
}

// describePlan has the strategy of a statement that is sent by itself, and whose tables are in one store.
func describePlan(analysis *analyze.Plan, p *plan) string {
	var words []string
	if p.mayBeHot {
		words = append(words, "hot rows")
	}
	for i, st := range steps {
		if p.steps&(1<<i) != 0 {
			words = append(words, st.name)
		}
	}
	alone := strategy.Statement{Plan: analysis, Request: strategy.Request{Alone: true}}
	how, _ := strategy.Choose(&alone)
	if how == strategy.Routed {
		alone.Stores = 1
		how, _ = strategy.Choose(&alone)
	}
	return fmt.Sprintf("[%s] %s", strings.Join(words, ", "), how)
}
