package catalog

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
)

// A change of groups, or of a few plain tables, leaves most relations as they were. The next catalog has the very same objects for those, so that
// what has been worked out from them can be kept. They never point to one that has changed: whatever is linked to that is new too.

// maxKeptRelations bounds the relations of all the earlier catalogs that those objects may keep in memory.
const maxKeptRelations = 100_000

// keepUnchanged follows linking and followAlterations.
func (c *Catalog) keepUnchanged(earlier *Catalog) {
	if earlier == nil || earlier.Schema != c.Schema && c.alterations == nil || earlier.generations*len(c.byOID) > maxKeptRelations ||
		len(c.source.Grouping.Drift)+len(earlier.source.Grouping.Drift) > 0 {
		return
	}
	differs := map[piece]int64{}
	for _, d := range []*dump{c.source, earlier.source} {
		for i, p := range d.Pieces {
			differs[p] ^= d.Stamps[i]
		}
	}
	functions, known := c.sameFunctions(earlier, differs)
	if !known {
		return
	}
	changed := c.changedSince(earlier, differs, functions)
	c.generations = earlier.generations + 1
	c.keepFunctions(functions)
	for oid, r := range c.byOID {
		if !changed[oid] {
			c.byOID[oid], c.relations[qualified{r.Schema, r.Name}] = earlier.byOID[oid], earlier.byOID[oid]
		}
	}
	for i, r := range c.Relations {
		c.Relations[i] = c.byOID[r.OID]
	}
	for i, key := range c.ForeignKeys {
		kept := c.byOID[key.Child.OID].ForeignKeys[slices.Index(key.Child.ForeignKeys, key)]
		if c.ForeignKeys[i] = kept; kept.StandIn {
			c.standIns[kept.StandInID] = kept
		}
	}
}

// sameFunctions returns the earlier ones that point to nothing and have not changed, by OID. A move edits some of PostgreSQL's own without
// a new version. Known is false if any other has changed.
func (c *Catalog) sameFunctions(earlier *Catalog, differs map[piece]int64) (same map[uint32]*Function, known bool) {
	edited := map[uint32]*Function{} // perhaps
	for _, d := range []*dump{earlier.source, c.source} {
		for i := range d.Functions {
			if row := &d.Functions[i]; differs[row.piece()] != 0 {
				if edited[row.OID] = nil; row.Schema != "pg_catalog" {
					return nil, false
				}
			}
		}
	}
	for f := range c.eachFunction {
		if _, listed := edited[f.OID]; listed {
			edited[f.OID] = f
		}
	}
	same = map[uint32]*Function{}
	for f := range earlier.eachFunction {
		if is, listed := edited[f.OID]; len(f.Uses.relations())+len(f.Uses.Functions) == 0 && (!listed || reflect.DeepEqual(f, is)) {
			same[f.OID] = f
		}
	}
	return same, true
}

func (c *Catalog) eachFunction(yield func(*Function) bool) {
	for _, named := range c.functions {
		for _, f := range named {
			if !yield(f) {
				return
			}
		}
	}
}

func (c *Catalog) keepFunctions(kept map[uint32]*Function) {
	replace := func(functions []*Function) {
		for i, f := range functions {
			functions[i] = cmp.Or(kept[f.OID], f)
		}
	}
	for _, named := range slices.AppendSeq(slices.Collect(maps.Values(c.functions)), maps.Values(c.operators)) {
		replace(named)
		for _, f := range named {
			replace(f.Uses.Functions)
		}
	}
	for _, r := range c.byOID {
		for _, d := range r.dependencies() {
			replace(d.Functions)
		}
		for _, trigger := range r.Triggers {
			trigger.Function = cmp.Or(kept[trigger.Function.OID], trigger.Function)
		}
	}
}

// changedSince returns the relations that must be new objects.
func (c *Catalog) changedSince(earlier *Catalog, differs map[piece]int64, same map[uint32]*Function) (changed map[uint32]bool) {
	var next []uint32
	links := map[uint32][]uint32{}
	for _, of := range []*Catalog{c, earlier} {
		for oid, r := range of.byOID {
			is, was := c.byOID[oid], earlier.byOID[oid]
			altered := c.Schema != earlier.Schema && c.source.Grouping.Altered.Tables[oid] != ""
			if is == nil || was == nil || altered || differs[ofRelation(oid)] != 0 || is.Group != was.Group || !slices.EqualFunc(is.ForeignKeys, was.ForeignKeys, isSameKey) {
				next = append(next, oid)
			}
			linked, functions := r.links()
			for _, other := range linked {
				links[oid], links[other.OID] = append(links[oid], other.OID), append(links[other.OID], oid)
			}
			if slices.ContainsFunc(functions, func(f *Function) bool { return same[f.OID] == nil }) {
				next = append(next, oid)
			}
		}
	}
	for f := range c.eachFunction {
		for _, r := range f.Uses.relations() {
			next = append(next, r.OID)
		}
	}
	for changed = map[uint32]bool{}; len(next) > 0; next = next[1:] {
		if oid := next[0]; !changed[oid] {
			changed[oid], next = true, append(next, links[oid]...)
		}
	}
	return changed
}

func isSameKey(a, b *ForeignKey) bool {
	return a.OID == b.OID && a.StandIn == b.StandIn && a.StandInID == b.StandInID
}

// links returns what a relation points to, but for the children of its keys, which point to it.
func (r *Relation) links() (relations []*Relation, functions []*Function) {
	relations = append([]*Relation{r.Root}, r.Children...)
	for _, key := range r.ForeignKeys {
		relations = append(relations, key.Parent)
	}
	for _, trigger := range r.Triggers {
		functions = append(functions, trigger.Function)
	}
	for _, d := range r.dependencies() {
		relations, functions = append(relations, d.relations()...), append(functions, d.Functions...)
	}
	return relations, functions
}

func (r *Relation) dependencies() []*Dependencies {
	all := []*Dependencies{&r.Query, &r.Rules, &r.Policies}
	for _, column := range r.Columns {
		if column.Default != nil {
			all = append(all, column.Default)
		}
	}
	for _, check := range r.Checks {
		all = append(all, &check.Uses)
	}
	for _, trigger := range r.Triggers {
		all = append(all, &trigger.When)
	}
	return all
}

func (d *Dependencies) relations() []*Relation {
	return slices.Concat(d.Reads, d.Locks, d.Writes, d.Sequences)
}

// Keeps says whether a relation of an earlier catalog is this one's too.
func (c *Catalog) Keeps(r *Relation) bool { return c.byOID[r.OID] == r }
