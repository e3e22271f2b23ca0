package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cleave/internal/base/timing"
	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

const (
	// settleAtOnce bounds the connections that settling takes, for each store and decider.
	settleAtOnce = 16
)

// due says whether to settle a participant that is in doubt. An undecided one whose router is heard from is merely slow.
func due(outcome xact.Outcome, routerGone, tooOld bool) bool {
	return outcome != xact.Undecided || routerGone || tooOld
}

// A settler finishes the participants left prepared on one store.
type settler struct {
	*Coordinator
	store     *store.Store
	firstSeen map[xact.GID]time.Time
	busy      sync.Map // the deciders being asked; one that is slow holds up no other
}

func (s *settler) step(ctx context.Context, g *store.Grant) error {
	listing, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	prepared, err := xact.Prepared(listing, g.Pool)
	if err != nil {
		return err
	}
	now := time.Now()
	firstSeen := make(map[xact.GID]time.Time, len(prepared))
	byDecider := map[string][]xact.GID{}
	doubtful := 0
	for _, participant := range prepared {
		firstSeen[participant] = now
		if at, ok := s.firstSeen[participant]; ok {
			firstSeen[participant] = at
		}
		if now.Sub(firstSeen[participant]) > timing.DoubtAfter {
			byDecider[participant.Decider] = append(byDecider[participant.Decider], participant)
			doubtful++
		}
	}
	s.firstSeen = firstSeen
	inDoubt.WithLabelValues(s.store.Name).Set(float64(doubtful))
	var unknown error
	for name, participants := range byDecider {
		decider, err := s.stores.Get(name)
		if err != nil {
			unknown = err
		} else if _, busy := s.busy.LoadOrStore(name, true); !busy {
			go func() {
				defer s.busy.Delete(name)
				if err := s.settle(ctx, g.Primary, decider, participants, firstSeen); err != nil {
					slog.Debug("cannot settle yet", "store", s.store.Name, "decider", name, "error", err)
				}
			}()
		}
	}
	return unknown
}

func (s *settler) settle(ctx context.Context, p *store.Primary, decider *store.Store, participants []xact.GID, firstSeen map[xact.GID]time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	g, err := decider.Await(ctx)
	if err != nil {
		return err
	}
	outcomes, err := xact.Outcomes(ctx, g.Primary, xact.IDs(participants))
	if err != nil {
		return err
	}
	oldest, err := oldestEpoch(ctx, g.Pool)
	if err != nil {
		return err
	}
	var all errgroup.Group
	all.SetLimit(settleAtOnce)
	for i, participant := range participants {
		// A router that is cut from this store alone may be waiting to hear that the participant is prepared.
		gone := s.rosters.Of(decider).gone(participant.Origin, firstSeen[participant]) || s.rosters.Of(s.store).gone(participant.Origin, firstSeen[participant])
		if !due(outcomes[i], gone, participant.DecisionEpoch < oldest) {
			continue
		}
		all.Go(func() error {
			outcome, err := xact.Settle(ctx, p, decider, participant)
			if err == nil {
				settledTotal.WithLabelValues(s.store.Name, string(outcome)).Inc()
				slog.Info("settled a transaction", "transaction", participant.ID, "store", s.store.Name, "outcome", outcome)
			}
			return err
		})
	}
	return all.Wait()
}
