package state

import (
	"cmp"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// Handing is what a statement that leaves its AFTER triggers to the router has come back with. See internal/cross/routine.
type Handing struct {
	Planned *analyze.Plan // whose triggers have been given their stand-ins
	Began   wire.Result   // has its role
	Notes   []*pgconn.Notice
	Bytes   int
}

// Planner returns what analyses the present statement.
func (s *Session) Planner() *analyze.Cache {
	if s.Handing != nil {
		return s.Tx.View.Analyzer.Handing()
	}
	return cmp.Or(s.Tx.Analyzer, s.Tx.View.Analyzer)
}

// EndHanding follows such a statement in its store.
var EndHanding = wire.Query{SQL: `SET LOCAL cleave.handing = ''`}

type (
	standInsOf struct {
		at    *store.Store
		table uint32
	}
	standIns struct {
		on     *store.Primary
		schema int64
	}
)

// QueueHanding goes ahead of each try of such a statement.
func (s *Session) QueueHanding(p *txn.Participant, r *Request) error {
	primary := p.Conn().Primary
	for _, t := range r.Handed {
		key, wanted := standInsOf{p.Store, t.Table.OID}, standIns{primary, s.Tx.View.Catalog.Schema}
		if made, _ := s.bodies.Load(key); made == wanted {
			continue
		}
		if _, err := primary.Pool.Exec(s.Tx.Context(), `SELECT cleave.stand_in_for_triggers($1::text::regclass)`, t.Table.Qualified); err != nil {
			e := sqlstate.Errorf(sqlstate.Retry, "the triggers of %s could not be readied to use several stores", t.Table)
			e.Detail = fmt.Sprint(err)
			return e
		}
		s.bodies.Store(key, wanted)
	}
	*s.Handing = Handing{Planned: r.Plan}
	p.Conn().QueueInto(new(wire.Text(`SELECT current_user, cleave.hand_triggers($1)`, s.Token())), &s.Handing.Began)
	return nil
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
