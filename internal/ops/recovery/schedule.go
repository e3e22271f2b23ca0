package recovery

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/node"
	"cleave/internal/node/postgres"
	"cleave/internal/pg/pgbackrest"
	"cleave/internal/store"
)

const (
	fullEvery  = 7 // backups; those between have what has changed since the last full one
	retryAfter = 5 * time.Second
)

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
	t, _ := NewTaker(c, stores)
	repeat(ctx, "take a restore point", func() error {
		db, err := stores.First().Pool(ctx)
		if err != nil {
			return err
		}
		var due bool
		var made float64
		err = db.QueryRow(ctx, `WITH turn AS (UPDATE cleave.restore_points SET tried = now() WHERE tried NOT BETWEEN now() - $1::interval AND now() + $1 RETURNING 1)
			SELECT EXISTS (TABLE turn), coalesce(extract(epoch FROM made), 0) FROM cleave.restore_points`, c.Archive.PointInterval()).Scan(&due, &made)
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

// Login returns the options with which pgBackRest can back up a node of this machine.
func Login(ctx context.Context, c *config.Cluster, name string) (pgbackrest.Options, error) {
	sc, i, err := node.Find(c, name)
	if err != nil {
		return nil, err
	}
	password := c.Secrets().InUse.Password()
	if len(c.Secrets().Accepted()) > 1 {
		if password, err = postgres.Password(ctx, c, sc.Nodes[i]); err != nil {
			return nil, err
		}
	}
	_, err = Open(c, c.Archive.Name)
	return append(postgres.Archiver(c, sc, sc.Nodes[i]), "PGPASSWORD="+password), err
}

// KeepBackups runs beside a node until ctx ends, if the cluster has an archive. A primary backs its store up, and a standby
// learns which log it need not keep.
func KeepBackups(ctx context.Context, c *config.Cluster, name string) {
	if c.Archive.Name == "" {
		return
	}
	sc, i, _ := node.Find(c, name)
	var next time.Time
	repeat(ctx, "back up the store", func() error {
		options, err := Login(ctx, c, name)
		if err != nil {
			return err
		}
		self, err := node.Status(ctx, c, sc.Nodes[i])
		switch {
		case err != nil:
		case self.Role == node.Primary && time.Now().After(next):
			next, err = backUpIfDue(ctx, options, c.Archive.BackupInterval())
		case self.Role != node.Primary && postgres.AwaitsArchive(sc.Nodes[i]):
			var info pgbackrest.Stanza
			if info, err = options.Info(ctx); err == nil {
				err = postgres.NoteArchived(sc.Nodes[i], info.Archived())
			}
		}
		return err
	})
}

// backUpIfDue returns when to ask again.
func backUpIfDue(ctx context.Context, options pgbackrest.Options, every time.Duration) (next time.Time, _ error) {
	info, err := options.Info(ctx)
	if err != nil {
		return next, err
	}
	age := func(b pgbackrest.Backup) time.Duration { return time.Since(time.Unix(b.Timestamp.Stop, 0)) }
	if n := len(info.Backups); n > 0 && age(info.Backups[n-1]) < every {
		return time.Now().Add(time.Minute), nil
	}
	if _, err := options.Run(ctx, "stanza-create"); err != nil {
		return next, err
	}
	kind := "full"
	if slices.ContainsFunc(info.Backups, func(b pgbackrest.Backup) bool { return b.Type == "full" && age(b) < fullEvery*every }) {
		kind = "diff"
	}
	slog.Info("backing up the store", "type", kind)
	_, err = options.Run(ctx, "backup", "--type="+kind, "--start-fast")
	return next, err
}
