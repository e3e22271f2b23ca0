package batch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

const drawTimeout = time.Second

// drawer draws from one store's sequences, in the order in which it is asked.
type drawer struct {
	at *store.Store

	mu      sync.Mutex
	next    *drawing
	present *drawing
	running bool
}

// drawing is one query for many draws.
type drawing struct {
	sequences      []string
	groups, counts []int32
	done           chan struct{}
	values         [][]int64
	errs           []error
	run            int64
}

// draw asks for values that are later than those of every earlier call. It returns a function that waits for them.
func (s *Service) draw(draws []Draw) func() ([]Drawn, error) {
	waits := make([]func() (Drawn, error), len(draws))
	for i, d := range draws {
		at, err := s.Stores.Get(d.Store)
		if err != nil {
			return func() ([]Drawn, error) { return nil, err }
		}
		waits[i] = s.drawers[at.Index].join(d)
	}
	return func() (all []Drawn, err error) {
		for _, wait := range waits {
			drawn, err := wait()
			if err != nil {
				return nil, err
			}
			all = append(all, drawn)
		}
		return all, nil
	}
}

// afterDraws closes a channel once all that has been asked of some sequences is drawn.
func (s *Service) afterDraws(sequences []string, done chan struct{}) {
	var ahead []*drawing
	for _, d := range s.drawers {
		d.mu.Lock()
		for _, shared := range []*drawing{d.present, d.next} {
			if shared != nil && slices.ContainsFunc(shared.sequences, func(name string) bool { return slices.Contains(sequences, name) }) {
				ahead = append(ahead, shared)
			}
		}
		d.mu.Unlock()
	}
	if ahead == nil {
		close(done)
		return
	}
	go func() {
		for _, shared := range ahead {
			<-shared.done
		}
		close(done)
	}()
}

func (d *drawer) join(want Draw) func() (Drawn, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.next == nil {
		d.next = &drawing{done: make(chan struct{})}
	}
	shared := d.next
	i := slices.Index(shared.sequences, want.Sequence)
	if i < 0 {
		i = len(shared.sequences)
		shared.sequences, shared.groups, shared.counts = append(shared.sequences, want.Sequence), append(shared.groups, int32(want.Group)), append(shared.counts, 0)
	}
	first := int(shared.counts[i])
	if shared.counts[i] += int32(want.Count); !d.running {
		d.running = true
		go d.work()
	}
	return func() (Drawn, error) {
		if <-shared.done; shared.errs[i] != nil {
			return Drawn{}, fmt.Errorf("draw ids in store %s: %w", d.at.Name, shared.errs[i])
		}
		return Drawn{Values: shared.values[i][first:][:want.Count], Run: shared.run}, nil
	}
}

func (d *drawer) work() {
	for {
		d.mu.Lock()
		shared := d.next
		d.next, d.present, d.running = nil, shared, shared != nil
		d.mu.Unlock()
		if shared == nil {
			return
		}
		d.fill(shared)
		close(shared.done)
	}
}

var errNoPrimary = errors.New("it has no primary")

// fill gives each sequence its values or its error. One that is used up, or has moved, must not fail those who want another.
func (d *drawer) fill(shared *drawing) {
	n, g := len(shared.sequences), d.at.Want()
	shared.values, shared.errs = make([][]int64, n), slices.Repeat([]error{errNoPrimary}, n)
	if !g.Valid() {
		return
	}
	shared.run = g.Run()
	err := shared.query(g, 0, n)
	for i := range n {
		if shared.errs[i] = err; n > 1 && sqlstate.Of(err) != "" {
			shared.errs[i] = shared.query(g, i, i+1)
		}
	}
}

// query draws from a range of the sequences. It does not wait for the standbys. Whoever stores a value does so, on the same server.
func (shared *drawing) query(g *store.Grant, from, to int) error {
	ctx, cancel := context.WithTimeout(g.Context(), drawTimeout)
	defer cancel()
	rows, _ := g.Pool.Query(ctx, `SELECT ARRAY(SELECT nextval(name::regclass) FROM generate_series(1, count))
		FROM cleave.begin_rehearsals(''), unnest((SELECT $1::text[]), (SELECT $2::int[]), (SELECT $3::int[])) d (name, grp, count)
		WHERE cleave.enter(grp) >= 0`, // arrays that it could see would have the planner run each time
		shared.sequences[from:to], shared.groups[from:to], shared.counts[from:to])
	values, err := pgx.CollectRows(rows, pgx.RowTo[[]int64])
	copy(shared.values[from:to], values)
	return err
}
