package replicate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"cleave/internal/pg/sqlstate"
)

// How a row differs.
const (
	Missing = "missing" // only the owner has it
	Extra   = "extra"   // only the follower has it
	Changed = "changed"

	BrokenIndex = "broken index" // the follower's lacks rows
)

// Difference names one row. For a table with no key, Key is the whole row, and for an index it is its name. A long one is cut.
type Difference struct {
	Table string `json:"table"`
	Key   string `json:"key"`
	Kind  string `json:"kind"`
}

// Report is the result of a verification.
type Report struct {
	Rows        int64        `json:"rows"`        // in the source; of a large table, a row that moves meanwhile may count twice or not at all
	Differing   int64        `json:"differing"`   // where very many differ, a changed row may count twice
	Differences []Difference `json:"differences"` // the first hundred
	Repaired    bool         `json:"repaired"`    // the differing rows are being read again; verify once more to see
}

const (
	reportedKeys  = 100
	reportedBytes = 500     // of each
	keptKeys      = 100_000 // of one table; if more differ, repair reloads the table
	wholeChunks   = 2       // a table of no more than this many of the backfill's chunks is compared at one time
	sweepsAtOnce  = 2
)

// span is the rows of a table that are compared at one time.
type span struct {
	relation uint32   // the source's
	keys     []string // nil for all
	format   string   // the key's columns when those were read
}

// finding is the result for one span.
type finding struct {
	readable func(string) string
	table    *table
	rows     int64
	kinds    map[string]string // by key
	overflow int64
	indexes  bool
}

// Verification says what Verify is to do.
type Verification struct {
	Name        string // one that was cut short goes on from there, if it is given the same name again
	Repair      bool
	TrustBuilds bool // leave out the indexes that the mover has built or checked, and that have been kept up since
}

// Verify compares every row of the two stores, and checks the target's indexes, under live writes. Rows are said to differ only if they do so
// in the source at a batch's snapshot and in the target just after that batch, so there is nothing to wait out or to guess.
func (st *Stream) Verify(ctx context.Context, v Verification) (*Report, error) {
	if err := st.during(ctx, (*session).requireCaptured); err != nil {
		return nil, err
	}
	v.Name = cmp.Or(v.Name, rand.Text())
	return st.verify(ctx, v, true, doubts.all)
}

// verifier is one run of a verification.
type verifier struct {
	*Stream
	Verification
	doubted doubts
	pace    *throttle
	sweeps  *semaphore.Weighted

	mu      sync.Mutex
	found   Report
	reloads []uint32 // the source's; they come last, because a table that is being copied cannot be compared
}

// verify settles the doubts that it is to heed, and compares the other tables too if it is to do everything.
func (st *Stream) verify(ctx context.Context, what Verification, everything bool, heeded func(doubts) doubts) (*Report, error) {
	st.verifications.Add(1)
	defer st.verifications.Add(-1)
	if err := st.Drain(ctx); err != nil {
		return nil, err
	}
	doubted, err := duringFor(ctx, st, (*session).readDoubts)
	if err != nil {
		return nil, err
	}
	tables, err := duringFor(ctx, st, (*session).latestSchema)
	if err != nil {
		return nil, err
	}
	if everything {
		if err := st.during(ctx, (*session).beginVerifying); err != nil {
			return nil, err
		}
	}
	v := &verifier{Stream: st, Verification: what, doubted: heeded(doubted), pace: newThrottle(), sweeps: semaphore.NewWeighted(sweepsAtOnce)}
	defer st.govern(ctx, v.pace)()
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(2 * st.options.Workers)
	brief := v.doubted.within(briefProofBytes)
	for oid, t := range tables.bySource {
		its := v.doubted.of(t)
		if !everything && len(its) == 0 {
			continue
		}
		if everything || brief || slices.ContainsFunc(its, func(d doubt) bool { return d.OfRows }) {
			workers.Go(func() error { return v.record(working, oid, v.compareRows) })
		}
		workers.Go(func() error { return v.record(working, oid, v.checkIndexes) })
	}
	if err := workers.Wait(); err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	v.found.Repaired = v.Repair && v.found.Differing > 0
	return &v.found, st.during(ctx, v.conclude)
}

func (s *session) latestSchema() (tables *schema, err error) {
	err = s.inTurn(func() error {
		return s.relay(func(b *batch) error { tables = b.tables; return s.requireCopied(b) })
	})
	return tables, err
}

// record adds what a check finds in one of the source's tables to the report, and repairs that if it is to.
func (v *verifier) record(ctx context.Context, relation uint32, check func(context.Context, uint32) (*finding, error)) error {
	f, err := check(ctx, relation)
	if err == nil && len(f.kinds) > 0 {
		err = v.during(ctx, func(s *session) error {
			if _, err := s.to.pool.Exec(s.ctx, `SELECT cleave.doubt($1)`, f.table.target.OID); err != nil || !v.Repair || !f.byKey() {
				return err
			}
			return s.repairKeys(f)
		})
	}
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.found.add(f); len(f.kinds) > 0 && !f.byKey() {
		v.reloads = append(v.reloads, relation)
	}
	return nil
}

func (v *verifier) conclude(s *session) error {
	if _, err := s.to.pool.Exec(s.ctx, `DELETE FROM cleave.sweeps s USING cleave.captured c WHERE s.relation = c.relation AND group_id = $1 AND basis ^@ $2`,
		s.group, v.Name+" "); err != nil {
		return err
	}
	if v.found.Differing == 0 {
		return s.dropDoubts(v.doubted)
	}
	if !v.Repair {
		return nil
	}
	return cmp.Or(s.reloadTables(v.reloads), s.catchUp())
}

// paced is duringFor for a piece of bulk work.
func paced[T any](ctx context.Context, v *verifier, f func(*session) (T, error)) (result T, err error) {
	done, err := v.pace.admit(ctx)
	if err != nil {
		return result, err
	}
	defer done(1)
	defer v.meter.noteStep(ofVerification, "", 0, nil)
	return duringFor(ctx, v.Stream, func(s *session) (T, error) {
		began := time.Now()
		result, err := f(s)
		if ctx.Err() == nil && v.Name != inBackground && !errors.Is(err, errBacklog) {
			v.meter.noteStep(ofVerification, "a step of the verification", time.Since(began), err)
		}
		return result, err
	})
}

func (v *verifier) compareSpan(ctx context.Context, sp span) (*finding, error) {
	return paced(ctx, v, func(s *session) (*finding, error) { return s.compare(sp, v.Name != inBackground) })
}

// duringFor is during for a function with a result.
func duringFor[T any](ctx context.Context, st *Stream, f func(*session) (T, error)) (T, error) {
	results := make(chan T, 1)
	err := st.during(ctx, func(s *session) error {
		result, err := f(s)
		if err == nil {
			results <- result
		}
		return err
	})
	if err != nil {
		var none T
		return none, err
	}
	return <-results, nil
}

func (r *Report) add(f *finding) {
	r.Rows += f.rows
	r.Differing += int64(len(f.kinds)) + f.overflow
	for key, kind := range f.kinds {
		r.Differences = append(r.Differences, Difference{f.readable(f.table.Name), abridged(f.readable(key)), kind})
	}
	slices.SortFunc(r.Differences, func(a, b Difference) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(len(a.Key), len(b.Key)), cmp.Compare(a.Key, b.Key))
	})
	r.Differences = r.Differences[:min(len(r.Differences), reportedKeys)]
}

// abridged keeps a report small enough for a job's record.
func abridged(key string) string {
	if len(key) <= reportedBytes {
		return key
	}
	return strings.ToValidUTF8(key[:reportedBytes], "") + "..."
}

func (t *table) keyFormat() string {
	return list(t.Key, ",", func(_ int, c column) string { return fmt.Sprint(c.Num, c.Type) })
}

// within is the condition for a span's rows. A table whose key has changed since is read again, and so is in doubt anew.
func (t *table) within(sp span) string {
	if sp.keys == nil || sp.format != t.keyFormat() {
		return fmt.Sprint(sp.keys == nil)
	}
	return t.keyAmong(sp.keys)
}

// rowHash covers all that is stored, generated or not. A virtual column could fail when it is read, and so could a row whose long values
// were not hashed first, by passing 1 GB. Printing is most of the cost, so the types that are sent alike by every version are not printed.
func (t *table) rowHash() string {
	kept := slices.DeleteFunc(slices.Clone(t.Columns), func(c column) bool { return c.Virtual })
	return fmt.Sprintf(`hash_record_extended(ROW(record_send(ROW(%s))), 0)`, list(kept, ", ", func(_ int, c column) string {
		switch c.Type {
		case "smallint", "integer", "bigint", "boolean", "uuid", "date", "timestamp without time zone", "timestamp with time zone":
			return fmt.Sprintf(`t.%s::%s`, c.Name, c.Type)
		case "bytea":
			return fmt.Sprintf(`CASE WHEN octet_length(t.%s) > 1024 THEN sha256(t.%[1]s) ELSE t.%[1]s::bytea END`, c.Name)
		case "text", "character varying":
			return fmt.Sprintf(`hashtextextended(t.%s::text COLLATE "C", 0)`, c.Name)
		}
		return fmt.Sprintf(`CASE WHEN num_nulls(t.%s) = 0 THEN hashtextextended(concat(%s) COLLATE "C", 0) END`, c.Name, c.printed())
	}))
}

func (s *session) compare(sp span, mayInsist bool) (*finding, error) {
	f := &finding{readable: s.readable}
	var plan string
	if sp.keys != nil {
		plan = byIndex + `SET LOCAL enable_indexscan = off; SELECT set_config('effective_io_concurrency', current_setting('maintenance_io_concurrency'), true); ` // which reads ahead
	}
	err := s.withPair(func(source, target *pgx.Conn) error {
		err := s.inTurn(func() error {
			return s.relay(func(b *batch) error {
				if f.table = b.tables.bySource[sp.relation]; f.table == nil {
					return nil
				}
				if err := s.requireCopied(b); err != nil {
					return err
				}
				return cmp.Or(exec(s.ctx, source, beginAt(b.exported)+plan+f.table.openSource()),
					exec(s.ctx, target, beginReading+plan+s.insisting(f.table.target.OID, mayInsist)+f.table.open(f.table.target, "ACCESS SHARE")))
			})
		})
		if err != nil || f.table == nil {
			return err
		}
		s.options.at("verify/snapshots-taken")
		rows := fmt.Sprintf(`FROM ONLY %s t WHERE %s`, f.table.relation(), f.table.readable(f.table.within(sp)))
		var sums [2]*cursor
		var both errgroup.Group
		for i, conn := range []*pgx.Conn{source, target} {
			both.Go(func() error {
				return s.check(s.yielding(s.sides()[i], conn, f.table.target.OID, func() error {
					sums[i] = s.cursor(conn, f.table, f.table.ends()[i], `SELECT concat(sum(`+f.table.rowHash()+`)), count(*) `+rows)
					return sums[i].close()
				}))
			})
		}
		if err := both.Wait(); err != nil {
			return err
		}
		if f.rows = sums[0].n; f.rows == sums[1].n && sums[0].key == sums[1].key {
			return nil
		}
		return s.nameDifferences(f, source, target, rows)
	})
	return f, err
}

// nameDifferences walks both stores' rows in the order of their hashes.
func (s *session) nameDifferences(f *finding, source, target *pgx.Conn, rows string) error {
	sql := fmt.Sprintf(`SELECT %s, %s %s`, f.table.source.KeyText, f.table.rowHash(), rows)
	ours, theirs := s.cursor(source, f.table, f.table.source, sql), s.cursor(target, f.table, f.table.target, sql)
	f.kinds = map[string]string{}
	for ours.more || theirs.more {
		switch {
		case !theirs.more || ours.more && ours.n < theirs.n:
			f.note(ours.key, Missing)
			ours.next()
		case !ours.more || theirs.n < ours.n:
			f.note(theirs.key, Extra)
			theirs.next()
		default:
			ours.next()
			theirs.next()
		}
	}
	return cmp.Or(ours.close(), theirs.close())
}

func (f *finding) note(key, kind string) {
	switch known, ok := f.kinds[key]; {
	case ok && known != kind:
		f.kinds[key] = Changed
	case ok || len(f.kinds) == keptKeys:
		f.overflow++
	default:
		f.kinds[key] = kind
	}
}

// byKey says whether the finding names every row that must be read again.
func (f *finding) byKey() bool { return !f.indexes && !f.table.keyless() && f.overflow == 0 }

// repairKeys notes the differing keys in the source's outbox, so that the relay stays the target's only writer. That is a write, which a flip waits for.
func (s *session) repairKeys(f *finding) error {
	_, err := s.from.pool.Exec(s.ctx, `SELECT cleave.open_table($2, $3, 'ROW EXCLUSIVE', true), cleave.enter($1), cleave.note_change($1, $2, $4), cleave.carry_generated($2)`,
		s.group, f.table.source.OID, f.table.source.Version, slices.Collect(maps.Keys(f.kinds)))
	if sqlstate.Of(err) == tableChanged { // the keys may mean something else now
		return s.reloadTables([]uint32{f.table.source.OID})
	}
	return err
}

func (s *session) reloadTables(relations []uint32) error {
	_, err := s.from.pool.Exec(s.ctx, `SELECT cleave.note_reload(r), cleave.carry_generated(r) FROM unnest($1::oid[]) r`, relations)
	return err
}
