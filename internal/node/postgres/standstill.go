package postgres

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A machine that keeps being paused, and wakes for a moment each time, looks to its peers like one that is overloaded. Another primary
// helps only with the first. The kernel can tell them apart: a thread of an overloaded machine is late because it has waited for a CPU.

const (
	watchEvery  = 25 * time.Millisecond
	standstill  = 75 * time.Millisecond // of lateness, beyond any wait for a CPU
	recoveredBy = 2 * watchEvery
)

// standstills are what one thread sees of its own sleep.
type standstills struct{ turned, ended atomic.Pointer[time.Time] }

// watch does nothing if the kernel keeps no count of waits.
func (s *standstills) watch(ctx context.Context) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer s.turned.Store(nil)
	stats, err := os.Open("/proc/thread-self/schedstat")
	if err != nil {
		return
	}
	defer stats.Close()
	var before time.Duration
	for text, last := make([]byte, 64), time.Now(); ctx.Err() == nil; {
		nap := unix.NsecToTimespec(int64(watchEvery))
		_ = unix.Nanosleep(&nap, nil) // a signal only brings the turn forward
		now := time.Now()
		n, _ := stats.ReadAt(text, 0)
		var ran, waited time.Duration
		var slices int64
		if _, err := fmt.Sscan(string(text[:n]), &ran, &waited, &slices); err != nil || slices == 0 {
			return
		}
		if late, queued := now.Sub(last)-watchEvery, waited-before; late-queued >= standstill && queued < late/4 {
			s.ended.Store(&now)
		}
		last, before = time.Now(), waited
		s.turned.Store(new(last))
	}
}

// JustWoke says whether a primary's machine has stood still, and has hardly run since.
func (p *Process) JustWoke() bool {
	s := &p.standstills
	overdue := func() bool { at := s.turned.Load(); return at != nil && time.Since(*at) > watchEvery+standstill }
	for tries := 0; tries < 10 && overdue(); tries++ { // it has woken at the same moment as the caller
		time.Sleep(100 * time.Microsecond)
	}
	ended := s.ended.Load()
	return ended != nil && time.Since(*ended) < recoveredBy
}
