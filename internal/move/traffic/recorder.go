package traffic

import (
	"cmp"
	"context"
	"hash/maphash"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

const (
	maxPatterns   = 10_000  // in a router, in one period
	maxStored     = 100_000 // in the store
	maxShape      = 8 << 10 // characters; a longer statement is recorded abridged, with its tables
	maxSpecimen   = 64 << 10
	maxPerTick    = 100 // patterns whose counts are saved although they are neither new nor quiet
	tickEvery     = time.Second
	ticksInPeriod = 30
	heldMemory    = 1000 // uses that the stored time on a row stands for when new ones are averaged in
)

// Recorder counts a router's traffic.
type Recorder struct {
	counts atomic.Pointer[counts]
	seed   maphash.Seed
}

// counts is the traffic of one period. A count that races with its end may be lost, but never a pattern.
type counts struct {
	byKey  sync.Map // key -> *counter
	mu     sync.Mutex
	all    []*counter
	closed bool

	runs     sync.Map // *analyze.Plan -> *atomic.Int64, of the statements that are observed
	observed atomic.Int64
}

type key struct {
	application string
	plan        *analyze.Plan // of a statement
	temporary   bool          // it used a temporary table
	digest      uint64        // of a transaction, or of a statement's hidden tables
	taking      Taking
	hindrance   string
}

type counter struct {
	Pattern
	began             time.Time
	n                 atomic.Int64
	saved, atLastTick int64        // values of n
	held              atomic.Int64 // nanoseconds on hot rows, since it was last saved
}

// Transaction gathers what one transaction uses. Its zero value is ready.
type Transaction struct {
	Repeatable bool // it is REPEATABLE READ

	uses      []use
	temporary bool
	asksID    bool
	hot       hotUse
}

type use struct {
	table            *catalog.Relation
	writes, notifies bool
}

// NewRecorder returns a Recorder that keeps its counts until Run saves them.
func NewRecorder() *Recorder {
	r := &Recorder{seed: maphash.MakeSeed()}
	r.counts.Store(&counts{})
	return r
}

// Statement counts a statement that has run, unless it could run in any store. Temporary names the session's temporary
// relations. It says whether this is the first of its shape for a while.
func (r *Recorder) Statement(tx *Transaction, application string, s analyze.Statement, temporary []string) (first bool) {
	plan := s.Plan
	usesTemporary := slices.ContainsFunc(plan.Missing, func(name string) bool { return slices.Contains(temporary, name) })
	var only *catalog.Relation
	several := false
	for i, tables := range [...][]*catalog.Relation{plan.Writes, plan.Locks, plan.Reads, plan.Sequences} {
		for _, t := range tables {
			several, only = several || only != nil && only != t && (i < 3 || t.Group != only.Group), t
			if u := (use{t, i < 2, plan.Notifies && plan.NotifiesBeside(t)}); i < 3 && !slices.Contains(tx.uses, u) {
				tx.uses = append(tx.uses, u)
			}
		}
	}
	tx.temporary = tx.temporary || plan.Temp || usesTemporary
	tx.asksID = tx.asksID || plan.State.FirstOnly != ""
	if several || plan.SequenceList || plan.State.HiddenFact != "" || only != nil && (plan.Commits && plan.Keys != nil || plan.Advisory || plan.Temp || plan.Unknown || plan.State.Unlike(false) != "" || plan.State.RowVersion) {
		r.count(key{application: application, plan: plan, temporary: usesTemporary}, func() Pattern {
			first = true
			return Pattern{
				Shape: shapeOf(plan), Specimen: specimenOf(s), Path: plan.Path, Keys: keysOf(plan),
				Reads: names(plan.Reads), Writes: names(slices.Concat(plan.Writes, plan.Locks)),
				Permanent: plan.Unknown && !usesTemporary,
			}
		})
	}
	return first
}

// Hindered counts a statement again, if its session or its transaction could have had no stored code run across stores.
func (r *Recorder) Hindered(application string, s analyze.Statement, why string) {
	r.count(key{application: application, plan: s.Plan, hindrance: why}, func() Pattern {
		return Pattern{Shape: shapeOf(s.Plan), Specimen: specimenOf(s), Path: s.Path, Hindrance: why}
	})
}

func shapeOf(plan *analyze.Plan) string {
	return strings.ToValidUTF8(analyze.Abridge(plan.Shape, maxShape), "?")
}

func keysOf(plan *analyze.Plan) (keys []string) {
	for i := 0; plan.Commits && i < len(plan.Keys); i++ {
		keys = append(keys, KeyName(plan.Keys[i]))
	}
	return keys
}

// longList matches all but the first of many values or rows.
var longList = regexp.MustCompile(`(, ?(1|1\.0|'0'|\$\d+|\([^()]*\))(::\w+)?){20,}`)

func specimenOf(s analyze.Statement) string {
	_, err := analyze.Statement{SQL: Pattern{Shape: s.Shape}.Text()}.Tree()
	if s.Kind == analyze.Do || err == nil && len(s.Shape) <= maxShape && len(s.Sequences) == 0 {
		return ""
	}
	if text := longList.ReplaceAllString(s.Specimen(), ""); len(text) <= maxSpecimen {
		return strings.ToValidUTF8(text, "x")
	}
	return ""
}

// RolledBack counts a SERIALIZABLE transaction, which a split can refuse although it commits nothing.
func (r *Recorder) RolledBack(tx *Transaction, application string) {
	r.Committed(&Transaction{uses: tx.uses, temporary: tx.temporary}, application, true, 0)
}

// Committed counts a transaction, unless it only read one table. Held is how long the queue gave it hot rows.
func (r *Recorder) Committed(tx *Transaction, application string, serializable bool, held time.Duration) {
	if !slices.ContainsFunc(tx.uses, func(u use) bool {
		return u.writes || tx.Repeatable || u.table != tx.uses[0].table || tx.temporary && u.notifies
	}) {
		return
	}
	digest := maphash.Comparable(r.seed, [...]bool{serializable, tx.Repeatable, tx.temporary, tx.asksID})
	for _, u := range tx.uses {
		digest += maphash.Comparable(r.seed, u)
	}
	k := key{application: application, digest: digest}
	r.countHot(tx, k, held)
	r.count(k, func() Pattern {
		return Pattern{
			Reads:        tx.tables(func(u use) bool { return !u.writes }),
			Writes:       tx.tables(func(u use) bool { return u.writes }),
			Notifying:    tx.tables(func(u use) bool { return u.notifies }),
			Serializable: serializable, Repeatable: tx.Repeatable, Temporary: tx.temporary, AsksID: tx.asksID,
		}
	})
}

func (tx *Transaction) tables(where func(use) bool) []string {
	var tables []*catalog.Relation
	for _, u := range tx.uses {
		if where(u) {
			tables = append(tables, u.table)
		}
	}
	return names(tables)
}

// Uses says whether the transaction has used a table of the group.
func (tx *Transaction) Uses(group int) bool {
	return slices.ContainsFunc(tx.uses, func(u use) bool { return u.table.Group == group })
}

// Describe says, as a comment to follow its COMMIT, which tables the transaction has written.
func (tx *Transaction) Describe() string {
	if written := tx.tables(func(u use) bool { return u.writes }); written != nil {
		return " -- of " + strings.Join(written, " + ")
	}
	return ""
}

func names(tables []*catalog.Relation) (list []string) {
	for _, t := range tables {
		list = append(list, t.Qualified)
	}
	slices.Sort(list)
	return slices.Compact(list)
}

func (r *Recorder) count(k key, describe func() Pattern) *counter {
	for {
		c := r.counts.Load()
		if known, ok := c.byKey.Load(k); ok {
			found := known.(*counter) //nolint:forcetypeassert // the map holds nothing else
			found.n.Add(1)
			return found
		}
		if added := c.add(k, describe); added != nil {
			return added
		}
	}
}

// add returns nil if the period is over.
func (c *counts) add(k key, describe func() Pattern) *counter {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil
	}
	if len(c.all) >= maxPatterns {
		k, describe = key{}, func() Pattern { return Pattern{Dropped: true} }
	}
	fresh := &counter{Pattern: describe(), began: time.Now()}
	fresh.Application = strings.ToValidUTF8(k.application, "?")
	known, loaded := c.byKey.LoadOrStore(k, fresh)
	if !loaded {
		c.all = append(c.all, fresh)
	}
	added := known.(*counter) //nolint:forcetypeassert // the map holds nothing else
	added.n.Add(1)
	return added
}

// Run saves the counts until ctx ends.
func (r *Recorder) Run(ctx context.Context, first *store.Store) {
	for tick := 1; ; tick++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(tickEvery):
		}
		c, last := r.counts.Load(), tick%ticksInPeriod == 0
		if last {
			r.counts.Store(&counts{})
		}
		if !last && tick%max(first.Peers()/store.FewRouters, 1) != 0 && !c.hasNew() { // many routers write the same rows
			continue
		}
		due := c.due(last)
		if len(due) == 0 || !first.Stagger(ctx) {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, time.Minute)
		err := first.Retry(attempt, func(g *store.Grant) error { return save(attempt, g, due, last) })
		cancel()
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot save the traffic counts", "error", err)
		}
	}
}

// tally is a pattern's count since it was last saved.
type tally struct {
	*counter
	count int64
	took  time.Duration
}

func (c *counts) hasNew() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.all, func(k *counter) bool { return k.saved == 0 && k.n.Load() > 0 })
}

// due takes the counts of patterns that are new or have gone quiet, and of the busiest. The rest wait for the end of
// the period.
func (c *counts) due(last bool) (due []tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = last
	var busy []tally
	for _, k := range c.all {
		n := k.n.Load()
		switch {
		case n == k.saved:
		case last || k.saved == 0 || n == k.atLastTick:
			due = append(due, tally{counter: k, count: n - k.saved})
		default:
			busy = append(busy, tally{counter: k, count: n - k.saved})
		}
		k.atLastTick = n
	}
	slices.SortFunc(busy, func(a, b tally) int { return cmp.Compare(b.count, a.count) })
	due = append(due, busy[:min(len(busy), maxPerTick)]...)
	for i, t := range due {
		t.saved += t.count
		due[i].took = time.Duration(t.held.Swap(0))
	}
	return due
}

func save(ctx context.Context, g *store.Grant, due []tally, prune bool) error {
	patterns, numbers, ages := make([]Pattern, len(due)), make([]int64, len(due)), make([]time.Duration, len(due))
	held := make([]float64, len(due))
	for i, t := range due {
		patterns[i], numbers[i], ages[i], held[i] = t.Pattern, t.count, time.Since(t.began), 1000*t.took.Seconds()
	}
	_, err := g.Pool.Exec(ctx, `
		INSERT INTO cleave.traffic AS t (id, pattern, count, first_seen, held_ms)
		SELECT encode(sha256(convert_to(p::text, 'UTF8')), 'hex'), p, sum(n), now() - max(age), sum(held) / sum(n)
		FROM unnest($1::jsonb[], $2::bigint[], $3::interval[], $4::float8[]) u(p, n, age, held) GROUP BY p ORDER BY 1
		ON CONFLICT (id) DO UPDATE SET count = t.count + excluded.count, last_seen = now(),
			held_ms = (t.held_ms * least(t.count, $5) + excluded.held_ms * excluded.count) / (least(t.count, $5) + excluded.count)`,
		patterns, numbers, ages, held, heldMemory)
	if err == nil && prune {
		// A failure here must not count the traffic twice, and the next attempt makes up for it.
		_, _ = g.Pool.Exec(ctx, `DELETE FROM cleave.traffic WHERE last_seen < now() - $1::interval
			OR id IN (SELECT id FROM cleave.traffic ORDER BY last_seen DESC OFFSET $2)`, Keep, maxStored)
	}
	return err
}
