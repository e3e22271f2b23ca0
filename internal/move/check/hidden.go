package check

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

var quotesDDL = regexp.MustCompile(`(?i)('|\$\w*\$)\s*(create|alter|drop)\s+(?:[^t\s]|t[^e]|text)`) // but not TEMP

// checkHidden finds what a store does by itself, and a router would have to refuse after the move.
func (m *move) checkHidden(ctx context.Context) error {
	routine := func(f *catalog.Function) *analyze.Plan { return m.analyzer.Routine(f, m.path) }
	block := func(kind, subject, detail, action string) {
		m.add(Finding{Verdict: BlocksMove, Kind: kind, Subject: subject, Detail: detail, Action: action})
	}
	for _, k := range m.ForeignKeys {
		if t := foreignkey.TellsDepth(k, false, routine); t != nil && m.moves(k.Child) != m.moves(k.Parent) {
			block("trigger", t.Name, fmt.Sprintf("It asks for pg_trigger_depth(), which is lower when foreign key %s acts between stores.", k.Name),
				"Put the key's tables in one group, or let the trigger look for the parent instead.")
		}
	}
	crosses := func(k *catalog.ForeignKey) bool { return m.moves(k.Child) != m.moves(k.Parent) }
	for _, parent := range m.Relations {
		if t, table := foreignkey.SplitTrigger(parent, crosses); t != nil {
			block("trigger", t.Name, fmt.Sprintf("It fires for a whole statement, and a delete from %s would reach %s in several.", parent, table),
				"Put the two tables in one group, or make it a row trigger with no transition table.")
		}
	}
	for _, f := range m.ownFunctions() {
		switch plan := routine(f); {
		case f.Result == "event_trigger" && m.target.Index != 0 && slices.ContainsFunc(tablesOf(plan), m.moves):
			block("event trigger", signature(f), "It fires in the first store, and would need "+m.where(tablesOf(plan))+".",
				"Leave its tables out of the group.")
		case plan.Commits && (plan.HiddenDDL || plan.Opaque && quotesDDL.MatchString(f.Source)):
			block("procedure", signature(f), "It changes the schema and then commits, before a router could repeat that in the other stores.",
				"Take the COMMIT out, and commit from the client.")
		}
	}
	if err := cmp.Or(m.checkLogins(ctx), m.checkOrigins(ctx), m.checkCounts(ctx)); err != nil {
		return err
	}
	db, err := m.source.Pool(ctx)
	if err != nil {
		return err
	}
	rows, _ := db.Query(ctx, `SELECT DISTINCT p.relation::text FROM cleave.placements p JOIN pg_inherits ON inhparent = p.relation
		JOIN pg_class heir ON heir.oid = inhrelid WHERE p.group_id = $1 AND heir.relpersistence = 't'`, m.group)
	parents, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, parent := range parents {
		block("inheritance", "from "+parent, "A session's temporary table inherits from it, and would stay behind.", "End that session, and use LIKE.")
	}
	return err
}

func (m *move) checkCounts(ctx context.Context) error {
	for _, s := range slices.Compact([]*store.Store{m.source, m.target}) {
		db, err := s.Pool(ctx)
		if err != nil {
			return err
		}
		var counts bool
		if err := db.QueryRow(ctx, `SELECT current_setting('track_counts')::boolean`).Scan(&counts); err != nil {
			return err
		}
		if !counts {
			m.add(Finding{
				Verdict: BlocksMove, Kind: "setting", Subject: "track_counts in store " + s.Name,
				Detail: "It is off, so routers could not see which sequences dynamic SQL uses.", Action: "Turn it on.",
			})
		}
	}
	return nil
}

// checkOrigins finds the replication origins that no subscription has. Nothing shows which tables their appliers write.
func (m *move) checkOrigins(ctx context.Context) error {
	db, err := m.stores.First().Pool(ctx)
	if err != nil || m.target.Index == 0 {
		return err
	}
	var name string
	rows, _ := db.Query(ctx, `SELECT roname FROM pg_replication_origin WHERE NOT roname ^@ 'pg_' ORDER BY 1`)
	_, err = pgx.ForEachRow(rows, []any{&name}, func() error {
		m.add(Finding{
			Verdict: Costs, Kind: "replication origin", Subject: name,
			Detail: "If its applier writes the group, it commits in two phases. It is refused for a table that is published or notifies, and in a procedure that commits.",
			Action: "Leave such tables out of the group.",
		})
		return nil
	})
	return err
}

// checkLogins finds the login triggers that a router would have refused.
func (m *move) checkLogins(ctx context.Context) error {
	db, err := m.stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	var name string
	var function uint32
	rows, _ := db.Query(ctx, analyze.LoginTriggersSQL)
	_, err = pgx.ForEachRow(rows, []any{&name, &function}, func() error {
		if m.analyzer.CountsPooledLogins(function, m.path) {
			m.add(Finding{
				Verdict: BlocksMove, Kind: "event trigger", Subject: name,
				Detail: "It writes at each login, and so for each of the routers' pooled connections too.", Action: analyze.SparePooled,
			})
		}
		return nil
	})
	return err
}
