package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/url"
	"slices"

	"cleave/internal/node/election"
)

// signed adds who asks to a path. A peer keeps track of this node's runs, for the sake of its farewell.
func (s *supervisor) signed(path string) string {
	return path + "?" + url.Values{"from": {s.store.Nodes[s.self].Name}, "run": {s.run}}.Encode()
}

// witnessOf returns nil for a caller that is no peer. The caller holds the lock.
func (s *supervisor) witnessOf(r *http.Request) *election.Witness {
	if i := slices.Index(members(s.store), r.FormValue("from")); i >= 0 {
		return &s.witnesses[i]
	}
	return nil
}

// answer is the node's report, with the farewell of the caller's last run.
func (s *supervisor) answer(r *http.Request) peerReport {
	var farewell *election.Farewell
	s.mu.Lock()
	if w := s.witnessOf(r); w != nil {
		farewell = w.Asked(r.FormValue("run"))
	}
	s.mu.Unlock()
	report := s.report()
	report.Run, report.Farewell = s.run, farewell
	return report
}

func (s *supervisor) keepFarewell(w http.ResponseWriter, r *http.Request) {
	var f election.Farewell
	err := json.Unmarshal([]byte(r.FormValue("farewell")), &f)
	s.mu.Lock()
	defer s.mu.Unlock()
	if witness := s.witnessOf(r); err != nil || witness == nil || r.FormValue("to") != s.run || !witness.Keep(r.FormValue("run"), f) {
		http.Error(w, "the farewell is out of date", http.StatusConflict)
	}
}

// takeLeave follows the end of PostgreSQL. It tells one peer only, even if that fails: the one that answers first, as one that is down
// is the reason for it.
func (s *supervisor) takeLeave() {
	ctx, cancel := context.WithTimeout(context.Background(), stopLimit)
	defer cancel()
	if _, wanted := s.farewell(election.Disk{}); !wanted {
		return
	}
	if s.agent.server.Replaced() || s.agent.inspect(ctx) != nil {
		s.agent.loseVote()
	}
	s.step()
	f, _ := s.farewell(election.Disk{End: s.agent.has.End, System: s.agent.has.System})
	asking, stop := context.WithTimeout(ctx, askLimit)
	defer stop()
	if peer := s.firstToAnswer(asking); peer != nil {
		text, _ := json.Marshal(f)
		path := s.signed(farewellPath) + "&" + url.Values{"to": {peer.Run}, "farewell": {string(text)}}.Encode()
		_, err := s.client.call(asking, http.MethodPost, s.store.Nodes[slices.Index(members(s.store), peer.Name)], path)
		slog.Info("told a peer where the log ends", "peer", peer.Name, "end", f.End, "error", err)
	}
}

func (s *supervisor) firstToAnswer(ctx context.Context) *peerReport {
	answers := make(chan *peerReport, len(s.store.Nodes))
	for peer := range s.store.Nodes {
		if peer != s.self {
			go func() {
				report, _ := s.client.statusAt(ctx, s.store, peer, s.signed(statusPath))
				answers <- report
			}()
		}
	}
	for range len(s.store.Nodes) - 1 {
		if report := <-answers; report != nil {
			return report
		}
	}
	return nil
}

func (s *supervisor) farewell(disk election.Disk) (election.Farewell, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.election.Farewell(disk)
}
