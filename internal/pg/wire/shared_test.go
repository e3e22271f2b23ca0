package wire

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWhenALaneSendsItsPipelines(t *testing.T) {
	const ms = time.Millisecond
	limits := Limits{Width: 1, Gap: 2 * ms, MaxSize: 3, MaxWait: 5 * ms, MaxHold: 25 * ms}
	for name, c := range map[string]struct {
		busyFor, comesAfter time.Duration // of an earlier pipeline, and from its start
		patient             bool
		joiners             []bool // whether each is patient; they come a millisecond after the leader
		waits               time.Duration
		hasPlace            bool
	}{
		"at once if there is room":            {hasPlace: true},
		"when a place comes free":             {busyFor: 3 * ms, joiners: []bool{false}, waits: 3 * ms, hasPlace: true},
		"after the gap if all are patient":    {patient: true, joiners: []bool{true}, waits: 2 * ms, hasPlace: true},
		"once one is not patient":             {patient: true, joiners: []bool{false}, waits: ms, hasPlace: true},
		"after the gap and with a place":      {busyFor: 4 * ms, patient: true, waits: 4 * ms, hasPlace: true},
		"when full":                           {busyFor: time.Second, joiners: []bool{true, true}, waits: ms},
		"after the longest wait":              {busyFor: time.Second, joiners: []bool{false}, waits: 5 * ms},
		"at once beside one that is too slow": {busyFor: time.Second, comesAfter: 26 * ms, hasPlace: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lane := &Lane[string, int]{Limits: limits}
				earlier, _ := lane.Lead("", 0, false)
				if c.busyFor == 0 {
					lane.Leave(earlier)
				} else {
					defer time.AfterFunc(c.busyFor, func() { lane.Leave(earlier) }).Stop()
				}
				time.Sleep(c.comesAfter)
				defer time.AfterFunc(ms, func() {
					for i, patient := range c.joiners {
						index, joined := lane.Join(lane.Open(), i+1, patient)
						assert.True(t, joined)
						assert.Equal(t, i+1, index)
					}
				}).Stop()
				began := time.Now()
				place, shared := lane.Lead("key", 0, c.patient)
				require.Equal(t, c.waits, time.Since(began))
				require.Equal(t, c.hasPlace, place != Place{})
				require.Nil(t, lane.Open())
				if c.joiners == nil {
					require.Nil(t, shared)
					return
				}
				require.Len(t, shared.Members, 1+len(c.joiners))
				_, joined := lane.Join(shared, 9, false)
				require.False(t, joined, "it may have been sent")
			})
		})
	}
}

func TestEachRequestIsSentOnceAndAfterItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type request struct {
			came  time.Time
			sends int
		}
		lane := &Lane[struct{}, *request]{Limits: Limits{Width: 2, Gap: 2 * time.Millisecond}}
		underWay, pipelines := make(chan struct{}, lane.Width), make(chan struct{}, 500)
		var all sync.WaitGroup
		for i := range cap(pipelines) {
			all.Go(func() {
				time.Sleep(time.Duration(i*i%997) * 50 * time.Microsecond)
				me := &request{came: time.Now()}
				lane.Do(me, i%3 > 0, func(members []*request) {
					began := time.Now()
					select {
					case underWay <- struct{}{}:
					default:
						t.Error("too many pipelines are under way")
					}
					time.Sleep(3 * time.Millisecond)
					for _, r := range members {
						r.sends++
						assert.False(t, began.Before(r.came))
					}
					pipelines <- <-underWay
				})
				assert.Equal(t, 1, me.sends)
			})
		}
		all.Wait()
		require.Empty(t, lane.places)
		require.Less(t, len(pipelines), 50)
	})
}

func TestMembersDoNotOutwaitASlowLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewShared("", 0)
		member := shared.Add(1)
		shared.GiveUpAfter(time.Second)
		require.Nil(t, shared.Await(member))
		shared.Finish([]Answer{{Tag: "SELECT 1"}, {Tag: "SELECT 1"}})
		require.Nil(t, shared.Await(0), "the late answers count for nobody")
	})
}

func TestARequestThatFindsRoomAllocatesNothing(t *testing.T) {
	lane := &Lane[string, Read]{Limits: Limits{Width: 4}}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		place, _ := lane.Lead("key", Read{}, false)
		lane.Leave(place)
	}))
}
