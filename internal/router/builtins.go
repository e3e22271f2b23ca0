package router

import (
	"bytes"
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

// canTellBuiltIns needs a superuser, and a transaction that lasts as long as the statement.
func (s *sessionState) canTellBuiltIns(r *request) bool {
	return s.stores.First().Last().State.Watched && !r.NoTransaction && (!r.Commits || !r.alone)
}

// giveBodies has a query run, once, in each store that the transaction uses.
func (s *sessionState) giveBodies(give string) {
	if !slices.Contains(s.tx.gives, give) {
		s.tx.gives = append(s.tx.gives, give)
	}
	for _, p := range s.tx.Participants() {
		if conn := p.Conn(); conn != nil {
			s.giveBodiesIn(p.Store, conn.Primary)
		}
	}
}

// giveBodiesIn leaves a failure to the store, which then refuses to be told.
func (s *sessionState) giveBodiesIn(at *store.Store, primary *store.Primary) {
	for _, give := range s.tx.gives {
		if ready, _ := s.bodies.Load(givenBody{at, give}); ready == primary {
			continue
		}
		if _, err := primary.Pool.Exec(s.tx.Context(), give); err == nil {
			s.bodies.Store(givenBody{at, give}, primary)
		}
	}
}

// tellBuiltIns is giveBodies, and runs tell in every store that the transaction uses.
func (s *sessionState) tellBuiltIns(r *request, give string, tell wire.Query) {
	s.giveBodies(give)
	r.alone = false
	s.tx.tell(tell)
}

// tell logs a query in place of its like, unless something that may undo that has come since. A long text is kept once.
func (tx *transaction) tell(q wire.Query) {
	holds := true
	for i, l := range slices.Backward(tx.log) {
		if holds = holds && l.told; l.query.SQL != q.SQL {
			continue
		}
		same := slices.EqualFunc(l.query.Params, q.Params, bytes.Equal)
		switch {
		case same && holds:
			return
		case same:
			q = l.query
		case holds:
			tx.log = slices.Delete(tx.log, i, i+1)
		}
		break
	}
	tx.record(logged{query: q, told: true}, nil)
}
