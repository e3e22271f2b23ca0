package room

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"cleave/internal/base/sleep"
)

// LimitGarbage has the collector keep the process within bytes, or else a quarter above what is in use, until ctx ends. By itself it
// lets the heap double, and under a fixed limit it would run without pause once that many are in use. GOMEMLIMIT overrides this.
func LimitGarbage(ctx context.Context, bytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	used := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for ; ctx.Err() == nil; sleep.For(ctx, time.Second) {
		metrics.Read(used)
		live := int64(used[0].Value.Uint64() + used[1].Value.Uint64()) //nolint:gosec // a size in memory
		debug.SetMemoryLimit(max(bytes, live+live/4+bytes/8))
	}
}
