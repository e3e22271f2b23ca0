package state

import (
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

var quotedInMessage = regexp.MustCompile(`"(.*)"`)

// ExplainPlaceholder replaces the errors that a store gives for lack of what another has.
func (s *Session) ExplainPlaceholder(at *store.Store, r *Request, err error) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || len(s.Tx.View.Seeded) < 2 {
		return err
	}
	var refusal *pgconn.PgError
	switch name := quotedInMessage.FindStringSubmatch(e.Message); {
	case e.Code == sqlstate.StaleEpoch && r.Kind == analyze.DDL && !s.Tracker.ChangedSince(s.Tx.View):
		refusal = unsupported.Fill.Errorf("the statement evaluates a function that uses another store: %s", e.Message)
		refusal.Hint = "Change the schema first, and fill in or check the rows with a statement that names both tables."
	case e.Code == sqlstate.SequenceExhausted && name != nil && !s.ownsSequence(at, name[1]):
		refusal = unsupported.Unseen.Errorf("store %s cannot draw from sequence %q, which is another store's", at.Name, name[1])
		refusal.Hint = "Name it in a constant. To number a table's rows from it, add the column, set its default, and fill it with UPDATE."
	case e.Code == sqlstate.UndefinedObject && at.Index != 0 && (e.File == "inv_api.c" || e.File == "pg_largeobject.c" || e.File == "be-fsstubs.c"):
		refusal = unsupported.FirstStoreOnly.Errorf("store %s cannot use large objects, which are all in the first store", at.Name)
	case strings.HasPrefix(e.Code, "23") && (r.HiddenDDL || r.Opaque) && e.Where != "" && s.followsTable(at, e):
		refusal = unsupported.FailsElsewhere.Errorf("a function's DDL has failed on the copy of %s in store %s: %s", e.TableName, at.Name, e.Message)
		refusal.Hint = "Send it as a statement of its own."
	default:
		return err
	}
	refusal.Where = e.Where
	return refusal
}

// followsTable says whether a store has a copy, which may be behind, of the table that an error is about.
func (s *Session) followsTable(at *store.Store, e *pgconn.PgError) bool {
	rel := s.Tx.View.Catalog.Lookup(nil, e.SchemaName, e.TableName)
	return rel != nil && s.Tx.View.Place(rel.Group).Peer == at.Name
}

// ownsSequence goes by the name in an error, which has no schema.
func (s *Session) ownsSequence(at *store.Store, name string) bool {
	known := false
	for _, rel := range s.Tx.View.Catalog.Relations {
		if rel.Kind == catalog.Sequence && rel.Name == name {
			if s.Tx.View.Place(rel.Group).Store == at {
				return true
			}
			known = true
		}
	}
	return !known && at.Index == 0
}

// Locks says which of a statement's locks count as uses.
type Locks string

// The strong ones are all but ACCESS SHARE, which any look at a definition takes too.
const (
	NoLocks     Locks = "none"
	StrongLocks Locks = "strong"
	AllLocks    Locks = "all"
)

// CountUses goes ahead of a statement that may use what it does not name.
func (s *Session) CountUses(locks Locks) wire.Query {
	return wire.Text(`SELECT cleave.count_uses($1, $2)`, s.Token(), string(locks))
}

// ConfirmUses follows it, and fails if it has used what is another store's.
func (s *Session) ConfirmUses() wire.Query {
	return wire.Text(`SELECT cleave.confirm_uses($1)`, s.Token())
}
