package replicate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

const (
	reloadChunks = 4 // that one batch reloads by itself; other tables are left to the backfill

	smallBatch  = 1000 // outbox entries
	parkedBytes = 64   // of a row in cleave.parked, beside its key

	// Each worker's transaction costs both stores about as much as a few hundred rows, so a batch that nobody waits for has few.
	workerKeys   = 2000
	smallWorkers = 2
)

// batch applies what one snapshot of the source shows beyond the last. Workers replace rows by key, each piece in its
// own transaction. Whatever must happen exactly once goes in the lead transaction, with the new position.
type batch struct {
	*session
	snapshot snapshot
	exported string
	tables   *schema
	reloads  []uint32 // the source's OIDs of the tables that must be read again whole
	entries  int64    // in the outbox
	keys     int
	reloaded int64        // bytes
	parksAll bool         // see backlog.go
	awaited  bool         // as by a flip
	width    int          // how many workers it may have
	durable  func() error // waits until no failover can change what the snapshot shows

	workers    *errgroup.Group
	failed     atomic.Bool
	small      []piece           // to be replaced together
	cleared    map[uint32]*table // the tables whose rows are deleted and not yet inserted
	spilled    []*table          // the keyless tables whose changes wait in cleave.parked
	backlogged map[*table]bool   // the tables whose changes are parked only because all are
	updated    map[*table]bool   // see inplace.go
	mistaken   sync.Map          // see digest.go
	tallies    strings.Builder   // the statements for keyless tables, which come before those
	ending     strings.Builder   // statements for the end of the lead transaction
	loadsMoved bool
}

func (b *batch) apply() error {
	if err := b.requireRoomToPark(); err != nil {
		return err
	}
	tables := maps.Clone(b.tables.bySource)
	err := b.reloadAmong(tables)
	if err != nil {
		return err
	}
	b.cleared, b.backlogged, b.updated = map[uint32]*table{}, map[*table]bool{}, map[*table]bool{}
	if err := b.eachWindow(tables, b.route); err != nil {
		return err
	}
	if len(b.cleared) > 0 {
		if err := b.eachWindow(b.cleared, b.replace); err != nil {
			return err
		}
	}
	if err := b.replayInTime(time.Since(b.batched)); err != nil {
		return err
	}
	b.options.at("relay/applied")
	for _, t := range b.spilled {
		b.tallies.WriteString(t.openTarget() + b.inserting(t, t.settle()))
	}
	if err := b.tallyYielding(); err != nil {
		return err
	}
	b.doubtMistaken()
	begin := ""
	if b.to.lead.PgConn().TxStatus() == 'I' {
		begin = `BEGIN; `
	}
	err = exec(b.ctx, b.to.lead, begin+b.tallies.String()+b.ending.String()+
		fmt.Sprintf(`SELECT cleave.advance_stream(%d, '%s', '%s'); `, b.group, b.applied, b.snapshot)+b.commit())
	if b.loadsMoved {
		b.loads = nil
	}
	return err
}

// tallyYielding applies the keyless tables' changes ahead of the batch's last message, since they may take a scan of each table, and have to give way to DDL.
// A small batch that a flip waits for is spared the round trip.
func (b *batch) tallyYielding() error {
	if b.tallies.Len() == 0 || b.awaited && b.entries < smallBatch {
		return nil
	}
	defer b.tallies.Reset()
	if err := b.beginLead(); err != nil {
		return err
	}
	return b.yielding(b.to, b.to.lead, 0, func() error { return exec(b.ctx, b.to.lead, b.tallies.String()) })
}

func (b *batch) beginLead() error {
	if b.to.lead.PgConn().TxStatus() != 'I' {
		return nil
	}
	return exec(b.ctx, b.to.lead, `BEGIN`)
}

// inParallel waits for all the work that hand starts. None is cancelled, so that each transaction's outcome is known.
func (b *batch) inParallel(hand func() error) error {
	if err := b.durable(); err != nil {
		return err
	}
	b.workers = &errgroup.Group{}
	b.workers.SetLimit(b.width)
	b.small = nil
	err := b.check(hand())
	if err == nil {
		for _, pieces := range bundle(b.small, b.width) {
			b.replaceTogether(pieces)
		}
	}
	return cmp.Or(b.workers.Wait(), err)
}

func (b *batch) start(work func(source, target *pgx.Conn) error) {
	b.workers.Go(func() error {
		if b.failed.Load() {
			return nil
		}
		err := b.withPair(work)
		if err != nil {
			b.failed.Store(true)
		}
		return err
	})
}

func (b *batch) route(p piece) error {
	t := p.table
	b.keys, b.weight = b.keys+len(p.keys), b.weight+p.weight()
	switch {
	case b.parking(t):
		return b.park(p)
	case b.parksAll:
		return b.parkAsBacklog(p)
	case t.keyless() && p.whole:
		b.tallies.WriteString(t.openTarget() + b.inserting(t, t.tallyPiece(p)))
	case t.keyless():
		if !slices.Contains(b.spilled, t) {
			b.spilled = append(b.spilled, t)
		}
		return b.park(p)
	case b.inPlace(p):
		b.update(p)
	case t.collides() && !p.whole:
		// Two rows that swap a unique value may be in different pieces, so all the old rows go first.
		b.cleared[t.source.OID] = t
		b.start(func(_, target *pgx.Conn) error {
			return exec(b.ctx, target, beginPiece+t.openTarget()+t.deleteAmong(p.keys)+b.commit())
		})
	default:
		return b.replace(p)
	}
	return nil
}

// The lead transaction's commit, which comes later in the same log, is the one that waits for the standbys.
const (
	beginWorker = `BEGIN; SET LOCAL synchronous_commit = off; `
	beginPiece  = beginWorker + byIndex
)

// replace makes the target's rows for a piece's keys equal to the source's. A small piece waits for others.
func (b *batch) replace(p piece) error {
	if p.weight() < minPieceKeys {
		b.small = append(b.small, p)
	} else {
		b.replaceTogether([]piece{p})
	}
	return nil
}

// replaceTogether starts one transaction, in one message to each store.
func (b *batch) replaceTogether(pieces []piece) {
	b.start(func(source, target *pgx.Conn) error {
		b.options.at("relay/piece")
		var out, in strings.Builder
		slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(a.table.target.OID, b.table.target.OID) }) // some take turns
		for _, p := range pieces {
			t, among := p.table, p.table.keyAmong(p.keys)
			out.WriteString(t.openSource() + t.copyOut(among) + t.digest(t.source, among))
			in.WriteString(t.openTarget() + t.asOwner(t.target, t.delete(among)) + b.inserting(t, t.copyIn()) + t.digest(t.target, among))
		}
		piped, err := b.pipe(source, beginAt(b.exported)+byIndex+out.String()+`COMMIT`, target, beginPiece+in.String()+b.commit())
		for i, c := range piped.copies {
			pieces[i].table.noteSize(c)
		}
		if err == nil {
			b.compareDigests(pieces, piped)
		}
		return err
	})
}

func (b *batch) park(p piece) error {
	if l := b.loads[p.table.target.OID]; b.parking(p.table) && !l.isBacklog() {
		for _, key := range p.keys {
			b.parked.Add(int64(len(key)) + parkedBytes)
		}
	}
	if err := b.beginLead(); err != nil {
		return err
	}
	_, err := b.to.lead.CopyFrom(b.ctx, pgx.Identifier{"cleave", "parked"}, []string{"relation", "key", "n", "xid", "page"},
		pgx.CopyFromSlice(len(p.keys), func(i int) ([]any, error) {
			if p.table.keyless() {
				return []any{p.table.target.OID, p.keys[i], p.counts[i], p.origins[i].xid, p.origins[i].page}, nil
			}
			return []any{p.table.target.OID, p.keys[i], nil, nil, nil}, nil
		}))
	return err
}

// reloadAmong takes out the tables that it reloads.
func (b *batch) reloadAmong(tables map[uint32]*table) error {
	if len(b.reloads) == 0 {
		return nil
	}
	return b.inParallel(func() error {
		for _, oid := range b.reloads {
			if t := tables[oid]; t != nil && !b.failed.Load() {
				delete(tables, oid)
				if err := b.reload(t); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// reload reads a whole table again, after a TRUNCATE or a change that fired no trigger. Until the position has moved each batch does so anew, key
// or no key, so a worker may commit it. One transaction for thousands of partitions would slow with each lock, and keep DDL waiting.
func (b *batch) reload(t *table) error {
	fmt.Fprintf(&b.ending, `SELECT cleave.doubt(%d); `, t.target.OID)
	var size int64
	if err := b.from.pool.QueryRow(b.ctx, `SELECT coalesce(pg_table_size($1::oid), 0)`, t.source.OID).Scan(&size); err != nil {
		return err
	}
	if fits, err := b.mayReload(t, size); err != nil {
		return err
	} else if !fits {
		delete(b.loads, t.target.OID) // its missing keys are of no use now
		b.loadsMoved = true
		fmt.Fprintf(&b.ending, `SET LOCAL lock_timeout = '100ms'; SELECT cleave.keep_captured(%[2]d), cleave.restart_load(%[1]d, %[2]d); SET LOCAL lock_timeout = '1s'; `, b.group, t.target.OID)
		return nil
	}
	b.start(func(source, target *pgx.Conn) error {
		_, err := b.pipe(source, beginAt(b.exported)+t.openSource()+t.copyOut("true")+`COMMIT`,
			target, beginWorker+t.openTarget()+b.emptying(t)+b.inserting(t, t.copyIn())+b.commit())
		return err
	})
	return nil
}

// mayReload says whether the batch can copy a table itself. Beyond a trifle, that heeds the operator's limit and the target's disk.
func (b *batch) mayReload(t *table, bytes int64) (bool, error) {
	total, most := b.reloaded+bytes, reloadChunks*b.options.chunkBytes
	if b.loads[t.target.OID] != nil || bytes > most || total > trifle && (total > most || b.throttle.rowsPerSecond() > 0) {
		return false, nil
	}
	if total > trifle {
		if fits, err := b.hasRoom(bytes); !fits {
			return false, err
		}
	}
	b.reloaded = total
	return true, nil
}
