package state

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// Cursor is where an open cursor is.
type Cursor struct {
	Store    *store.Store
	Held     bool
	Binary   bool
	Twice    bool              // functions have opened one of this name in another store too
	Declared time.Time         // when its transaction started
	Source   analyze.Statement // its DECLARE, if the client sent that
	Origins  []wire.Origin     // of its columns, if its store cannot tell

	Fetched  bool   // it has rows of other stores, and has yet to be read
	LoggedAt int    // the length of its transaction's log then
	Role     string // and its current_user
}

// feltByFetches matches the built-in settings that can change which rows a fetch finds.
var feltByFetches = regexp.MustCompile(`(?i)^(|timezone|datestyle|intervalstyle|lc_.*|extra_float_digits|bytea_output)$`)

// BeginReading comes before a read of a cursor. PostgreSQL runs its query from the first, under the settings of that time.
func (s *Session) BeginReading(name string) error {
	c := s.Cursors[name]
	if !c.Fetched || !c.Declared.Equal(s.Tx.Started) {
		return nil
	}
	felt := func(setting string) bool {
		return feltByFetches.MatchString(setting) || c.Source.State.AsksSetting && strings.Contains(setting, ".")
	}
	for _, l := range s.Tx.Log[min(c.LoggedAt, len(s.Tx.Log)):] {
		seen := l.Origin != nil && !l.Origin.Sure && l.Origin.Value != s.Settings.Values()[l.Origin.Name] // all are logged after a function
		if c.Role != s.Env.Role || slices.ContainsFunc(l.Locals, felt) || seen && felt(l.Origin.Name) {
			e := unsupported.LateSetting.Errorf("cursor %q spans stores, and a setting has changed since its rows were fetched", name)
			e.Hint = "Change the setting before DECLARE."
			return e
		}
	}
	c.Fetched = false
	s.Cursors[name] = c
	return nil
}

// opening is the view under which a transaction may first have opened a cursor or portal.
type opening struct {
	view *view.View
	in   time.Time // the start of that transaction
}

// noteOpening comes before a statement.
func (s *Session) noteOpening(r *Request) {
	if (r.Kind == analyze.Declare || r.Portal.Name != "" || r.Opaque || r.State.Cursors) && !s.pins.opened.in.Equal(s.Tx.Started) {
		s.pins.opened = opening{s.Tx.View, s.Tx.Started}
	}
}

// ConfirmingFetch has a read of a cursor or portal fail if a flip has overtaken its functions.
func (s *Session) ConfirmingFetch(at *store.Store, source *analyze.Plan, more func() (string, error)) func() (string, error) {
	then := s.pins.opened
	if s.Tx.Failed || then.view == nil || !then.in.Equal(s.Tx.Started) {
		return more
	}
	return func() (string, error) {
		return s.Confirming([]txn.Run{{At: at, Routed: then.view, Plan: cmp.Or(source, txn.AnyCode)}}, more)
	}
}

// RefuseOvertaken refuses to go on with a cursor if a flip has taken from its store a table that it may use. Its query keeps
// the old copy's snapshot, but its functions would read that copy afresh.
func (s *Session) RefuseOvertaken(at *store.Store, source *analyze.Plan) error {
	then := s.pins.opened
	if then.view == nil || !then.in.Equal(s.Tx.Started) {
		return nil
	}
	tables := then.view.Catalog.Relations
	if source != nil && !source.Opaque {
		tables = slices.Concat(source.Reads, txn.Rereads(then.view, source))
	}
	for _, table := range tables {
		if then.view.Place(then.view.Current(table.Root).Group).Store == at {
			if now, err := s.Tx.Locate(s.Tracker.Latest().Current(table.Root), false); err != nil {
				return err
			} else if now != at {
				e := sqlstate.Errorf(sqlstate.Retry, "%s has moved to store %s since the cursor was opened", table.Root, now.Name)
				e.Hint = "Nothing was applied. Run the transaction again."
				return e
			}
		}
	}
	return nil
}
