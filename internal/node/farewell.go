package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"cleave/internal/node/election"
)

// onlooker marks a question whose answer plays no part in an election. A node of format 10 neither gives that nor its name.
const onlooker = "onlooker"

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
	} else if !r.Form.Has(onlooker) {
		s.unnamed++
		for i := range s.witnesses {
			s.witnesses[i].Forget()
		}
	}
	address := s.address()
	s.mu.Unlock()
	report := s.report()
	report.Run, report.Farewell = address, farewell
	return report
}

// address is what a farewell must be sent to, so that none which comes late can outlast an unnamed run. The caller holds the lock.
func (s *supervisor) address() string { return s.run + "/" + strconv.Itoa(s.unnamed) }

func (s *supervisor) keepFarewell(w http.ResponseWriter, r *http.Request) {
	var f election.Farewell
	err := json.Unmarshal([]byte(r.FormValue("farewell")), &f)
	s.mu.Lock()
	defer s.mu.Unlock()
	if witness := s.witnessOf(r); err != nil || witness == nil || r.FormValue("to") != s.address() || !witness.Keep(r.FormValue("run"), f) {
		http.Error(w, "the farewell is out of date", http.StatusConflict)
	}
}

// takeLeave follows the end of PostgreSQL. It tells one peer only, even if that fails: the one that answers first, as one that is down
// is the reason for it.
func (s *supervisor) takeLeave() {
	ctx, cancel := context.WithTimeout(context.Background(), stopLimit)
	defer cancel()
	if len(s.store.Nodes) != 3 {
		return
	}
	if s.agent.server.Replaced() || s.agent.inspect(ctx) != nil {
		s.agent.loseVote()
	}
	s.step()
	asking, stop := context.WithTimeout(ctx, askLimit)
	defer stop()
	peer := s.firstToAnswer(asking)
	if peer == nil {
		return
	}
	if f, ok := s.farewell(peer.Farewell); ok {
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

// farewell takes that of the run before, which a short run has used up and may not have read.
func (s *supervisor) farewell(last *election.Farewell) (election.Farewell, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last != nil {
		s.election.Recall(*last)
	}
	return s.election.Farewell(election.Disk{End: s.agent.has.End, System: s.agent.has.System})
}
