package postgres

/*
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static long long queued_so_far(int stats) {
	char text[64] = {0};
	long long queued, slices;
	return pread(stats, text, sizeof text - 1, 0) > 0 && sscanf(text, "%*s %lld %lld", &queued, &slices) == 2 && slices > 0 ? queued : -1;
}

// nap returns how late it has woken. Queued is negative if the kernel keeps no count.
static long long nap(int stats, long ns, long long *queued) {
	struct timespec from, to, length = {0, ns};
	long long before = queued_so_far(stats);
	clock_gettime(CLOCK_MONOTONIC, &from);
	nanosleep(&length, NULL);
	clock_gettime(CLOCK_MONOTONIC, &to);
	*queued = before < 0 ? -1 : queued_so_far(stats) - before;
	return (to.tv_sec - from.tv_sec) * 1000000000LL + to.tv_nsec - from.tv_nsec - ns;
}
*/
import "C"

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// A machine that keeps being paused, and wakes for a moment each time, looks to its peers like one that is overloaded. Another primary
// helps only with the first. The kernel can tell them apart: a thread of an overloaded machine is late because it has waited for a CPU.
// The sleep is timed in C, since a goroutine also waits for Go's scheduler, which the kernel does not count.

const (
	watchEvery  = 25 * time.Millisecond
	standstill  = 75 * time.Millisecond // of lateness, beyond any wait for a CPU
	recoveredBy = 2 * watchEvery
	calm        = time.Second // of running, after which a standstill is a first one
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
	for ran := calm; ctx.Err() == nil; {
		var counted C.longlong
		late := time.Duration(C.nap(C.int(stats.Fd()), C.long(watchEvery), &counted))
		queued, now := time.Duration(counted), time.Now()
		if queued < 0 {
			return
		}
		if late-queued < standstill || queued >= late/4 {
			ran += watchEvery
		} else {
			if ran >= calm || ran < late/4 { // one that gets a fair part of the time between its pauses still serves
				s.ended.Store(&now)
			}
			ran = 0
		}
		s.turned.Store(&now)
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
