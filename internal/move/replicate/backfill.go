package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/literal"
	"cleave/internal/store"
)

// The phases of a table's copy. The relay parks its changes in all but the last.
const (
	phaseNew     = "new"
	phaseRows    = "rows"
	phaseIndexes = "indexes"
	phaseReplay  = "replay"
)

// load is a row of cleave.loads.
type load struct {
	Relation   uint32
	Generation int64
	Phase      string
	Filenode   uint32
	ChunkPages int64
	Chunks     int
	Rewritten  bool // in the target, which may have lost rows by it

	replayed int64 // the last of its missing keys that the relay has taken
}

// require fails the transaction if the table's copy has started again.
func (l *load) require() string {
	return fmt.Sprintf(`SELECT cleave.require_load(%d, %d); `, l.Relation, l.Generation)
}

func (l *load) set(assignments string) string {
	return l.require() + fmt.Sprintf(`UPDATE cleave.loads SET %s WHERE relation = %d; `, assignments, l.Relation)
}

// chunk is a run of a load's units.
type chunk struct{ First, Units int }

// pages is the condition for a chunk's rows.
func (l *load) pages(c chunk) string {
	from := fmt.Sprintf(`t.ctid >= '(%d,0)'`, int64(c.First)*l.ChunkPages)
	if c.First+c.Units == l.Chunks {
		return from
	}
	return from + fmt.Sprintf(` AND t.ctid < '(%d,0)'`, int64(c.First+c.Units)*l.ChunkPages)
}

// left returns the runs that no chunk has covered. The last unit, which has no end, goes first, before the table has grown.
func (l *load) left(copied []chunk) (left []chunk) {
	last := chunk{l.Chunks - 1, 1}
	if !slices.Contains(copied, last) {
		left, copied = append(left, last), append(copied, last)
	}
	next := 0
	for _, c := range copied {
		if c.First > next {
			left = append(left, chunk{next, c.First - next})
		}
		next = c.First + c.Units
	}
	return left
}

// backfillLoop copies the unfinished tables whenever there are any.
func (s *session) backfillLoop() {
	retry := pauses(20*time.Millisecond, 5*time.Second)
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.wake:
		}
		for err := s.backfill(); s.check(err) != nil; err = s.backfill() {
			if s.ctx.Err() != nil {
				return
			}
			s.meter.noteCopyProblem(s.group, err)
			sleep.For(s.ctx, retry.NextBackOff())
		}
		s.meter.noteCopyProblem(s.group, nil)
		retry.Reset()
	}
}

func (s *session) backfill() error {
	loads, err := s.queryLoads(s.to.pool)
	if err != nil || len(loads) == 0 {
		return err
	}
	defer s.govern(s.ctx, s.throttle)() // which paces the relay's replay too
	stop, err := s.watchLoads()
	if err != nil {
		return err
	}
	defer stop()
	replaying := func(l *load) bool { return l.Phase == phaseReplay }
	if loads = slices.DeleteFunc(loads, replaying); len(loads) > 0 {
		if err := s.copyTables(loads); err != nil {
			return err
		}
	}
	s.meter.noteCopyProblem(s.group, nil)
	defer s.meter.enter(Rereading)()
	for {
		if loads, err = s.queryLoads(s.to.pool); err != nil || len(loads) == 0 || len(slices.DeleteFunc(loads, replaying)) > 0 {
			return err // a new load comes with a wake
		}
		sleep.For(s.ctx, batchEvery)
	}
}

func (s *session) copyTables(loads []*load) error {
	var tables errgroup.Group
	tables.SetLimit(s.options.Workers)
	for _, l := range loads {
		tables.Go(func() error { return s.check(s.copyTable(l.Relation)) })
	}
	if err := tables.Wait(); err != nil || !slices.ContainsFunc(loads, func(l *load) bool { return !l.isBacklog() }) {
		return err
	}
	return s.analyzeParents()
}

// copyTable takes a table through its phases, from wherever it is.
func (s *session) copyTable(relation uint32) error {
	defer s.meter.noteStep(relation, "", 0, nil)
	defer s.stale.Delete(relation)
	for {
		loads, err := s.queryLoads(s.to.pool, relation)
		if err != nil {
			return err
		}
		t := s.schema.Load().byTarget[relation]
		if len(loads) == 0 || t == nil || loads[0].Phase == phaseReplay {
			return nil
		}
		if s.holds(loads[0]) {
			if err := s.awaitUnheld(s.ctx, loads[0]); err != nil {
				return err
			}
			continue
		}
		began := time.Now()
		step := map[string]func(*table, *load) error{phaseNew: s.plan, phaseRows: s.copyRows, phaseIndexes: s.finishTable}
		if loads[0].Rewritten {
			step[loads[0].Phase] = s.startAgain
		}
		if err = s.check(step[loads[0].Phase](t, loads[0])); errors.Is(err, errPaused) {
			continue
		}
		if s.meter.noteStep(relation, "a step of the copy of "+t.Name, time.Since(began), err); passing(err) {
			err = s.inTurn(func() error { s.outdated = true; return s.relay(nil) }) // which learns of the DDL
		}
		if passing(err) {
			sleep.For(s.ctx, batchEvery)
			err = errors.Join(s.ctx.Err(), context.Cause(s.ctx))
		}
		if err != nil {
			return fmt.Errorf("copy %s: %w", t.Name, err)
		}
	}
}

func (s *session) startAgain(_ *table, l *load) error {
	return s.write(fmt.Sprintf(`UPDATE cleave.loads SET generation = DEFAULT, phase = DEFAULT WHERE relation = %d AND generation = %d; `,
		l.Relation, l.Generation))
}

// catchUp has the relay take every change up to now.
func (s *session) catchUp() error {
	return s.inTurn(func() error { return s.relay(func(*batch) error { return nil }) })
}

// plan empties the table and divides the source's pages into units.
func (s *session) plan(t *table, l *load) error {
	var filenode uint32
	var pages int64
	if err := s.from.pool.QueryRow(s.ctx, `SELECT pg_relation_filenode(oid), pg_relation_size(oid) / current_setting('block_size')::int
		FROM pg_class WHERE oid = $1`, t.source.OID).Scan(&filenode, &pages); err != nil {
		return err
	}
	unit := pages/math.MaxInt32 + 1
	return s.write(t.take("EXCLUSIVE") +
		s.emptying(t) + fmt.Sprintf(`SELECT cleave.forget_progress(%d); `, l.Relation) +
		l.set(fmt.Sprintf(`phase = '%s', filenode = %d, chunk_pages = %d, chunks = %d, own_filenode = pg_relation_filenode(relation)`,
			phaseRows, filenode, unit, max(pages/unit, 1))))
}

// copyRows copies the chunks that are left, and then deletes the rows that changed meanwhile.
func (s *session) copyRows(t *table, l *load) error {
	if err := s.write(t.take("EXCLUSIVE") + fmt.Sprintf(`SELECT cleave.suspend_indexes(%d); `, l.Relation)); err != nil {
		return err
	}
	if err := s.copyChunks(t, l); err != nil {
		return err
	}
	if err := s.catchUp(); err != nil {
		return err
	}
	s.options.at("backfill/rows-copied")
	defer s.meter.enter(Deleting)()
	var err error
	if t.keyless() {
		err = s.tallyAll(t, l, false)
	} else {
		err = s.deleteStale(t, l)
	}
	if err != nil {
		return err
	}
	s.stale.Delete(l.Relation)
	return s.write(s.latest(t).openTarget() + l.set(`phase = '`+phaseIndexes+`'`) + fmt.Sprintf(`DELETE FROM cleave.sweeps WHERE relation = %d; `, l.Relation))
}

// copyChunks cuts each chunk when its turn comes, to the size that the throttle then allows.
func (s *session) copyChunks(t *table, l *load) error {
	var pageBytes int64 // TOAST included
	if err := s.from.pool.QueryRow(s.ctx, `
		SELECT greatest(page, pg_table_size($1::oid) / greatest(pg_relation_size($1::oid) / page, 1))
		FROM CAST(current_setting('block_size') AS int) page`, t.source.OID).Scan(&pageBytes); err != nil {
		return err
	}
	rows, _ := s.to.pool.Query(s.ctx, `SELECT n, units FROM cleave.chunks WHERE relation = $1 ORDER BY n`, l.Relation)
	copied, err := pgx.CollectRows(rows, pgx.RowToStructByPos[chunk])
	if err != nil {
		return err
	}
	noteCopied, endVacuums := s.vacuumBehind(t)
	defer endVacuums()
	chunks, failed := errgroup.WithContext(s.ctx)
	for _, run := range l.left(copied) {
		for run.Units > 0 {
			done, err := s.enterGate(failed, l, false)
			if err != nil {
				return cmp.Or(chunks.Wait(), err)
			}
			c := chunk{run.First, min(run.Units, int(max(s.throttle.chunkPages(s.options.chunkBytes, pageBytes)/l.ChunkPages, 1)))}
			run = chunk{run.First + c.Units, run.Units - c.Units}
			chunks.Go(func() error {
				bytes := int64(c.Units) * l.ChunkPages * pageBytes
				defer noteCopied(bytes)
				return s.leaveGate(failed, l, cost{bytes: bytes}, done, func() (int64, error) { return s.copyChunk(t, l, c) })
			})
		}
	}
	return chunks.Wait()
}

func (s *session) copyChunk(t *table, l *load, c chunk) (rows int64, err error) {
	err = s.withPair(func(source, target *pgx.Conn) error {
		seen, err := lastRow(s.ctx, source, beginReading+byIndex+
			t.openSource()+fmt.Sprintf(`SELECT pg_current_snapshot(), pg_relation_filenode(%d)`, t.source.OID))
		if err != nil {
			return err
		}
		if seen[1] != strconv.FormatUint(uint64(l.Filenode), 10) { // VACUUM FULL or the like has moved the rows
			if err := s.startAgain(t, l); err != nil {
				return err
			}
			return exec(s.ctx, target, l.require()) // fails, and so stops the other chunks
		}
		s.options.at("backfill/chunk-snapshot")
		piped, err := s.pipe(source, t.copyOut(l.pages(c)), target, `BEGIN; `+t.openTarget()+s.inserting(t, t.copyIn()))
		if err != nil {
			return err
		}
		rows = piped.copies[0].rows
		if err := exec(s.ctx, source, `COMMIT; `+store.SyncSQL); err != nil {
			return err
		}
		s.options.at("backfill/chunk-read")
		return exec(s.ctx, target, fmt.Sprintf(`INSERT INTO cleave.chunks (relation, n, units, snapshot, rows) VALUES (%d, %d, %d, '%s', %d); `,
			l.Relation, c.First, c.Units, seen[0], rows)+l.require()+s.commit())
	})
	if err != nil {
		return 0, err
	}
	s.meter.addCopied(rows, s.throttle.rowsPerSecond() > 0)
	return rows, nil
}

func analyze(table string) string {
	return fmt.Sprintf(`SELECT cleave.maintain(%s::regclass, %s); `, literal.Text(table), literal.Text(`ANALYZE `+table))
}

// markIndexed spares the builds a LIKE that would have to cancel them for that.
func (s *session) markIndexed(t *table) error {
	return s.write(fmt.Sprintf(`SET LOCAL deadlock_timeout = '20ms'; SET LOCAL lock_timeout = '100ms';
		SELECT cleave.keep_grants_out(), cleave.mark_indexed(oid) FROM pg_class WHERE oid = %d AND NOT relhasindex AND EXISTS (SELECT FROM cleave.suspended_indexes(oid)); `, t.target.OID))
}

// finishTable builds the indexes and statistics, and hands the table to the relay.
func (s *session) finishTable(t *table, l *load) error {
	defer s.meter.enter(Indexing)()
	rows, _ := s.to.pool.Query(s.ctx, `SELECT i::text FROM cleave.suspended_indexes($1) i`, l.Relation)
	indexes, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	if err := s.markIndexed(t); err != nil {
		return err
	}
	var builds errgroup.Group
	builds.SetLimit(s.options.Workers)
	for _, index := range indexes {
		builds.Go(func() error { return s.check(s.buildIndex(t, l, index, len(indexes))) })
	}
	if err := builds.Wait(); err != nil {
		return err
	}
	s.options.at("backfill/indexed")
	if _, done := s.analyzed.Load(l.Generation); !done && !l.isBacklog() {
		t = s.latest(t)
		if err := s.writeStep(l, t.take("SHARE UPDATE EXCLUSIVE")+patiently+analyze(t.Name)); err != nil {
			return err
		}
		s.analyzed.Store(l.Generation, true)
	}
	s.options.at("backfill/analyzed")
	if err := s.settleMost(t, l); err != nil {
		return err
	}
	return s.inTurn(func() error {
		t, handOver := s.latest(t), l.set(`phase = '`+phaseReplay+`'`)
		if t.keyless() {
			handOver = l.require() + fmt.Sprintf(`SELECT cleave.forget_load(%d); `, l.Relation)
		}
		s.loads = nil
		return s.writeYielding(l.Relation, l.openIndexed(t)+s.inserting(t, t.settle())+handOver+l.requireIndexed()) // the hand-over waits for DDL that suspends one
	})
}

// latest is the table as the relay last saw it, so that a step does not fail for DDL that came before it began. DDL that gives it another key starts its load again.
func (s *session) latest(t *table) *table { return cmp.Or(s.schema.Load().byTarget[t.target.OID], t) }

func (l *load) openIndexed(t *table) string { return l.open(t, true) }

func (l *load) open(t *table, indexed bool) string {
	if indexed {
		return t.openTarget() + l.require() + l.requireIndexed()
	}
	return t.openTarget() + l.require()
}

func (l *load) requireIndexed() string {
	return fmt.Sprintf(`SELECT cleave.require_indexed(%d); `, l.Relation)
}

// analyzeParents gives partitioned tables the statistics that autovacuum never gathers.
func (s *session) analyzeParents() error {
	rows, _ := s.to.pool.Query(s.ctx, `SELECT c.oid, c.oid::regclass::text FROM cleave.captures g JOIN pg_class c ON c.oid = ANY (g.roots)
		WHERE g.group_id = $1 AND c.relkind = 'p'`, s.group)
	parents, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		OID  uint32
		Name string
	}])
	for _, parent := range parents {
		if err == nil {
			err = s.writeYielding(parent.OID, analyze(parent.Name))
		}
	}
	return err
}
