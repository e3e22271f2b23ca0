package xact_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/commit/receipt"
	"cleave/internal/commit/xact"
	"cleave/internal/commit/xact/xacttest"
	"cleave/internal/pg/wire"
)

// BenchmarkStoreCPU reports what each last statement adds to a small transaction, in the backend's own CPU time.
func BenchmarkStoreCPU(b *testing.B) {
	bank := xacttest.Start(b, "a")
	bank.Exec("a", `ALTER SYSTEM SET fsync = off`)
	bank.Exec("a", `SELECT pg_reload_conf()`)
	r := bank.Router()
	conn := r.Connect("a")
	cpu := func() (ns float64) {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", conn.PID))
		require.NoError(b, err)
		_, err = fmt.Sscan(string(text), &ns)
		require.NoError(b, err)
		return ns
	}
	var serial int64
	decide := func(n int) wire.Query {
		ids := make([]xact.ID, n)
		for i := range ids {
			serial++
			ids[i] = xact.ID{DecisionEpoch: 1, Serial: serial, Prepared: "orders,billing"}
		}
		return r.Decide(ids...)
	}
	for _, last := range []struct {
		name  string
		query func() wire.Query
	}{
		{"select-1", func() wire.Query { return wire.Query{SQL: "SELECT 1"} }},
		{"no-gate", func() wire.Query { return r.BeforeCommit(false) }},
		{"receipt", func() wire.Query {
			last, _ := receipt.Issue(r.Store("a"), r.BeforeCommit(false), false)
			return last
		}},
		{"gate", func() wire.Query { return r.BeforeCommit(true) }},
		{"decide-1", func() wire.Query { return decide(1) }},
		{"decide-100", func() wire.Query { return decide(100) }},
	} {
		b.Run(last.name, func(b *testing.B) {
			start := cpu()
			for b.Loop() {
				_, err := conn.Exec(b.Context(), wire.Query{SQL: xacttest.Add(1, 1)}, last.query())
				require.NoError(b, err)
			}
			b.ReportMetric((cpu()-start)/float64(b.N), "store-ns/op")
		})
	}
}
