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

func (m *move) checkTraffic(ctx context.Context) error {
	seen, err := traffic.Load(ctx, m.stores)
	if err != nil {
		return err
	}
	for _, s := range seen {
		var f Finding
		switch {
		case s.Dropped:
			f = Finding{Verdict: Costs, Kind: "traffic", Subject: "of too many shapes", Detail: "Routers could not record it all, so this report may miss some."}
		case s.Shape == "":
			f = m.judgeTransaction(s.Pattern)
		default:
			f = m.judgeStatement(s.Pattern)
		}
		if f.Verdict == BlocksFlip {
			f.Detail += fmt.Sprintf(" It was last seen at %s.", s.Last.Format("2006-01-02 15:04 MST"))
			f.Action += fmt.Sprintf(" Then run `cleave check --forget-traffic --application %q`.", s.Application)
		}
		if s.HasRate() {
			f.PerSecond = s.PerSecond()
		}
		if f.Application = s.Application; f.Verdict != "" {
			m.add(f)
		}
	}
	return nil
}

// revive analyses a recorded shape against today's schema. It fails for a shape that needs its values to be read.
func (s *schema) revive(p traffic.Pattern) (analyze.Statement, bool) {
	statements, err := s.analyzer.Get(strings.ReplaceAll(p.Shape, "?", "'0'"), p.Path)
	if err != nil || len(statements) != 1 || statements[0].Kind == analyze.Do {
		return analyze.Statement{}, false
	}
	return statements[0], true
}

func isDoBlock(p traffic.Pattern) bool { return strings.HasPrefix(strings.ToLower(p.Shape), "do ") }

func (m *move) judgeStatement(p traffic.Pattern) Finding {
	tables := m.named(p.Writes, p.Reads)
	statement, revived := m.revive(p)
	if revived {
		tables = tablesOf(statement.Plan)
	}
	if revived && statement.Unknown {
		tables = append(tables, firstStore)
	}
	if !m.cuts(tables) {
		return Finding{}
	}
	f := Finding{Verdict: Costs, Kind: "statement", Subject: shorten(p.Shape), Detail: fmt.Sprintf("It uses %s.", m.where(tables))}
	var refusal string
	if revived {
		refusal = m.refusal(statement)
	} else if isDoBlock(p) {
		refusal = "a DO block runs in one store"
	}
	if refusal == "" {
		f.Detail += " The router fetches the rows that it needs from the other stores, at one moment."
		return f
	}
	f.Verdict, f.Action = BlocksFlip, "Split it into a statement for each store, in one transaction, or put its tables in one group."
	f.Detail += " It would be refused: " + refusal + "."
	return f
}

// refusal returns why the router would not run a statement that uses several stores.
func (m *move) refusal(s analyze.Statement) string {
	if s.Advisory || s.Temp || s.Unknown {
		if slices.ContainsFunc(m.storesOf(slices.Concat(s.Writes, s.Locks)), func(at *store.Store) bool { return at != m.stores.First() }) {
			return "advisory locks and temporary tables are in the first store, and it writes another"
		}
	}
	err := join.Refusal(m.analyzer, s, func(r *catalog.Relation) int { return m.storeOf(r).Index })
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
	if !m.cuts(tables) && !m.cuts(unprepared) {
		return Finding{}
	}
	writers := m.storesOf(m.named(p.Writes))
	mustDecide := m.storesOf(unprepared)
	for _, s := range writers {
		if g := s.Last(); g != nil && !g.State.CanPrepare && !slices.Contains(mustDecide, s) {
			mustDecide = append(mustDecide, s)
		}
	}
	f := Finding{Verdict: BlocksFlip, Kind: "transaction", Subject: "on " + m.where(tables)}
	switch {
	case p.Serializable:
		f.Detail = "It is SERIALIZABLE, which is refused across stores."
		f.Action = "Use REPEATABLE READ with row locks, or put its tables in one group."
	case len(mustDecide) > 1:
		f.Detail = "Two of its stores could not prepare, because of NOTIFY, temporary tables or max_prepared_transactions = 0."
		f.Action = "Keep those to one store of the transaction."
	case len(writers) > 1:
		f.Verdict, f.Detail = Costs, fmt.Sprintf("It commits in %d stores, all or nothing, which takes three replicated writes in a row instead of one.", len(writers))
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

func shorten(shape string) string {
	const most = 300
	if letters := []rune(shape); len(letters) > most {
		return string(letters[:most]) + " ..."
	}
	return shape
}
