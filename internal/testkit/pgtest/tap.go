package pgtest

import (
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// Tap stands in front of a server, and records the statements that one user's connections send it.
type Tap struct {
	DSN string // the server's, through the tap

	user      string
	mu        sync.Mutex
	pipelines [][]string
}

// Tap returns one that ends with the test.
func (s *Server) Tap(t testing.TB, user string) *Tap {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	tap := &Tap{DSN: strings.Replace(s.DSN, s.Addr, listener.Addr().String(), 1), user: user}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go tap.serve(client, s.Addr)
		}
	}()
	return tap
}

// Take returns the pipelines that have been sent since the last call. Each is one round trip.
func (tap *Tap) Take() [][]string {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	taken := tap.pipelines
	tap.pipelines = nil
	return taken
}

func (tap *Tap) serve(client net.Conn, addr string) {
	defer client.Close()
	server, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		_, _ = io.Copy(client, server)
		_ = client.Close()
	}()
	sent := io.TeeReader(client, server)
	messages := pgproto3.NewBackend(sent, io.Discard)
	first, _ := messages.ReceiveStartupMessage()
	if startup, ok := first.(*pgproto3.StartupMessage); ok && startup.Parameters["user"] == tap.user {
		tap.record(messages)
	}
	_, _ = io.Copy(io.Discard, sent)
}

func (tap *Tap) record(messages *pgproto3.Backend) {
	_ = messages.SetAuthType(pgproto3.AuthTypeSASLContinue) // whose messages have no form to check
	statements, portals := map[string]string{}, map[string]string{}
	var pipeline []string
	for {
		message, err := messages.Receive()
		if err != nil {
			return
		}
		switch m := message.(type) {
		case *pgproto3.Parse:
			statements[m.Name] = m.Query
		case *pgproto3.Bind:
			portals[m.DestinationPortal] = statements[m.PreparedStatement]
		case *pgproto3.Describe:
			if m.ObjectType == 'S' {
				pipeline = append(pipeline, "describe "+statements[m.Name])
			}
		case *pgproto3.Execute:
			pipeline = append(pipeline, portals[m.Portal])
		case *pgproto3.Query:
			pipeline = tap.add(append(pipeline, m.String))
		case *pgproto3.Sync:
			pipeline = tap.add(pipeline)
		}
	}
}

// add returns the next pipeline, which is empty.
func (tap *Tap) add(pipeline []string) []string {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	tap.pipelines = append(tap.pipelines, pipeline)
	return nil
}
