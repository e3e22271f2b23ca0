package postgres

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/node/wal"
)

// A log that stands still is the primary's fault only if no machine is starved. A quick answer does not prove that: the kernel
// favours a process that sleeps, and not one that it has interrupted with a lock in its hand. So while the log stands still,
// each supervisor times some work of the kind that a commit needs.

const (
	probeAfter = 2 * timing.Heartbeat
	probeWork  = 5 * time.Millisecond // longer than the kernel's time slice
	slowTurn   = timing.ReadEvery + 150*time.Millisecond

	// slowCommit is well short of what leaves routers with no lease, which two renewals in a row must fit in.
	slowCommit = timing.Lease / 3

	lately = 3 * time.Second // for what an operator is told
)

// flush times the log's flushes, by the readings that find the same one under way. PostgreSQL's own are what count: its log can
// have a disk to itself.
type flush struct {
	from       wal.LSN
	since      time.Time // zero if the last reading found none
	long, slow time.Time // when one was last seen to span two readings, and three
}

func (f *flush) observe(underWay bool, flushed wal.LSN, now time.Time) {
	switch {
	case !underWay:
		f.since = time.Time{}
	case f.since.IsZero() || f.from != flushed:
		f.from, f.since = flushed, now
	case now.Sub(f.since) > timing.ReadEvery*3/2:
		f.long, f.slow = now, now
	case now.Sub(f.since) > timing.ReadEvery/2:
		f.long = now
	}
}

// lameness counts the flushes in a row that three readings have each found asleep on the disk. A disk that stalls once has only one,
// and a machine that is short of CPU none.
type lameness struct {
	flush
	flushed wal.LSN
	counted bool // the flush from there
	inARow  int
}

func (l *lameness) observe(asleep bool, flushed wal.LSN, now time.Time) {
	if flushed != l.flushed && !l.counted {
		l.inARow = 0
	}
	l.counted = l.counted && flushed == l.flushed
	l.flushed = flushed
	if l.flush.observe(asleep, flushed, now); l.slow.Equal(now) && !l.counted {
		l.counted = true
		l.inARow++
	}
}

// spell is a run of readings that have all found the same.
type spell struct{ first, last time.Time }

func (s *spell) observe(found bool) {
	if s.last = time.Now(); !found || s.first.IsZero() {
		s.first = s.last
	}
}

// wantsCPU says whether a process runs, or waits to. So it does if that cannot be told.
func wantsCPU(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err != nil || bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" R"))
}

// drags says whether a primary's heartbeats are slow.
func (s State) drags() bool { return s.Committed && time.Since(s.brisk) > probeAfter }

// Slow says whether the machine has lately been short of CPU, paused or, for a standby, slow to flush. A lame standby gets no chance to
// flush while its primary makes a segment, which takes several flushes, so it counts as slow until it has shown otherwise.
func (s State) Slow() bool {
	return time.Since(s.paced) > slowTurn || time.Since(s.slowed) < timing.StuckLimit ||
		s.Standby && (time.Since(s.flush.long) < 2*timing.StuckLimit || s.lameness.inARow > 1)
}

// SlowDisk says whether a flush has lately spanned two readings.
func (s State) SlowDisk() bool { return time.Since(s.flush.long) < lately }

// LameDisk says whether the disk is slow with one flush after another.
func (s State) LameDisk() bool {
	return s.lameness.inARow > 1 && time.Since(s.lameness.slow) < 2*timing.StuckLimit
}

// SlowCommit is what a primary's last heartbeat took, if none has lately been brisk.
func (s State) SlowCommit() time.Duration {
	if !s.Committed || time.Since(s.brisk) < lately || s.commit < slowCommit {
		return 0
	}
	return s.commit
}

// Stuck says whether a primary's log has stopped reaching the standbys' disks, or its own disk makes every commit slow,
// although its machine is not. Log that is flushed needs only the senders, so a shortage of CPU is no excuse while those want none.
func (s State) Stuck() bool {
	lame := time.Since(s.brisk) >= timing.StuckLimit && time.Since(s.flush.slow) < timing.StuckLimit
	unsent := s.unsent.last.Sub(s.unsent.first) >= timing.StuckLimit
	return s.Committed && s.Quiet() < stallLimit && (unsent || (lame || s.Quiet() >= timing.StuckLimit) && !s.Slow())
}

func (p *Process) watchPace() {
	for sleep.ToBeat(p.exited, timing.ReadEvery) {
		var err error
		if s := p.State(); (s.Quiet() > probeAfter || s.drags()) && s.Quiet() < stallLimit && s.Position.Timeline != 0 {
			if spin(probeWork); s.Standby {
				err = p.server.probeDisk()
			}
		}
		p.update(func(s *State) {
			if err != nil || time.Since(s.paced) > slowTurn {
				s.slowed = time.Now()
			}
			s.paced = time.Now()
		})
	}
}

// spin uses a CPU for a time.
func spin(work time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var from, now unix.Timespec
	for err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &from); err == nil && now.Nano()-from.Nano() < int64(work); {
		err = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	}
}

// probeDisk flushes a new file, as the log does for each segment.
func (s *Server) probeDisk() error {
	path := s.path("probe")
	defer os.Remove(path)
	if err := os.WriteFile(path, []byte{0}, 0o600); err != nil {
		return err
	}
	return syncPath(path)
}
