package exec

import (
	"errors"
	"time"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

var listingQuery = wire.Query{SQL: xact.ListingSQL}

// keepInOrder comes before a statement whose snapshot its transaction keeps, and that no cut of all stores has given.
func (x *Executor) keepInOrder(p *txn.Participant, r *state.Request) error {
	var tables []string
	switch {
	case r.Kind == analyze.CopyOut && r.Alone && strategy.HasOneSnapshot(r.Plan):
		// COPY takes its snapshot as it runs, which is too late for a check. So it is given one that its transaction keeps.
		if tables = crossedTables(p.Store.Last().State, r.Statement); tables != nil && !x.Tx.KeepsSnapshot() {
			if p.Begun() || p.Conn() != nil {
				return nil
			}
			x.Tx.Begin, x.Tx.Isolation = "BEGIN ISOLATION LEVEL REPEATABLE READ", txn.RepeatableRead
		}
	case !x.Tx.KeepsSnapshot() || !txn.TakesSnapshot(r.Kind) || r.NoTransaction:
	case r.Alone && r.Kind <= analyze.Merge && len(r.Writes)+len(r.Locks) > 0:
		if tables = crossedTables(p.Store.Last().State, r.Statement); tables != nil {
			if keys, named := x.keysNamed(r); named && keys <= 1 {
				return nil
			}
		}
	case r.Alone:
		tables = x.scanned(p.Store.Last().State, r.Statement)
	case x.Tx.Isolation == txn.Serializable:
		tables = txn.WholeStore
	}
	if tables == nil {
		return nil
	}
	return x.Tx.OrderSnapshot(p, tables)
}

// runInOrder is runPlainly, on a snapshot that shows commits in the order of their decisions.
func (x *Executor) runInOrder(p *txn.Participant, r *state.Request, how strategy.Strategy) (string, error) {
	if len(p.Store.Last().State.Marks) == 0 || how != strategy.Alone && how != strategy.Inside {
		return x.runPlainly(p, r, how)
	}
	check, tables, keys := x.orderOf(p, r)
	switch check {
	case needless, inBlock, inUtility:
		return x.runPlainly(p, r, how)
	case onCut, byStartingOver:
		return x.writeInOrder(p, r, tables, keys, check == byStartingOver)
	case byKeys:
		if tag, done, err := x.lockAllKeys(p, r, keys); done {
			return tag, err
		}
	case atBind:
	}
	if r.Kind == analyze.Declare || r.Portal.BindOnly {
		return x.openInOrder(p, r, tables)
	}
	r.InOrder = tables
	defer func() { r.InOrder = nil }()
	return x.runPlainly(p, r, strategy.Inside)
}

// slowPlan is too long for a cut to hold commits up.
const slowPlan = 200 * time.Millisecond

var errSlowPlan = errors.New("the query is planned too slowly for a cut")

// planInOrder is InOrder for a snapshot that PostgreSQL takes only after it has planned the query. If that is slow each time,
// the query has just its barrier, as a write has.
func (x *Executor) planInOrder(p *txn.Participant, tables []string, take func() (before, after xact.Listing, err error)) error {
	tries, quickest := 0, slowPlan
	err := x.Tx.InOrder(p, tables, func() (before, after xact.Listing, err error) {
		began := time.Now()
		before, after, err = take()
		if tries, quickest = tries+1, min(quickest, time.Since(began)); err == nil && tries > 1 && quickest == slowPlan {
			err = errSlowPlan
		}
		return before, after, err
	})
	if errors.Is(err, errSlowPlan) {
		return nil
	}
	return err
}

func (x *Executor) bindInOrder(p *txn.Participant, r *state.Request) error {
	if r.Order.Judged {
		return x.queueWriteInOrder(p, r)
	}
	return x.bindQueryInOrder(p, r)
}

// bindQueryInOrder takes a query's snapshot, which PostgreSQL does at its Bind. Nothing of it runs, so that can be repeated.
func (x *Executor) bindQueryInOrder(p *txn.Participant, r *state.Request) error {
	var sink wire.Sink = &x.relay
	return x.planInOrder(p, r.InOrder, func() (before, after xact.Listing, err error) {
		l := state.Listing{Twice: true}
		p.Conn().QueueClosePortal(r.Portal.Name)
		p.Conn().QueueInto(&listingQuery, &l.Before)
		p.Conn().QueueBind(&r.Query, r.Portal.Name)
		p.Conn().QueueBeside(&listingQuery, &l.After)
		if err = x.Tx.Send(p, sink); err == nil {
			before, after = l.Parse()
		}
		sink = nil // the client has had its notices
		return before, after, err
	})
}

// openInOrder runs a statement that does no more than open a cursor or a portal.
func (x *Executor) openInOrder(p *txn.Participant, r *state.Request, tables []string) (tag string, err error) {
	name := r.Portal.Name
	if r.Kind == analyze.Declare {
		name = r.Name
	}
	defer func(was wire.Portal) { r.Listing, r.Portal = nil, was }(r.Portal)
	err = x.planInOrder(p, tables, func() (before, after xact.Listing, err error) {
		if r.Listing != nil {
			r.Portal.Describe = false // the client has had that
			p.Conn().QueueClosePortal(name)
			p.Conn().QueueClosePortal(r.Portal.Name)
		}
		r.Listing = &state.Listing{Twice: true}
		if tag, err = x.runPlainly(p, r, strategy.Inside); err == nil {
			before, after = r.Listing.Parse()
		}
		return before, after, err
	})
	return tag, err
}

// queueQuery queues the statement itself, with its listings.
func queueQuery(conn *wire.Conn, r *state.Request) {
	l := r.Listing
	if l != nil {
		conn.QueueInto(&listingQuery, &l.Before)
	}
	switch {
	case r.InOrder != nil:
		if conn.QueueResume(r.Portal, &r.Tag); r.Order.Judged && !r.Order.OnCut {
			conn.QueueInto(&listingQuery, &r.Order.Listing.After)
		}
	case l == nil || !l.Twice:
		conn.QueueRelay(&r.Query, r.Portal, &r.Tag)
	case r.Kind == analyze.Declare || r.Portal.BindOnly:
		conn.QueueRelay(&r.Query, r.Portal, &r.Tag)
		conn.QueueBeside(&listingQuery, &l.After)
	default:
		conn.QueueBind(&r.Query, r.Portal.Name)
		conn.QueueBeside(&listingQuery, &l.After)
		conn.QueueResume(r.Portal, &r.Tag)
	}
}
