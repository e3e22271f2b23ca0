package store

import (
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
)

func TestOneCallWaitsAtASlowServer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	node, err := pgxpool.ParseConfig("postgres://" + listener.Addr().String())
	require.NoError(t, err)
	s := server{&Store{calls: calls{byNode: map[*pgxpool.Config]*call{}}}, node}

	var first *call
	require.Eventually(t, func() bool {
		earlier := first
		first = s.call()
		return first == earlier
	}, time.Minute, 50*time.Millisecond)
	require.Error(t, first.accepted.Err())
	require.NoError(t, first.answered.Err())

	s.grant.Store(&Grant{})
	require.NotSame(t, first, s.call(), "the store has been heard from since, so the network may have lost that call")
}
