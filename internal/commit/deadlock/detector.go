package deadlock

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/contain"
	"cleave/internal/store"
)

const (
	// readEvery leaves every router time to report between two readings, and so to withdraw a wait that has ended.
	readEvery   = reportEvery + reportEvery/3
	reportLife  = time.Second
	readTimeout = time.Second
	// reorderWithin is how long the stores have to undo a cycle by reordering a queue, before it gets a victim like any other.
	reorderWithin = 3 * time.Second
)

var victimsTotal = promauto.NewCounter(prometheus.CounterOpts{
	Name: "cleave_cross_store_deadlocks_total", Help: "Transactions chosen as victims of deadlocks that span stores.",
})

// Detector is a coordinator's end.
type Detector struct {
	stores *store.Set

	mu       sync.Mutex
	reports  map[string]report // by router
	reading  bool
	lastRead time.Time
	last     map[edge]bool
	doomed   map[node]bool        // victims that their routers still report
	detours  map[detour]time.Time // of the cycles that have no victim, and since when
}

// NewDetector returns a Detector that has heard from no router.
func NewDetector(stores *store.Set) *Detector {
	return &Detector{stores: stores, reports: map[string]report{}, doomed: map[node]bool{}}
}

// Handle takes a router's report, and answers with its Verdicts.
func (d *Detector) Handle(ctx context.Context, request []byte) ([]byte, error) {
	r := report{received: time.Now()}
	if err := json.Unmarshal(request, &r); err != nil {
		return nil, err
	}
	d.record(r)
	if reports := d.due(); reports != nil {
		d.judge(reports, join(reports, d.read(ctx)))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var verdicts []Verdict
	for _, w := range r.Waits {
		n := node{router: r.Router, wait: w.ID}
		v := Verdict{Wait: w.ID, Victim: d.doomed[n]}
		for way := range d.detours {
			if way.end == n {
				v.Await = append(v.Await, way.start)
			}
		}
		if v.Victim || v.Await != nil {
			verdicts = append(verdicts, v)
		}
	}
	return json.Marshal(verdicts)
}

func (d *Detector) record(r report) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reports[r.Router] = r
}

// due returns the current reports if the caller is to read the stores now.
func (d *Detector) due() map[string]report {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.reports, func(_ string, r report) bool { return time.Since(r.received) > reportLife })
	began := beginnings(d.reports)
	maps.DeleteFunc(d.doomed, func(n node, _ bool) bool { _, ok := began[n]; return !ok })
	if len(began) < 2 || d.reading || time.Since(d.lastRead) < readEvery {
		return nil
	}
	d.reading = true
	return maps.Clone(d.reports)
}

func beginnings(reports map[string]report) map[node]int64 {
	began := map[node]int64{}
	for router, r := range reports {
		for _, w := range r.Waits {
			began[node{router: router, wait: w.ID}] = w.Began.UnixNano()
		}
	}
	return began
}

// read returns the lock waits of the stores that answer.
func (d *Detector) read(ctx context.Context) map[string][]lockWait {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var mu sync.Mutex
	var reads contain.Tasks
	waits := map[string][]lockWait{}
	for _, s := range d.stores.All() {
		if g := s.Last(); g.Valid() {
			reads.Go(func() {
				found, err := lockWaits(ctx, g.Primary)
				if err != nil {
					slog.Warn("cannot read lock waits", "store", s.Name, "error", err)
				}
				mu.Lock()
				defer mu.Unlock()
				waits[s.Name] = found
			})
		}
	}
	reads.Wait()
	return waits
}

func (d *Detector) judge(reports map[string]report, edges []edge) {
	d.mu.Lock()
	defer d.mu.Unlock()
	seen := make(map[edge]bool, len(edges))
	for _, e := range edges {
		seen[e] = true
	}
	fresh := func(n node) bool { return n.router == "" || reports[n.router].received.After(d.lastRead) }
	confirmed := slices.DeleteFunc(edges, func(e edge) bool {
		return !d.last[e] || !fresh(e.from) || !fresh(e.to) || d.doomed[e.from]
	})
	overdue := slices.ContainsFunc(detours(confirmed), func(way detour) bool {
		return time.Since(cmp.Or(d.detours[way], time.Now())) > reorderWithin
	})
	hard := slices.DeleteFunc(slices.Clone(confirmed), func(e edge) bool { return e.soft && !overdue })
	for _, n := range victims(hard, beginnings(reports)) {
		d.doomed[n] = true
		victimsTotal.Inc()
		slog.Info("breaking a deadlock across stores", "router", n.router)
	}
	before := d.detours
	d.detours = map[detour]time.Time{}
	for _, way := range detours(slices.DeleteFunc(confirmed, func(e edge) bool { return d.doomed[e.from] })) {
		d.detours[way] = cmp.Or(before[way], time.Now())
	}
	d.last, d.lastRead, d.reading = seen, time.Now(), false
}
