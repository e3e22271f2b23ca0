package store

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
)

// A store joins a set when it appears in the cluster file. It leaves once it is neither there nor on the roll, so an edit
// of the file alone can never lose a store that has tables.

// members is a set's stores at one time.
type members struct {
	present  []*Store // in the order of the cluster file
	indexed  []*Store // with those that have left, since no Index is used twice
	replaced chan struct{}
}

// All returns the stores in the order of the cluster file. That changes with the file, and is not by Index.
func (set *Set) All() []*Store { return set.members.Load().present }

// At returns the store that has an Index, or nil.
func (set *Set) At(index int) *Store {
	if all := set.members.Load().indexed; index < len(all) {
		return all[index]
	}
	return nil
}

// Names returns the stores' names by Index.
func (set *Set) Names() (names []string) {
	for _, s := range set.members.Load().indexed {
		names = append(names, s.Name)
	}
	return names
}

// Each runs work for each present and future store, with a context that ends when that leaves. It returns once ctx and all work have ended.
func (set *Set) Each(ctx context.Context, work func(context.Context, *Store)) {
	var running sync.WaitGroup
	defer running.Wait()
	for started := 0; ; {
		now := set.members.Load()
		for _, s := range now.indexed[started:] {
			if started++; s.HasLeft() {
				continue
			}
			running.Go(func() {
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				defer context.AfterFunc(s.membership, cancel)()
				work(ctx, s)
			})
		}
		select {
		case <-ctx.Done():
			return
		case <-now.replaced:
		}
	}
}

// Leave is for the command that takes the store off the roll, which then does not hold that against it.
func (s *Store) Leave() { s.leave() }

// HasLeft says whether the store has been taken out of the cluster.
func (s *Store) HasLeft() bool { return s.membership.Err() != nil }

func (set *Set) followFile() {
	for {
		edited := set.cluster.Edited()
		set.noteRoll(nil)
		select {
		case <-set.ctx.Done():
			return
		case <-edited:
		}
	}
}

// noteRoll takes a new state of the first store, if there is one, before a router acts on that.
func (set *Set) noteRoll(first *State) {
	set.changing.Lock()
	defer set.changing.Unlock()
	if first != nil {
		set.first = first
	}
	if err := set.align(); err != nil {
		slog.Warn("cannot follow the cluster file", "error", err)
	}
}

// align lets stores join and leave. One that is not on the roll may also get another definition, and so does both.
func (set *Set) align() error {
	old := set.members.Load()
	bound := func(s *Store) bool {
		return s.Index == 0 || set.first == nil || set.first.Stamp == stampUpgraded || set.first.Roll[s.Name] != Enrolment{}
	}
	next := &members{indexed: slices.Clip(old.indexed), replaced: make(chan struct{})}
	for _, sc := range set.cluster.Latest().Stores {
		i := slices.IndexFunc(old.present, func(s *Store) bool { return s.Name == sc.Name && (bound(s) || reflect.DeepEqual(s.Config, sc)) })
		if i >= 0 {
			next.present = append(next.present, old.present[i])
			continue
		}
		s, err := set.newStore(sc, len(next.indexed))
		if err != nil {
			return fmt.Errorf("store %s: %w", sc.Name, err)
		}
		next.present, next.indexed = append(next.present, s), append(next.indexed, s)
	}
	var leaving []*Store
	for i, s := range old.present {
		switch {
		case slices.Contains(next.present, s):
		case bound(s):
			next.present = slices.Insert(next.present, min(i, len(next.present)), s)
		default:
			leaving = append(leaving, s)
		}
	}
	if slices.Equal(old.present, next.present) {
		return nil
	}
	set.members.Store(next)
	for _, s := range leaving {
		slog.Info("a store has been taken out", "store", s.Name)
		s.leave()
		time.AfterFunc(HoldLimit, s.stop) // work that had chosen it can end
	}
	for i, s := range next.indexed[len(old.indexed):] {
		if old.present != nil {
			slog.Info("a store has joined", "store", s.Name)
		}
		s.start(time.Duration(i/storesAtOnce) * wavePause)
	}
	close(old.replaced)
	return nil
}

// A process first calls on the stores in waves. Hundreds of logins at once would all run out of time together.
const (
	storesAtOnce = 10
	wavePause    = 50 * time.Millisecond
)

func (set *Set) newStore(sc config.Store, index int) (*Store, error) {
	c := set.cluster
	nodes, err := nodeConfigs(c, sc)
	if err != nil {
		return nil, err
	}
	replicas, err := replicaConfigs(c, sc)
	if err != nil {
		return nil, err
	}
	var named []string
	for _, n := range sc.Nodes {
		named = append(named, n.Name)
	}
	s := &Store{
		Name: sc.Name, Index: index, External: sc.External != "", Config: sc,
		set: set, router: set.router, routers: len(c.Routers), peers: peersOf(c, set.router), changed: make(chan struct{}),
		standbys: standbys{replicas: replicas, watched: map[*pgxpool.Config]*Standby{}},
		nodes:    nodeList{named: named, configs: nodes},
		kick:     make(chan struct{}, 1), activity: &set.activity, heirs: map[*pgxpool.Config]*heir{},
		calls: calls{byNode: map[*pgxpool.Config]*call{}},
	}
	s.ctx, s.stop = context.WithCancel(set.ctx)
	s.membership, s.leave = context.WithCancel(context.Background())
	s.endOutage()
	s.searchWidened = make(chan struct{})
	s.widenSearch = sync.OnceFunc(func() { close(s.searchWidened) })
	return s, nil
}

func (s *Store) start(after time.Duration) {
	s.set.done.Go(func() { s.watchOutages(s.ctx) })
	for i, node := range s.nodes.all() {
		s.set.done.Go(func() {
			if sleep.For(s.ctx, s.amongOthers(after)); i > 0 {
				s.awaitFirstNode(s.ctx)
			}
			s.follow(s.ctx, node)
		})
	}
}
