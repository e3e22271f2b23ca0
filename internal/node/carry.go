package node

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/node/election"
	"cleave/internal/node/postgres"
	"cleave/internal/node/wal"
)

// Only a primary has the rows of unlogged tables. One that is told to stop shuts down cleanly, however long that takes, and stays
// to offer them. The winner of the election fetches them before it is promoted. They are of use only with the whole log, so the
// voters wait for that node. If no other has its last record, it wins itself, keeps them, and tries again.

const (
	sendLimit    = time.Second      // for the shutdown's record to reach a majority
	carrySilence = 3 * time.Second  // of the node that is copied from
	winnerLimit  = 10 * time.Second // for an election to have a winner that is heard from
	resumeLimit  = 30 * time.Second // for the standbys to follow again
)

// hasUnlogged says whether this node, as the primary, may have such tables.
func (s *supervisor) hasUnlogged(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, prepareLimit)
	defer cancel()
	names, err := postgres.Unlogged(ctx, s.cluster, s.store.Nodes[s.self])
	if err != nil {
		slog.Warn("cannot tell whether there are unlogged tables to hand over", "error", err)
	}
	return len(names) > 0 || err != nil
}

// handOverUnlogged stops the primary, and returns once another has been promoted, or none is in sight.
func (s *supervisor) handOverUnlogged(ctx context.Context, p *postgres.Process) {
	for ; p != nil; p = s.resume(ctx) {
		term := p.State().Position.Timeline
		slog.Info("handing over the unlogged tables")
		if err := s.agent.server.NoteOffer(term); err != nil {
			slog.Warn("the unlogged tables will not be offered after a restart", "error", err)
		}
		s.checkpointStandbys(ctx)
		s.agent.leaving.Store(term)
		s.rest(ctx, p)
		if !s.awaitWinner(ctx, term) {
			return
		}
	}
}

// awaitWinner says whether this node has won the election after its term. It returns once any other winner has been promoted.
func (s *supervisor) awaitWinner(ctx context.Context, term uint32) (won bool) {
	for hoped := time.Now(); time.Since(hoped) < winnerLimit && sleep.For(ctx, timing.StepEvery); {
		peers, own := s.peers(), s.report().Election
		if len(peers) < len(s.store.Nodes)/2 {
			return false
		} else if own.Term > term && own.Leading {
			return true
		}
		for _, r := range peers {
			if e := r.Election; e.Term > term && e.Ready {
				return false
			} else if e.Term >= own.Term && e.Leading && r.heardAt.After(hoped) {
				hoped = r.heardAt
			}
		}
	}
	return false
}

// resume lets the node be promoted again. It returns the primary once the standbys are with it, or nil if it is not the primary.
func (s *supervisor) resume(ctx context.Context) *postgres.Process {
	slog.Warn("no other node has the end of the log, so this one serves again before it hands over the unlogged tables")
	s.agent.leaving.Store(0)
	ctx, cancel := context.WithTimeout(ctx, resumeLimit)
	defer cancel()
	for sleep.For(ctx, timing.StepEvery) && s.report().Election.Leading && len(s.peers()) >= len(s.store.Nodes)/2 {
		if p := s.agent.running(); p != nil && p.State().Committed {
			break
		}
	}
	if p := s.agent.running(); p != nil && p.State().Primary {
		return p
	}
	return nil
}

// checkpointStandbys shortens the checkpoint that the winner takes while the store waits.
func (s *supervisor) checkpointStandbys(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, prepareLimit)
	defer cancel()
	var all sync.WaitGroup
	for i, n := range s.store.Nodes {
		if i != s.self {
			all.Go(func() { _ = postgres.CheckpointStandby(ctx, s.cluster, n.Postgres) })
		}
	}
	all.Wait()
}

// rest shuts the primary down, and ends its term. PostgreSQL would wait for every standby to get its last record, and this waits
// for a quorum, or a moment.
func (s *supervisor) rest(ctx context.Context, p *postgres.Process) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go p.Stop(ctx)
	for sending := time.Duration(0); sending < sendLimit && ctx.Err() == nil && sleep.For(p.Context(), timing.ResignLimit); {
		last, rested := p.Rested(ctx)
		if !rested {
			p.PassStuckBackends()
			continue
		}
		if len(slices.DeleteFunc(s.peers(), func(r *peerReport) bool { return r.Position <= uint64(last) })) >= len(s.store.Nodes)/2 {
			break
		}
		sending += timing.ResignLimit
	}
	s.agent.resign()
}

// offer is the term whose unlogged tables the node has for the next primary, or 0. It outlasts a restart.
func (s *supervisor) offer(e election.Report) uint32 {
	if e.Disk.Resting && s.agent.server.Offers(e.Disk.End.Timeline) {
		return e.Disk.End.Timeline
	}
	return s.agent.leaving.Load()
}

// sendUnlogged answers a winner, which names the end of its log.
func (s *supervisor) sendUnlogged(w http.ResponseWriter, r *http.Request) {
	sealing, cancel := context.WithTimeout(r.Context(), carrySilence)
	defer cancel()
	for s.agent.running() != nil || s.agent.observe().Reached.Task != election.Seal {
		if !sleep.For(sealing, timing.StepEvery) {
			break
		}
	}
	restsThere := func() bool {
		local := s.agent.observe()
		return s.agent.running() == nil && local.Reached.Task == election.Seal && local.Disk.Resting && local.Disk.End.String() == r.FormValue("end")
	}
	if !restsThere() {
		http.Error(w, "its log does not end there with a clean shutdown", http.StatusConflict)
	} else if err := s.agent.server.SendUnlogged(w); err != nil || !restsThere() {
		slog.Warn("the copy of the unlogged tables has broken off", "error", err)
		panic(http.ErrAbortHandler)
	}
}

// fetchUnlogged gives a winner's standby the unlogged tables that a peer offers. Without those they start empty, as after a crash.
func (s *supervisor) fetchUnlogged(ctx context.Context, p *postgres.Process, end wal.Position) {
	peers := s.peers()
	i := slices.IndexFunc(peers, func(r *peerReport) bool { return r.Offer == end.Timeline })
	if i < 0 || !p.State().Standby {
		return
	}
	from := s.store.Nodes[slices.Index(members(s.store), peers[i].Name)]
	err := p.AdoptUnlogged(ctx, end, func() (io.ReadCloser, error) {
		return s.client.stream(ctx, from, unloggedPath+"?end="+url.QueryEscape(end.String()), carrySilence)
	})
	if err != nil {
		slog.Warn("the unlogged tables are lost", "from", from.Name, "error", err)
	} else {
		slog.Info("took over the unlogged tables", "from", from.Name)
	}
}
