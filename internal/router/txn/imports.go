package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/commit/cut"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A REPEATABLE READ transaction shares a cut, and imports a store's snapshot when it first comes there. A snapshot holds no lock, so
// that is the same as taking it early and reading late. Most end having used a store or two. One that goes on for longer has the
// other snapshots imported meanwhile, on connections that wait for it. It then depends on the cut no longer.

const importAheadAfter = 100 * time.Millisecond

var (
	errNotShared = errors.New("the transaction shares no cut")

	setRepeatableRead = wire.Query{SQL: "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"}

	// A connection that waits for its session does not hear of a timeout that is lifted, so it runs no timer. A rollback restores only the setting.
	stopTimer    = []wire.Query{{SQL: "SAVEPOINT cleave_timer"}, {SQL: "SET LOCAL transaction_timeout = 0"}, {SQL: "ROLLBACK TO cleave_timer"}, {SQL: "RELEASE cleave_timer"}}
	restartTimer = wire.Query{SQL: "SELECT pg_catalog.set_config('transaction_timeout', pg_catalog.current_setting('transaction_timeout'), true)"}
)

// Importer is a session as it was at its transaction's snapshot.
type Importer struct {
	Login      auth.Login
	Settings   *pool.Settings
	SetsMode   bool         // its isolation level may come from a statement that is replayed after the import
	Timekeeper *Participant // whose BEGIN gives the transaction its time, if any
	Timed      bool         // it has a transaction_timeout, or had one at BEGIN
	Undo, Redo []wire.Query // they leave its open savepoints, and make those again with all that has been set under them
}

// imports is a transaction's share of a cut.
type imports struct {
	Importer
	moment *cut.Moment
	stores []*store.Store // that have a snapshot there
	begin  string
	schema int64

	mu      sync.Mutex
	timer   *time.Timer
	stop    context.CancelFunc // nil until that has fired
	claimed []*store.Store     // the session imports there itself
	done    []*store.Store
	ahead   map[*store.Store]*importAhead
	left    bool // the moment
	ended   bool
}

type importAhead struct {
	over  chan struct{}
	conn  *pool.Conn // nil if it has failed
	began time.Time
}

// SharesCut says whether the transaction begins in a store by importing a snapshot.
func (tx *Tx) SharesCut() bool { return tx.imports != nil }

// shareCut returns errNotShared if the transaction must take a cut of its own. One that holds locks does, since commits may wait for those.
func (tx *Tx) shareCut(owners []*store.Store) error {
	importer, may := tx.session.Importer()
	holds := func(p *Participant) bool { return p.begun && (p.Writer || p.Locker || p.queried) }
	up := slices.DeleteFunc(slices.Clone(owners), tx.misses)
	if !may || len(up) < 2 || tx.ResetAll || tx.ChangedSchema || slices.ContainsFunc(tx.participants, holds) {
		return errNotShared
	}
	for _, p := range tx.participants {
		if err := tx.leaveSavepoints(p, &importer); err != nil {
			return err
		}
	}
	moment, err := tx.awaitMomentOf(up)
	if errors.Is(err, errNotShared) {
		tx.awaitLeases(up)
	}
	if err != nil {
		return err
	}
	restartable := len(tx.Begun()) == 0
	tx.imports = &imports{Importer: importer, moment: moment, stores: up, begin: tx.Begin, schema: tx.View.Catalog.Schema}
	for _, at := range up {
		if p := tx.Participant(at); err == nil && (p.conn != nil || tx.session.Pinned(at) || !moment.Lasts()) {
			_, err = tx.Exec(p)
		}
	}
	if err == nil {
		return nil
	}
	if tx.endImports(); restartable && tx.Interruption() == nil {
		tx.DropAll(tx.Begun())
		return errNotShared
	}
	for _, p := range tx.Begun() { // some may have their snapshots
		p.conn.Close()
	}
	return err
}

// leaveSavepoints readies a participant that holds nothing, since no snapshot can be imported under one. It makes them again after its import.
func (tx *Tx) leaveSavepoints(p *Participant, importer *Importer) error {
	if !p.begun || !p.nested {
		return nil
	}
	if p != importer.Timekeeper && !tx.session.Pinned(p.Store) {
		tx.Drop(p)
		return nil
	}
	tx.QueueOwed(p, append(p.owed, importer.Undo...))
	if err := tx.Send(p, nil); err != nil {
		p.conn.Close() // it no longer matches the log
		return err
	}
	p.ForgetGuards()
	p.owed, p.nested = slices.Clone(importer.Redo), false
	return nil
}

func (tx *Tx) awaitMomentOf(stores []*store.Store) (*cut.Moment, error) {
	ctx, cancel := context.WithCancelCause(tx.ctx)
	defer cancel(nil)
	var check func()
	check = func() {
		if slices.ContainsFunc(stores, isDown) {
			cancel(errNotShared)
		} else if ctx.Err() == nil {
			time.AfterFunc(outageCheck, check)
		}
	}
	defer time.AfterFunc(outageCheck, check).Stop()
	tables := make([]xact.Table, len(stores))
	for i, at := range stores {
		tables[i] = xact.Table{Store: at, Name: store.AllTables}
	}
	moment, err := tx.cluster.cutter.LastingMoment(ctx, tables)
	if errors.Is(err, cut.ErrDisbanded) {
		return nil, errNotShared
	}
	return moment, err
}

// awaitLeases comes before the transaction takes a cut of its own, which leaves out each store that has no lease. Those may have run out only
// because this router has stood still.
func (tx *Tx) awaitLeases(stores []*store.Store) {
	ctx, cancel := context.WithTimeout(tx.ctx, 2*store.Lease)
	defer cancel()
	for _, at := range stores {
		_ = at.AwaitUnlessDown(ctx) // it is then left out
	}
}

func isDown(at *store.Store) bool {
	select {
	case <-at.Down():
		return true
	default:
		return false
	}
}

// beginOnMoment comes before a statement in a store where the transaction has not begun. The import goes in the statement's pipeline.
func (tx *Tx) beginOnMoment(p *Participant) error {
	if tx.imports == nil || !slices.Contains(tx.imports.stores, p.Store) {
		return errMissed(p.Store)
	}
	return tx.WithRetries(func() error {
		err := tx.Open(p)
		if IsLost(err) {
			tx.Drop(p)
		}
		return err
	})
}

// OnlyImporting says whether the stores have been sent nothing of the transaction since beginOnMoment.
func (tx *Tx) OnlyImporting(homes []*store.Store) bool {
	return tx.imports != nil && !slices.ContainsFunc(homes, func(at *store.Store) bool { return !tx.Participant(at).importing })
}

// importFor returns what must follow the BEGIN of a participant that has its connection.
func (tx *Tx) importFor(p *Participant) ([]wire.Query, error) {
	im := tx.imports
	if p.imported || !slices.Contains(im.stores, p.Store) {
		return nil, nil
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	queries := im.queries(p.conn)
	if queries == nil || im.left {
		return nil, errSnapshotGone(p.Store)
	}
	p.imported, p.importing = true, true
	if im.claimed = append(im.claimed, p.Store); im.timer == nil { // no sooner, or it would hold connections while it waits for its first
		im.timer = contain.AfterFunc(importAheadAfter, func() { tx.importAllAhead(im) })
	}
	return queries, nil
}

// queries returns nil if the connection's server is not the snapshot's.
func (im *imports) queries(conn *pool.Conn) []wire.Query {
	queries := im.moment.Import(conn.Primary)
	if queries != nil && im.SetsMode {
		return slices.Insert(queries, 0, setRepeatableRead)
	}
	return queries
}

// noteImport follows the pipeline that had one.
func (tx *Tx) noteImport(p *Participant, err error) error {
	if p.importing = false; cut.IsFailedImport(err) {
		p.conn.Close()
		return errSnapshotGone(p.Store)
	}
	if im := tx.imports; im != nil && !p.Lost() {
		im.mu.Lock()
		defer im.mu.Unlock()
		im.noteDone(p.Store)
	}
	return err
}

func errSnapshotGone(at *store.Store) error {
	err := sqlstate.Errorf(sqlstate.Retry, "the transaction's snapshot of store %s has been lost", at.Name)
	err.Hint = "Run the transaction again."
	return err
}

// noteDone keeps the moment while the transaction is young, since a statement may yet have to begin again. The caller holds mu.
func (im *imports) noteDone(at *store.Store) {
	if at != nil && !slices.Contains(im.done, at) {
		im.done = append(im.done, at)
	}
	if len(im.done) == len(im.stores) && (im.stop != nil || !im.moment.Lasts()) {
		im.leave()
	}
}

func (im *imports) leave() {
	if !im.left {
		im.left = true
		im.moment.Leave()
	}
}

// importAllAhead runs beside the session.
func (tx *Tx) importAllAhead(im *imports) {
	im.mu.Lock()
	defer im.mu.Unlock()
	if im.ended {
		return
	}
	var ctx context.Context
	ctx, im.stop = context.WithTimeout(tx.cluster.life, store.HoldLimit)
	im.ahead = map[*store.Store]*importAhead{}
	for _, at := range im.stores {
		if !slices.Contains(im.claimed, at) {
			ahead := &importAhead{over: make(chan struct{}), began: time.Now()}
			im.ahead[at] = ahead
			contain.Go(func() { tx.importAhead(ctx, im, at, ahead) })
		}
	}
	im.noteDone(nil)
}

// importAhead leaves a store that fails it to the session, for as long as the moment lasts.
func (tx *Tx) importAhead(ctx context.Context, im *imports, at *store.Store, ahead *importAhead) {
	defer close(ahead.over)
	claim := pool.Joining
	if tx.cluster.pools.CanHold(at, im.Login) {
		claim = pool.Holding
	}
	conn, err := tx.cluster.pools.Get(ctx, at, im.Login, im.Settings, claim)
	if err != nil {
		return
	}
	queries := im.queries(conn)
	if queries != nil && im.Timed {
		queries = append(queries, stopTimer...)
	}
	if err = cmp.Or(ctx.Err(), conn.UseUnder(im.schema, im.Settings)); err == nil && queries != nil {
		_, err = conn.Exec(tx.cluster.life, append([]wire.Query{{SQL: im.begin}}, queries...)...)
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	if err != nil || queries == nil || im.ended {
		tx.rollBackAside(conn)
		return
	}
	ahead.conn = conn
	conn.Nudge() // its session's idle timeout may have been lifted since BEGIN
	im.noteDone(at)
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.held = append(tx.held, holding{store: at.Name, conn: conn}) // CREATE INDEX CONCURRENTLY waits for its snapshot
}

// adopt gives a participant the connection that has imported its snapshot ahead, if there is one.
func (tx *Tx) adopt(p *Participant) error {
	im := tx.imports
	im.mu.Lock()
	ahead := im.ahead[p.Store]
	im.claimed = append(im.claimed, p.Store)
	im.mu.Unlock()
	if ahead == nil {
		return nil
	}
	select {
	case <-ahead.over:
	case <-tx.ctx.Done():
		return tx.Interruption()
	}
	if ahead.conn == nil {
		return nil
	}
	owed, fits := tx.session.Adopted(im.Importer, ahead.conn)
	if !fits {
		return errSnapshotGone(p.Store)
	}
	tx.Reserve(p, ahead.conn, ahead.began)
	p.owed = append(owed, p.owed...)
	if p.imported = true; im.Timed {
		p.Owe(restartTimer)
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	delete(im.ahead, p.Store)
	return nil
}

// endImports waits for no store.
func (tx *Tx) endImports() {
	im := tx.imports
	if im == nil {
		return
	}
	tx.imports = nil
	im.mu.Lock()
	defer im.mu.Unlock()
	if im.ended = true; im.stop != nil {
		im.stop()
	} else if im.timer != nil {
		im.timer.Stop()
	}
	im.leave()
	for _, ahead := range im.ahead {
		if ahead.conn != nil {
			tx.rollBackAside(ahead.conn)
		}
	}
}
