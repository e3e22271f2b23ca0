package sequences

import (
	"cmp"
	"context"
	"maps"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// The router keeps a value for currval before any failover is sure to keep its draw. While the transaction has that connection, a statement
// that shows it waits as any other does (shown.go), and a commit makes it safe. Otherwise it is looked into when it is asked for.

// source is where and by when a value was drawn.
type source struct {
	at   *store.Store
	by   *store.Primary // nil if that has been lost
	when time.Time
	left bool // by the transaction, with no commit
}

func primaryOf(p *txn.Participant) *store.Primary {
	if p.Conn() == nil {
		return nil
	}
	return p.Conn().Primary
}

// putDrawn keeps a value that the transaction has just drawn.
func (seq *Tracker) putDrawn(key, value string, at *store.Store, by *store.Primary) {
	if seq.put(key, value); value == "" || !seq.KeepsShownIDs() {
		return
	}
	if seq.sources == nil {
		seq.sources = map[string]source{}
	}
	seq.sources[key] = source{at: at, by: by, when: time.Now()}
}

// leave takes the store whose connection has gone, or nil for all.
func (v *sequenceValues) leave(at *store.Store) {
	for key, from := range v.sources {
		if at == nil || from.at == at {
			from.left = true
			v.sources[key] = from
		}
	}
}

func (v *sequenceValues) endSources(committed bool) {
	if committed {
		maps.DeleteFunc(v.sources, func(_ string, from source) bool { return !from.left })
	}
	v.leave(nil)
}

// requireKept returns once no failover can give a value again.
func (seq *Tracker) requireKept(key, what string) error {
	from := seq.sources[key]
	if !from.left {
		return nil
	}
	ctx, cancel := context.WithTimeout(seq.Tx.Context(), store.HoldLimit)
	defer cancel()
	if from.by == nil || !from.by.Keeps(ctx, from.when) {
		return cmp.Or(seq.Tx.Interruption(), error(sqlstate.Errorf(sqlstate.Retry, "%s may be given again, because store %s has lost the primary that gave it", what, from.at.Name)))
	}
	delete(seq.sources, key)
	return nil
}

// KeepsShownIDs says whether an id could outlast its draw: in another store, or with a client whose session outlasts a failover.
func (seq *Tracker) KeepsShownIDs() bool {
	return seq.Tx.View != nil && (len(seq.Tx.View.Seeded) > 1 || seq.Stores.First().Hosts() > 1)
}
