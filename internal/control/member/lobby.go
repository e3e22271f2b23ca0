package member

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log"
	"log/slog"
	"net/http"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
)

// lobbyPath is served on the peer address, where a running etcd answers "not found".
const lobbyPath = "/cleave/v1/lobby"

// waitInLobby returns a client of a working cluster, or nil if this member is to found one.
func (m *Member) waitInLobby(ctx context.Context) (*clientv3.Client, error) {
	self := sighting{name: m.self.Name, where: inLobby}
	var err error
	if self.log, err = m.disk.position(); err != nil {
		if len(m.others) == 0 {
			return nil, err
		}
		slog.Warn("this member's log is unreadable, and counts as lost", "error", err)
	}
	listener, err := tls.Listen("tcp", config.Listen(config.Bound(m.self.Peer)), m.cluster.TLS())
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	mux := http.NewServeMux()
	mux.HandleFunc(lobbyPath, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(self.log) })
	server := &http.Server{Handler: mux, ReadHeaderTimeout: probeTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	defer server.Close()
	go server.Serve(listener) //nolint:errcheck // it ends with Close

	for logged := time.Now(); ; {
		if live := m.findLive(ctx); live != nil {
			return live, nil
		}
		others := m.survey(ctx)
		if founds(self, others) {
			return nil, nil
		}
		if time.Since(logged) > 5*patience {
			logged = time.Now()
			slog.Warn("waiting for a majority of the other control members to work, or for all of them to start", "silent", namesOfSilent(others))
		}
		if !sleep.For(ctx, pollEvery) {
			return nil, ctx.Err()
		}
	}
}

func namesOfSilent(others []sighting) (names []string) {
	for _, o := range others {
		if o.where == silent {
			names = append(names, o.name)
		}
	}
	return names
}

// findLive returns a client of another member that has a majority behind it, or nil.
func (m *Member) findLive(ctx context.Context) *clientv3.Client {
	ctx, cancel := context.WithTimeout(ctx, m.allowing(probeTimeout))
	defer cancel()
	answers := make(chan *clientv3.Client, len(m.clients))
	for _, client := range m.clients {
		go func() {
			if _, err := client.MemberList(clientv3.WithRequireLeader(ctx)); err != nil {
				client = nil
			}
			answers <- client
		}()
	}
	late := 0
	for range m.clients {
		if client := <-answers; client != nil {
			return client
		} else if ctx.Err() != nil {
			late++
		}
	}
	if late > len(m.clients)/2 { // they may be a majority that is only slow
		m.setbacks++
	}
	return nil
}

func (m *Member) survey(ctx context.Context) []sighting {
	ctx, cancel := context.WithTimeout(ctx, m.allowing(probeTimeout))
	defer cancel()
	sightings := make([]sighting, len(m.others))
	var looks sync.WaitGroup
	for i, other := range m.others {
		looks.Go(func() { sightings[i] = m.look(ctx, other) })
	}
	looks.Wait()
	return sightings
}

func (m *Member) look(ctx context.Context, other config.Control) sighting {
	s := sighting{name: other.Name}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL(other)+lobbyPath, nil)
	if err != nil {
		return s
	}
	resp, err := (&http.Transport{TLSClientConfig: m.cluster.TLS(), DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return s
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNotFound {
		s.where = running
	} else if json.NewDecoder(resp.Body).Decode(&s.log) == nil {
		s.where = inLobby
	}
	return s
}
