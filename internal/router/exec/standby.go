package exec

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

var standbyReads = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_standby_reads_total", Help: "Reads that a standby could take, by whether one answered, none was ready, or it failed.",
}, []string{"store", "outcome"})

// runOnStandby tries a read there. The client gets nothing until the answer is whole, so it cannot hold up the standby's replay.
// Whatever goes wrong, done is false, and the primary gives its own answer or error.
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
	x.Out.Retract(start)
	return "", false, nil
}

// A server's configuration is not replicated. So a read takes the settings that its session has on the primary, with those of common extensions
// and of either server's files.
const (
	meaningsSQL = `SELECT pg_catalog.json_object_agg(name, pg_catalog.current_setting(name, true)) FROM pg_catalog.unnest(pg_catalog.array_cat(pg_catalog.array_cat(` + store.MeaningSettings + `, $1::pg_catalog.text[]),
		'{plpgsql.variable_conflict,pg_trgm.similarity_threshold,pg_trgm.word_similarity_threshold,pg_trgm.strict_word_similarity_threshold,hnsw.ef_search,ivfflat.probes}')) name`
	unsetSQL = `SELECT name FROM pg_catalog.unnest($1::pg_catalog.text[]) name WHERE pg_catalog.current_setting(name, true) IS NULL`
	adoptSQL = `SELECT pg_catalog.set_config(key, value, true) FROM pg_catalog.json_each_text($1)
		WHERE value OPERATOR(pg_catalog.<>) coalesce(pg_catalog.current_setting(key, true), '')`
)

func (x *Executor) meaningsAt(at *store.Store, sb *store.Standby) ([]wire.Result, error) {
	conn, err := x.Pools.Get(x.Tx.Context(), at, x.Login, x.Settings, pool.Alone)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	if err := x.Keeper.KeepDefaults(conn); err != nil {
		return nil, err
	}
	files := sb.Configured()
	results, err := conn.Exec(x.Tx.Context(), wire.Text(meaningsSQL, literal.Array(slices.Concat(files.Primary, files.Standby))), wire.Text(unsetSQL, literal.Array(files.Standby)))
	if err == nil && len(results[1].Rows) > 0 {
		err = fmt.Errorf("only the standby has a value for %s", results[1].Rows[0][0])
	}
	return results, err
}

// standbyTries is how often a read seeks a moment with no commit.
const standbyTries = 5

// catchUpInOrder returns store.ErrAhead for a moment at which the primary may have lacked a commit that was decided.
func (x *Executor) catchUpInOrder(sb *store.Standby, g *store.Grant, r *state.Request) (*store.Moment, error) {
	tables := x.ShowsOrder(g.State, r.Statement)
	if tables == nil {
		return sb.CatchUp(g)
	}
	before, errBefore := xact.List(x.Tx.Context(), g.Primary)
	moment, err := sb.CatchUp(g)
	after, errAfter := xact.List(x.Tx.Context(), g.Primary)
	if err = cmp.Or(errBefore, err, errAfter); err != nil {
		return nil, err
	}
	lags, err := x.Tx.Lags(g.Store, before, after, tables)
	if lags {
		return nil, store.ErrAhead
	}
	return moment, err
}

func (x *Executor) readOn(sb *store.Standby, p *txn.Participant, r *state.Request) (tag string, _ error) {
	wanted, err := x.meaningsAt(p.Store, sb)
	if err != nil {
		return "", err
	}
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
	err = x.Out.Provided(func() (bool, error) { return false, nil }, func() (bool, error) {
		err := store.ErrAhead
		for try := 0; try < standbyTries && errors.Is(err, store.ErrAhead); try++ {
			var moment *store.Moment
			if moment, err = x.catchUpInOrder(sb, g, r); errors.Is(err, store.ErrAhead) {
				continue
			} else if err != nil {
				return false, err
			}
			conn.QueueSilent(&wire.Query{SQL: `BEGIN`})
			conn.QueueSilent(&wire.Query{SQL: adoptSQL, Params: wanted[0].Rows[0]})
			for _, guard := range x.Tx.ReadGuards(p, r.Reads) {
				conn.QueueSilent(&guard)
			}
			conn.QueueRelay(&r.Query, wire.Portal{BindOnly: true}, nil) // which takes its snapshot
			conn.QueueSync()
			if err = x.Tx.Receive(there, &x.relay); err == nil {
				err = sb.RequireAt(x.Tx.Context(), moment)
			}
			if err != nil {
				_, _ = conn.Exec(x.Tx.Context(), wire.Query{SQL: `ROLLBACK`}) // or it is closed
			}
		}
		if err != nil {
			return false, err
		}
		conn.QueueResume(r.Portal, &r.Tag)
		conn.QueueSilent(&wire.Query{SQL: `COMMIT`})
		there.CloseRead(r.Version)
		tag, err = x.relay.receive(there, r)
		return err == nil, err
	})
	if x.Attempt.Outplanned { // newer code than the plan's may have left something there
		x.Attempt.Outplanned, err = false, store.ErrStandby
		conn.Close()
	}
	return tag, err
}
