package state

import (
	"bytes"
	"context"
	"slices"

	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// A few built-in functions would answer stored code for the pooled connection, and not for the session. When that first
// matters, the stores give them a body in SQL, which reads what the router has told the transaction.

type givenBody struct {
	at   *store.Store
	give string
}

// CanTellBuiltIns needs a superuser, and a transaction that lasts as long as the statement.
func (s *Session) CanTellBuiltIns(r *Request) bool {
	return s.Stores.First().Last().State.Watched && !r.NoTransaction && (!r.Commits || !r.Alone)
}

// GiveBodies has a query run, once, in each store that the transaction uses.
func (s *Session) GiveBodies(give string) {
	if !slices.Contains(s.Tx.gives, give) {
		s.Tx.gives = append(s.Tx.gives, give)
	}
	for _, p := range s.Tx.Participants() {
		if conn := p.Conn(); conn != nil {
			s.GiveBodiesIn(p.Store, conn.Primary)
		}
	}
}

// GiveBodiesIn follows the borrowing of a connection.
func (s *Session) GiveBodiesIn(at *store.Store, primary *store.Primary) {
	for _, give := range s.Tx.gives {
		s.GiveBodyIn(at, primary, give)
	}
}

// GiveBodyIn is GiveBodies for one store. It leaves a failure to the store, which then refuses to be told.
func (s *Session) GiveBodyIn(at *store.Store, primary *store.Primary, give string) {
	if ready, _ := s.bodies.Load(givenBody{at, give}); ready == primary {
		return
	}
	ctx, cancel := context.WithTimeout(s.SparingSavepoints(), store.HoldLimit)
	defer cancel()
	if _, err := primary.Pool.Exec(ctx, give); err == nil {
		s.bodies.Store(givenBody{at, give}, primary)
	}
}

// TellBuiltIns is GiveBodies, and runs tell in every store that the transaction uses.
func (s *Session) TellBuiltIns(r *Request, give string, tell wire.Query) {
	s.GiveBodies(give)
	r.Alone = false
	s.Tx.tell(tell)
}

// tell logs a query in place of its like, unless something that may undo that has come since. A long text is kept once.
func (tx *Transaction) tell(q wire.Query) {
	holds := true
	for i, l := range slices.Backward(tx.Log) {
		if holds = holds && l.told; l.Query.SQL != q.SQL {
			continue
		}
		same := slices.EqualFunc(l.Query.Params, q.Params, bytes.Equal)
		switch {
		case same && holds:
			return
		case same:
			q = l.Query
		case holds:
			tx.Log = slices.Delete(tx.Log, i, i+1)
		}
		break
	}
	tx.Record(Logged{Query: q, told: true}, nil)
}
