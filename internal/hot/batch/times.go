package batch

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
)

// A stride's AFTER triggers get their clients' times from a trigger of cleave's. See cleave.time_steps.

// timer is what is known of that trigger on one table.
type timer struct {
	works atomic.Bool
	asked atomic.Pointer[time.Time]
}

func (s *Service) timerOf(t shape.Target) *timer {
	found, _ := s.timers.LoadOrStore(t, &timer{})
	return found.(*timer) //nolint:forcetypeassert // the map holds nothing else
}

// canTime says whether a table has the trigger. If not, a later batch may find it.
func (sh *share) canTime(table shape.Target) bool {
	t, g := sh.timerOf(table), sh.at.Last()
	if asked := t.asked.Load(); !t.works.Load() && (asked == nil || time.Since(*asked) > renewEvery) && t.asked.CompareAndSwap(asked, new(time.Now())) {
		go func() {
			ctx, cancel := context.WithTimeout(g.Context(), checkWait)
			defer cancel()
			var works bool
			if err := g.Pool.QueryRow(ctx, `SELECT cleave.time_steps($1::text::regclass)`, table.Table).Scan(&works); err != nil {
				slog.Debug("cannot give a hot table its trigger", "table", table.Table, "error", err)
			}
			t.works.Store(works)
		}()
	}
	return t.works.Load()
}

// checkTimed follows a table's strides, and spoils the batch if the trigger has missed any of their rows.
func (sh *share) checkTimed(table shape.Target) {
	sh.add(wire.Query{SQL: `SELECT cleave.spoil_batch() WHERE pg_catalog.current_setting('cleave.step_times', true) OPERATOR(pg_catalog.<>) ''`}, func(r wire.Result) {
		if len(r.Rows) > 0 {
			sh.timerOf(table).works.Store(false)
		}
	})
}
