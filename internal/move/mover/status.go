package mover

import (
	"context"
	"sync"
	"time"

	"cleave/internal/control"
	"cleave/internal/store"
	"cleave/internal/store/group"
)

// GroupStatus is where a group is, and how its move is doing.
type GroupStatus struct {
	Name      string   `json:"name"`
	Owner     string   `json:"owner"` // the team
	Tables    []string `json:"tables"`
	Store     string   `json:"store"`                // empty if the owning store does not answer
	Peer      string   `json:"peer"`                 // the other store of a move
	LastStore string   `json:"last_store,omitempty"` // where it was last seen, if Store is empty
	LastPeer  string   `json:"last_peer,omitempty"`
	Epoch     int64    `json:"epoch"`
	// Phase is declared, preparing, copying, verifying, following, flipping, flipped, finishing, finished or aborting;
	// or unknown, if a process that could tell does not answer.
	Phase       string   `json:"phase"`
	LagMS       *float64 `json:"lag_ms"` // null if unknown
	LastStallMS float64  `json:"last_stall_ms"`
	RowsCopied  int64    `json:"rows_copied"`
	RowsTotal   int64    `json:"rows_total"`
	Progress    float64  `json:"progress"` // of the copy and its verification, from 0 to 1
	SecondsLeft float64  `json:"seconds_left,omitempty"`
	Paused      bool     `json:"paused"`
	Detail      string   `json:"detail"`
	Fault       string   `json:"fault,omitempty"`     // why the move has stopped
	Restarts    string   `json:"restarts,omitempty"`  // a step that keeps starting again
	Differing   int64    `json:"differing,omitempty"` // rows in which the copies differ, which blocks any flip
	Untidy      []string `json:"untidy,omitempty"`    // the stores in which an ended move has yet to be tidied up
}

// UnknownPhase is the phase of a group that no process could describe.
const UnknownPhase = "unknown"

// statusPatience is how long Groups waits for any one process.
const statusPatience = 2 * time.Second

// Groups describes every group, as far as the stores and control members that answer can tell.
func Groups(ctx context.Context, stores *store.Set, ctl *control.Client) ([]GroupStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	var places map[int]group.Place
	var jobs map[string]Job
	var reports map[string]Progress
	var asking sync.WaitGroup
	asking.Go(func() { places = group.Places(ctx, stores) })
	asking.Go(func() { jobs, reports = byKey(ctx, jobTable(ctl)), byKey(ctx, progressTable(ctl)) })
	var last known
	asking.Go(func() { last = knownTable(ctl).Glance(ctx, knownKey) })
	var groups []group.Group
	db, err := stores.First().Pool(ctx)
	if err == nil {
		groups, err = group.List(ctx, db)
	}
	var left []group.Leftover
	if err == nil {
		left, err = group.Leftovers(ctx, db)
	}
	asking.Wait()
	if groups == nil && err != nil {
		groups = last.Groups
	}
	statuses := make([]GroupStatus, len(groups))
	for i, g := range groups {
		statuses[i] = describe(g, places[g.ID], jobs[g.Name], reports[g.Name])
		if statuses[i].Store == "" {
			statuses[i].LastStore, statuses[i].LastPeer = last.Places[g.ID].Store, last.Places[g.ID].Peer
		}
		for _, l := range left {
			if job := jobs[g.Name]; l.Group == g.ID && (!job.Active() || l.Store != job.From && l.Store != job.To) {
				statuses[i].Untidy = append(statuses[i].Untidy, l.Store)
			}
		}
	}
	return statuses, err
}

// byKey returns nothing if the control members do not answer.
func byKey[T any](ctx context.Context, table control.Table[T]) map[string]T {
	records, _ := table.List(ctx)
	values := map[string]T{}
	for _, r := range records {
		values[r.Key] = r.Value
	}
	return values
}

func describe(g group.Group, place group.Place, job Job, p Progress) GroupStatus {
	s := GroupStatus{
		Name: g.Name, Owner: g.Owner, Tables: g.Tables, Peer: place.Peer, Epoch: place.Epoch,
		Phase: phase(place, job, p), LastStallMS: job.LastStallMS,
	}
	if place.Store != nil {
		s.Store = place.Store.Name
	}
	switch {
	case job.Active():
		s.RowsCopied, s.RowsTotal, s.Progress, s.Paused = p.RowsCopied, p.RowsTotal, p.Fraction(), job.Paused
		s.LagMS, s.Detail, s.Restarts, s.Fault, s.SecondsLeft = p.LagMS, p.Detail, p.Restarts, job.Fault, p.SecondsLeft
		if !p.describes(job) {
			s.LagMS, s.Detail, s.Restarts, s.SecondsLeft = nil, "waiting for a mover", "", 0
		}
		if job.Verdict != nil {
			s.Progress = 1
			if !job.Verdict.Equal {
				s.Differing = job.Verdict.Differing
			}
		}
	case place.Peer == "" && place.Store != nil:
		s.LagMS, s.Detail = new(0.0), job.Failure
		if job.Leftover != "" {
			s.Detail = "still tidying up after the abort: " + job.Leftover
		}
	}
	return s
}

func phase(place group.Place, job Job, p Progress) string {
	switch {
	case place.Store == nil, !job.Active() && place.Peer != "":
		return UnknownPhase
	case !job.Active() && (job.Stage == Finished || place.Store.Index > 0):
		return "finished"
	case !job.Active():
		return "declared"
	case job.Stage != Moving:
		return string(job.Stage)
	case place.State != store.Owner:
		return "flipping"
	case place.Store.Name == job.To:
		return "flipped"
	case job.Verdict.isCurrent():
		return "following"
	case p.Copied && p.Serial == job.Serial:
		return "verifying"
	}
	return "copying"
}

// Fraction is how much of the copy and its verification is done. That is an estimate, so it stays below 1.
func (p Progress) Fraction() float64 { return min(p.Done, 0.99) }
