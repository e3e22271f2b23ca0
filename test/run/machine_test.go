package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallMachineIsToldWhatItLacks(t *testing.T) {
	require.ErrorContains(t, requireMachine(2, t.TempDir()), "need 8 cores")
	require.ErrorContains(t, requireMachine(8, "/proc"), "need 4 GB free in /proc")
}
