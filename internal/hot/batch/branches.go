package batch

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"cleave/internal/base/contain"
	"cleave/internal/base/crashpoint"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// A batch finishes the branches that routers have prepared for its members with tickets. One that has ids from its ticket follows those
// of its rows' earlier members. A batch's own share of that store has later ids than its branches, and follows them.

// branch is one of those, from its decision on.
type branch struct {
	gid   xact.GID
	owner *member
	ahead []*branch
	seen  []*place
	done  chan struct{}
	on    *store.Primary // that has committed it, once it is done; nil if none has
}

// chain names the branches of one row in one store.
type chain struct {
	store int
	row   string
}

func branchIn(store string) string { return "\x00" + store }

// noteClashes says which members cannot share a batch. A read would miss another's writes, which are not yet committed.
// And a share cannot show between two branches, as the ids of a ticket would have to.
func (s *Service) noteClashes(c *call) {
	for _, gid := range c.Deferred.Branches {
		c.Does = append(c.Does, branchIn(gid.At))
	}
	for _, spec := range c.specs {
		if c.Ticketed && spec.Update == nil {
			c.Shuns = append(c.Shuns, branchIn(spec.Store))
		}
	}
	for _, read := range c.Deferred.Reads {
		for _, table := range read.Tables {
			if c.Shuns = append(c.Shuns, table); !read.Counts {
				c.Shuns = append(c.Shuns, DeletesFrom(table))
			}
		}
	}
}

// branchStores returns those in which members have branches.
func (r *run) branchStores() (stores []*store.Store) {
	for _, m := range r.members {
		for _, b := range m.Deferred.Branches {
			if at, err := r.Stores.Get(b.At); err == nil && !slices.Contains(stores, at) {
				stores = append(stores, at)
			}
		}
	}
	return stores
}

func (r *run) newPlace() *place {
	p := &place{answered: make(chan struct{}), finished: make(chan struct{}), branched: r.branchStores(), ranked: map[int64]bool{}}
	decider := r.decider.at
	p.isUndecided = func() bool { return isUndecided(decider, p.id) }
	p.finishing = sync.OnceValue(func() func() { return r.finishBranches(p, true) })
	for _, m := range r.members {
		if len(m.Deferred.Branches) > 0 {
			p.ranked[m.Deferred.ID.Serial] = true
		}
	}
	return p
}

// endBranches follows the batch's commit.
func (r *run) endBranches(p *place, err error) {
	if err == nil {
		p.finishing()()
	} else if !r.reported && sqlstate.Of(err) == sqlstate.OutcomeUnknown {
		r.finishBranches(p, false)
	}
}

// finishBranches must come before the next batch has its turn, if this one may be decided. It commits them only if that is sure.
// It returns a function that waits. Those that it fails to finish are left to their routers.
func (r *run) finishBranches(p *place, decided bool) (wait func()) {
	var all sync.WaitGroup
	for _, at := range p.branched {
		branches := r.order.link(r.members, at)
		if !decided {
			for _, b := range branches {
				b.ahead = nil
				close(b.done)
			}
			continue
		}
		shares, branched := r.order.aheadIn(p, at)
		for _, b := range branches { // as a barrier would have it follow all that its client may have seen
			b.seen = slices.DeleteFunc(slices.Clone(branched), func(earlier *place) bool { return earlier.entered.After(b.owner.arrived) })
		}
		all.Go(func() {
			for _, earlier := range shares {
				<-earlier.finished
			}
			r.guard(func() { r.finishIn(at, branches) })
		})
	}
	return all.Wait
}

func (r *run) finishIn(at *store.Store, branches []*branch) {
	g := at.Want()
	ctx, cancel := context.WithTimeout(r.Stores.Context(), checkWait)
	defer cancel()
	var all sync.WaitGroup
	for _, b := range branches {
		all.Go(func() {
			defer close(b.done)
			for _, earlier := range b.seen {
				<-earlier.finished
			}
			b.seen = nil
			if err := contain.Call(func() error { return b.commit(ctx, g, r.decider.at) }); err != nil {
				slog.Debug("cannot finish a member's branch", "store", at.Name, "error", err)
			}
		})
	}
	all.Wait()
	if slices.ContainsFunc(branches, func(b *branch) bool { return b.on == nil }) || xact.Replicate(ctx, g.Primary) != nil {
		return
	}
	r.order.unlink(branches, at)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, b := range branches {
		b.owner.reply.Finished = append(b.owner.reply.Finished, at.Name)
	}
}

func (b *branch) commit(ctx context.Context, g *store.Grant, decider *store.Store) (err error) {
	ahead := b.ahead
	if b.ahead = nil; !g.Valid() {
		return errNoPrimary
	}
	if err = g.RequireKnows(decider); err == nil && slices.ContainsFunc(ahead, func(earlier *branch) bool { <-earlier.done; return earlier.on != g.Primary }) {
		err = xact.FinishEarlier(ctx, g.Primary, decider, b.gid)
	}
	if err == nil {
		err = xact.CommitLocally(ctx, g.Primary, b.gid)
	}
	if err == nil {
		b.on = g.Primary
		crashpoint.Hit("hot/branch-finished")
	}
	return err
}

// link puts the members' branches in a store at the ends of their rows' chains.
func (o *order) link(members []*member, at *store.Store) (branches []*branch) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.last == nil {
		o.last = map[chain]*branch{}
	}
	for _, m := range members {
		i := slices.IndexFunc(m.Deferred.Branches, func(b Branch) bool { return b.At == at.Name })
		if i < 0 {
			continue
		}
		b := &branch{gid: m.Deferred.Branches[i].GID, owner: m, done: make(chan struct{})}
		if branches = append(branches, b); !m.Deferred.Branches[i].IDs {
			continue
		}
		for _, row := range m.Rows {
			if earlier := o.last[chain{at.Index, row}]; earlier != nil {
				b.ahead = append(b.ahead, earlier)
			}
			o.last[chain{at.Index, row}] = b
		}
	}
	return branches
}

// unlink forgets branches that no failover can bring back.
func (o *order) unlink(branches []*branch, at *store.Store) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, b := range branches {
		for _, row := range b.owner.Rows {
			if o.last[chain{at.Index, row}] == b {
				delete(o.last, chain{at.Index, row})
			}
		}
	}
}

// aheadIn returns the earlier batches that have a share in a store, and those that have branches there.
func (o *order) aheadIn(p *place, at *store.Store) (shares, branched []*place) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return preparedIn(p.ahead, at), branchedIn(p.ahead, at)
}

// awaitBranches waits for the branches that a batch's share of a store must follow.
func (o *order) awaitBranches(p *place, at *store.Store) {
	_, ahead := o.aheadIn(p, at)
	for _, earlier := range ahead {
		<-earlier.finished
	}
	if slices.Contains(p.branched, at) {
		p.finishing()()
	}
}

func branchedIn(places []*place, at *store.Store) []*place {
	return slices.DeleteFunc(slices.Clone(places), func(p *place) bool { return !slices.Contains(p.branched, at) })
}
