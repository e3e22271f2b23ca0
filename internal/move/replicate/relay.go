package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

const (
	// The shortest time from one batch's start to that of one which nobody waits for. Most of a small batch's cost is fixed, and a
	// flip's last drain, which follows a timed one, should not find another under way.
	batchEvery = 150 * time.Millisecond
	trimEvery  = 500 * time.Millisecond
)

var errSourceRewound = errors.New("the source has lost transactions that the target has applied; abort the move and start it again")

func (s *session) relayLoop() {
	retry := pauses(10*time.Millisecond, time.Second)
	var trimmed time.Time
	for s.ctx.Err() == nil {
		pause := batchEvery
		err := s.inTurn(func() error {
			if s.throttle.isPaused() && s.verifications.Load() == 0 { // whose outbox must not be dropped as unread
				return nil
			}
			if pause = batchEvery - time.Since(s.batched); pause > 0 && !s.outdated && (!s.replaying() || s.replayBudget() == 0) {
				return nil
			}
			pause = 0
			err := s.relay(nil)
			if !errors.Is(err, errBacklog) {
				s.meter.noteStep(ofRelay, "the relay's batch", time.Since(s.batched), err)
			}
			return err
		})
		if err != nil || time.Since(trimmed) > trimEvery {
			trimmed, err = time.Now(), cmp.Or(err, s.inTurn(s.trim))
		}
		if err = cmp.Or(err, s.awaitRoomToPark()); err == nil {
			retry.Reset()
		} else if s.ctx.Err() == nil {
			s.report(err)
			pause = retry.NextBackOff()
		}
		sleep.For(s.ctx, pause)
	}
}

// drain runs a batch, unless its caller has given up by its turn. Such batches would pile up behind a backlog, and keep
// out the trimming that makes batches quick again.
func (s *session) drain(caller context.Context) error {
	outcome := make(chan error, 2)
	go func() {
		outcome <- s.inTurn(func() error {
			if caller.Err() != nil {
				return errAbandoned
			}
			return s.relay(func(b *batch) error {
				outcome <- s.requireCopied(b) // a flip need not wait until the snapshot is given up
				return nil
			})
		})
	}()
	return <-outcome
}

// trim drops the outbox entries that the target has. It is also how an idle or failing relay learns that its term is over.
func (s *session) trim() error {
	stamp, err := s.targetStamp()
	if err != nil {
		return err
	}
	if known := s.schema.Load(); known != nil && known.targetStamp != stamp { // a migration may have emptied a table
		s.outdated = true
	}
	return exec(s.ctx, s.from.lead, fmt.Sprintf(`SET LOCAL synchronous_commit = off; SELECT cleave.trim_outbox(%d, '%s', %d)`,
		s.group, s.applied, s.options.rotateBytes))
}

// relay runs one batch, in the caller's turn. If there is a then, the batch's snapshot is made durable even if it shows
// nothing new, and then is called before it is given up.
func (s *session) relay(then func(*batch) error) (err error) {
	began := s.meter.beginBatch()
	s.batched = began
	defer func() {
		s.rollback(s.from.lead, s.to.lead)
		if err != nil && !errors.Is(err, ErrCopying) && !errors.Is(err, errBacklog) {
			s.outdated, s.loads = true, nil
		}
	}()
	b, changes, err := s.beginBatch(then != nil)
	if err != nil {
		return err
	}
	if b.width = s.options.Workers; then == nil && (!s.replaying() || s.replayWidth() <= smallWorkers) {
		b.width = min(b.width, max(int(max(b.entries, int64(s.weight))/workerKeys), smallWorkers))
	}
	s.weight, b.awaited = 0, then != nil
	if work := changes || s.replaying(); work || then != nil {
		// A failover could otherwise drop commits that the snapshot shows, and give their ids to others. The outbox is
		// read meanwhile.
		var syncing errgroup.Group
		syncing.Go(func() error { return store.Sync(s.ctx, s.from.pool) })
		if b.durable = syncing.Wait; work {
			b.parksAll = b.entries > s.options.mostEntries || s.setbacks.lost > s.options.mayLose && b.entries >= smallBatch
			err = s.check(b.apply())
			if !errors.Is(err, errBacklog) {
				s.setbacks.note(time.Since(began), err)
			}
		}
		if err := cmp.Or(s.check(b.durable()), err); err != nil {
			return err
		}
		if work {
			s.applied = b.snapshot
		}
	}
	if err := s.readLoads(); err != nil {
		return err
	}
	if len(s.loads) == 0 {
		s.lenient.Store(false)
		s.replayed = replayed{}
	}
	s.meter.endBatch(began, b.keys, len(s.loads) == s.backlogs(), s.backlogs() > 0)
	if then != nil {
		return then(b)
	}
	return nil
}

// beginBatch takes a snapshot of the source, and says whether it shows any change. It locks the outbox first, since no snapshot shows
// the entries that are dropped after it.
func (s *session) beginBatch(checkTarget bool) (b *batch, changes bool, err error) {
	var checking errgroup.Group
	var targetStamp string
	if checkTarget {
		checking.Go(func() (err error) { targetStamp, err = s.targetStamp(); return err })
	}
	row, err := lastRow(s.ctx, s.from.lead, fmt.Sprintf(`BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL enable_seqscan = off;
		LOCK cleave.outbox_%d IN ACCESS SHARE MODE;
		SELECT pg_current_snapshot(), pg_export_snapshot(), %s, entries, reloads FROM (%s) outbox`,
		s.group, stampSQL(s.group), summarySQL(s.group, s.applied)))
	if err := cmp.Or(s.check(checking.Wait()), err); err != nil {
		return nil, false, err
	}
	b = &batch{session: s, snapshot: snapshot(row[0]), exported: row[1]}
	if b.entries, err = strconv.ParseInt(row[3], 10, 64); err != nil {
		return nil, false, err
	}
	if b.reloads, err = parseNumbers(row[4]); err != nil {
		return nil, false, err
	}
	if b.snapshot.precedes(s.applied) {
		return nil, false, errSourceRewound
	}
	if known := s.schema.Load(); s.outdated || row[2] != known.sourceStamp || checkTarget && targetStamp != known.targetStamp {
		tables, err := s.readSchema()
		if err != nil {
			return nil, false, err
		}
		s.schema.Store(tables)
		s.outdated, s.loads = false, nil
	}
	b.tables = s.schema.Load()
	return b, b.entries > 0, s.readLoads()
}

// targetStamp reads the version of the target's tables, provided that the term still runs.
func (s *session) targetStamp() (string, error) {
	row, err := lastRow(s.ctx, s.to.lead, fmt.Sprintf(`SET LOCAL synchronous_commit = off; SELECT %s, cleave.require_term(%d, %d)`,
		stampSQL(s.group), s.group, s.term))
	if err != nil {
		return "", err
	}
	return row[0], nil
}

// requireCopied fails unless the target equals the batch's snapshot, and that can still be imported.
func (s *session) requireCopied(b *batch) error {
	if len(s.loads) > s.backlogs() {
		return ErrCopying
	} else if len(s.loads) > 0 || b.parksAll {
		return errBacklog
	}
	return nil
}

// readLoads refreshes the list of unfinished tables, if it is out of date.
func (s *session) readLoads() error {
	if s.loads != nil {
		return nil
	}
	loads, err := s.queryLoads(s.to.lead)
	if err != nil {
		return err
	}
	s.loads = map[uint32]*load{}
	for _, l := range loads {
		s.loads[l.Relation] = l
	}
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return nil
}

// queryLoads reads those of the given tables, or else all.
func (s *session) queryLoads(db querier, only ...uint32) ([]*load, error) {
	rows, _ := db.Query(s.ctx, `SELECT relation, generation, phase, filenode, chunk_pages, chunks, coalesce(cleave.is_rewritten(l), false)
		FROM cleave.loads l WHERE group_id = $1 AND coalesce(relation = ANY ($2), true)`, s.group, only)
	return pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[load])
}

// parking says that a table cannot take changes yet.
func (s *session) parking(t *table) bool {
	l := s.loads[t.target.OID]
	return l != nil && l.Phase != phaseReplay
}

func (s *session) replaying() bool {
	for _, l := range s.loads {
		if l.Phase == phaseReplay {
			return true
		}
	}
	return false
}
