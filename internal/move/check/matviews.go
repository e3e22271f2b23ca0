package check

import (
	"context"
	"fmt"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// joinViews gives a group the materialized views that would join it as its move begins. None joins later.
func joinViews(ctx context.Context, stores *store.Set, c *catalog.Catalog, group int) error {
	db, err := stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	var views []uint32
	err = db.QueryRow(ctx, `SELECT CASE WHEN group_id NOT IN (SELECT group_id FROM cleave.captures) THEN cleave.joining_views(group_id) END
		FROM cleave.authority WHERE group_id = $1`, group).Scan(&views)
	for _, oid := range views {
		if view := c.Relation(oid); view != nil {
			view.Group = group
		}
	}
	return err
}

func (m *move) checkMaterializedViews(ctx context.Context) error {
	db, err := m.stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	var trigger string
	err = db.QueryRow(ctx, `SELECT concat(min(evtname::text)) FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid JOIN pg_language l ON l.oid = prolang
		WHERE evtenabled IN ('O', 'A') AND lanispl AND pronamespace <> 'cleave'::regnamespace AND evtevent ^@ 'ddl_command'
			AND ('REFRESH MATERIALIZED VIEW' = ANY (evttags)) IS NOT FALSE`).Scan(&trigger)
	if err != nil {
		return err
	}
	m.refills = map[*catalog.Relation]analyze.Statement{}
	for _, view := range m.Relations {
		if view.Kind != catalog.MaterializedView {
			continue
		}
		tables := append(m.reach(view.Query), view)
		if trigger != "" && (m.cuts(tables) || view.Group == m.group && m.target != m.stores.First()) {
			m.add(Finding{
				Verdict: BlocksFlip, Kind: "event trigger", Subject: trigger, Detail: fmt.Sprintf("It would miss refreshes of %s.", view),
				Action: "Give it a list of tags without REFRESH MATERIALIZED VIEW, or flip with --force if it has no use for those.",
			})
		}
		if !m.cuts(tables) {
			continue
		}
		var query string
		if err := db.QueryRow(ctx, `SELECT concat(cleave.query_of($1::oid))`, view.OID).Scan(&query); err != nil {
			return err
		}
		f := Finding{
			Verdict: Costs, Kind: "materialized view", Subject: view.Qualified,
			Detail: fmt.Sprintf("It needs %s, so a refresh is a join between stores, within the limits of those.", m.where(tables)),
			Action: "Refresh it by a statement of its own, and log in as its owner for that if it calls your functions. Or put its tables in one group, which it then moves with.",
		}
		refusal := "its query cannot be read"
		if refill, err := m.analyzer.Get("INSERT INTO "+view.Qualified+" "+query, m.path); err == nil {
			m.refills[view], refusal = refill[0], m.refusal(refill[0])
		}
		if refusal != "" {
			f.Verdict, f.Action = BlocksFlip, "Put its tables in one group, which it then moves with."
			f.Detail += " It would be refused: " + refusal + "."
		}
		m.add(f)
	}
	return nil
}

// asRun returns what a router would run in a statement's place.
func (m *move) asRun(s analyze.Statement) analyze.Statement {
	if s.Kind == analyze.Other && len(s.Writes) == 1 {
		if refill, spans := m.refills[s.Writes[0]]; spans {
			return refill
		}
	}
	return s
}
