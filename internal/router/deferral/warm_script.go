package deferral

import (
	"context"
	"log/slog"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/router/lazy"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// After a flip, the held orders would wait at each statement for its new script, and for the new owner's backends to parse and plan that.
// So all of that is done in the background once the flip is imminent.

// scriptWarmer is what that work keeps of the session that began it.
type scriptWarmer struct {
	*HotRows
	*template
	next     *view.View
	at       *store.Store // the table's owner by then
	login    auth.Login
	settings *pool.Settings
	schema   txn.KnownSchema
}

// foreseeScript follows a rehearsal. It does not wait.
func (d *Deferral) foreseeScript(sc *script) {
	v, t := d.Tx.View, d.use.template
	if v.Next == nil || t == nil || sc.described == nil || sc.written() == nil || sc.foreseen.Swap(v.Next.Placement) == v.Next.Placement {
		return
	}
	settings, err := d.keeper.RehearsalSettings()
	if at := v.Next.Place(t.Table.Group).Store; err == nil && at != nil && at.Last().Valid() {
		w := &scriptWarmer{d.hot, t, v.Next, at, d.Login, settings, d.Tx.KnownSchema()}
		next, statement := &script{described: sc.described}, d.use.query.Clone()
		contain.Go(func() { w.learn(next, statement) })
	}
}

func (w *scriptWarmer) learn(sc *script, statement wire.Query) {
	w.at.Stagger(w.Life)
	if err := w.scriptWrite(sc, w.template, w.at, w.source(w.next, w.template, w.at, w.describe)); err != nil {
		slog.Debug("cannot write a rehearsal ahead of a flip", "statement", w.SQL, "error", err) // its use will try again
		return
	}
	ready := &lazy.Value[*script]{}
	ready.Value.Store(&sc)
	w.scripts.LoadOrStore(scriptKey{placement: w.next.Placement}, ready)
	if !w.awaitsFlip() {
		return
	}
	var rehearsal *shape.Query
	setUp := []wire.Query{wire.Text(beginKeyed, w.next.Epochs)}
	if sc.insertion == nil {
		rehearsal = &sc.probe.Query
	} else if rehearsal = &sc.insertion.Query; len(sc.insertion.Spec.Sequences) > 0 {
		setUp = append(setUp, wire.Text(`SELECT cleave.is_kept($1, 'cleave.era', '{}')`, w.Token())) // its own cannot be read yet
	}
	if sc.joint == nil { // it is planned for its values
		return
	}
	one := rehearsal.Bind(&statement, func(shape.Need) []byte { return nil })
	w.Pools.Warm(w.Life, w.at, w.login, w.settings, pool.LeastReserve, func(conn *pool.Conn) {
		if w.awaitsFlip() && w.adopt(w.Life, conn) == nil {
			batch.PlanAhead(conn, w.Token(), setUp, one, sc.joint.Bind([]*wire.Query{&one}))
		}
	})
}

// awaitsFlip says whether the table has yet to come to its store. From then on the orders need the connections.
func (w *scriptWarmer) awaitsFlip() bool {
	return w.Tracker.Latest().Place(w.Table.Group).Peer == w.at.Name
}

func (w *scriptWarmer) describe(sql string, oids []uint32) (*described, error) {
	ctx, cancel := context.WithTimeout(w.Life, time.Second)
	defer cancel()
	conn, err := w.Pools.Get(ctx, w.at, w.login, w.settings, pool.Aside)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	if err := w.adopt(ctx, conn); err != nil {
		return nil, err
	}
	return w.describeOn(conn, w.next, sql, oids)
}

// adopt does for a connection what its session's transaction would.
func (w *scriptWarmer) adopt(ctx context.Context, conn *pool.Conn) error {
	w.schema.Impose(conn)
	if w.at.Index == 0 {
		return nil
	}
	oids, err := w.OIDs.Get(ctx, w.at, w.schema.Stamp)
	if err == nil {
		conn.Translator = oids
	}
	return err
}
