package node

import (
	"fmt"
	"log/slog"
	"time"

	"cleave/internal/node/postgres"
	"cleave/internal/node/wal"
)

// A seal ends at the first bad record. If that is in the middle of the log, the node must not vote for less than it has acknowledged.
// Nor may it follow from there, since its tables may be ahead. So such a disk counts as empty.

// memory is what the supervisor has seen of the present data's log.
type memory struct {
	reached wal.LSN // the end of a record that was on disk
	gapless bool    // the node has worked since its power or a rewind can have left a gap
}

// judge returns wal.ErrDamaged if a sealed log is less than that.
func (m memory) judge(has postgres.Contents) error {
	switch {
	case has.End.Timeline == 0:
	case has.End.LSN < m.reached:
		return fmt.Errorf("%w: it ends at %v, and had reached %v", wal.ErrDamaged, has.End, m.reached)
	case has.Gap && m.gapless:
		return fmt.Errorf("%w: it breaks off at %v, and resumes later", wal.ErrDamaged, has.End)
	}
	return nil
}

// disown takes the data for lost. It is kept until a clone replaces it.
func (a *agent) disown(damage error) {
	a.loseVote()
	a.has = postgres.Contents{System: a.has.System}
	slog.Warn("the data must be cloned again", "error", damage)
}

// A standby asks for a bad record again and again, which mends its own copy but not the primary's.
const (
	gapEvery = 2 * time.Second
	gapLooks = 4
)

// gapWatch finds a standby that cannot get past a gap.
type gapWatch struct {
	end    wal.Position
	looked time.Time
	found  int // times in a row, at that end
}

func (w *gapWatch) isStuck(p *postgres.Process) bool {
	if time.Since(w.looked) < gapEvery {
		return false
	}
	end, gap, err := p.ReceivedGap(w.end.LSN)
	if w.looked, w.found = time.Now(), w.found+1; err != nil || !gap || end != w.end {
		w.found = 0
	}
	if err == nil {
		w.end = end
	}
	return w.found >= gapLooks
}
