package deadlock

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

// A deputy does a coordinator's part for a router that reaches none. Routers then swap their reports in the first store that is up.
// Each judges them all in the same way, and obeys only its own verdicts.
type deputy struct {
	*Detector
	seen map[string]time.Time // when each other router's last report was written
}

const swapSQL = `
WITH own AS (
	INSERT INTO cleave.waits VALUES ($1, $2) ON CONFLICT (router) DO UPDATE SET report = excluded.report, at = excluded.at
), old AS (
	DELETE FROM cleave.waits WHERE router IN (SELECT router FROM cleave.waits WHERE router <> $1 AND at < now() - interval '1 hour' FOR UPDATE SKIP LOCKED)
)
SELECT report, at FROM cleave.waits WHERE router <> $1 AND at > now() - interval '1 second'`

// call stands for a call of Method.
func (d *deputy) call(ctx context.Context, router string, request []byte) ([]byte, error) {
	d.stores.WakeAll()
	stores := d.stores.All()
	first := slices.IndexFunc(stores, func(s *store.Store) bool { return s.Last().Valid() })
	if first < 0 {
		return nil, errors.New("no store is up")
	}
	swapping, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	rows, _ := stores[first].Last().Pool.Query(swapping, swapSQL, router, request)
	before := d.seen
	d.seen = map[string]time.Time{}
	var text []byte
	var written time.Time
	_, err := pgx.ForEachRow(rows, []any{&text, &written}, func() error {
		r := report{received: time.Now()}
		err := json.Unmarshal(text, &r)
		if d.seen[r.Router] = written; err == nil && !written.Equal(before[r.Router]) {
			d.record(r)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return d.Handle(ctx, request)
}
