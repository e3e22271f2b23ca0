package join

import (
	"bytes"
	"context"
	"fmt"
	"strconv"

	"cleave/internal/base/crashpoint"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// A tally proves any number of open fetches, however busy their stores are. Its transactions are REPEATABLE READ, and have all taken their
// snapshots before the first fetch, with no cut and no barrier.
//
// A row that has been inserted, or has come under a fetch's conditions, has an index entry from before its transaction was prepared.
// That stays while an older snapshot lasts, also if the row goes again. So if a fetch has met no more entries than it has rows, and
// no transaction that its snapshot lacks is in their xmax, nothing has touched it from its snapshot until now. All fetches then show the
// moment at which the last snapshot was taken, and no transaction that showed anywhere by then is missing. models/tally.pml checks this.

// mostFailedTallies in a row, in which no statement held, end a plan's tallies. Its tables are likely read without an index.
const mostFailedTallies = 16

// The last results of a tallied fetch, counted from its width.
const (
	untouchedResult = iota
	readsResult     // of cleave.index_reads, after the rows
)

// untouchedSQL is quietSQL for a transaction that has written nothing. A foreign key's check leaves a new parent's own id in its xmax.
var untouchedSQL = "CASE WHEN t.xmax = t.xmin AND pg_catalog.mxid_age(t.xmax) <= 0 THEN true ELSE " + quietSQL("t.xmax") + " END"

// tallyFetch is what a fetch needs for a tally.
type tallyFetch struct {
	reads statement // of its table, before the first fetch from that
	query statement
}

// writeTally takes the elements and the results of an optimistic fetch.
func (c *compiler) writeTally(s *scan, elements, results string, source arraySource, slots *[]slot) *tallyFetch {
	if s.summary || s.anonymous || s.top != nil || s.systemColumn != "" || s.table.Kind != catalog.Table {
		return nil
	}
	reads := fmt.Sprintf("cleave.index_reads(%s, %s)", literal.Text(s.table.Qualified), c.param(versionParam, "int8"))
	if elements != "" {
		elements += ", "
	}
	sql := "SELECT " + results + ", bool_and(untouched), " + reads + s.few(elements+untouchedSQL+" AS untouched", source)
	return &tallyFetch{c.statement("SELECT " + reads), c.statement(sql, *slots...)}
}

// indexReads is what a backend has read of one table so far. The zero value stands for unknown.
type indexReads struct {
	known                  bool
	entries, scans, others int64
}

func parseReads(text []byte) indexReads {
	var n [3]int64
	fields := bytes.Fields(text)
	for i := range min(len(fields), len(n)) {
		n[i], _ = strconv.ParseInt(string(fields[i]), 10, 64)
	}
	return indexReads{len(fields) == len(n), n[0], n[1], n[2]}
}

// foundOnly says whether B-trees alone have been searched since an earlier count, and have had just so many entries.
func (r indexReads) foundOnly(rows uint64, earlier indexReads) bool {
	return r.known && earlier.known && r.scans > earlier.scans && r.others == earlier.others && uint64(r.entries-earlier.entries) == rows //nolint:gosec // the counts only rise
}

// MayTally says whether a statement whose optimistic read has ended in ErrNeedsCut is worth a tally.
func MayTally(r Request, me Companion) bool {
	p, known := plansOf(r.Statement.Plan).Peek(me.Key)
	if known && p.talliedUnder.Swap(r.Statement.Version) != r.Statement.Version { // all fail while a schema change is under way
		p.failedTallies.Store(0)
	}
	return known && p.tallies && p.failedTallies.Load() < mostFailedTallies
}

// Tally is RewriteCompanions for such statements, in transactions that have their snapshots and table locks. One whose rows have stirred
// gets a query with no text. The answers count only once Optimistic.Confirm has followed.
func Tally(ctx context.Context, r Request, companions []Companion) (home int, finals []wire.Query, _ error) {
	p, known := plansOf(r.Statement.Plan).Peek(companions[0].Key)
	if !known || !p.tallies {
		return 0, nil, nil
	}
	crashpoint.Hit("join/tallying")
	first, runners, err := p.runnersFor(ctx, r, companions)
	if err != nil {
		return 0, nil, err
	}
	for _, each := range runners {
		each.fetchNothing(p)
	}
	for step := range p.steps {
		pipelines, counts := map[int]*wire.Batch{}, map[*catalog.Relation]*indexReads{}
		for _, each := range runners {
			if each.tallied(p, step) {
				each.queueTallies(pipelines, counts, p, step)
			}
		}
		if err := first.send(ctx, pipelines); err != nil {
			return 0, nil, err
		}
	}
	finals = make([]wire.Query, len(runners))
	p.failedTallies.Add(1)
	for i, each := range runners {
		result := stirred
		if each.tallied(p, p.steps) {
			finals[i], result = each.final(p), tallied
			p.failedTallies.Store(0)
		}
		optimisticTotal.WithLabelValues(string(result)).Inc()
	}
	return p.home, finals, nil
}

// tallied says whether the fetches before a step are proved.
func (r *runner) tallied(p *plan, step int) bool {
	for scan, f := range p.fetches {
		if f.step < step && !r.fetched[scan].proved && !p.isIdle(scan, r.fetched) {
			return false
		}
	}
	return true
}

// queueTallies queues one step's fetches. Each counts from where the last one of its table has left off.
func (r *runner) queueTallies(pipelines map[int]*wire.Batch, counts map[*catalog.Relation]*indexReads, p *plan, step int) {
	for scan, f := range p.fetches {
		if f.step != step {
			continue
		}
		to, run, count := pipelineTo(pipelines, f.store), &r.fetched[scan], counts[f.table]
		if count == nil {
			count = new(indexReads)
			counts[f.table] = count
			to.Queue(r.bind(f.tally.reads, nil), func(result wire.Result) error { *count = parseReads(result.Rows[0][0]); return nil })
		}
		q := r.bind(f.tally.query, run)
		q.ResultFormats = []int16{binaryFormat}
		to.Queue(q, func(result wire.Result) error {
			if err := run.keep(f, result); err != nil {
				return err
			}
			earlier := *count
			*count = parseReads(run.row[f.width+readsResult])
			run.proved = run.isSmall() && run.says(f, untouchedResult) && count.foundOnly(run.count(), earlier)
			return nil
		})
	}
}
