package replicate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/literal"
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
	Rows        int64        `json:"rows"`        // in the source
	Differing   int64        `json:"differing"`   // where very many differ, a changed row may count twice
	Differences []Difference `json:"differences"` // the first hundred
	Repaired    bool         `json:"repaired"`    // the differing rows are being read again; verify once more to see
}

const (
	reportedKeys  = 100
	reportedBytes = 500     // of each
	keptKeys      = 100_000 // of one span; if more differ, repair reloads the table
	spanChunks    = 2       // a span is this many of the backfill's chunks
)

// span is a part of a table that is compared at one time.
type span struct {
	relation uint32 // the source's
	from, to *string
	format   string // the key's columns when the bounds were chosen
	indexes  bool   // it stands for the table's indexes, and not for rows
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

// Verify compares every row of the two stores, and checks the target's indexes, under live writes. Each span is read in the source at a batch's snapshot
// and in the target just after that batch, so the two must be equal and there is nothing to wait out or to guess.
func (st *Stream) Verify(ctx context.Context, repair bool) (*Report, error) {
	if err := st.during(ctx, (*session).requireCaptured); err != nil {
		return nil, err
	}
	return st.verify(ctx, repair, func(doubts, *table) bool { return true })
}

// verify is Verify for some of the tables, which must include those in doubt.
func (st *Stream) verify(ctx context.Context, repair bool, chosen func(doubts, *table) bool) (*Report, error) {
	if err := st.Drain(ctx); err != nil {
		return nil, err
	}
	doubted, err := duringFor(ctx, st, (*session).readDoubts)
	if err != nil {
		return nil, err
	}
	spans, err := duringFor(ctx, st, func(s *session) ([]span, error) {
		return s.planSpans(func(t *table) bool { return chosen(doubted, t) })
	})
	if err != nil {
		return nil, err
	}
	report := &Report{}
	var reloads []uint32 // last, because a table that is being copied cannot be compared
	var mu sync.Mutex
	workers, working := errgroup.WithContext(ctx)
	pace := newThrottle()
	defer st.govern(ctx, pace)()
	for _, sp := range spans {
		done, err := pace.admit(working)
		workers.Go(func() error {
			if err != nil {
				return err
			}
			defer done(1)
			f, err := duringFor(working, st, func(s *session) (*finding, error) { return s.compare(sp) })
			if err == nil && repair && len(f.kinds) > 0 && f.byKey() {
				err = st.during(working, func(s *session) error { return s.repairKeys(f) })
			}
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if report.add(f); repair && len(f.kinds) > 0 && !f.byKey() {
				reloads = append(reloads, sp.relation)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	if report.Differing == 0 {
		return report, st.during(ctx, func(s *session) error { return s.dropDoubts(doubted) })
	}
	if report.Repaired = repair; repair {
		err = st.during(ctx, func(s *session) error { return cmp.Or(s.reloadTables(reloads), s.catchUp()) })
	}
	return report, err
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

// planSpans cuts large tables at sampled keys. A table stays whole if the stores might order its keys differently.
func (s *session) planSpans(chosen func(*table) bool) ([]span, error) {
	if err := s.catchUp(); err != nil { // for the latest schema
		return nil, err
	}
	const collation = `SELECT concat_ws(' ', datlocprovider, datcollate, datcollversion, to_jsonb(d)->>'datlocale', to_jsonb(d)->>'daticulocale')
		FROM pg_database d WHERE datname = current_database()`
	var ours, theirs string
	if err := cmp.Or(s.from.pool.QueryRow(s.ctx, collation).Scan(&ours), s.to.pool.QueryRow(s.ctx, collation).Scan(&theirs)); err != nil {
		return nil, err
	}
	var spans []span
	for oid, t := range s.schema.Load().bySource {
		if !chosen(t) {
			continue
		}
		last := span{relation: oid, format: t.keyFormat()}
		unordered := func(c column) bool { return !c.Builtin || c.Collated && ours != theirs }
		if !t.keyless() && !slices.ContainsFunc(t.Key, unordered) {
			bounds, err := s.sampleKeys(t)
			if err != nil {
				return nil, err
			}
			for _, bound := range bounds {
				last.to = &bound
				spans = append(spans, last)
				last.from, last.to = &bound, nil
			}
		}
		spans = append(spans, last, span{relation: oid, indexes: true})
	}
	return spans, nil
}

func (s *session) sampleKeys(t *table) (bounds []string, err error) {
	var heap, all int64
	if err := s.from.pool.QueryRow(s.ctx, `SELECT coalesce(pg_relation_size($1::oid), 0), coalesce(pg_table_size($1::oid), 0)`,
		t.source.OID).Scan(&heap, &all); err != nil {
		return nil, err
	}
	parts := all / (spanChunks * s.options.chunkBytes)
	if parts < 2 || heap == 0 {
		return nil, nil
	}
	const pagesPerPart = 16
	percent := min(100*float64(parts*pagesPerPart*8192)/float64(heap), 100)
	sample := fmt.Sprintf(`TABLESAMPLE SYSTEM (%f)`, percent)
	if t.relation() != t.Name { // a view has no pages to sample
		sample = fmt.Sprintf(`WHERE random() * 100 < %f`, percent)
	}
	err = s.withPair(func(source, _ *pgx.Conn) error {
		if err := exec(s.ctx, source, beginReading+t.openSource()); err != nil {
			return err
		}
		cursor := s.cursor(source, t, t.source, fmt.Sprintf(`
			SELECT key, nth FROM (SELECT %s AS key, row_number() OVER (ORDER BY %s) AS nth, count(*) OVER () AS sampled FROM ONLY %s t %s) s
			WHERE nth %% (sampled / %d + 1) = 0`, t.source.KeyText, names("t.", t.Key), t.relation(), sample, parts))
		for ; cursor.more; cursor.next() {
			bounds = append(bounds, cursor.key)
		}
		return cursor.close()
	})
	return bounds, err
}

// within is the condition for a span's rows. If the key has changed since, the first span covers the whole table.
func (t *table) within(sp span) string {
	if sp.format != t.keyFormat() {
		return fmt.Sprint(sp.from == nil)
	}
	where := []string{"true"}
	for operator, bound := range map[string]*string{">=": sp.from, "<": sp.to} {
		if bound != nil {
			where = append(where, fmt.Sprintf(`(%s) %s (%s)`, names("t.", t.Key), operator,
				list(t.Key, ", ", func(i int, _ column) string { return t.keyPart(literal.Text(*bound), i) })))
		}
	}
	return strings.Join(where, " AND ")
}

// rowHash covers all that is stored, generated or not. A virtual column could fail when it is read, and so could the text of a row
// whose long values were not hashed first, by passing 1 GB.
func (t *table) rowHash() string {
	kept := slices.DeleteFunc(slices.Clone(t.Columns), func(c column) bool { return c.Virtual })
	return fmt.Sprintf(`hashtextextended(concat(ROW(%s)) COLLATE "C", 0)`, list(kept, ", ", func(_ int, c column) string {
		switch c.Type {
		case "bytea":
			return fmt.Sprintf(`CASE WHEN octet_length(t.%s) > 1024 THEN sha256(t.%[1]s) ELSE t.%[1]s END`, c.Name)
		case "text", "character varying", "json", "jsonb":
			return fmt.Sprintf(`hashtextextended(concat(t.%s) COLLATE "C", 0), t.%[1]s IS NULL`, c.Name)
		}
		return c.printed()
	}))
}

func (s *session) compare(sp span) (*finding, error) {
	if sp.indexes {
		return s.checkIndexes(sp.relation)
	}
	f := &finding{readable: s.readable}
	err := s.withPair(func(source, target *pgx.Conn) error {
		err := s.inTurn(func() error {
			return s.relay(func(b *batch) error {
				if f.table = b.tables.bySource[sp.relation]; f.table == nil {
					return nil
				}
				return cmp.Or(s.requireCopied(b), exec(s.ctx, source, beginAt(b.exported)+f.table.openSource()),
					exec(s.ctx, target, beginReading+s.insisting(f.table.target.OID)+f.table.open(f.table.target, "ACCESS SHARE")))
			})
		})
		if err != nil || f.table == nil {
			return err
		}
		s.options.at("verify/snapshots-taken")
		rows := fmt.Sprintf(`FROM ONLY %s t WHERE %s`, f.table.relation(), f.table.within(sp))
		var sums [2]*cursor
		var both errgroup.Group
		for i, conn := range []*pgx.Conn{source, target} {
			both.Go(func() error {
				return s.check(s.yielding([]*side{s.from, s.to}[i], conn, f.table.target.OID, func() error {
					sums[i] = s.cursor(conn, f.table, []end{f.table.source, f.table.target}[i], `SELECT concat(sum(`+f.table.rowHash()+`)), count(*) `+rows)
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

// repairKeys notes the differing keys in the source's outbox, so that the relay stays the target's only writer.
func (s *session) repairKeys(f *finding) error {
	_, err := s.from.pool.Exec(s.ctx, `SELECT cleave.open_table($2, $3, 'ROW EXCLUSIVE', true), cleave.note_change($1, $2, $4), cleave.carry_generated($2)`,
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
