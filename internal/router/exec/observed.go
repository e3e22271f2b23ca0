package exec

import (
	"cleave/internal/move/traffic"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// queueBeforeObserved and queueAfterObserved go around a few runs of a statement with dynamic SQL, so that `cleave check` knows its tables.
// A store's counts do not outlast a commit.
func (x *Executor) queueBeforeObserved(p *txn.Participant, r *state.Request) {
	if r.Observation = nil; !r.Opaque || r.NoTransaction || r.Commits && r.Alone || r.Kind == analyze.DDL || !state.RunsQuery(r) {
		return
	}
	if r.Observation = x.Traffic.Observe(r.Plan); r.Observation != nil {
		p.Conn().QueueInto(&traffic.UsesQuery, &r.Observation.Before)
	}
}

func queueAfterObserved(p *txn.Participant, r *state.Request) {
	if r.Observation != nil && r.Kind != analyze.CopyIn {
		p.Conn().QueueInto(&traffic.UsesQuery, &r.Observation.After)
	}
}

// observeCopy is queueAfterObserved for COPY FROM, which ends its pipeline.
func (x *Executor) observeCopy(r *state.Request) error {
	if r.Observation == nil {
		return nil
	}
	results, err := x.Tx.Exec(r.RanAt, traffic.UsesQuery)
	if err == nil {
		r.Observation.After = results[0]
		x.RecordObservation(r)
	}
	return err
}
