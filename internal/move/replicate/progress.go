package replicate

import (
	"cmp"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Progress is how far a stream has come.
type Progress struct {
	Copied        bool    // every table has its rows and indexes
	Step          Step    // the earliest that some table is at, once its rows are in
	Backlog       bool    // the relay is working one off in slices
	RowsCopied    int64   // by the backfill
	RowsTotal     int64   // an estimate
	RowsPerSecond float64 // the backfill's, of late

	ChangedLeft int64 // the changed rows that the present steps have yet to deal with; an estimate

	Done float64       // the part of the copy, the indexes and their verification together
	Left time.Duration // for those; zero if it is unknown

	// Lag is the age of the last snapshot that the target has in full. It grows whenever the relay does not finish a
	// batch, whatever the reason.
	Lag time.Duration
	// DrainEstimate is how long the relay would take to catch up, or zero if that is unknown.
	DrainEstimate time.Duration
	// MeasuredAt is when the last batch ended. Zero means that none has, so the estimate is unknown.
	MeasuredAt time.Time

	Paused  bool
	Problem string // what is holding the stream up, if anything
	Fault   string // the same, if trying again does not help
	// Restarts names a step that keeps starting again.
	Restarts string
}

// Step is what follows the copy of a table's rows.
type Step string

// The steps.
const (
	Deleting  Step = "deleting changed rows"
	Indexing  Step = "building indexes"
	Rereading Step = "reading changed rows again"
)

// Steps has them in their order.
var Steps = []Step{Deleting, Indexing, Rereading}

var (
	copiedRows = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_backfill_rows_total", Help: "Rows that the backfill has copied."}, []string{"group"})
	relayedKeys = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_relay_keys_total", Help: "Changed keys that the relay has taken, after merging."}, []string{"group"})
	batchSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "cleave_relay_batch_seconds", Help: "Time from a batch's snapshot to its commit.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 18)}, []string{"group"})
)

const rateWindow = 5 * time.Second

type rowCount struct {
	at   time.Time
	rows int64
}

// meter gathers a stream's figures.
type meter struct {
	group string

	mu            sync.Mutex
	copied        bool
	backlog       bool
	restarts      map[uint32]restarts // by the target's table, or ofRelay and its like
	at            map[Step]int        // how many tables are
	left          map[uint32]int64    // changed rows, likewise by the table
	rows, total   int64
	history       []rowCount // the values of rows within the rate's window, and one before
	caughtUp      time.Time  // when the last whole batch took its snapshot, or else the first batch began
	began, ended  time.Time  // of the latest batches to do so
	done          float64    // of the one under way
	took          time.Duration
	relay, copier Streak
	cramped       string // why the copy waits for room
	forecast      forecast
}

func (m *meter) read() Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := Progress{
		Copied: m.copied, Step: m.step(), RowsCopied: m.rows, RowsTotal: max(m.rows, m.total),
		MeasuredAt: m.ended, Problem: cmp.Or(m.relay.Problem(), m.copier.Problem(), m.cramped), Fault: cmp.Or(m.relay.Fault(), m.copier.Fault()),
	}
	p.Backlog, p.Restarts = m.backlog, m.describeRestarts()
	for _, rows := range m.left {
		p.ChangedLeft += rows
	}
	if m.copied {
		p.RowsTotal = m.rows
	} else if len(m.history) > 0 {
		p.RowsPerSecond = float64(m.rows-m.history[0].rows) / time.Since(m.history[0].at).Seconds()
	}
	if p.RowsTotal > 0 {
		p.Done = m.forecast.done(float64(p.RowsCopied)/float64(p.RowsTotal), p.RowsTotal)
		p.Left = m.forecast.left(p.Done)
	}
	if !m.caughtUp.IsZero() {
		p.Lag = time.Since(m.caughtUp)
	}
	if !m.ended.IsZero() {
		p.DrainEstimate = 2 * m.took
	}
	if m.backlog {
		p.DrainEstimate = 0
	} else if m.began.After(m.ended) && m.done > 0 {
		p.DrainEstimate = timeToCatchUp(m.began.Sub(m.caughtUp), time.Since(m.began), m.done)
	}
	return p
}

// timeToCatchUp extends the pace of a batch that covers the changes of some span of time, and has done a part of them.
// What is written meanwhile makes further batches, each shorter by the same ratio if the relay is the faster.
func timeToCatchUp(span, elapsed time.Duration, done float64) time.Duration {
	const slowest = 0.9
	whole := float64(elapsed) / done
	return time.Duration(whole/(1-min(whole/float64(span+1), slowest))) - elapsed
}

// advance says what part of its entries the batch has read.
func (m *meter) advance(done float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done = done
}

func (m *meter) beginBatch() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.began, m.done = now, 0
	if m.caughtUp.IsZero() {
		m.caughtUp = now
	}
	return now
}

func (m *meter) endBatch(began time.Time, keys int, copied, backlog bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ended, m.took, m.copied, m.backlog = time.Now(), time.Since(began), copied, backlog
	if !backlog {
		m.caughtUp = began
	}
	m.relay.Note(nil)
	if keys > 0 {
		relayedKeys.WithLabelValues(m.group).Add(float64(keys))
		batchSeconds.WithLabelValues(m.group).Observe(m.took.Seconds())
	}
}

// noteProblem says whether the problem is a new one.
func (m *meter) noteProblem(err error) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.relay.Note(err)
}

func (m *meter) noteCopyProblem(group int, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.copier.Note(err) {
		slog.Warn("the copy is held up", "group", group, "error", err)
	}
}

func (m *meter) noteCramped(why string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cramped = why
}

func (m *meter) noteLeft(table uint32, rows int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.left == nil {
		m.left = map[uint32]int64{}
	}
	if m.left[table] = rows; rows == 0 {
		delete(m.left, table)
	}
}

// isOutgrown says that far more rows have been copied than were expected.
func (m *meter) isOutgrown() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.rows > m.total+m.total/10
}

// resize is setRows for a copy that is under way, whose chunks are being counted.
func (m *meter) resize(_, total int64, whole forecast) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := &m.forecast
	m.total, f.copy, f.indexes, f.verify, f.unindexed = max(total, m.rows), whole.copy, whole.indexes, whole.verify, whole.unindexed
	f.restart()
}

func (m *meter) setRows(rows, total int64, whole forecast) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rows, m.total, m.history = rows, total, []rowCount{{time.Now(), rows}}
	m.forecast = whole
}

func (m *meter) addCopied(rows int64, limited bool) {
	copiedRows.WithLabelValues(m.group).Add(float64(rows))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rows, m.forecast.limited = m.rows+rows, limited
	m.history = append(m.history, rowCount{time.Now(), m.rows})
	for len(m.history) > 2 && time.Since(m.history[1].at) > rateWindow {
		m.history = m.history[1:]
	}
}

// enter counts a table as being at a step until leave is called.
func (m *meter) enter(step Step) (leave func()) {
	add := func(n int) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.at == nil {
			m.at = map[Step]int{}
		}
		m.at[step] += n
	}
	add(1)
	return func() { add(-1) }
}

// step needs mu.
func (m *meter) step() Step {
	for _, step := range Steps {
		if m.at[step] > 0 {
			return step
		}
	}
	return ""
}
