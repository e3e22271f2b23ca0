package pool

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func anyConn(*Conn) int { return perfect }

func TestWaiterTakesAConnectionThatComesFreeBeforeItsOwnOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := supply{maxDials: 8}
		freed, opened := &Conn{}, &Conn{}
		time.AfterFunc(time.Millisecond, func() { s.put(freed) })
		got, err := s.get(t.Context(), false, anyConn, func() (*Conn, error) {
			time.Sleep(time.Second)
			return opened, nil
		})
		require.NoError(t, err)
		require.Same(t, freed, got)
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.Same(t, opened, s.pop(anyConn))
	})
}

func TestRushOpensFewAtATimeAndEveryWaiterGetsAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := supply{maxDials: 8}
		var opening, dials atomic.Int32
		var clients sync.WaitGroup
		var held sync.Map
		for range 100 {
			clients.Go(func() {
				c, err := s.get(t.Context(), false, anyConn, func() (*Conn, error) {
					assert.LessOrEqual(t, opening.Add(1), int32(s.maxDials))
					defer opening.Add(-1)
					if time.Sleep(50 * time.Millisecond); dials.Add(1)%5 == 0 {
						return nil, errors.New("refused")
					}
					return &Conn{}, nil
				})
				if err == nil {
					_, twice := held.LoadOrStore(c, true)
					assert.False(t, twice)
				}
			})
		}
		clients.Wait()
		time.Sleep(time.Second)
		synctest.Wait()
		require.Empty(t, s.waiting)
	})
}

func TestEveryWaiterHearsThatTheStoreRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := supply{maxDials: 8}
		var clients sync.WaitGroup
		refused := errors.New("refused")
		for range 30 {
			clients.Go(func() {
				_, err := s.get(t.Context(), false, anyConn, func() (*Conn, error) {
					time.Sleep(time.Millisecond)
					return nil, refused
				})
				assert.ErrorIs(t, err, refused)
			})
		}
		clients.Wait()
		time.Sleep(time.Second)
		require.Zero(t, s.dials)
	})
}

func TestOneOfManyRoutersLogsInSeldomToASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 8
		opened := func(routers int, urgent bool, keep time.Duration) int32 {
			s := supply{maxDials: 2, users: func() int { return clients }}
			s.pace.Routers = routers
			var dials atomic.Int32
			var crowd sync.WaitGroup
			for range clients {
				crowd.Go(func() {
					c, _ := s.get(t.Context(), urgent, anyConn, func() (*Conn, error) {
						dials.Add(1)
						time.Sleep(100 * time.Millisecond)
						return &Conn{}, nil
					})
					time.Sleep(keep)
					s.takeBack(c)
				})
			}
			time.Sleep(time.Second)
			defer crowd.Wait()
			return dials.Load()
		}
		assert.Greater(t, opened(2, false, 120*time.Millisecond), int32(2))
		assert.EqualValues(t, 1, opened(100, false, 120*time.Millisecond))
		assert.EqualValues(t, clients, opened(100, true, time.Hour), "those who may be waiting for each other must all have one soon")
	})
}

func TestPoolGrowsSlowlyWhileConnectionsComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := func(keep time.Duration) int32 {
			s := supply{maxDials: 8}
			s.put(&Conn{})
			var dials atomic.Int32
			var crowd sync.WaitGroup
			for range 100 {
				crowd.Go(func() {
					c, _ := s.get(t.Context(), false, anyConn, func() (*Conn, error) {
						dials.Add(1)
						time.Sleep(10 * time.Millisecond)
						return &Conn{}, nil
					})
					time.Sleep(keep)
					s.takeBack(c)
				})
			}
			time.Sleep(time.Second / 2)
			defer crowd.Wait()
			return dials.Load()
		}
		assert.LessOrEqual(t, opened(time.Millisecond), int32(2))
		assert.EqualValues(t, 99, opened(time.Minute), "those who keep theirs must all have one soon")
	})
}
