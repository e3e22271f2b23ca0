package exec

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"

	"cleave/internal/base/shortcut"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// A write takes its snapshot as it runs, so that can be judged only afterwards. One that begins a transaction can mostly start over.
// If it can and is quick, it runs between two listings in its own flight. Otherwise, and at a second try, it begins on a cut.
// See journal/order-of-commits.md.

// keysNamed returns how many rows a write or a locking read can find by a unique key, or false if it may read any.
func (x *Executor) keysNamed(r *state.Request) (int, bool) {
	keys := x.recordOf(r.Statement).keys
	if keys != nil && keys.Literal {
		keys = strategy.KeysOf(r.Statement, x.Tx.View.Catalog)
	}
	if keys == nil {
		return 0, false
	}
	return keys.Count(&r.Query), true
}

func rowsOf(tag string) int {
	n, _ := strconv.Atoi(tag[strings.LastIndexByte(tag, ' ')+1:])
	return n
}

// lockAllKeys runs a query that locks rows by several keys, and says whether it has found them all. If not, its answer is taken back. It keeps its locks, so a
// second run finds those rows again.
func (x *Executor) lockAllKeys(p *txn.Participant, r *state.Request, keys int) (tag string, done bool, err error) {
	if r.Portal.BindOnly || r.Portal.MaxRows > 0 || r.Portal.Name != "" || !strategy.Transparent(r.Plan) || x.Off.Has(shortcut.FoundKeys) {
		return "", false, nil
	}
	err = x.Out.Provided(holdBack, func() (bool, error) {
		tag, err = x.runPlainly(p, r, strategy.Inside)
		done = err != nil || rowsOf(tag) >= keys
		return done, err
	})
	if !done && err == nil {
		err = x.confirmHarmless(p, r)
	}
	return tag, done || err != nil, err
}

func holdBack() (bool, error) { return false, nil }

// writeInOrder fails with txn.ErrOutOfOrder, and nothing sent, if the write is to start over. One that had better not waits longer for
// its cut. If it loses that all the same, it runs again only where it would after a failover.
func (x *Executor) writeInOrder(p *txn.Participant, r *state.Request, tables []string, keys int, mayStartOver bool) (tag string, err error) {
	record, order := x.recordOf(r.Statement), &r.Order
	if order.Tries++; order.Tries == 1 { // one that draws ids would leave a gap
		order.First = time.Now()
		order.OnCut = !mayStartOver || keys == 0 && (!record.quick.Load() || len(r.Sequences) > 0) || x.Off.Has(shortcut.ListedWrites)
	}
	order.Patient = !mayStartOver
	order.Listing, order.Confirm, order.Judged, r.InOrder = state.Listing{Twice: true}, nil, true, tables
	defer func() { order.Judged, r.InOrder = false, nil }()
	err = x.Out.Provided(holdBack, func() (bool, error) {
		tag, err = x.runPlainly(p, r, strategy.Inside)
		if !order.Began.IsZero() {
			record.quick.Store(time.Since(order.Began) < quickRead)
		}
		if keys == 0 || order.OnCut || err != nil || rowsOf(tag) < keys || x.Off.Has(shortcut.FoundKeys) {
			err = x.judgeWrite(p, r, err)
		}
		return !errors.Is(err, txn.ErrOutOfOrder), err
	})
	if !errors.Is(err, txn.ErrOutOfOrder) {
		return tag, err
	}
	if order.OnCut = !order.OnCut; r.SessionLock || r.State.SetsSequences || order.Tries >= txn.MostWriteTries && time.Since(order.First) > store.HoldLimit {
		return "", txn.ErrNoOrder
	}
	return "", cmp.Or(x.confirmHarmless(p, r), err)
}

// queueWriteInOrder binds a write, which waits for its tables' locks, and readies what is to vouch for the snapshot of its run.
func (x *Executor) queueWriteInOrder(p *txn.Participant, r *state.Request) (err error) {
	order, record := &r.Order, x.recordOf(r.Statement)
	if record.readsAtBind {
		if err := x.bindQueryInOrder(p, r); err != nil {
			return err
		}
	} else {
		p.Conn().QueueBind(&r.Query, r.Portal.Name)
	}
	switch {
	case !order.OnCut:
		p.Conn().QueueBeside(&listingQuery, &order.Listing.Before)
	case record.bindsSnapshot: // and no cut could last for those that its functions take
	default:
		if err = x.Tx.Send(p, &x.relay); err != nil {
			return err
		}
		order.Confirm, err = x.Tx.CutUntilSnapshot(p, r.InOrder)
		for tries := 1; order.Patient && errors.Is(err, txn.ErrOutOfOrder) && tries < txn.MostWriteTries/2; tries++ { // nothing has run
			order.Confirm, err = x.Tx.CutUntilSnapshot(p, r.InOrder)
		}
	}
	if err == nil {
		order.Began = time.Now()
	}
	return err
}

// judgeWrite returns the error of a write's run, or txn.ErrOutOfOrder if its outcome may come of a snapshot that does not count.
func (x *Executor) judgeWrite(p *txn.Participant, r *state.Request, outcome error) (err error) {
	l, stands := &r.Order.Listing, true
	if confirm := r.Order.Confirm; confirm != nil {
		stands = confirm()
	}
	if outcome != nil && !txn.MayComeOfRows(sqlstate.Of(outcome)) {
		return outcome
	}
	if l.Before.Tag != "" {
		var after xact.Listing
		if l.Answered() {
			_, after = l.Parse()
		} else if after, err = x.Tx.List(p); err != nil {
			return err
		}
		lags, err := x.Tx.Lags(p.Store, xact.ParseListing(l.Before.Rows[0]), after, r.InOrder)
		if stands = !lags; err != nil {
			return err
		}
	}
	if !stands {
		return txn.ErrOutOfOrder
	}
	return outcome
}
