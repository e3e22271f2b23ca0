package join

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
)

// The results of a store's second pass. One follows for each fetch of the plan, with its versions if it is that store's.
const (
	snapshotColumn = iota
	listingColumn  // of cleave.list_prepared
	enoughColumn
	versionsColumn
)

// secondPass is one try at proving that some fetches would still find the same versions.
type secondPass struct {
	*runner
	plan         *plan
	pinned, open []int
	stores       []int
	lists        bool // the stores list their prepared participants, in place of a barrier

	mu     sync.Mutex
	result outcome
}

func (r *runner) newSecondPass(p *plan, pinned, open []int) *secondPass {
	s := &secondPass{runner: r, plan: p, pinned: pinned, open: open, result: held}
	for _, scan := range slices.Concat(pinned, open) {
		s.stores = append(s.stores, p.fetches[scan].store)
	}
	if p.enough != nil {
		s.stores = append(s.stores, p.home)
	}
	slices.Sort(s.stores)
	s.stores = slices.Compact(s.stores)
	return s
}

// unsettled returns the fetches whose rows need not show a prepared participant that changes them.
func (s *secondPass) unsettled() []int {
	quiet := func(scan int) bool { return s.fetched[scan].says(s.plan.fetches[scan], quietResult) }
	return append(slices.DeleteFunc(slices.Clone(s.pinned), quiet), s.open...)
}

func (s *secondPass) run(ctx context.Context) error { return s.send(ctx, s.pipelines()) }

// split returns the home's share of run as a probe, and the rest.
func (s *secondPass) split(ctx context.Context) (ahead *Probe, beside func() error) {
	pipelines := s.pipelines()
	if f := pipelines[s.plan.home]; f != nil {
		delete(pipelines, s.plan.home)
		ahead = &Probe{f.Queries[0], func(result wire.Result) bool { return f.Finish([]wire.Result{result}, nil) == nil }}
	}
	return ahead, func() error { return s.send(ctx, pipelines) }
}

func (s *secondPass) pipelines() map[int]*wire.Batch {
	pipelines := map[int]*wire.Batch{}
	for _, store := range s.stores {
		var tables []string // that no participant may have written
		for _, scan := range s.unsettled() {
			if f := s.plan.fetches[scan]; s.lists && f.store == store {
				tables = append(tables, f.optimistic.table.Qualified)
			}
		}
		pipelineTo(pipelines, store).Queue(s.bind(s.plan.seconds[store], &fetching{lists: tables != nil}), func(result wire.Result) error {
			s.note(s.judge(store, tables, result.Rows[0]))
			return nil
		})
	}
	return pipelines
}

func (s *secondPass) judge(store int, tables []string, row [][]byte) outcome {
	ended := endedBy(row[snapshotColumn])
	if tables != nil {
		// A participant that ended after the snapshot and before the listing would be in neither.
		later, names, _ := bytes.Cut(row[listingColumn], []byte("\n"))
		if endedBy(later) != ended || hasPart(string(names), xact.MaskOf(tables)) {
			return busy
		}
	}
	for _, scan := range slices.Concat(s.pinned, s.open) {
		f, first := s.plan.fetches[scan], &s.fetched[scan]
		switch isOpen := slices.Contains(s.open, scan); {
		case f.store != store:
		case isOpen && ended > endedBy(first.row[f.width+snapshotResult])+1:
			return busy
		case !sameVersions(first.row[f.width+versionsResult], row[versionsColumn+scan], !isOpen && first.says(f, quietResult)):
			return changed
		}
	}
	if string(row[enoughColumn]) == "f" {
		return short
	}
	return held
}

func (s *secondPass) note(result outcome) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if result != held && s.result != busy {
		s.result = result
	}
}

func (s *secondPass) outcome() outcome {
	if s.result == busy && len(s.open) <= 1 && s.plan.enough == nil {
		s.plan.restless.Store(restlessRuns)
	}
	return s.result
}

// endedBy returns a number that rises by at least one for each transaction that a later snapshot shows and this does not.
func endedBy(snapshot []byte) int64 {
	fields := strings.Split(string(snapshot), ":") // the first that runs, the first that has not ended, and those between that run
	next, _ := strconv.ParseInt(fields[1], 10, 64)
	if fields[2] == "" {
		return next
	}
	return next - int64(strings.Count(fields[2], ",")+1)
}

func hasPart(names string, wrote xact.Mask) bool {
	for name := range strings.SplitSeq(names, "\n") {
		if participant, ok := xact.ParseGID(name); ok && participant.Wrote&wrote != 0 {
			return true
		}
	}
	return false
}

func sameVersions(first, second []byte, lockersToo bool) bool {
	if bytes.Equal(first, second) {
		return true
	}
	rows := func(versions []byte) []string {
		list := strings.Split(string(versions), ";")
		for i := 0; i < len(list) && !lockersToo; i++ {
			list[i], _, _ = strings.Cut(list[i], " ")
		}
		slices.Sort(list)
		return list
	}
	return slices.Equal(rows(first), rows(second))
}
