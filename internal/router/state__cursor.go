package router

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// cursor is where an open cursor is.
type cursor struct {
	store    *store.Store
	held     bool
	twice    bool              // functions have opened one of this name in another store too
	declared time.Time         // when its transaction started
	source   analyze.Statement // its DECLARE, if the client sent that
}

// opening is the view under which a transaction may first have opened a cursor or portal.
type opening struct {
	view *view.View
	in   time.Time // the start of that transaction
}

// noteOpening comes before a statement.
func (s *sessionState) noteOpening(r *request) {
	if (r.Kind == analyze.Declare || r.portal.Name != "" || r.Opaque || r.State.Cursors) && !s.pins.opened.in.Equal(s.tx.Started) {
		s.pins.opened = opening{s.tx.View, s.tx.Started}
	}
}

// confirmingRereads has a read of a cursor or portal fail if a flip overtakes its functions.
func (s *sessionState) confirmingRereads(at *store.Store, source *analyze.Plan, more func() (string, error)) func() (string, error) {
	return func() (string, error) {
		tag, err := more()
		switch then := s.pins.opened; {
		case !mayComeOfRows(err) || then.view == nil || !then.in.Equal(s.tx.Started):
		case source == nil:
			err = cmp.Or(s.refuseOvertaken(at, nil), err)
		default:
			err = cmp.Or(s.tx.ConfirmRereads(then.view, source), err)
		}
		return tag, err
	}
}

// refuseOvertaken refuses to go on with a cursor if a flip has taken from its store a table that it may use. Its query keeps
// the old copy's snapshot, but its functions would read that copy afresh.
func (s *sessionState) refuseOvertaken(at *store.Store, source *analyze.Plan) error {
	then := s.pins.opened
	if then.view == nil || !then.in.Equal(s.tx.Started) {
		return nil
	}
	tables := then.view.Catalog.Relations
	if source != nil && !source.Opaque {
		tables = slices.Concat(source.Reads, txn.Rereads(then.view, source))
	}
	for _, table := range tables {
		if then.view.Place(then.view.Current(table.Root).Group).Store == at {
			if now, err := s.tx.Locate(s.tracker.Latest().Current(table.Root), false); err != nil {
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

// mayComeOfRows says whether a statement has succeeded, or has failed in a way that what it read could explain.
func mayComeOfRows(err error) bool {
	code := sqlstate.Of(err)
	return err == nil || code != "" && code != sqlstate.Canceled && code != sqlstate.OutcomeUnknown && !strings.HasPrefix(code, "40") && !strings.HasPrefix(code, "CL")
}
