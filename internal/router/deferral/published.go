package deferral

import (
	"slices"
	"time"

	"cleave/internal/router/lazy"
	"cleave/internal/store"
)

// publishedKey has the time, since a direct client's publication or slot changes no catalog that a router follows.
type publishedKey struct {
	at     *store.Store
	table  string
	leases int64
}

// publishes says whether a feed may read any of a store's tables. It must get their rows in the order of the hot rows, which branches do not keep.
func (d *Deferral) publishes(at *store.Store, tables []string) bool {
	g := at.Last()
	return g != nil && g.State.Feeds && slices.ContainsFunc(tables, func(table string) bool {
		if d.relationNamed(table) == nil {
			return table == store.AllTables
		}
		answer := &lazy.Value[bool]{}
		if earlier, found, _ := d.hot.published.PeekOrAdd(publishedKey{at, table, time.Now().UnixNano() / int64(store.Lease)}, answer); found {
			answer = earlier
		}
		is, err := answer.Get(func() (is bool, err error) {
			err = g.Pool.QueryRow(d.Tx.Context(), `SELECT cleave.decodes_all() OR cleave.is_published($1::text::regclass)`, table).Scan(&is)
			return is, err
		})
		return is || err != nil
	})
}
