package traffic

import (
	"hash/maphash"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// No text says which tables dynamic SQL uses, but its store counts each use. So some runs of such a statement are observed.

// In each period a statement is observed this often, and then whenever its runs have doubled.
const firstObserved = 8

// UsesQuery goes before and after a statement that is observed.
var UsesQuery = wire.Query{SQL: `SELECT * FROM cleave.used_relations()`, Own: true, Once: true}

// Observation has the answers to UsesQuery.
type Observation struct{ Before, After wire.Result }

// Observe counts a run of a statement with dynamic SQL. It returns nil unless that run is to be observed.
func (r *Recorder) Observe(plan *analyze.Plan) *Observation {
	c := r.counts.Load()
	runs, known := c.runs.Load(plan)
	if !known {
		if c.observed.Add(1) > maxPatterns {
			return nil
		}
		runs, _ = c.runs.LoadOrStore(plan, new(atomic.Int64))
	}
	if n := runs.(*atomic.Int64).Add(1); n > firstObserved && n&(n-1) != 0 { //nolint:forcetypeassert // the map holds nothing else
		return nil
	}
	return &Observation{}
}

// Observed records the tables and sequences that a statement has used, and that neither its plan nor a foreign key accounts for.
func (r *Recorder) Observed(application string, s analyze.Statement, o *Observation, in *catalog.Catalog) {
	hidden := names(unaccounted(s.Plan, o.uses(in)))
	if len(hidden) == 0 {
		return
	}
	r.count(key{application: application, plan: s.Plan, digest: maphash.String(r.seed, strings.Join(hidden, ","))}, func() Pattern {
		return Pattern{
			Shape: shapeOf(s.Plan), Specimen: specimenOf(s), Path: s.Path,
			Reads: names(s.Reads), Writes: names(slices.Concat(s.Writes, s.Locks)), Hidden: hidden,
		}
	})
}

// counted is a row of UsesQuery.
type counted struct {
	reads, writes int
	queried       bool
}

func countsIn(answer wire.Result) map[string]counted {
	all := map[string]counted{}
	for _, row := range answer.Rows {
		reads, _ := strconv.Atoi(string(row[1]))
		writes, _ := strconv.Atoi(string(row[2]))
		all[string(row[0])] = counted{reads, writes, string(row[3]) == "t"}
	}
	return all
}

// uses returns what the statement itself has added to the counts. Partitions count for their roots.
func (o *Observation) uses(in *catalog.Catalog) map[*catalog.Relation]counted {
	uses, before := map[*catalog.Relation]counted{}, countsIn(o.Before)
	for name, is := range countsIn(o.After) {
		if was, rel := before[name], in.Named(name); rel != nil && (is.reads > was.reads || is.writes > was.writes) {
			sum := uses[rel.Root]
			uses[rel.Root] = counted{sum.reads + is.reads - was.reads, sum.writes + is.writes - was.writes, sum.queried || is.queried && !was.queried}
		}
	}
	return uses
}

func unaccounted(plan *analyze.Plan, uses map[*catalog.Relation]counted) (hidden []*catalog.Relation) {
	for rel, use := range uses {
		among := func(lists ...[]*catalog.Relation) bool {
			return slices.ContainsFunc(slices.Concat(lists...), func(r *catalog.Relation) bool { return r.Root.OID == rel.OID })
		}
		if among(plan.Writes, plan.Locks, plan.Sequences) || use.writes == 0 && among(plan.Reads) {
			continue
		}
		if use.queried || !byKey(rel, uses) {
			hidden = append(hidden, rel)
		}
	}
	return hidden
}

func acts(a catalog.Action) bool { return a != catalog.NoAction && a != catalog.Restrict }

// byKey says whether foreign keys' checks or actions may be all that has used a table. Routers do those between stores.
// A check scans its parent once for each row written, or at most each of its partitions.
func byKey(rel *catalog.Relation, uses map[*catalog.Relation]counted) bool {
	written, checks := uses[rel].writes > 0, map[*catalog.ForeignKey]int{}
	for other, use := range uses {
		if other == rel || use.writes == 0 {
			continue
		}
		for _, k := range slices.Concat(other.ForeignKeys, other.ReferencedBy, rel.ForeignKeys, rel.ReferencedBy) {
			if k.Parent.Root == other && k.Child.Root == rel && (!written || acts(k.OnDelete) || acts(k.OnUpdate)) {
				return true
			}
			if k.Child.Root == other && k.Parent.Root == rel && !written {
				checks[k] = use.writes
			}
		}
	}
	scans := 0
	for _, rows := range checks {
		scans += rows
	}
	return scans > 0 && (uses[rel].reads <= scans || len(rel.Children) > 0)
}
