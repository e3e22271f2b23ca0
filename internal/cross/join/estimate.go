package join

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// fanOut is what the planner expects of a scan for one row of another that it is linked to.
type fanOut struct {
	rows float64
	// The same for the scan's top, if it is one for each key.
	topRows, topCost float64
}

type planNode struct {
	Type  string  `json:"Node Type"`
	Rows  float64 `json:"Plan Rows"`
	Width float64 `json:"Plan Width"`
	Cost  float64 `json:"Total Cost"`
	Plans []planNode
}

func readPlan(result wire.Result) (planNode, error) {
	var explained []struct{ Plan planNode }
	if err := json.Unmarshal(result.Rows[0][0], &explained); err != nil {
		return planNode{}, fmt.Errorf("read the planner's estimate: %w", err)
	}
	return explained[0].Plan, nil
}

// estimator gathers questions for the stores' planners.
type estimator struct {
	*compiler
	runner    *runner
	pipelines map[int]*wire.Batch
}

func (c *compiler) newEstimator() estimator {
	r := &runner{Request: c.Request, factor: c.lessons.factor(), clock: []byte(time.Now().Format(time.RFC3339))}
	return estimator{c, r, map[int]*wire.Batch{}}
}

func (e estimator) ask(s *scan, query string, take func(planNode)) {
	sql := "EXPLAIN (FORMAT JSON) " + query
	explain := e.statement(sql)
	if s.within != nil {
		explain = e.asOwner(s.within, "", sql, nil)
	}
	pipelineTo(e.pipelines, s.store).Queue(e.runner.bind(explain, nil), func(result wire.Result) error {
		root, err := readPlan(result)
		take(root)
		return err
	})
}

func (e estimator) wait(ctx context.Context) error {
	if e.err != nil {
		return e.err
	}
	return e.runner.send(ctx, e.pipelines)
}

// estimate asks each store how many rows pass each scan's own filters, and how many of those match a key.
func (c *compiler) estimate(ctx context.Context) error {
	e, scans := c.newEstimator(), c.tableScans()
	for _, s := range scans {
		if s.isUnread() && c.Cut == nil { // nor is it fetched, and the caller may have no right to read it
			continue
		}
		e.ask(s, "SELECT"+s.selection(nil), func(root planNode) { s.rows, s.cost = root.Rows, root.Cost })
		if s.top != nil && s.top.per == nil {
			e.ask(s, "SELECT"+s.selection(nil)+" LIMIT "+s.top.count, func(root planNode) { s.top.rows = root.Rows })
		}
		s.fanOuts = map[*scan]*fanOut{}
		for _, driver := range scans {
			if links := s.linksFrom(driver); links != nil {
				s.fanOuts[driver] = e.fanOut(s, links)
			}
		}
	}
	return e.wait(ctx)
}

func (e estimator) fanOut(s *scan, links []link) *fanOut {
	fan := &fanOut{rows: 1}
	if slices.ContainsFunc(s.table.UniqueKeys, func(k *catalog.UniqueKey) bool { return k.Plain && s.covers(links, k.Columns) }) {
		return fan
	}
	condition, keys := matching(links)
	var unknown []string
	for _, key := range keys {
		unknown = append(unknown, links[0].from.unpacked(key, "NULL")+" AS "+key.Quoted)
	}
	perKey := func(top string) string {
		return fmt.Sprintf("SELECT FROM (SELECT %s OFFSET 0) k, LATERAL (SELECT%s%s%s) r",
			strings.Join(unknown, ", "), s.from(), whereOf(append(slices.Clone(s.filters), condition)), top)
	}
	e.ask(s, perKey(""), func(root planNode) { fan.rows = root.Rows })
	if s.top != nil && s.top.per != nil && s.covers(links, s.top.per) && every(links, func(l link) bool { return l.exact }) {
		e.ask(s, perKey(s.top.clause()), func(root planNode) { fan.topRows, fan.topCost = root.Rows, root.Cost })
	}
	return fan
}

// tableScans leaves out the sealed views.
func (c *compiler) tableScans() []*scan {
	return slices.DeleteFunc(slices.Clone(c.scans), func(s *scan) bool { return s.definition != nil })
}
