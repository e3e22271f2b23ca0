package join

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/catalog"
)

// Places returns an array of ctids that covers the rows of a table which the statement's own text has just locked, or will
// lock if it is still to be run. It returns nil if that could be any row.
//
// A locked row cannot change. So it still meets the filters that it was found by, and its links to other locked rows.
func Places(ctx context.Context, r Request, table *catalog.Relation, locked bool) ([]byte, error) {
	r.Query.SQL, r.Home = r.Statement.SQL, Anywhere
	r.generalize()
	plans, key := plansOf(r.Statement.Plan), fmt.Sprint(r.key(), "places", table.OID, locked)
	p, ok := plans.Get(key)
	if !ok || time.Since(p.made) > planLifetime {
		var err error
		if p, err = compilePlaces(ctx, &r, table, locked); err != nil {
			return nil, withoutPosition(err)
		}
		plans.Add(key, p)
	}
	if p.final.sql == "" {
		return nil, nil
	}
	r.labelLists(p.listTypes)
	run := &runner{Request: &r}
	if err := run.begin(ctx, p); err != nil {
		return nil, err
	}
	results, err := r.Stores.Exec(ctx, p.home, run.bind(p.final, nil))
	if err != nil {
		return nil, withoutPosition(err)
	}
	return results[0].Rows[0][0], nil
}

func compilePlaces(ctx context.Context, r *Request, table *catalog.Relation, locked bool) (*plan, error) {
	p := &plan{made: time.Now(), home: r.Owner(table)}
	c, _, err := read(ctx, r)
	if sqlstate.Of(err) == sqlstate.Unsupported {
		return p, nil
	} else if err != nil {
		return nil, err
	}
	scans := slices.DeleteFunc(slices.Clone(c.scans), func(s *scan) bool { return !s.live || s.table.Root != table })
	if err := c.findAnonymous(ctx, scans...); err != nil {
		return nil, err
	}
	var queries []string
	for _, s := range scans {
		conditions := s.lasting(nil, r.Statement.Writes)
		if s.anonymous || conditions == nil {
			return p, nil
		}
		if locked {
			conditions = append(conditions, "t.xmax OPERATOR(pg_catalog.<>) '0'")
		}
		queries = append(queries, "SELECT t.ctid"+s.from()+whereOf(conditions))
	}
	if queries != nil {
		p.final, p.listTypes = c.statement("SELECT ARRAY("+strings.Join(queries, " UNION ALL ")+")"), c.listTypes
		p.usesClock = p.final.uses[c.number(clockParam)]
	}
	return p, c.err
}

// lasting returns the conditions on a locked scan's rows that hold for as long as the locks do.
func (s *scan) lasting(visited []*scan, written []*catalog.Relation) []string {
	conditions := slices.Clone(s.filters)
	visited = append(slices.Clip(visited), s)
	for _, l := range s.links {
		if !l.from.live || slices.Contains(visited, l.from) || slices.Contains(written, l.from.table.Root) || l.from.table.Kind == catalog.View {
			continue
		}
		if own := l.from.lasting(visited, written); own != nil {
			conditions = append(conditions, fmt.Sprintf("EXISTS (SELECT FROM (SELECT %s%s%s) k WHERE %s)",
				strings.Join(columnsOf("t", slices.Compact(slices.Clone(l.keys))), ", "), l.from.from(), whereOf(own), l.condition))
		}
	}
	return conditions
}
