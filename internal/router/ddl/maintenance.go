package ddl

import (
	"log/slog"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
	"cleave/internal/store/indexstep"
)

// Maintain runs VACUUM, ANALYZE and their like where the named tables are, or everywhere if none is named.
func (d *Runner) Maintain(r *state.Request) (string, error) {
	rebuilds := len(d.Tx.View.Seeded) > 1 && strings.HasPrefix(strings.ToLower(r.Shape), "reindex")
	if rebuilds && len(r.Writes) > 0 {
		return d.changeIndexes(r, true)
	}
	if len(r.Writes) == 0 && !r.Unknown {
		d.Tx.SurveyOwners()
		if rebuilds { // the first store goes last, or it could show an index as valid that its owner cannot build
			return d.maintainIn(slices.Concat(d.Tx.View.Owners[1:], d.Tx.View.Owners[:1]), r)
		}
		if tree, err := r.Tree(); err == nil && !r.Alone && tree.GetVacuumStmt() != nil && !tree.GetVacuumStmt().IsVacuumcmd && tree.GetVacuumStmt().Rels == nil {
			return d.analyzeAll(r, tree)
		}
		return d.maintainIn(d.Tx.View.Owners, r)
	}
	var homes []*store.Store
	if r.Unknown || strings.HasPrefix(strings.ToLower(r.Shape), "cluster") { // which the catalog shows
		homes = append(homes, d.Stores.First())
	}
	for _, rel := range r.Writes {
		at, err := d.Tx.Locate(rel, false)
		if err != nil {
			return "", err
		}
		if !slices.Contains(homes, at) {
			homes = append(homes, at)
		}
	}
	return d.maintainIn(homes, r)
}

// analyzeAll runs an ANALYZE of no named table inside a transaction. Its locks last until the commit, so it must leave out cleave's own tables.
func (d *Runner) analyzeAll(r *state.Request, tree *pg.Node) (string, error) {
	command, err := analyze.Print(tree)
	if err != nil {
		return "", err
	}
	defer func(was wire.Query) { r.Query = was }(r.Query)
	for _, at := range d.Tx.View.Owners {
		tables, err := d.Tx.Exec(d.Tx.Participant(at), wire.Query{SQL: `SELECT cleave.analyzable()`})
		if err != nil {
			return "", err
		}
		r.Query = wire.Query{SQL: command + " " + string(tables[0].Rows[0][0]), Once: true}
		if _, err := d.runOnEach([]*store.Store{at}, r); err != nil {
			return "", err
		}
	}
	return "ANALYZE", nil
}

// repeatAnalyze has each store analyze what code in another took for its own tables. The read guard lets that pass only after DDL,
// as in a job that adds a partition.
func (d *Runner) repeatAnalyze(origin *txn.Participant, stores []*store.Store) error {
	found, err := d.Tx.Exec(origin, wire.Text(`SELECT t FROM cleave.analyzed_placeholders($1) t WHERE t IS NOT NULL`, d.Token()))
	if err != nil || len(found[0].Rows) == 0 {
		return err
	}
	for _, at := range stores {
		if _, err := d.Tx.Exec(d.Tx.Participant(at), wire.Text(`SELECT cleave.analyze_owned($1, $2)`, d.Token(), string(found[0].Rows[0][0]))); err != nil {
			return err
		}
	}
	return nil
}

var buildsIndexes = regexp.MustCompile(`(?is)^(reindex|cluster|vacuum\b.*\bfull)\b`)

// maintainIn runs the statement in some stores. The others then follow what it has made of any failed index.
func (d *Runner) maintainIn(stores []*store.Store, r *state.Request) (string, error) {
	if len(d.Tx.View.Seeded) < 2 || len(stores) == 0 || !r.Alone || !buildsIndexes.MatchString(r.Shape) {
		return d.runOnEach(stores, r)
	}
	failed, err := indexstep.FailedTables(d.Tx.Context(), stores[0])
	if err != nil {
		return "", err
	}
	tag, failure := d.runOnEach(stores, r)
	if len(failed) == 0 && failure == nil {
		return tag, nil
	}
	if err := indexstep.FollowOwners(d.Life, d.Tx.View.Seeded); err != nil {
		slog.Warn("the stores may disagree on a table's indexes; run cleave reconcile", "error", err)
	}
	d.Tx.AnnounceSchema()
	return tag, failure
}
