package deferral

import (
	"context"
	"log/slog"
	"time"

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

// understudy is what that work keeps of the session that began it.
type understudy struct {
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
		u := &understudy{d.hot, t, v.Next, at, d.Login, settings, d.Tx.KnownSchema()}
		go u.learn(&script{described: sc.described}, d.use.query.Clone())
	}
}

func (u *understudy) learn(sc *script, statement wire.Query) {
	if err := u.scriptWrite(sc, u.template, u.at, u.source(u.next, u.template, u.at, u.describe)); err != nil {
		slog.Debug("cannot write a rehearsal ahead of a flip", "statement", u.SQL, "error", err) // its use will try again
		return
	}
	ready := &lazy.Value[*script]{}
	ready.Value.Store(&sc)
	u.scripts.LoadOrStore(scriptKey{placement: u.next.Placement}, ready)
	if !u.awaitsFlip() {
		return
	}
	var rehearsal *shape.Query
	setUp := []wire.Query{wire.Text(beginKeyed, u.next.Epochs)}
	if sc.insertion == nil {
		rehearsal = &sc.probe.Query
	} else if rehearsal = &sc.insertion.Query; len(sc.insertion.Spec.Sequences) > 0 {
		setUp = append(setUp, wire.Text(`SELECT cleave.draw_ceiling($1, 'cleave.era', '')`, u.Token())) // its own cannot be read yet
	}
	if sc.joint == nil { // it is planned for its values
		return
	}
	one := rehearsal.Bind(&statement, func(shape.Need) []byte { return nil })
	u.Pools.Warm(u.Life, u.at, u.login, u.settings, pool.LeastReserve, func(conn *pool.Conn) {
		if u.awaitsFlip() && u.adopt(u.Life, conn) == nil {
			batch.PlanAhead(conn, u.Token(), setUp, one, sc.joint.Bind([]*wire.Query{&one}))
		}
	})
}

// awaitsFlip says whether the table has yet to come to its store. From then on the orders need the connections.
func (u *understudy) awaitsFlip() bool {
	return u.Tracker.Latest().Place(u.Table.Group).Peer == u.at.Name
}

func (u *understudy) describe(sql string, oids []uint32) (*described, error) {
	ctx, cancel := context.WithTimeout(u.Life, time.Second)
	defer cancel()
	conn, err := u.Pools.Get(ctx, u.at, u.login, u.settings, pool.Aside)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	if err := u.adopt(ctx, conn); err != nil {
		return nil, err
	}
	return u.describeOn(conn, u.next, sql, oids)
}

// adopt does for a connection what its session's transaction would.
func (u *understudy) adopt(ctx context.Context, conn *pool.Conn) error {
	u.schema.Impose(conn)
	if u.at.Index == 0 {
		return nil
	}
	oids, err := u.OIDs.Get(ctx, u.at, u.schema.Stamp)
	if err == nil {
		conn.Translator = oids
	}
	return err
}
