package state

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"cleave/internal/commit/xact"
	"cleave/internal/move/traffic"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// pinState is what a session knows of its pinned connections.
type pinState struct {
	temporary []string                  // the names of its temporary relations, and of those that its transaction has dropped
	elsewhere map[*store.Store][]string // the same in other stores, where only dynamic SQL makes any
	changed   bool                      // a statement may have changed what the connections hold
	seed      seed
	opened    opening // these two are of its transaction's connections
	types     ownTypes
	uses      traffic.TemporaryUses
	locked    bool // the connection to the first store may hold an advisory lock
	forGood   bool // it holds something that the router cannot see the end of
	origin    bool // that may be a replication origin
	functions map[string]TempFunction
	toldPID   bool // the client knows, or has stored, the process id of its connection to the first store
	askedPID  bool // it knows that id
	seenPID   bool // it may, from a write's RETURNING too
	onlyPID   bool // that connection holds nothing else
	lostPID   bool // see outlivesPID
	shownPID  bool // see showPID
}

// pin keeps the participant's connection while it holds something of the session.
func (s *Session) pin(p *txn.Participant) {
	if s.Pinned == nil {
		s.Pinned = map[*store.Store]*pool.Conn{}
	}
	p.Conn().Pin()
	s.Pinned[p.Store], s.pins.changed, s.pins.onlyPID = p.Conn(), true, s.pins.onlyPID && p.Store.Index != 0
}

// PinUnforeseenLocks follows a transaction that a schema change has overtaken, and says whether the session keeps the connection.
func (s *Session) PinUnforeseenLocks(p *txn.Participant) bool {
	if p.Store.Index != 0 {
		return false
	}
	results, err := p.Conn().Exec(context.Background(), wire.Text(`SELECT cleave.holds_lock($1)`, RoutersLock))
	if p.LocksKnown = err == nil; err != nil || !IsTrue(results[0].Rows[0][0]) {
		return false
	}
	s.pins.locked = true
	s.pin(p)
	p.Conn().Unsettle()
	return true
}

// UnpinAll returns once the session's locks and temporary tables are gone. A backend that is only closed takes its time.
func (s *Session) UnpinAll() {
	for _, conn := range s.Pinned {
		ctx, cancel := context.WithTimeout(s.Life, store.HoldLimit)
		_, _ = conn.Exec(ctx, wire.Query{SQL: `DISCARD TEMP`, Once: true}, wire.Query{SQL: `CLOSE ALL`, Once: true}) // it is closed in any case
		_, _ = conn.Exec(ctx, wire.Query{SQL: `SELECT pg_catalog.pg_advisory_unlock_all()`, Once: true})
		cancel()
		s.Tx.GiveBack(conn)
	}
	s.Pinned, s.Cursors, s.pins = nil, nil, pinState{}
}

// CheckPinned ends a session whose temporary tables, locks or cursors went with a connection, as a crash of one
// PostgreSQL would.
func (s *Session) CheckPinned() error {
	for at, conn := range s.Pinned {
		if s.Doomed == nil && (conn.Lost() != nil || conn.Primary.Context().Err() != nil) && !s.outlivesPID(at, conn) {
			return ErrSessionLost(at)
		}
	}
	return s.Doomed
}

// PinFor pins the participant's connection if the statement leaves something of the session there.
func (s *Session) PinFor(p *txn.Participant, r *Request) {
	if p.Store.Index == 0 && needsOwnPID(r) {
		s.pins.toldPID, s.pins.askedPID = true, s.pins.askedPID || len(r.Writes) == 0 || r.State.KeysByPID
		s.notePIDSeen(r)
		if s.Pinned[p.Store] == nil {
			s.pin(p)
		}
		s.showPID(p.Conn())
	}
	if r.State.Seeds {
		s.noteSeed(p, r)
	}
	s.noteOpening(r)
	s.pins.origin = s.pins.origin || r.State.SetsOrigin
	s.useOwnTypes(p)
	s.UnseenCursors = s.UnseenCursors || r.Opaque || r.State.Cursors
	s.pins.locked, s.pins.forGood = s.pins.locked || r.SessionLock, s.pins.forGood || r.State.Stays
	if r.Temp || r.SessionLock || r.Hold || r.State.Stays {
		s.pin(p)
	}
}

var (
	// RoutersLock is the class of the advisory lock that every router's connection holds.
	RoutersLock   = strconv.Itoa(xact.OriginLockClass)
	holdingsQuery = wire.Text(`SELECT * FROM cleave.holdings($1)`, RoutersLock)
)

// NoteTemporary learns the names of the temporary relations that a statement has made.
func (s *Session) NoteTemporary(r *Request) error {
	if r.Advisory && r.RanAt != nil && r.RanAt.Conn() != nil {
		r.RanAt.Conn().PastGuards = true
	}
	if r.RanAt == nil || s.Pinned[r.RanAt.Store] == nil || !r.Opaque && (r.RanAt.Store.Index != 0 || !r.Temp && r.Kind != analyze.DDL) {
		return nil
	}
	results, err := s.Tx.Exec(r.RanAt, holdingsQuery, traffic.TemporaryUsesQuery)
	if err != nil {
		return err
	}
	var names []string
	err = json.Unmarshal(results[0].Rows[0][0], &names)
	at := r.RanAt.Store
	if s.pins.changed = true; at.Index == 0 {
		s.pins.uses = s.Traffic.Definitions(s.Application(), r.Statement, s.pins.uses, results[1], s.Tx.View.Catalog, s.Tx.View.Analyzer)
		s.pins.temporary = slices.Compact(slices.Sorted(slices.Values(append(names, s.pins.temporary...))))
	} else {
		s.pins.noteElsewhere(at, slices.Compact(slices.Sorted(slices.Values(append(names, s.pins.elsewhere[at]...)))))
	}
	return err
}

func (p *pinState) noteElsewhere(at *store.Store, names []string) {
	if p.elsewhere == nil {
		p.elsewhere = map[*store.Store][]string{}
	}
	p.elsewhere[at] = names
}

// ReviewPins gives back, between transactions, the connections that no longer hold anything of the session.
func (s *Session) ReviewPins() {
	if !s.pins.changed || s.Tx.State != NoTransaction {
		return
	}
	s.pins.changed = false
	for at, conn := range s.Pinned {
		s.showPID(conn)
		results, err := conn.Exec(context.Background(), holdingsQuery)
		if err != nil {
			continue // CheckPinned notices a connection that is lost
		}
		row := results[0].Rows[0]
		if at.Index == 0 {
			s.pins.locked, s.pins.onlyPID = IsTrue(row[3]), s.pins.toldPID && !IsTrue(row[1]) && !s.pins.forGood && at != s.pins.seed.at
		} else if names := []string(nil); json.Unmarshal(row[0], &names) == nil {
			s.pins.noteElsewhere(at, names)
		}
		if at.Index == 0 && (json.Unmarshal(row[0], &s.pins.temporary) != nil || s.pins.toldPID) || s.pins.forGood {
			continue
		}
		if needed, clean := IsTrue(row[1]), IsTrue(row[2]); !needed && at != s.pins.seed.at {
			s.unpin(conn, clean && !slices.Contains(s.pins.seed.used, at))
			delete(s.Pinned, at)
		}
	}
}

func (s *Session) unpin(conn *pool.Conn, clean bool) {
	if clean {
		conn.Unpin()
	}
	s.Tx.GiveBack(conn)
}

// UsesTemporary says whether a statement names one of the session's temporary relations.
func (s *Session) UsesTemporary(plan *analyze.Plan) bool {
	return slices.ContainsFunc(plan.Missing, func(name string) bool { return slices.Contains(s.pins.temporary, name) })
}

// RefuseShadows refuses a statement that may mean a temporary relation where the router sees a permanent one.
func (s *Session) RefuseShadows(r *Request) error {
	if len(s.Tx.View.Seeded) < 2 {
		return nil
	}
	for _, name := range s.pins.temporary {
		rel := s.Tx.View.Catalog.Lookup(r.Path, "", name)
		if rel == nil || slices.Contains(r.Missing, name) && len(r.Reads)+len(r.Writes) == 0 {
			continue
		}
		if slices.Contains(r.Reads, rel.Root) || slices.Contains(r.Writes, rel.Root) || strings.Contains(strings.ToLower(r.Shape), strings.ToLower(name)) {
			e := unsupported.Temporary.Errorf("a temporary relation has the same name as %s", rel)
			e.Hint = "Drop it as pg_temp." + name + ", and give it another name."
			return e
		}
	}
	return nil
}

// RefuseUnseenTemporary refuses a statement that may look for one of the session's temporary relations in a store that lacks it.
func (s *Session) RefuseUnseenTemporary(r *Request) error {
	i := slices.IndexFunc(s.pins.temporary, func(name string) bool {
		return r.MaySeek(name) || (r.State.Seeks && len(r.Writes) == 0 || analyze.LooksUpNames.MatchString(r.Shape)) && quotes(r, name)
	})
	if i < 0 || r.Kind == analyze.DDL || !RunsQuery(r) || s.UsesTemporary(r.Plan) && len(r.Writes) == 0 {
		return nil
	}
	home, err := s.MainHome(r)
	if err != nil || home.Index == 0 {
		return err
	}
	e := unsupported.TemporaryElsewhere.Errorf("the statement may look for temporary relation %q in store %s, and it is in the first store", s.pins.temporary[i], home.Name)
	e.Hint = "Pass such values in a custom setting."
	return e
}

// RefuseTemporaryElsewhere refuses a statement that names a temporary relation which another store than its own has.
func (s *Session) RefuseTemporaryElsewhere(r *Request) error {
	for at, names := range s.pins.elsewhere {
		i := slices.IndexFunc(names, func(name string) bool {
			return !r.Temp && slices.Contains(r.Missing, name) || (r.Kind == analyze.DDL || analyze.LooksUpNames.MatchString(r.Shape)) && quotes(r, name)
		})
		if i < 0 {
			continue
		}
		if home, err := s.MainHome(r); err != nil {
			return err
		} else if home != at {
			e := unsupported.TemporaryElsewhere.Errorf("dynamic SQL has made temporary relation %q in store %s, and the statement runs in another", names[i], at.Name)
			e.Hint = "Use it only in statements on that store's tables. DISCARD TEMP drops it."
			return e
		}
	}
	return nil
}

// quotes says whether a statement has a name in a string of code, or as a value.
func quotes(r *Request, name string) bool {
	in := func(text string) bool { return slices.Contains(analyze.QuotedRelations(text), strings.ToLower(name)) }
	return in(r.SQL) || slices.ContainsFunc(r.Query.Params, func(param []byte) bool { return in("'" + string(param) + "'") })
}

// PinLeftovers pins a participant's connection, if dynamic SQL has left objects or advisory locks there.
func (s *Session) PinLeftovers(p *txn.Participant, objects, locks bool) {
	if objects || locks || s.Pinned[p.Store] != nil {
		s.pin(p)
		p.MustDecide, p.Locker = p.MustDecide || objects, p.Locker || locks
		s.pins.locked = s.pins.locked || locks
	}
}

// DoubtPins follows a statement that may have changed what the pinned connections hold.
func (s *Session) DoubtPins() { s.pins.changed = true }

// HasOrigin says whether the session's connection to the first store may have a replication origin.
func (s *Session) HasOrigin() bool { return s.pins.origin }

// ForgetOrigin follows that store's word that it has none.
func (s *Session) ForgetOrigin() { s.pins.origin = false }

// HasTemporary says whether the session has temporary relations in the first store.
func (s *Session) HasTemporary() bool { return len(s.pins.temporary) > 0 }

// HasOwnObjects says whether the session may see relations, functions or types that the router's catalog lacks.
func (s *Session) HasOwnObjects() bool {
	return s.HasOwnSchema() || len(s.pins.elsewhere)+len(s.pins.functions) > 0
}
