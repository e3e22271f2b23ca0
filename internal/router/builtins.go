package router

import (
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

// tellBuiltIns runs give once in each store, and tell in every store that the transaction uses.
func (s *sessionState) tellBuiltIns(r *request, give string, tell wire.Query) {
	for _, at := range s.tx.View.Seeded {
		g := at.Last()
		if ready, _ := s.bodies.Load(givenBody{at, give}); !g.Valid() || ready == g.Primary {
			continue
		}
		if _, err := g.Pool.Exec(s.tx.Context(), give); err == nil { // or the store refuses, if it is used
			s.bodies.Store(givenBody{at, give}, g.Primary)
		}
	}
	r.alone = false
	for i := len(s.tx.log) - 1; i >= 0 && s.tx.log[i].told; i-- {
		if s.tx.log[i].query.SQL == tell.SQL {
			s.tx.log = slices.Delete(s.tx.log, i, i+1)
		}
	}
	s.tx.record(logged{query: tell, told: true}, nil)
}
