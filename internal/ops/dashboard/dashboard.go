// Package dashboard serves a live picture of the cluster. It only reads.
package dashboard

import (
	"context"
	"embed"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/control"
	"cleave/internal/move/traffic"
	"cleave/internal/ops/status"
	"cleave/internal/serve"
	"cleave/internal/store"
)

//go:embed web
var files embed.FS

const (
	auditLines   = 24 // two for each command
	queryTimeout = time.Second
)

// Dashboard is an http.Handler. Its caller authenticates.
type Dashboard struct {
	cluster *config.Cluster
	control *control.Client
	stores  func() (*store.Set, error) // opened by the first visitor
	history history
	mux     http.ServeMux
}

// state is all that the page shows.
type state struct {
	Database    string               `json:"database"`
	Status      *status.Status       `json:"status"`
	ForeignKeys []foreignKeys        `json:"foreign_keys"`
	Hot         []traffic.Standing   `json:"hot"`
	HotUnknown  bool                 `json:"hot_unknown"`
	Samples     []sample             `json:"samples"`
	Audit       []control.AuditEntry `json:"audit"`
	ControlDown bool                 `json:"control_down"` // so the audit log and the moves' progress are not known
	Dashboards  []string             `json:"dashboards"`   // every control member's address
}

// foreignKeys counts the keys from one group to another. The empty name is the tables in no group.
type foreignKeys struct {
	Child  string `json:"child"`
	Parent string `json:"parent"`
	Count  int    `json:"count"`
}

// Start samples the members' metrics until ctx ends.
func Start(ctx context.Context, c *config.Cluster, client *control.Client) *Dashboard {
	d := &Dashboard{cluster: c, control: client}
	d.stores = sync.OnceValues(func() (*store.Set, error) {
		stores, err := store.Open(c, nil)
		if err == nil {
			context.AfterFunc(ctx, stores.Close)
		}
		return stores, err
	})
	web, _ := fs.Sub(files, "web")
	d.mux.Handle("GET /", http.FileServerFS(web))
	d.mux.HandleFunc("GET /api/state", d.serveState)
	go d.history.record(ctx, c)
	return d
}

func (d *Dashboard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
	w.Header().Set("Cache-Control", "no-store")
	d.mux.ServeHTTP(w, r)
}

func (d *Dashboard) serveState(w http.ResponseWriter, r *http.Request) {
	stores, err := d.stores()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	s := state{Database: d.cluster.Database, Samples: d.history.all()}
	for _, m := range d.cluster.Control {
		if m.HTTP != "" {
			s.Dashboards = append(s.Dashboards, m.HTTP)
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), queryTimeout)
	defer cancel()
	// Where these fail, the status names the store or the control members as the problem.
	var asking sync.WaitGroup
	asking.Go(func() {
		entries, err := d.control.AuditLog(ctx, auditLines)
		s.Audit, s.ControlDown = entries, err != nil
	})
	asking.Go(func() { s.ForeignKeys, _ = countForeignKeys(ctx, stores.First()) })
	asking.Go(func() {
		hot, err := traffic.Standings(ctx, stores, keepSamples*sampleEvery)
		s.Hot, s.HotUnknown = hot, err != nil
	})
	s.Status = status.Source{Cluster: d.cluster, Stores: stores, Control: d.control}.Collect(r.Context())
	asking.Wait()
	serve.WriteJSON(w, s)
}

func countForeignKeys(ctx context.Context, first *store.Store) ([]foreignKeys, error) {
	pool, err := first.Pool(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := pool.Query(ctx, `
		WITH home AS (SELECT m.relation, g.name FROM cleave.members m JOIN cleave.groups g ON g.id = m.group_id)
		SELECT coalesce(child.name, ''), coalesce(parent.name, ''), count(*)
		FROM pg_constraint k
		LEFT JOIN home child ON child.relation = coalesce(pg_partition_root(k.conrelid), k.conrelid)
		LEFT JOIN home parent ON parent.relation = coalesce(pg_partition_root(k.confrelid), k.confrelid)
		WHERE k.contype = 'f' AND k.conparentid = 0 AND child.name IS DISTINCT FROM parent.name
		GROUP BY 1, 2`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[foreignKeys])
}
