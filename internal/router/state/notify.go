package state

import (
	"slices"

	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// ForetellNotifications must succeed before the participants commit, or listeners could outlast a failover that has lost those.
func (s *Session) ForetellNotifications(participants ...*txn.Participant) error {
	for _, p := range participants {
		if p.Conn() != nil && (*s.Tx.Notifies.Of(p) || *s.Tx.Obscure.Of(p)) {
			if err := s.Hub.Foretell(s.Tx.Context(), p.Store); err != nil {
				return err
			}
		}
	}
	return nil
}

// notifiesUnforetold says whether a store has code that may notify when a direct client writes, or with no sign in a statement's plan.
func (r *Shared) notifiesUnforetold(at *store.Store) bool {
	v := r.Tracker.Latest()
	if v.Catalog == nil {
		return true
	}
	may := func(f *catalog.Function) bool {
		return MayNotify(v.Analyzer, f, []string{"pg_catalog", f.Schema, "public"})
	}
	return slices.ContainsFunc(v.Catalog.Operators(catalog.Conversions), may) || v.Catalog.Notifies && slices.ContainsFunc(v.Catalog.Relations, func(rel *catalog.Relation) bool {
		return v.Place(rel.Root.Group).Store == at && (rel.Rules.Notifies || slices.ContainsFunc(rel.Rules.Functions, may) ||
			slices.ContainsFunc(rel.Triggers, func(t *catalog.Trigger) bool { return may(t.Function) }))
	})
}

// MayNotify says so of a function that a schema names. An extension's casts count as quiet, and its triggers do not.
func MayNotify(analyzer *analyze.Cache, f *catalog.Function, path []string) bool {
	if f.Builtin || f.Schema == "cleave" || f.Extension != "" && f.Result != "trigger" {
		return f.Name == "pg_notify"
	}
	does := analyzer.Routine(f, path)
	return does.Notifies || does.Opaque
}

// ClaimNotifications comes before the participants commit, and returns what follows that. Listeners will know
// what they have sent by the process id that the session was told last. Final says that only their own commits are left to run.
func (s *Session) ClaimNotifications(final bool, participants ...*txn.Participant) (release func()) {
	var releases []func()
	final = final && !slices.ContainsFunc(participants, (*txn.Participant).ReadsAtCommit)
	for _, p := range participants {
		if p.Conn() == nil || !*s.Tx.Notifies.Of(p) {
			continue
		}
		known := s.PID
		if conn := s.Signalled(); conn != nil && s.pins.askedPID {
			known = conn.PID
		}
		claim := func() { releases = append(releases, s.Hub.Claim(p.Store, p.Conn().PID, known, final)) }
		if !final || !p.Writer {
			claim()
			continue
		}
		// A final claim's time orders the commit, so it must follow the barrier and the prepares. One that is prepared has not notified.
		p.BeforeCommit = claim
		releases = append(releases, func() { p.BeforeCommit = nil })
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}
