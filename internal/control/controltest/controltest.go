// Package controltest runs a real control member inside a test's process.
package controltest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/control"
	"cleave/internal/control/member"
	"cleave/internal/testkit/pgtest"
)

// Start adds one control member to c, runs it until the test ends, and returns a client of it.
func Start(t testing.TB, c *config.Cluster) *control.Client {
	t.Helper()
	c.Control = []config.Control{{Name: "control-1", Addr: pgtest.FreeAddr(t), Peer: pgtest.FreeAddr(t), Dir: t.TempDir()}}
	own := *c // the test may go on changing c
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- new(member.Member).Run(ctx, &own, "control-1") }()
	t.Cleanup(func() {
		stop()
		require.NoError(t, <-done)
	})
	client, err := control.Open(c)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	require.NoError(t, client.Ping(t.Context()))
	return client
}
