package dev_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/ops/dev"
)

func spreadOver(t *testing.T, count int) map[string]string {
	t.Helper()
	var hosts []string
	for i := range count {
		hosts = append(hosts, fmt.Sprint("h", i))
	}
	c, err := dev.Spread(dev.Shape{Routers: 3}, hosts)
	require.NoError(t, err)
	return dev.Hosts(c)
}

func TestSpreadGivesTheFirstHostsTheBusiestProcesses(t *testing.T) {
	t.Parallel()
	hosts := spreadOver(t, 17)
	for i, name := range []string{"shared-1", "orders-1", "inventory-1", "billing-1", "router-1", "router-2", "router-3", "coordinator-1", "shared-2"} {
		assert.Equal(t, fmt.Sprint("h", i), hosts[name], name)
	}
	assert.Equal(t, "h16", hosts["coordinator-2"])
	_, err := dev.Spread(dev.Shape{}, []string{"a", "b", "a"})
	require.ErrorContains(t, err, "none twice")
}

func TestSpreadKeepsPeersApart(t *testing.T) {
	t.Parallel()
	require.NotEmpty(t, spreadOver(t, 1))
	require.NotEmpty(t, spreadOver(t, 2))
	for count := 3; count < 20; count++ {
		hosts := spreadOver(t, count)
		for _, peers := range append([]string{"control", "coordinator", "mover"}, dev.Defaults.Stores...) {
			one, two, three := hosts[peers+"-1"], hosts[peers+"-2"], hosts[peers+"-3"]
			assert.True(t, one != two && two != three && one != three, "%s on %d hosts", peers, count)
		}
	}
}
