package status

import (
	"cmp"
	"context"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/store"
)

// lateAfter is how many restore points in a row may be missed before that is worth a warning.
const lateAfter = 3

// archiveWarnings says if the cluster could not be restored to a recent moment.
func (src Source) archiveWarnings(ctx context.Context) []string {
	if src.Cluster.Archive.Name == "" {
		return nil
	}
	db, err := src.Stores.First().Pool(ctx)
	if err != nil {
		return nil // which is a problem of its own
	}
	var made *time.Time
	var failure string
	err = db.QueryRow(ctx, `SELECT made, failure FROM cleave.restore_points
		WHERE coalesce(made < now() - greatest($1::interval, CASE failure WHEN '' THEN interval '1 min' END), true)`, // one may just be slow
		lateAfter*src.Cluster.Archive.PointInterval()).Scan(&made, &failure)
	if failure = cmp.Or(failure, "a mover takes them, once it has been started with the archive"); err != nil {
		return nil
	}
	if made == nil {
		return []string{"there is no restore point yet: " + failure}
	}
	return []string{"the last restore point is from " + made.UTC().Format(time.RFC3339) + ": " + failure}
}

// backupTrouble returns what a store's primary has noted about its backups. Restore points may go on meanwhile, from an older one.
func (src Source) backupTrouble(ctx context.Context, sc config.Store, grant *store.Grant) []string {
	var trouble string
	if src.Cluster.Archive.Name == "" || sc.External != "" || grant.Pool.QueryRow(ctx, `SELECT trouble FROM cleave.backups WHERE trouble <> ''`).Scan(&trouble) != nil {
		return nil
	}
	return []string{"the backups of store " + sc.Name + " need attention: " + trouble}
}
