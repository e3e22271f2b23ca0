package node

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/node/election"
	"cleave/internal/node/postgres"
	"cleave/internal/serve"
)

// The roles that a node reports.
const (
	Primary = "primary"
	Standby = "standby"
	Joining = "joining" // it neither leads nor streams
)

// quietLimit is many of the primary's heartbeats.
const quietLimit = time.Second

// The paths carry the protocol's version.
const (
	statusPath   = "/v1/status"
	handOverPath = "/v1/hand-over"
	farewellPath = "/v1/farewell"
	unloggedPath = "/v1/unlogged"
)

// Report is what a node says of itself.
type Report struct {
	Name        string `json:"name"`
	Role        string `json:"role"`
	Term        uint64 `json:"term"`
	Position    uint64 `json:"position"` // bytes of WAL on its disk
	Voting      bool   `json:"voting"`
	PID         int    `json:"pid"`
	PostgresPID int    `json:"postgres_pid"`
	KeepsSlots  bool   `json:"keeps_slots,omitempty"` // a standby could make the logical ones if it were promoted
	SlowDisk    bool   `json:"slow_disk,omitempty"`   // a flush of its log has lately taken over 50 ms
	CommitMS    int64  `json:"commit_ms,omitempty"`   // what a primary's commits take, once all have been slow for a while
	Trusted     string `json:"trusted,omitempty"`     // the file that says that --trust-disk may have lost writes
	Detail      string `json:"detail,omitempty"`      // what it is waiting for
}

// peerReport is the answer at statusPath.
type peerReport struct {
	Report
	Members  []string           `json:"members"`
	Election election.Report    `json:"election"`
	Offer    uint32             `json:"offer,omitempty"`    // see supervisor.offer
	Secrets  string             `json:"secrets"`            // the fingerprint of those in force
	Released bool               `json:"released,omitempty"` // its cluster file names only stores
	Patient  bool               `json:"patient"`            // it waits long leases out before it serves, which format 11 did not
	LameDisk bool               `json:"lame_disk,omitempty"`
	Run      string             `json:"run"`
	Farewell *election.Farewell `json:"farewell,omitempty"` // for the peer that asks

	heardAt time.Time
}

func members(sc config.Store) []string {
	names := make([]string, len(sc.Nodes))
	for i, n := range sc.Nodes {
		names[i] = n.Name
	}
	return names
}

// listen serves the node's peers and the command line, which must know the cluster secret.
func (s *supervisor) listen() (*http.Server, error) {
	addr := config.Bound(s.store.Nodes[s.self].Addr)
	l, err := tls.Listen("tcp", config.Listen(addr), s.cluster.TLS())
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+statusPath, func(w http.ResponseWriter, r *http.Request) { serve.WriteJSON(w, s.answer(r)) })
	mux.HandleFunc("POST "+farewellPath, s.keepFarewell)
	mux.HandleFunc("POST "+handOverPath, func(w http.ResponseWriter, r *http.Request) {
		if err := s.handOver(r); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})
	mux.HandleFunc("GET "+unloggedPath, s.sendUnlogged)
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	go func() { _ = server.Serve(l) }() // it ends with Close
	return server, nil
}

func (s *supervisor) report() peerReport {
	s.mu.Lock()
	e, waiting := s.election.Report(), s.election.Waiting()
	var missing []string
	for _, peer := range s.election.Missing() {
		missing = append(missing, s.store.Nodes[peer].Name)
	}
	s.mu.Unlock()
	if waiting != "" && missing != nil {
		waiting += "; it waits for " + strings.Join(missing, " and ")
	}
	r := Report{
		Name: s.store.Nodes[s.self].Name, Role: Joining, Term: uint64(e.Term), Voting: e.Voter, PID: os.Getpid(),
		Position: uint64(max(e.Reading.Position.LSN, e.Disk.End.LSN)), Detail: waiting, Trusted: s.agent.server.Trusted(),
	}
	switch {
	case e.Ready:
		r.Role = Primary
	case !e.Leading && e.Reading.Position.Timeline == e.Term:
		r.Role = Standby
	}
	s.agent.mu.Lock()
	defer s.agent.mu.Unlock()
	if p := s.agent.process; p != nil {
		r.PostgresPID, r.KeepsSlots = p.PID(), p.KeepsSlots()
		e.Slow = p.State().Slow() // as of now, so that an answer which this process has held up is not blamed on the network
		e.JustWoke = p.JustWoke()
		r.SlowDisk, r.CommitMS = p.State().SlowDisk(), p.State().SlowCommit().Milliseconds()
		// After a network fault, TCP can keep an open stream waiting for as long again. The store cannot count on it yet.
		if r.Role == Standby && p.State().Quiet() > quietLimit {
			r.Role, r.Detail = Joining, cmp.Or(r.Detail, "no log is arriving from the primary")
		}
	}
	switch {
	case r.Detail != "" && !e.Sealed && s.agent.trouble != nil:
		r.Detail += "; " + s.agent.trouble.Error() // which may be why there is no election
	case r.Detail != "":
	case e.Full:
		r.Detail = "the disk is full; free some space"
	case e.Stalled:
		r.Detail = "commits are waiting for standbys"
	case r.Role == Joining && s.agent.trouble != nil:
		r.Detail = s.agent.trouble.Error()
	}
	return peerReport{Patient: true, LameDisk: s.agent.process != nil && s.agent.process.State().LameDisk(),
		Report: r, Members: members(s.store), Election: e, Offer: s.offer(e), Secrets: s.cluster.Secrets().Fingerprint(), Released: s.cluster.HasOnlyStores()}
}

// handOver stops the primary cleanly, so that its standbys have equal logs and the named one wins the next election.
func (s *supervisor) handOver(r *http.Request) error {
	to := slices.Index(members(s.store), r.FormValue("to"))
	if to < 0 {
		return fmt.Errorf("store %s has no node %q", s.store.Name, r.FormValue("to"))
	}
	p, before := s.agent.running(), s.report()
	if before.Role != Primary || p == nil {
		return fmt.Errorf("%s is not the primary", before.Name)
	}
	if err := p.Checkpoint(r.Context()); err != nil {
		return err
	}
	s.mu.Lock()
	s.election.HandOver(to)
	s.mu.Unlock()
	slog.Info("handing over", "to", r.FormValue("to"))
	go s.hurryHandOver(p, r.FormValue("to"))
	p.Stop(r.Context())
	return nil
}

// hurryHandOver ends a slow shutdown as soon as the successor would win without the rest of it.
func (s *supervisor) hurryHandOver(p *postgres.Process, to string) {
	for wait := timing.ResignLimit; sleep.For(p.Context(), wait); wait = timing.StepEvery {
		_, standbys := s.client.survey(p.Context(), s.store)
		i := slices.IndexFunc(standbys, func(r *peerReport) bool { return r.Name == to })
		if i >= 0 && !slices.ContainsFunc(standbys, func(r *peerReport) bool { return r.Position > standbys[i].Position }) {
			s.agent.resign()
			return
		}
	}
}
