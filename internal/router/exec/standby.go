package exec

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

var standbyReads = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_standby_reads_total", Help: "Reads that a standby could take, by whether one answered, none was ready, or it failed.",
}, []string{"store", "outcome"})

// runOnStandby tries a read there. Whatever goes wrong before the client has any of the answer, done is false, and the primary
// gives its own answer or error.
func (x *Executor) runOnStandby(p *txn.Participant, r *state.Request) (tag string, done bool, err error) {
	sb := p.Store.Standby()
	if sb == nil {
		standbyReads.WithLabelValues(p.Store.Name, "none").Inc()
		return "", false, nil
	}
	defer sb.Done()
	start := x.Out.Mark()
	if tag, err = x.readOn(sb, p, r); err == nil {
		standbyReads.WithLabelValues(p.Store.Name, "answered").Inc()
		r.RanAt = p
		return tag, true, nil
	}
	standbyReads.WithLabelValues(p.Store.Name, "failed").Inc()
	slog.Debug("a read on a standby has failed", "addr", sb.Addr, "error", err)
	if stopped := x.Tx.Interruption(); stopped != nil {
		return "", true, stopped
	}
	if x.Out.Unsent(start) {
		x.Out.Retract(start)
		return "", false, nil
	}
	if code := sqlstate.Of(err); code == "" || txn.IsLost(err) {
		err = sqlstate.Errorf(sqlstate.Retry, "a standby of store %s could not finish its answer: %v", p.Store.Name, err)
	}
	return "", true, err
}

func (x *Executor) readOn(sb *store.Standby, p *txn.Participant, r *state.Request) (tag string, _ error) {
	conn, err := x.Pools.GetStandby(x.Tx.Context(), sb, x.Login, x.Settings)
	if err != nil {
		return "", err
	}
	defer conn.Release()
	x.Keeper.NoteDefaults(conn.Defaults)
	if err := conn.UseUnder(x.Tx.View.Catalog.Version, x.Settings); err != nil {
		return "", err
	}
	if err := conn.Use(x.Settings); err != nil {
		return "", err
	}
	there, err := x.Tx.OnStandby(p.Store, conn)
	if err != nil {
		return "", err
	}
	g, err := p.Store.AwaitBriefly(x.Tx.Context())
	if err != nil {
		return "", err
	}
	if err := x.Tx.AwaitBarrier(p, r.Plan); err != nil {
		return "", err
	}
	if err := sb.CatchUp(g); err != nil {
		return "", err
	}
	for _, guard := range x.Tx.ReadGuards(p, r.Reads) {
		conn.QueueSilent(&guard)
	}
	conn.QueueRelay(&r.Query, r.Portal)
	there.CloseRead(r.Version)

	// The statement has one snapshot, so once a row has come, one wait covers the rest.
	x.relay.hasRow = false
	covered := false
	visible := func() (_ bool, err error) {
		if !covered {
			err = sb.AwaitVisible(g)
			covered = err == nil && x.relay.hasRow
		}
		return err == nil, err
	}
	err = x.Out.Provided(visible, func() (bool, error) {
		if tag, err = x.relay.receive(there, r); err != nil {
			return false, err
		}
		return visible()
	})
	if x.Attempt.Outplanned { // newer code than the plan's may have left something there
		x.Attempt.Outplanned, err = false, store.ErrStandby
		conn.Close()
	}
	return tag, err
}
