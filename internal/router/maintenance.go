package router

import (
	"log/slog"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/store"
	"cleave/internal/store/indexstep"
)

// maintain runs VACUUM, ANALYZE and their like where the named tables are, or everywhere if none is named.
func (d *ddl) maintain(r *request) (string, error) {
	rebuilds := len(d.tx.View.Seeded) > 1 && strings.HasPrefix(strings.ToLower(r.Shape), "reindex")
	if rebuilds && len(r.Writes) > 0 {
		return d.changeIndexes(r, true)
	}
	if len(r.Writes) == 0 && !r.Unknown {
		d.tx.SurveyOwners()
		if rebuilds { // the first store goes last, or it could show an index as valid that its owner cannot build
			return d.maintainIn(slices.Concat(d.tx.View.Owners[1:], d.tx.View.Owners[:1]), r)
		}
		return d.maintainIn(d.tx.View.Owners, r)
	}
	var homes []*store.Store
	if r.Unknown || strings.HasPrefix(strings.ToLower(r.Shape), "cluster") { // which the catalog shows
		homes = append(homes, d.stores.First())
	}
	for _, rel := range r.Writes {
		at, err := d.tx.Locate(rel, false)
		if err != nil {
			return "", err
		}
		if !slices.Contains(homes, at) {
			homes = append(homes, at)
		}
	}
	return d.maintainIn(homes, r)
}

var buildsIndexes = regexp.MustCompile(`(?is)^(reindex|cluster|vacuum\b.*\bfull)\b`)

// maintainIn runs the statement in some stores. The others then follow what it has made of any failed index.
func (d *ddl) maintainIn(stores []*store.Store, r *request) (string, error) {
	if len(d.tx.View.Seeded) < 2 || len(stores) == 0 || !r.alone || !buildsIndexes.MatchString(r.Shape) {
		return d.runOnEach(stores, r)
	}
	failed, err := indexstep.FailedTables(d.tx.Context(), stores[0])
	if err != nil {
		return "", err
	}
	tag, failure := d.runOnEach(stores, r)
	if len(failed) == 0 && failure == nil {
		return tag, nil
	}
	if err := indexstep.FollowOwners(d.life, d.tx.View.Seeded); err != nil {
		slog.Warn("the stores may disagree on a table's indexes; run cleave reconcile", "error", err)
	}
	d.tx.AnnounceSchema()
	return tag, failure
}
