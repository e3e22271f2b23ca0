package state

import (
	"slices"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// The state behind random() cannot be read, so after setseed the session keeps the connection that has it. Until the
// first draw, the seed can still move to the store that needs it.

// seed is where a session's generator is.
type seed struct {
	at     *store.Store
	replay *wire.Query // seeds another store; nil once a number is drawn
	used   []*store.Store
}

// noteSeed follows a statement that has set the seed.
func (s *Session) noteSeed(p *txn.Participant, r *Request) {
	s.seedAt(p)
	onlySeeds := len(r.Reads)+len(r.Sequences)+len(r.Settings) == 0 && !r.MayWrite && !r.State.Random && !r.Advisory && !r.Notifies
	if r.Kind == analyze.Set || r.Kind == analyze.Select && onlySeeds {
		s.pins.seed.replay = new(r.Query.Clone())
	}
}

func (s *Session) seedAt(p *txn.Participant) {
	s.pin(p)
	seed := &s.pins.seed
	seed.at, seed.replay = p.Store, nil
	if !slices.Contains(seed.used, p.Store) {
		seed.used = append(seed.used, p.Store)
	}
}

// FollowSeed comes before a statement that draws random numbers.
func (s *Session) FollowSeed(r *Request) error {
	seed := &s.pins.seed
	if seed.at == nil || !r.State.Random || r.State.Seeds || !RunsQuery(r) {
		return nil
	}
	homes, err := s.Route(r.Plan, nil)
	switch {
	case err != nil:
		return err
	case len(homes) == 1 && homes[0] == seed.at:
		seed.replay = nil
		return nil
	case len(homes) > 1 || seed.replay == nil:
		e := unsupported.Seed.Errorf("the sequence of random() that setseed began is in store %s, and cannot go on in another", seed.at.Name)
		e.Hint = "Call setseed again before a statement on one store's tables, or drop the seed with DISCARD ALL."
		return e
	}
	p := s.Tx.Participant(homes[0])
	if err := s.Tx.BeforeSnapshot(p); err != nil {
		return err
	}
	if _, err = s.Tx.Exec(p, *seed.replay); err == nil {
		s.seedAt(p)
	}
	return err
}
