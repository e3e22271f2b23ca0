package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/commit/xact"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// PostgreSQL does not record who writes a table, so check watches the sessions that are not cleave's for a moment.
const (
	samples     = 20
	sampleEvery = 25 * time.Millisecond
)

// directSQL lists those sessions, with the tables that each is writing and its last statement if that is recent.
const directSQL = `
	WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
	SELECT format('%s (user %s at %s)', coalesce(nullif(application_name, ''), 'an unnamed application'), usename,
			coalesce(host(client_addr), 'the local socket')),
		CASE WHEN state = 'active' OR state_change > now() - interval '10 s' THEN query ELSE '' END,
		ARRAY(SELECT (pg_identify_object('pg_class'::regclass, relation, 0)).identity FROM locks l
			WHERE l.pid = a.pid AND mode = 'RowExclusiveLock' AND relation IN (SELECT oid FROM pg_class WHERE relkind IN ('r', 'p')))
	FROM pg_stat_activity a
	WHERE backend_type = 'client backend' AND datname = current_database() AND application_name !~ '^cleave( stream |$)' AND query <> ''
		AND pid NOT IN (SELECT pid FROM locks WHERE locktype = 'advisory' AND classid = $1 AND pid IS NOT NULL)`

// directUse is the tables that a client was seen to use.
type directUse struct{ reads, writes, checked, unguarded []*catalog.Relation }

func (m *move) checkDirectClients(ctx context.Context) error {
	clients := map[string]*directUse{}
	for range samples {
		if err := m.sampleDirectClients(ctx, clients); err != nil {
			return err
		}
		if len(clients) == 0 {
			return nil
		}
		time.Sleep(sampleEvery)
	}
	for _, name := range slices.Sorted(maps.Keys(clients)) {
		m.add(m.judgeDirectClient(name, clients[name]))
	}
	return nil
}

func (m *move) sampleDirectClients(ctx context.Context, clients map[string]*directUse) error {
	db, err := m.source.Pool(ctx)
	if err != nil {
		return err
	}
	var name, query string
	var writing []string
	rows, _ := db.Query(ctx, directSQL, xact.OriginLockClass)
	_, err = pgx.ForEachRow(rows, []any{&name, &query, &writing}, func() error {
		if clients[name] == nil {
			clients[name] = &directUse{}
		}
		use := clients[name]
		use.writes = append(use.writes, m.named(writing)...)
		statements, _ := m.analyzer.Get(query, m.path) // PostgreSQL cuts long ones short, and then the locks must do
		for _, table := range m.named(writing) {
			isChild := slices.ContainsFunc(m.ForeignKeys, func(k *catalog.ForeignKey) bool {
				return k.Child == table.Root && m.moves(k.Child) != m.moves(k.Parent)
			})
			if isChild && !slices.ContainsFunc(statements, func(s analyze.Statement) bool { return slices.Contains(s.Writes, table) }) {
				use.checked = append(use.checked, table.Root)
			}
		}
		for _, s := range statements {
			use.reads, use.writes = append(use.reads, s.Reads...), append(use.writes, s.Writes...)
			if !strings.HasPrefix(name, "pg_dump ") { // which has a guard of its own
				use.unguarded = append(use.unguarded, unguarded(s)...)
			}
			if s.State.SetsSequences || s.State.Nextval {
				use.writes = append(use.writes, s.Sequences...)
			}
			if s.Notes {
				use.checked = append(use.checked, s.Writes...)
			}
		}
		return nil
	})
	return err
}

// unguarded returns what a statement uses in ways that PostgreSQL gives a placeholder no chance to refuse.
func unguarded(s analyze.Statement) []*catalog.Relation {
	if tree, err := s.Tree(); err == nil && s.Kind == analyze.CopyOut && tree.GetCopyStmt().GetRelation() != nil {
		return s.Reads
	}
	return nil
}

func (m *move) judgeDirectClient(name string, use *directUse) Finding {
	f := Finding{Verdict: BlocksFlip, Kind: "direct client", Subject: name, Action: "Connect it to a router."}
	if i := slices.IndexFunc(use.checked, m.hasCrossingKey); i >= 0 {
		f.Verdict = BlocksMove
		f.Detail = fmt.Sprintf("It writes %s without a router. From the start of the move that fails, because routers enforce the table's foreign key.", use.checked[i])
	} else if i := slices.IndexFunc(use.writes, m.moves); i >= 0 {
		f.Detail = fmt.Sprintf("It writes %s without a router. The move captures that, and the flip shuts it out.", use.writes[i])
	} else if i := slices.IndexFunc(use.unguarded, m.moves); i >= 0 {
		f.Detail = fmt.Sprintf("It uses %s without a router, by COPY TO. After the flip that fails, or may find the old copy.", use.unguarded[i])
	} else if i := slices.IndexFunc(use.reads, m.moves); i >= 0 {
		f.Verdict = Costs // as likely as not someone at a console
		f.Detail = fmt.Sprintf("It reads %s without a router, which fails after the flip.", use.reads[i])
	} else {
		f.Verdict, f.Action = Costs, "If it ever uses the group, connect it to a router."
		f.Detail = fmt.Sprintf("It is connected to store %s without a router, and was not seen to use the group.", m.source.Name)
	}
	return f
}
