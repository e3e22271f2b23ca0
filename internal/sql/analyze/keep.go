package analyze

import (
	"maps"
	"slices"
	"sync/atomic"

	"cleave/internal/sql/catalog"
)

// Next returns the cache for a later catalog. It has the plans that the change cannot concern, with all that other packages keep with them.
// Those are of the statements that run no stored code, name no altered table, and reach only relations that the catalog has kept.
func (c *Cache) Next(later *catalog.Catalog) *Cache {
	next := NewCache(later)
	for i := range c.shelves {
		c.handDown(i, next)
	}
	return next
}

func (c *Cache) handDown(shelf int, next *Cache) {
	later := next.catalog
	c.mu.RLock()
	old, young := maps.Clone(c.shelves[shelf].old), maps.Clone(c.shelves[shelf].young)
	c.mu.RUnlock()
	for _, entries := range []map[string]*entry{old, young} {
		for key, e := range entries {
			if len(e.parts) != 1 || !e.parts[0].fresh.outlasts(next) || later.Schema != c.catalog.Schema && later.Outdates(c.catalog.Schema, key) {
				delete(entries, key)
				continue
			}
			entries[key] = &entry{parts: []part{e.parts[0].under(later)}, weight: e.weight}
		}
	}
	next.shelves[shelf].old = old
	for key, e := range young {
		next.put(key, e)
	}
}

// mayOutlast is false for a plan that may depend on more of the catalog than its relations.
func (p *Plan) mayOutlast() bool {
	state := p.State
	state.Nextval = false
	return Select <= p.Kind && p.Kind <= Delete && len(p.Reads)+len(p.Writes) > 0 && p.Stored == nil && p.AfterTriggers == nil &&
		!p.Opaque && !p.Unknown && !p.SystemCatalog && !state.Any()
}

func (p *Plan) outlasts(next *Cache) bool {
	changed := func(r *catalog.Relation) bool { return !next.catalog.Keeps(r) || next.idSources()[r] != nil }
	return p != nil && !slices.ContainsFunc(slices.Concat(p.Reads, p.Writes, p.Locks, p.Sequences, p.Consults), changed)
}

func (p part) under(later *catalog.Catalog) part {
	plan := *p.fresh
	plan.Version = later.Version
	theirs := p.plan.memos()
	for i, memo := range plan.memos() {
		if value := theirs[i].Load(); value != nil {
			memo.Store(value)
		}
	}
	p.plan = &plan
	return p
}

// memos returns those that may outlast a catalog.
func (p *Plan) memos() []*atomic.Value {
	return []*atomic.Value{&p.StepMemo, &p.HotMemo, &p.JoinMemo, &p.PointMemo, &p.StampMemo, &p.BarrierMemo}
}
