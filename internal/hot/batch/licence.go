package batch

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/sleep"
	"cleave/internal/commit/xact"
	"cleave/internal/hot/licence"
	"cleave/internal/hot/queue"
	"cleave/internal/store"
)

// A coordinator's queue hands a row on before its order is decided only under a licence, which makes the cluster's other statements
// wait for such orders. So it keeps one only while that lets many borrowers go sooner.

const (
	licenceAt     = 8 // members whose rows a borrower waits for,
	licencePeriod = 2 * time.Second
	licenceCheck  = 100 * time.Millisecond
)

var errUnvouched = errors.New("the queue cannot vouch for that licence")

// lending is what a Service has of that. Only the queue's goroutine uses it.
type lending struct {
	serves   bool                    // the routers, who can thus ask it
	licences map[licence.Name]*grant // until their marks are dropped
	lanes    map[string]*demand      // by decider
	waits    []shownWait
}

// demand counts a lane's members that borrowers have waited for.
type demand struct {
	count int
	since time.Time
	busy  time.Time // when it last reached licenceAt
	grant *grant    // nil if there is none
}

// grant is one of the Service's own licences.
type grant struct {
	name      licence.Name
	decider   *store.Store
	seeded    []*store.Store
	relations []string // that every router knows it to cover
	marking   bool
	ended     bool
	doubtful  bool // a borrower may yet commit under it
}

type shownWait struct {
	number uint64
	under  *grant
	done   chan error
}

// licensed is for queue.Licensed.
func (s *Service) licensed(id queue.ID, wanted bool) bool {
	c := s.calls[id]
	if !s.serves || c == nil {
		return false
	}
	d := s.lanes[c.Lane]
	if d == nil {
		d = &demand{}
		s.lanes[c.Lane] = d
	}
	if wanted && !c.wanted {
		if c.wanted = true; d.note(time.Now()) && d.grant == nil {
			d.grant = s.newGrant(c.Lane)
		}
	}
	g := d.grant
	if g == nil || !slices.Equal(g.seeded, s.Picture().Seeded) || slices.ContainsFunc(g.seeded, isLapsed) {
		return false
	}
	if c.coveredBy != g {
		missing := slices.DeleteFunc(c.relations(), func(name string) bool { return slices.Contains(g.relations, name) })
		if len(missing) > 0 {
			if wanted {
				s.extend(g, missing)
			}
			return false
		}
		c.coveredBy = g
	}
	return true
}

func isLapsed(at *store.Store) bool { return !at.Want().Valid() }

func (d *demand) note(now time.Time) (busy bool) {
	if now.Sub(d.since) > licencePeriod {
		d.count, d.since = 0, now
	}
	if d.count++; d.count < licenceAt {
		return false
	}
	d.count, d.since, d.busy = 0, now, now
	return true
}

// relations returns the tables that a member writes, and the sequences that it has yet to draw from.
func (c *call) relations() []string {
	names := slices.DeleteFunc(slices.Concat(c.Does, c.Sequences, c.Fires), func(name string) bool { return strings.HasPrefix(name, branchIn("")) })
	for i := range names {
		names[i] = strings.TrimPrefix(names[i], DeletesFrom(""))
	}
	for _, spec := range c.specs {
		for _, t := range spec.Targets() {
			names = append(names, t.Table)
		}
	}
	return sorted(names)
}

func (s *Service) newGrant(lane string) *grant {
	decider, err := s.Stores.Get(lane)
	if err != nil {
		return nil
	}
	g := &grant{name: licence.NewName(decider), decider: decider, seeded: s.Picture().Seeded}
	s.licences[g.name] = g
	s.ownLicences.Store(g.name, nil)
	s.review(g)
	return g
}

// extend begins to mark further relations, unless it is at that already.
func (s *Service) extend(g *grant, relations []string) {
	if g.marking {
		return
	}
	g.marking = true
	go func(first bool) {
		ctx, cancel := context.WithTimeout(s.Stores.Context(), store.HoldLimit)
		defer cancel()
		var err error
		if first {
			err = g.name.Begin(ctx, g.decider)
		}
		if err == nil {
			err = g.name.Extend(ctx, g.seeded, relations)
		}
		s.post(func(time.Time) {
			switch g.marking = false; {
			case g.ended:
				go s.drop(g)
			case err != nil:
				slog.Debug("cannot get a licence to hand rows on", "store", g.decider.Name, "error", err)
				s.endGrant(g)
			default:
				g.relations = append(g.relations, relations...)
			}
		})
	}(g.relations == nil)
}

// review ends a licence once it is of no more use.
func (s *Service) review(g *grant) {
	time.AfterFunc(licenceCheck, func() {
		s.post(func(now time.Time) {
			if g.ended || now.Sub(s.lanes[g.decider.Name].busy) > licencePeriod || isLapsed(g.decider) || !slices.Equal(g.seeded, s.Picture().Seeded) {
				s.retire(g)
			} else {
				s.review(g)
			}
		})
	})
}

// retire ends a licence once that fails nobody, or at once if statements are waiting for a decider that is lost.
func (s *Service) retire(g *grant) {
	if !g.ended && s.queue.HasShown() && (len(s.waits) == 0 || !isLapsed(g.decider)) {
		s.review(g)
		return
	}
	s.endGrant(g)
}

func (s *Service) endGrant(g *grant) {
	if g.ended {
		return
	}
	g.ended, g.doubtful, s.lanes[g.decider.Name].grant = true, !s.queue.Unlicense(g.decider.Name), nil
	s.waits = slices.DeleteFunc(s.waits, func(w shownWait) bool {
		if w.under == g {
			w.done <- g.verdict()
		}
		return w.under == g
	})
	if !g.marking {
		go s.drop(g)
	}
}

// verdict is the answer for a licence that has ended.
func (g *grant) verdict() error {
	if g == nil || g.doubtful {
		return errUnvouched
	}
	return nil
}

func (s *Service) drop(g *grant) {
	ctx := s.Stores.Context()
	if g.doubtful && !g.name.DropAtLast(ctx, g.decider) {
		return
	}
	var all sync.WaitGroup
	for _, at := range g.seeded {
		all.Go(func() { g.name.DropAtLast(ctx, at) })
	}
	all.Wait()
	sleep.For(ctx, store.LeaseWait) // for the routers that have yet to hear
	s.ownLicences.Delete(g.name)
	s.post(func(time.Time) { delete(s.licences, g.name) })
}

// awaitShown serves licence.Method.
func (s *Service) awaitShown(ctx context.Context, name []byte) ([]byte, error) {
	done := make(chan error, 1)
	s.post(func(now time.Time) {
		if g := s.licences[licence.Name(name)]; g == nil || g.ended {
			done <- g.verdict()
		} else if number := s.queue.Await(now); number != 0 {
			s.waits = append(s.waits, shownWait{number, g, done})
		} else {
			done <- nil
		}
	})
	select {
	case err := <-done:
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Service) endWaits(number uint64) {
	for ; len(s.waits) > 0 && s.waits[0].number <= number; s.waits = s.waits[1:] {
		s.waits[0].done <- nil
	}
}

// revokeOthers ends the licences of other queues, since this one cannot order its members after what those have shown.
func (s *Service) revokeOthers(state *store.State) error {
	if state == nil {
		return errNoPrimary
	}
	for _, name := range state.Marks[xact.LicenceMark] {
		if _, own := s.ownLicences.Load(licence.Name(name)); !own {
			if err := s.Licences.Revoke(s.Stores.Context(), licence.Name(name), licence.ToFollow); err != nil {
				return err
			}
		}
	}
	return nil
}

// requireLicence comes last before a batch's decision.
func (r *run) requireLicence() {
	if g := r.licence; g != nil {
		r.decider.add(g.name.Check(r.Token()), nil)
		r.decider.calls[len(r.decider.calls)-1].fail = func(*pgconn.PgError) { r.loseLicence() }
	}
}

// loseLicence comes before the report of a batch that has not found its licence, or whose outcome is unknown.
func (r *run) loseLicence() {
	r.post(func(time.Time) {
		if r.licence != nil {
			r.endGrant(r.licence)
		}
	})
}
