package batch

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store/pool"
)

// scout looks at rows of one table for the queue: at their versions, and whether anyone has them locked.
type scout struct {
	*Service
	means  atomic.Pointer[means]
	rounds combine.Queue[[]string]
}

// means is how the table's last update was rehearsed.
type means struct {
	spec   *shape.Spec
	origin *origin
}

func (s *Service) scoutFor(table string) *scout {
	if s.tables[table] == nil {
		s.tables[table] = &scout{Service: s, rounds: combine.Queue[[]string]{Width: 2}}
	}
	return s.tables[table]
}

func (sc *scout) learn(spec *shape.Spec, o *origin) {
	if m := sc.means.Load(); m == nil || *m != (means{spec, o}) {
		sc.means.Store(&means{spec, o})
	}
}

func (sc *scout) look(rows []string) {
	sc.rounds.Do(rows, func(all [][]string) {
		rows := slices.Concat(all...)
		found, err := sc.query(rows)
		code := sqlstate.Of(err)
		passing := err != nil && (code == "" || isWait(code) || isPassing(code))
		sc.post(func(now time.Time) {
			for _, row := range rows {
				if passing {
					sc.queue.Unseen(now, row)
				} else { // a batch meets any lasting error too, and refuses those whom it concerns
					sc.queue.Seen(now, row, found[row].version, found[row].held)
				}
			}
		})
	})
}

func (sc *scout) query(rows []string) (map[string]sighting, error) {
	m := sc.means.Load()
	if m == nil {
		return nil, nil
	}
	at, err := sc.Stores.Get(m.spec.Store)
	if err != nil {
		return nil, err
	}
	conn, err := sc.connect(at, m.origin, pool.Aside)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	results, err := conn.Exec(context.Background(), wire.Text(`SELECT cleave.begin_rehearsals('')`), lockQuery(m.spec, rows, nil))
	if err != nil {
		return nil, err
	}
	return readSightings(rows, results[1]), nil
}
