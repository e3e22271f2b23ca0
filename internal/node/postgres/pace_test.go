package postgres

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"cleave/internal/base/timing"
	"cleave/internal/node/wal"
)

func TestALameStandbyIsSlowUntilAFlushIsQuick(t *testing.T) {
	s, at := State{Standby: true, paced: time.Now().Add(time.Hour)}, time.Now().Add(-time.Minute)
	for flushed := range wal.LSN(3) {
		for range 4 {
			at = at.Add(timing.ReadEvery)
			s.lameness.observe(true, flushed, at)
		}
	}
	s.lameness.observe(false, 3, at.Add(timing.ReadEvery))
	assert.True(t, s.Slow(), "it has had nothing to flush since")
	s.lameness.observe(false, 4, time.Now())
	assert.False(t, s.Slow())
}
