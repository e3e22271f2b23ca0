package check

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/move/traffic"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

const numbersDiffer = "It uses %s, and each store has its own, so it would be refused outside the first store."

// unlike returns what a plan uses that the target has differently from the first store.
func (m *move) unlike(p *analyze.Plan) string {
	if m.target == m.stores.First() {
		return ""
	}
	return p.State.Unlike(m.targetDatabase() == m.stores.First().Database())
}

// checkNumbers finds the stored code that uses transaction ids or OIDs beside the group's tables.
func (m *move) checkNumbers() {
	judge := func(kind, subject string, p *analyze.Plan) bool {
		found := m.unlike(p) != "" && slices.ContainsFunc(tablesOf(p), m.moves)
		if found {
			m.add(Finding{
				Verdict: BlocksMove, Kind: kind, Subject: subject, Detail: fmt.Sprintf(numbersDiffer, m.unlike(p)),
				Action: "Have the application pass the value, use a sequence or a name in its place, or leave the table out of the group.",
			})
		}
		return found
	}
	for _, r := range m.Relations {
		if !r.HasRows() && r.Kind != catalog.View || r.Root != r || r.Columns == nil {
			continue
		}
		kind, uses := "view", "TABLE "+r.Qualified
		if r.HasRows() {
			kind, uses = "a default, trigger or policy of table", everyUse(r)
		}
		statements, _ := m.analyzer.Get(uses, m.path) // it is well formed
		_ = slices.ContainsFunc(statements, func(s analyze.Statement) bool { return judge(kind, r.Qualified, s.Plan) })
	}
	for _, f := range m.routines() {
		judge("function", signature(f), m.analyzer.Routine(f, m.path))
	}
}

// everyUse returns statements that set off all of a table's stored code.
func everyUse(r *catalog.Relation) string {
	var update []string
	for _, c := range r.Columns {
		update = append(update, c.Quoted+" = DEFAULT")
	}
	return fmt.Sprintf("INSERT INTO %[1]s DEFAULT VALUES; UPDATE %[1]s SET %s; DELETE FROM %[1]s; TRUNCATE %[1]s", r.Qualified, strings.Join(update, ", "))
}

// judgeNumbers does the same for a recorded statement, which may have failed to revive.
func (m *move) judgeNumbers(p traffic.Pattern, s analyze.Statement, tables []*catalog.Relation) (Finding, bool) {
	f := Finding{Verdict: BlocksFlip, Kind: "statement", Subject: p.Shape, headline: analyze.Abridge(p.Shape, longestHeadline)}
	switch {
	case s.Plan == nil || !slices.ContainsFunc(tables, m.moves):
	case m.unlike(s.Plan) != "":
		f.Detail, f.Action = fmt.Sprintf(numbersDiffer, m.unlike(s.Plan)), "Get it in a statement of its own, and pass it as a value."
	case s.State.RowVersion:
		f.Detail = "It uses xmin, which a flip changes in every row, so a version that was read before it would not match after it."
		f.Action = "Keep the version in a column. If a mismatch only makes the application try again, flip with --force."
	}
	return f, f.Detail != ""
}

// meaningSQL adds to tablesSQL what would mean something else in another store.
const meaningSQL = `
	SELECT true, 'column', format('%s.%I', name, attname),
		format('It holds values of type %s. Those are the numbers of the first store''s catalog entries or large objects, '
			'and name other things in another store.', numbered),
		'Store names as text and data as bytea, or leave the table out of the group.'
	FROM tables t JOIN pg_attribute ON attrelid = t.oid AND attnum > 0 AND NOT attisdropped, cleave.numbering_type(atttypid) numbered
	WHERE numbered IS NOT NULL AND NOT relispartition
	UNION ALL
	SELECT true, 'column', format('%s.%I', name, attname), 'moddatetime stores microseconds in it, which a copy would round to its precision.',
		'Give it no precision, with ALTER COLUMN ... TYPE. That keeps its values, and does not rewrite the table.'
	FROM tables t JOIN cleave.unrounded_stamps ON relation = t.oid
	UNION ALL
	SELECT true, 'partition key', 'of ' || name, 'It hashes an enum by its OIDs, so its rows would belong to other partitions in another store.',
		'Partition by list, or leave the table out of the group.'
	FROM tables t JOIN pg_partitioned_table ON partrelid = t.oid
	WHERE partstrat = 'h' AND EXISTS (SELECT FROM pg_opclass c WHERE c.oid = ANY (partclass) AND opcintype = 'anyenum'::regtype)
	UNION ALL
	SELECT true, 'index', indexrelid::regclass::text, 'Its concurrent build failed late, so it is invalid and yet refuses duplicates, which a copy of it could not.',
		'Finish it with REINDEX INDEX CONCURRENTLY, or drop it.'
	FROM tables t JOIN cleave.failed_indexes ON indrelid = t.oid WHERE enforced AND NOT EXISTS ( -- or it is still being built or dropped
		SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE relation = indrelid AND mode = 'ShareUpdateExclusiveLock' AND backend_type = 'client backend' AND datname = current_database())`

// eventTriggersSQL is for the first store, where alone the application's event triggers fire.
const eventTriggersSQL = `
	SELECT 'event trigger', quote_ident(evtname), 'It fires in the replica role, so it would fire for the DDL with which cleave moves the group.',
		'Use plain ALTER EVENT TRIGGER ... ENABLE.'
	FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid WHERE evtenabled IN ('A', 'R') AND p.pronamespace <> 'cleave'::regnamespace`

func (m *move) checkEventTriggers(ctx context.Context) error {
	return m.addRows(ctx, m.stores.First(), BlocksMove, eventTriggersSQL)
}

// addRows adds a finding for each row of a query.
func (m *move) addRows(ctx context.Context, at *store.Store, v Verdict, sql string, args ...any) error {
	db, err := at.Pool(ctx)
	if err != nil {
		return err
	}
	f := Finding{Verdict: v}
	rows, _ := db.Query(ctx, sql, args...)
	_, err = pgx.ForEachRow(rows, []any{&f.Kind, &f.Subject, &f.Detail, &f.Action}, func() error { m.add(f); return nil })
	return err
}

// targetDatabase takes a store that does not exist for one like the first.
func (m *move) targetDatabase() string {
	if m.target.Hosts() == 0 {
		return m.stores.First().Database()
	}
	return m.target.Database()
}
