package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/cross/join"
	"cleave/internal/move/traffic"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

const longestHeadline = 160 // characters

func (m *move) loadTraffic(ctx context.Context) ([]traffic.Seen, error) {
	seen, err := traffic.Load(ctx, m.stores)
	if err != nil {
		return nil, err
	}
	unusual, err := traffic.LoadUnusual(ctx, m.stores)
	return slices.Concat(seen, unusual), err
}

func (m *move) checkTraffic(ctx context.Context) error {
	seen, err := m.loadTraffic(ctx)
	if err != nil {
		return err
	}
	ask := newPlanners(m.stores)
	defer ask.close(ctx)
	index := map[[4]string]int{}
	note := func(f Finding, s traffic.Seen) {
		if f.Application = s.Application; f.Verdict == "" {
			return
		}
		// Transactions that differ only in what they read are one finding.
		same := [...]string{string(f.Verdict), f.Application, f.Subject, f.Detail}
		if _, ok := index[same]; !ok {
			index[same] = len(m.report.Findings)
			m.add(f)
		}
		m.report.Findings[index[same]].count(s)
	}
	for _, s := range seen {
		var f Finding
		switch {
		case s.Dropped:
			f = Finding{Verdict: Costs, Kind: "traffic", Subject: "of too many shapes", Detail: "Routers could not record it all, so this report may miss some."}
		case s.Hindrance != "":
			f = m.judgeHindered(s)
		case s.Defines:
			f = m.judgeDefinition(s)
		case s.Hidden != nil:
			f = m.judgeHidden(s)
		case s.Shape == "":
			f = m.judgeTransaction(s.Pattern)
		default:
			f = m.judgeStatement(ctx, ask, s)
		}
		if f.Verdict == BlocksFlip || f.Verdict == BlocksMove {
			f.Detail += fmt.Sprintf(" It was last seen at %s.", s.Last.Format("2006-01-02 15:04 MST"))
			f.Action += fmt.Sprintf(" Then run `cleave check --forget-traffic --application %q`.", s.Application)
		}
		note(f, s)
		note(m.judgeRepeatable(s.Pattern), s)
	}
	return nil
}

func (f *Finding) count(s traffic.Seen) {
	if f.uses += s.Count; s.HasRate() && s.Hidden == nil {
		f.PerSecond += s.PerSecond()
	}
}

// revive analyses a recorded shape against today's schema. It fails for a shape that needs its values to be read.
func (s *schema) revive(p traffic.Pattern) (analyze.Statement, bool) {
	statements, err := s.analyzer.Get(p.Text(), p.Path)
	if err != nil || len(statements) != 1 || statements[0].Kind == analyze.Do {
		return analyze.Statement{}, false
	}
	return statements[0], true
}

func isDoBlock(p traffic.Pattern) bool { return strings.HasPrefix(strings.ToLower(p.Shape), "do ") }

func (m *move) judgeStatement(ctx context.Context, ask *planners, seen traffic.Seen) Finding {
	p := seen.Pattern
	tables := m.named(p.Writes, p.Reads)
	statement, revived := m.revive(p)
	if revived {
		statement = m.asRun(statement)
		tables = tablesOf(statement.Plan)
	}
	if len(m.named(p.Writes, p.Reads)) < len(p.Writes)+len(p.Reads) && (!revived || statement.Unknown) {
		return Finding{} // one of its tables has been dropped or renamed, so it no longer runs
	}
	if revived && statement.Unknown {
		if p.Permanent && !needsMissingTableInCode(p, statement) {
			return Finding{} // likewise, and so soon that no catalog had it
		}
		tables = append(tables, unknownTable(p, statement))
	}
	if f, found := m.judgeNumbers(p, statement, tables); found {
		return f
	}
	if f, found := m.judgeAlone(seen, statement); found {
		return f
	}
	if !m.cuts(tables) {
		return Finding{}
	}
	f := Finding{Verdict: Costs, Kind: "statement", Subject: p.Shape, Detail: fmt.Sprintf("It uses %s.", m.where(tables))}
	f.headline, f.across = analyze.Abridge(p.Shape, longestHeadline), tables
	var refusal string
	if revived {
		if spans, err := m.survey.Statement(statement); spans && err == nil {
			return f
		} else if spans {
			refusal = err.Error()
		} else if refusal = m.refusal(statement); refusal == "" {
			refusal = m.lateRefusal(ctx, ask, statement, false)
		}
	} else if isDoBlock(p) {
		refusal = "a DO block runs in one store"
	}
	if refusal == "" {
		m.judgeFetch(ctx, ask, &f, seen, statement)
		return f
	}
	f.Verdict, f.Action = BlocksFlip, "Split it into a statement for each store, in one transaction, or put its tables in one group."
	f.Detail, f.refused = f.Detail+" It would be refused: "+refusal+".", true
	return f
}

// judgeAlone finds the statements that would be refused although they name no tables of two stores.
func (m *move) judgeAlone(seen traffic.Seen, s analyze.Statement) (Finding, bool) {
	f := Finding{Verdict: BlocksFlip, Kind: "statement", Subject: seen.Shape, headline: analyze.Abridge(seen.Shape, longestHeadline), refused: true}
	switch {
	case slices.ContainsFunc(m.ForeignKeys, func(k *catalog.ForeignKey) bool {
		return m.moves(k.Child) != m.moves(k.Parent) && slices.Contains(seen.Keys, traffic.KeyName(k))
	}):
		f.Verdict, f.Detail = BlocksMove, "It commits, and needs a foreign key that would cross stores. From the start of the move that fails."
		f.Action = "Take the COMMIT out, and commit from the client."
	case s.Plan != nil && s.Kind == analyze.Truncate && m.truncatesCopy(s.Writes):
		f.Detail = "It truncates a parent with its moving child, which is refused while the parent's store keeps a copy of that child."
		f.Action = "Use DELETE, or flip with --force and finish the move before it next runs."
	case s.Plan == nil || m.target.Index == 0 || seen.Count < habitual:
	case s.SequenceList:
		f.Detail, f.Action = "It reads the values of all sequences, which is refused once the database is split.", "Select last_value from each sequence itself."
	case s.State.HiddenFact != "" && s.State.HiddenFact != analyze.Populated:
		f.Detail, f.Action = "It gets sizes or statistics through a view or function, which is refused once the database is split.", "Send that query itself."
	}
	return f, f.Detail != ""
}

func (m *move) truncatesCopy(tables []*catalog.Relation) bool {
	return slices.ContainsFunc(m.ForeignKeys, func(k *catalog.ForeignKey) bool {
		return slices.Contains(tables, k.Parent) && m.moves(k.Child) && !m.moves(k.Parent) && (m.storeOf(k.Parent) == m.source || m.storeOf(k.Parent) == m.target)
	})
}

// needsMissingTableInCode says whether it is a function, and not the statement itself, that names a table which is not there.
func needsMissingTableInCode(p traffic.Pattern, s analyze.Statement) bool {
	shape := strings.ToLower(p.Shape)
	return slices.ContainsFunc(s.Missing, func(name string) bool { return !strings.Contains(shape, strings.ToLower(name)) })
}

// unknownTable stands for a table that is not in the catalog, which routers look for in the first store.
func unknownTable(p traffic.Pattern, s analyze.Statement) *catalog.Relation {
	names := strings.Join(slices.Compact(slices.Sorted(slices.Values(s.Missing))), ", ")
	if p.Permanent {
		return &catalog.Relation{Qualified: names + " (which a function names, and which does not exist)"}
	}
	return &catalog.Relation{Qualified: strings.TrimSpace("temporary table " + names)}
}

// refusal returns why the router would not run a statement that uses several stores.
func (m *move) refusal(s analyze.Statement) string { return m.refusalBy(m.analyzer, s) }

func (m *move) refusalBy(cache *analyze.Cache, s analyze.Statement) string {
	if s.Advisory || s.Temp || s.Unknown {
		if slices.ContainsFunc(m.storesOf(slices.Concat(s.Writes, s.Locks)), func(at *store.Store) bool { return at != m.stores.First() }) {
			return "it must run in the first store, and it writes another"
		}
	}
	err := join.Refusal(cache, s, func(r *catalog.Relation) int { return m.storeOf(r).Index })
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Message
	}
	return ""
}

func (m *move) judgeTransaction(p traffic.Pattern) Finding {
	tables := m.named(p.Writes, p.Reads)
	unprepared := m.named(p.Notifying)
	if p.Temporary {
		unprepared = append(unprepared, firstStore)
	}
	written := m.named(p.Writes)
	if p.AsksID && len(unprepared) > 0 {
		written = append(written, firstStore)
	}
	if !m.cuts(tables) && !m.cuts(unprepared) && !m.cuts(written) {
		return Finding{}
	}
	writers := m.storesOf(written)
	mustDecide := m.storesOf(unprepared)
	for _, s := range writers {
		if g := s.Last(); g != nil && !g.State.CanPrepare && !slices.Contains(mustDecide, s) {
			mustDecide = append(mustDecide, s)
		}
	}
	f := Finding{Verdict: BlocksFlip, Kind: "transaction", Subject: "on " + m.where(tables), identity: onTables(tables)}
	f.refused = p.Serializable || len(mustDecide) > 1
	switch {
	case p.Serializable:
		f.Detail = "It is SERIALIZABLE, which is refused across stores."
		f.Action = "Use REPEATABLE READ with row locks, or put its tables in one group."
	case len(mustDecide) > 1:
		f.Detail = "Two of its stores could not prepare, because of NOTIFY, temporary tables or max_prepared_transactions = 0."
		f.Action = "Keep those to one store of the transaction."
	case len(writers) > 1:
		f.Verdict, f.Detail = Costs, fmt.Sprintf("It commits in %d stores, all or nothing, which takes three replicated writes in a row instead of one.", len(writers))
		if m.cuts(written) {
			f.across = written
		}
		f.Subject, f.identity = "on "+m.where(m.named(p.Writes)), onTables(m.named(p.Writes))
	default:
		f.Verdict, f.Detail = Kept, "It writes one store at most, and commits there alone."
	}
	return f
}

func (m *move) storesOf(tables []*catalog.Relation) (stores []*store.Store) {
	for _, r := range tables {
		if !slices.Contains(stores, m.storeOf(r)) {
			stores = append(stores, m.storeOf(r))
		}
	}
	return stores
}
