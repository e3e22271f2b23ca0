// Package failures keeps a router's record of the errors that cleave causes: those that one PostgreSQL would not have
// given. It holds statements by shape, without their values.
package failures

import (
	"context"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/sleep"
	"cleave/internal/sql/analyze"
)

// Page is where a router serves its Report.
const Page = "/failures"

const (
	windowSeconds = 10              // that rates are taken over
	shown         = 5 * time.Minute // after a failure last happened
	maxKinds      = 200             // which also bounds the metric's series
	maxStatement  = 200             // characters
)

var total = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_router_own_errors_total", Help: "Errors sent to clients that cleave caused, by the statement's shape.",
}, []string{"sqlstate", "statement"})

// Kind is what failures are counted by.
type Kind struct {
	SQLState  string `json:"sqlstate"`
	Statement string `json:"statement"` // its shape; empty if the failure came outside any
}

// Failure is one kind of error, as lately seen.
type Failure struct {
	Kind
	Message     string  `json:"message"`     // of the latest
	Application string  `json:"application"` // likewise
	PerSecond   float64 `json:"per_second"`  // over the last ten seconds
	Count       int64   `json:"count"`
	AgoSeconds  float64 `json:"ago_seconds"`
	// Outage names the stores that were down, or had failed over, if that explains the latest.
	Outage []string `json:"outage,omitempty"`
	// Epochs has, for each group that the failed transactions used, its latest epoch in which they failed so. Earlier has the one before.
	Epochs  map[string]int64 `json:"epochs,omitempty"`
	Earlier map[string]int64 `json:"earlier_epochs,omitempty"`
}

// Merge adds another router's count of the same kind.
func (f *Failure) Merge(other Failure) {
	f.PerSecond, f.Count = f.PerSecond+other.PerSecond, f.Count+other.Count
	if other.AgoSeconds < f.AgoSeconds {
		f.AgoSeconds, f.Message, f.Application, f.Outage = other.AgoSeconds, other.Message, other.Application, other.Outage
	}
	f.noteEpochs(other.Epochs)
	f.noteEpochs(other.Earlier)
}

// BeganIn says whether the failure has been seen in a group's epoch, and not in the one before.
func (f *Failure) BeganIn(group string, epoch int64) bool {
	return f.Epochs[group] == epoch && f.Earlier[group] < epoch-1
}

func (f *Failure) noteEpochs(epochs map[string]int64) {
	if f.Epochs == nil {
		f.Epochs = map[string]int64{}
	}
	if f.Earlier == nil {
		f.Earlier = map[string]int64{}
	}
	for group, epoch := range epochs {
		if latest := f.Epochs[group]; epoch != latest {
			f.Epochs[group], f.Earlier[group] = max(epoch, latest), max(f.Earlier[group], min(epoch, latest))
		}
	}
}

// Report is a router's recent failures.
type Report struct {
	Failures         []Failure `json:"failures"`
	CommitsPerSecond float64   `json:"commits_per_second"`
}

// Log is safe for concurrent use. Its zero value is ready.
type Log struct {
	commits atomic.Int64

	mu         sync.Mutex
	kinds      *simplelru.LRU[Kind, *entry]
	commitRate rate
	seconds    int // since Run began
}

type entry struct {
	Failure
	rate rate
	last time.Time
}

// rate holds a count's values at the last few seconds.
type rate struct{ past [windowSeconds]int64 }

func (r *rate) tick(second int, count int64) { r.past[second%windowSeconds] = count }

func (r *rate) perSecond(second int, count int64) float64 {
	return float64(count-r.past[(second+1)%windowSeconds]) / (windowSeconds - 0.5) // the latest second is half over, on average
}

// Committed counts a transaction that has not failed.
func (l *Log) Committed() { l.commits.Add(1) }

// Add counts one failure.
func (l *Log) Add(f Failure) {
	f.Statement = strings.ToValidUTF8(analyze.Abridge(f.Statement, maxStatement), "?")
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.kinds == nil {
		l.kinds, _ = simplelru.NewLRU(maxKinds, func(k Kind, _ *entry) { total.DeleteLabelValues(k.SQLState, k.Statement) })
	}
	e, known := l.kinds.Get(f.Kind)
	if !known {
		e = &entry{Failure: Failure{Kind: f.Kind}}
		l.kinds.Add(f.Kind, e)
	}
	e.Message, e.Application, e.Outage, e.last = f.Message, f.Application, f.Outage, time.Now()
	e.Count++
	e.noteEpochs(f.Epochs)
	total.WithLabelValues(f.SQLState, f.Statement).Inc()
}

// Run keeps the rates until ctx ends.
func (l *Log) Run(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		l.tick()
	}
}

func (l *Log) tick() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seconds++
	l.commitRate.tick(l.seconds, l.commits.Load())
	for _, e := range l.entries() {
		e.rate.tick(l.seconds, e.Count)
	}
}

func (l *Log) entries() []*entry {
	if l.kinds == nil {
		return nil
	}
	return l.kinds.Values()
}

// Report returns the failures of the last few minutes.
func (l *Log) Report() Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := Report{CommitsPerSecond: l.commitRate.perSecond(l.seconds, l.commits.Load())}
	for _, e := range l.entries() {
		if ago := time.Since(e.last); ago < shown {
			f := e.Failure
			f.PerSecond, f.AgoSeconds = e.rate.perSecond(l.seconds, e.Count), ago.Seconds()
			f.Epochs, f.Earlier = maps.Clone(e.Epochs), maps.Clone(e.Earlier)
			r.Failures = append(r.Failures, f)
		}
	}
	return r
}
