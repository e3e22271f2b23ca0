package batch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/contain"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A member that has read stored rows after its update has done so without the row. So its batch locks the rows first, runs each such
// query again, and commits only those members whose answers are the same. All who have had the rows are decided by then.

// Read is such a query.
type Read struct {
	_        struct{} `cbor:",toarray"`
	Tables   []string
	Groups   []int             // of those, all in one store
	Settings map[string]string // of its session
	Query    wire.Query
	Ordered  bool // it has ORDER BY
	Counts   bool // it counts rows that its transaction has locked, and so minds no other's delete
	Answer   Digest
}

// DeletesFrom stands for a table among those that a commit writes, if it only deletes from that.
func DeletesFrom(table string) string { return "\x01" + table }

// Digest stands for the rows of an answer.
type Digest [sha256.Size]byte

// DigestOf counts the order of the rows only if the query asks for one.
func DigestOf(result wire.Result, ordered bool) Digest {
	rows := result.Rows
	if !ordered {
		rows = slices.SortedFunc(slices.Values(rows), func(a, b [][]byte) int { return slices.CompareFunc(a, b, slices.Compare) })
	}
	if len(rows) == 0 {
		return Digest{}
	}
	return sha256.Sum256(encode(rows))
}

// rereading is the reads that share a pipeline.
type rereading struct {
	at       *store.Store
	origin   *origin
	settings *pool.Settings
	reads    []*Read
	owners   []*member
	tables   []string
	groups   map[int]bool // whether each was open
}

// rereadings shares the members' queries out among pipelines.
func (r *run) rereadings() (pipelines []*rereading, _ error) {
	picture := r.Picture()
	for _, m := range r.members {
		for i := range m.Deferred.Reads {
			read := &m.Deferred.Reads[i]
			at, _ := picture.Owner(read.Groups[0])
			settings := pool.NewSettings(read.Settings)
			n := slices.IndexFunc(pipelines, func(p *rereading) bool {
				return p.at == at && p.origin == m.origin && p.settings.Key() == settings.Key()
			})
			if n < 0 {
				n, pipelines = len(pipelines), append(pipelines, &rereading{at: at, origin: m.origin, settings: settings, groups: map[int]bool{}})
			}
			if err := pipelines[n].add(picture, m, read); err != nil {
				return nil, err
			}
		}
	}
	return pipelines, nil
}

// confirmReads follows the statements that lock the decider's rows. Nobody sees their updates yet, so those run meanwhile.
func (r *run) confirmReads(pipelines []*rereading) error {
	if _, err := r.decider.send(); err != nil {
		return err
	}
	r.decider.updateRows()
	ctx, cancel := context.WithTimeout(r.Stores.Context(), checkWait)
	defer cancel()
	var all contain.Group
	for _, p := range pipelines {
		all.Go(func() error { return p.confirm(ctx, r) })
	}
	_, err := r.decider.send()
	return cmp.Or(all.Wait(), err)
}

func (p *rereading) add(picture Picture, m *member, read *Read) error {
	for _, group := range read.Groups {
		at, open := picture.Owner(group)
		if at == nil {
			return errUnsettled
		}
		if p.groups[group] = open; at != p.at {
			m.refuse("A table that it has read has moved.")
			return errSpoilt
		}
	}
	p.reads, p.owners, p.tables = append(p.reads, read), append(p.owners, m), sorted(append(p.tables, read.Tables...))
	return nil
}

func (p *rereading) confirm(ctx context.Context, r *run) error {
	if err := r.Barrier.Wait(ctx, p.at, p.tables); err != nil {
		return err
	}
	queries := make([]wire.Query, len(p.reads))
	for i, read := range p.reads {
		queries[i] = read.Query
	}
	results, err := r.Reread(ctx, p.at, p.origin.login, p.settings, queries)
	for group, open := range p.groups {
		k := keyCheck{Reference: shape.Reference{Group: group}, owner: p.at, open: open}
		if err := k.confirmOwner(ctx, r); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if wire.IsStalePlan(err) {
		return errSpoilt
	} else if e, ok := err.(*pgconn.PgError); ok && sqlstate.IsRefusal(err) && len(results) < len(queries) { //nolint:errorlint // wire wraps none
		p.owners[len(results)].blame(e)
	}
	for i, result := range results {
		if read := p.reads[i]; DigestOf(result, read.Ordered) != read.Answer {
			p.owners[i].refuse(Outread)
			err = errSpoilt
		}
	}
	return err
}

// Outread is why such a member is refused.
const Outread = "Another transaction has changed what it read after its update of a hot row."
