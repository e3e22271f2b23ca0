package recovery

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

const retryAfter = 5 * time.Second

var pointTime = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "cleave_restore_point_timestamp_seconds", Help: "The moment of the last restore point that can be restored, or 0.",
}, []string{"archive"})

// repeat runs a step each second until ctx ends.
func repeat(ctx context.Context, what string, step func() error) {
	for pause := time.Second; sleep.For(ctx, pause); {
		pause = time.Second
		if err := step(); err != nil && ctx.Err() == nil {
			slog.Warn("cannot "+what, "error", err)
			pause = retryAfter
		}
	}
}

// KeepPoints takes restore points until ctx ends, if the cluster has an archive. The processes that run it take turns.
func KeepPoints(ctx context.Context, c *config.Cluster) {
	if c.Archive.Name == "" {
		return
	}
	stores, err := store.Open(c, nil)
	if err != nil {
		return // and so does the process
	}
	defer stores.Close()
	t, _ := newTaker(c, stores)
	repeat(ctx, "take a restore point", func() error {
		db, err := stores.First().Pool(ctx)
		if err != nil {
			return err
		}
		var due bool
		var made float64
		err = db.QueryRow(ctx, `WITH turn AS (UPDATE cleave.restore_points SET tried = now() WHERE tried NOT BETWEEN now() - $1::interval AND now() + $1 RETURNING 1)
			SELECT EXISTS (TABLE turn), coalesce(CASE WHEN archive IN ('', $2) THEN extract(epoch FROM made) END, 0) FROM cleave.restore_points`,
			c.Archive.PointInterval(), c.Archive.Name).Scan(&due, &made)
		if err != nil {
			return err
		}
		if pointTime.WithLabelValues(c.Archive.Name).Set(made); !due {
			return nil
		}
		_, err = t.Take(ctx)
		return err
	})
}
