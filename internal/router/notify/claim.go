package notify

import (
	"context"
	"fmt"

	"cleave/internal/base/contain"
	"cleave/internal/store"
)

// A notification has the id of the process that sent it, which serves one session after another. So before a commit that may notify,
// a router announces whose turn it is, and every hub hears that first. It does so on another connection, since a transaction that has
// notified cannot be prepared.

const senderChannel = "cleave.sender"

// claim says that a process sends under another id. With none it ends the claim of that number, which a later one may have overtaken.
type claim struct {
	process, number, as uint32

	final bool  // its transaction will learn nothing more before it commits
	time  int64 // of the announcement, by its store's clock
}

// Claim has what a store's process commits from now on come from another id, until release. It waits for the store, and release does not.
func (h *Hub) Claim(s *store.Store, process, as uint32, final bool) (release func()) {
	number := h.lastClaim.Add(1)
	send := func(c claim) { h.claims.Of(s).Do(c, func(all []claim) { h.announce(s, all) }) }
	send(claim{process: process, number: number, as: as, final: final})
	return func() { contain.Go(func() { send(claim{process: process, number: number}) }) }
}

// announce leaves a store's failure to the commits that follow. It writes no log, and so waits for no standby.
func (h *Hub) announce(s *store.Store, claims []claim) {
	ctx, cancel := context.WithTimeout(h.stores.Context(), patience)
	defer cancel()
	payloads := make([]string, len(claims))
	for i, c := range claims {
		payloads[i] = fmt.Sprint(c.process, c.number, c.as, c.final)
	}
	if g := s.Last(); g != nil {
		_, _ = g.Pool.Exec(ctx, `SELECT pg_notify($1, payload || ' ' || `+clockSQL+`) FROM unnest($2::text[]) payload`, senderChannel, payloads)
	}
}

func (f *feed) hearClaim(payload string) {
	var c claim
	switch _, err := fmt.Sscan(payload, &c.process, &c.number, &c.as, &c.final, &c.time); {
	case err != nil:
	case c.as != 0:
		f.senders[c.process] = c
	case f.senders[c.process].number == c.number:
		delete(f.senders, c.process)
	}
}
