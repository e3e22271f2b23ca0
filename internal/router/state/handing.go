package state

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/contain"
	"cleave/internal/cross/routine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// Handing is what a statement that leaves its AFTER triggers to the router has come back with. See internal/cross/routine.
type Handing struct {
	Round   string        // what its store is told, if the router runs its BEFORE triggers too
	Planned *analyze.Plan // whose triggers have been given their stand-ins
	Began   wire.Result   // has its role
	Notes   []*pgconn.Notice
	Bytes   int
	checks  []check

	Deferred bool // it has not run, and has these in place of notes
	Events   []routine.Event
}

// ErrParted ends a try that has left nothing behind, and whose stored code a router must now run.
var ErrParted = sqlstate.Errorf(sqlstate.Retry, "could not serialize access: a flip has parted the tables of the statement's stored code")

// Planner returns what analyses the present statement.
func (s *Session) Planner() *analyze.Cache {
	if s.Handing != nil {
		return routine.Planner(s.Tx.View.Analyzer, s.Handing.Round != "")
	}
	return cmp.Or(s.Tx.Analyzer, s.Tx.View.Analyzer)
}

// EndHanding follows such a statement in its store.
var EndHanding = wire.Query{SQL: `SELECT pg_catalog.set_config('cleave.handing', '', true), pg_catalog.set_config('cleave.heading', '', true)`}

type (
	standInsOf struct {
		at     *store.Store
		table  uint32
		before bool
	}
	standIns struct {
		on     *store.Primary
		schema int64
	}
)

// QueueHanding goes ahead of each try of such a statement.
func (s *Session) QueueHanding(p *txn.Participant, r *Request) error {
	if err := s.ReadyStandIns(p, r.Plan); err != nil {
		return err
	}
	*s.Handing = Handing{Round: s.Handing.Round, Planned: r.Plan}
	if s.Handing.Round != "" {
		p.Conn().QueueSilent(new(wire.Text(`SELECT cleave.head_triggers($1, $2)`, s.Token(), s.Handing.Round)))
	}
	p.Conn().QueueInto(new(wire.Text(`SELECT current_user, cleave.hand_triggers($1)`, s.Token())), &s.Handing.Began)
	return nil
}

// ReadyStandIns sees to it that the triggers which a plan leaves to the router have theirs in a participant's store.
func (s *Session) ReadyStandIns(p *txn.Participant, plan *analyze.Plan) error {
	if err := s.Tx.Connect(p); err != nil {
		return err
	}
	primary := p.Conn().Primary
	for _, t := range plan.Handed {
		key, wanted := standInsOf{p.Store, t.Table.OID, t.Before}, standIns{primary, s.Tx.View.Catalog.Schema}
		if made, _ := s.bodies.Load(key); made == wanted {
			continue
		}
		function := "stand_in_for_triggers"
		if t.Before {
			function = "stand_in_for_row_triggers"
		}
		ready := func(ctx context.Context) error {
			_, err := primary.Pool.Exec(ctx, `SELECT cleave.`+function+`($1::text::regclass)`, t.Table.Qualified)
			return err
		}
		if err := ready(s.Tx.Context()); err != nil {
			s.readyLater(key, ready, err)
			e := sqlstate.Errorf(sqlstate.Retry, "the triggers of %s could not be readied to use several stores", t.Table)
			e.Detail = fmt.Sprint(err)
			return e
		}
		s.bodies.Store(key, wanted)
	}
	return nil
}

// readyLater goes on trying for a table's lock, which may be the very transaction's that has needed its stand-ins. Its next try then has them.
func (s *Session) readyLater(key standInsOf, ready func(context.Context) error, err error) {
	type pending standInsOf
	shared := s.Shared
	if _, begun := shared.bodies.LoadOrStore(pending(key), true); begun {
		return
	}
	contain.Go(func() {
		defer shared.bodies.Delete(pending(key))
		ctx, cancel := context.WithTimeout(shared.Life, time.Minute)
		defer cancel()
		for sqlstate.Of(err) == sqlstate.LockNotAvailable {
			err = ready(ctx)
		}
	})
}

// NoteTrigger takes a stand-in's notice. One that no statement expects would be a trigger that has not fired.
func (s *Session) NoteTrigger(n *pgconn.Notice, limit int) {
	h := s.Handing
	if h == nil {
		s.Kill(sqlstate.Errorf(sqlstate.InsufficientPrivilege, "terminating connection because it has raised SQLSTATE %s, which is cleave's own", n.Code))
	} else if h.Bytes += len(n.Message); h.Bytes <= limit {
		h.Notes = append(h.Notes, &pgconn.Notice{Message: n.Message, Where: n.Where})
	}
}

// check is a key trigger's note, which stands where PostgreSQL checks that key.
type check struct {
	note  string
	after int // so many of the Notes
}

// NoteKey takes such a note, for any statement.
func (h *Handing) NoteKey(n *pgconn.Notice) {
	if h != nil && !strings.HasPrefix(n.Message, "parent ") {
		h.checks = append(h.checks, check{n.Message, len(h.Notes)})
	}
}

// Ahead returns how many events are sure to come before a statement's first violation, and how many may. Orphans has the notes of the
// children that one key between stores has refused. Ended says that the statement's own store has raised no error.
func (h *Handing) Ahead(orphans []string, ended bool) (sure, possible int) {
	sure, possible = len(h.Notes), len(h.Notes)
	passed, refused := "child ", map[string]bool{} // how the notes begin whose checks are known to pass
	for _, note := range orphans {
		passed, refused[note] = strings.Join(strings.SplitAfterN(note, " ", 3)[:2], ""), true
	}
	for _, c := range h.checks {
		if refused[c.note] {
			return min(sure, c.after), c.after
		} else if !strings.HasPrefix(c.note, passed) {
			sure = min(sure, c.after)
		}
	}
	if ended || orphans != nil {
		sure = 0
	}
	return sure, possible
}
