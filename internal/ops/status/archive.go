package status

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/node"
	"cleave/internal/node/postgres"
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
	err = db.QueryRow(ctx, `SELECT made, failure FROM (SELECT CASE WHEN archive IN ('', $2) THEN made END AS made, failure FROM cleave.restore_points) p
		WHERE coalesce(made < now() - greatest($1::interval, CASE failure WHEN '' THEN interval '1 min' END), true)`, // one may just be slow
		lateAfter*src.Cluster.Archive.PointInterval(), src.Cluster.Archive.Name).Scan(&made, &failure)
	if failure = cmp.Or(failure, "a mover takes them, once it has been started with the archive"); err != nil {
		return nil
	}
	if made == nil {
		return []string{"there is no restore point yet: " + failure}
	}
	return []string{"the last restore point is from " + made.UTC().Format(time.RFC3339) + ": " + failure}
}

// lastArchived returns the name of the last file that a store's primary has pushed.
func (src Source) lastArchived(ctx context.Context, grant *store.Grant) (name string) {
	if src.Cluster.Archive.Name != "" {
		_ = grant.Pool.QueryRow(ctx, `SELECT coalesce(last_archived_wal, '') FROM pg_stat_archiver`).Scan(&name)
	}
	return name
}

// backupTrouble returns what a store's primary has noted about its backups. Restore points may go on meanwhile, from an older one.
func (src Source) backupTrouble(ctx context.Context, sc config.Store, grant *store.Grant) []string {
	var trouble string
	if src.Cluster.Archive.Name == "" || sc.External != "" || grant.Pool.QueryRow(ctx, `SELECT trouble FROM cleave.backups WHERE trouble <> ''`).Scan(&trouble) != nil {
		return nil
	}
	return []string{"the backups of store " + sc.Name + " need attention: " + trouble}
}

// keptLog is the log that a standby has long been waiting to see in the archive.
type keptLog struct {
	segments int
	tenth    string // of them, in order
}

func (src Source) keptLog(ctx context.Context, n config.Node, report *node.Report) (kept keptLog) {
	if src.Cluster.Archive.Name == "" || report.Role != node.Standby {
		return kept
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if conn, err := postgres.Connect(ctx, src.Cluster, n); err == nil {
		defer conn.Close(ctx)
		_ = conn.QueryRow(ctx, `SELECT count(*), coalesce((array_agg(left(name, 24) ORDER BY name) FILTER (WHERE modification < now() - interval '30 s'))[10], '')
			FROM pg_ls_archive_statusdir() WHERE name ~ '^[0-9A-F]{24}\.ready$'`).Scan(&kept.segments, &kept.tenth)
	}
	return kept
}

// hoarders names the standbys that keep log which their primary has archived. They do so until their disks are full.
func (s *Store) hoarders(archived string, kept []keptLog) (warnings []string) {
	for i, log := range kept {
		if log.tenth != "" && log.tenth <= archived {
			warnings = append(warnings, fmt.Sprintf("%s keeps %d segments of log, because it does not find them in the archive; its output says why", s.Nodes[i].Name, log.segments))
		}
	}
	return warnings
}
