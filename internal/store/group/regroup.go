package group

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/crashpoint"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// A table changes groups without changing stores, and only between groups that are at rest. So routers send it to the
// same place before and after, and the stores need not change at one moment. The store that has the table changes
// first, and then the first store. If that is cut short, the two disagree on the members, which stops any move of those
// groups until the declaration is repeated.

// ElsewhereError reports tables that are not in the store of the group that they are to join.
type ElsewhereError struct {
	Members  []string
	From, To string

	groups []string // that lose or gain them
}

func (e *ElsewhereError) Error() string {
	return fmt.Sprintf("this takes %s from store %s to store %s; add --move to have that done, or declare the groups as they are",
		strings.Join(e.Members, ", "), e.From, e.To)
}

// TransitError reports tables that an earlier command has left on their way to another store.
type TransitError struct{ Group string }

func (e *TransitError) Error() string {
	return "its move was begun by --move; add --move to see that through"
}

// A transit group carries tables to the store of their next group. It gives any declaration those that it lists, and gives up
// all to a declaration of a group that it serves. It ends once it has none or rests in the first store.
const (
	transitPrefix = "cleave-transit-"
	transitOwner  = "cleave:" // and the groups that it serves, separated by commas
)

func (g Group) isTransit() bool { return strings.HasPrefix(g.Name, transitPrefix) }

// serves names the groups that a transit group's tables have left or are to join. Any other group serves itself.
func (g Group) serves() []string {
	if !g.isTransit() {
		return []string{g.Name}
	}
	if names, ok := strings.CutPrefix(g.Owner, transitOwner); ok {
		return strings.Split(names, ",")
	}
	return nil
}

func servedBy(groups []Group, ids ...int) (names []string) {
	for _, g := range groups {
		if slices.Contains(ids, g.ID) {
			names = append(names, g.serves()...)
		}
	}
	return names
}

// Transit puts tables that are elsewhere into a group that can be moved by itself, and returns its name.
func Transit(ctx context.Context, stores *store.Set, elsewhere *ElsewhereError) (string, error) {
	members, owner := elsewhere.Members, transitOwner+strings.Join(slices.Compact(slices.Sorted(slices.Values(elsewhere.groups))), ",")
	groups, err := regroup(ctx, stores, false, func(ctx context.Context, r *regrouping) error {
		r.wanted = []Group{{Name: transitPrefix + strings.ToLower(rand.Text()[:6]), Owner: owner, Tables: members}}
		for _, g := range r.existing {
			if rest := g.without(members); len(rest.members()) < len(g.members()) {
				r.wanted = append(r.wanted, rest)
			}
		}
		return r.define(ctx)
	})
	i := slices.IndexFunc(groups, func(g Group) bool { return slices.Contains(g.members(), members[0]) })
	if i < 0 {
		return "", cmp.Or(err, fmt.Errorf("%s is gone", members[0]))
	}
	return groups[i].Name, err
}

// unload returns what is left of a transit group once other groups have taken their members.
func (r *regrouping) unload(transit Group, taken []string) Group {
	served := slices.ContainsFunc(r.wanted, func(g Group) bool { return slices.Contains(transit.serves(), g.Name) })
	if place := r.places[transit.ID]; served || place.Store == r.stores.First() && place.Peer == "" {
		taken = transit.members()
	}
	rest := transit.without(taken)
	if len(rest.Tables) < len(transit.Tables) {
		rest.Sequences = nil // they follow their tables
	}
	return rest
}

func (g Group) without(members []string) Group {
	taken := func(name string) bool { return slices.Contains(members, name) }
	g.Tables, g.Sequences = slices.DeleteFunc(slices.Clone(g.Tables), taken), slices.DeleteFunc(slices.Clone(g.Sequences), taken)
	return g
}

// regrouping is one attempt at changing groups, in a transaction of the first store.
type regrouping struct {
	tx       pgx.Tx
	stores   *store.Set
	places   map[int]Place // by group; one whose owner does not answer is missing
	existing []Group
	wanted   []Group
	nextID   int
	reserved *[]int // ids that an earlier attempt has set aside, for groups that begin in another store
	spare    int    // how many of those this one has taken
}

var (
	errDryRun  = errors.New("dry run")
	errNeedsID = errors.New("a group that begins in another store needs an id that no other can get")
	errNoOwner = errors.New("the store that owns it does not answer; see `cleave status`")
)

// regroup runs plan, which must call define, and returns the wanted groups once every router knows.
func regroup(ctx context.Context, stores *store.Set, dryRun bool, plan func(context.Context, *regrouping) error) (groups []Group, err error) {
	first, err := stores.First().Refresh(ctx)
	if err != nil {
		return nil, err
	}
	places := map[int]Place{}
	if slices.ContainsFunc(first.State.Authority, func(a store.Authority) bool { return a.State == store.Follower }) {
		places = Places(ctx, stores)
	}
	var reserved []int
	attempt := func(tx pgx.Tx) error {
		r := &regrouping{tx: tx, stores: stores, places: maps.Clone(places), reserved: &reserved}
		if err := r.begin(ctx); err != nil {
			return err
		}
		if err := plan(ctx, r); err != nil && (!dryRun || !errors.Is(err, errNeedsID)) {
			return err
		}
		if groups, err = r.result(ctx); err != nil || dryRun {
			return cmp.Or(err, errDryRun)
		}
		return r.mirror(ctx, groups)
	}
	for err = errNeedsID; errors.Is(err, errNeedsID); {
		if err = fence.Gently(ctx, first.Pool, "declare groups", attempt); errors.Is(err, errNeedsID) {
			var id int
			if err := fence.Gently(ctx, first.Pool, "declare groups", func(tx pgx.Tx) error { return reserveID(ctx, tx, &id) }); err != nil {
				return nil, err
			}
			reserved = append(reserved, id)
		}
	}
	switch {
	case errors.Is(err, errDryRun):
		return groups, nil
	case err != nil:
		return nil, err
	case len(places) > 0:
		err = fence.Reconcile(ctx, first.Pool)
	}
	return groups, cmp.Or(err, stores.First().Announce(ctx))
}

// An id is a place in cleave.epochs, so failed declarations should not use any up. But no id may get two owners, so one
// for another store is taken for good before that store hears of it.
const (
	nextIDSQL = `SELECT coalesce(max(group_id), 0) + 1 FROM cleave.authority`
	// turnSQL puts a transaction in order with DDL and with other declarations.
	turnSQL = `UPDATE cleave.catalog SET version = version + 1, regroupings = regroupings + 1`
)

func reserveID(ctx context.Context, tx pgx.Tx, id *int) error {
	if _, err := tx.Exec(ctx, turnSQL); err != nil {
		return err
	}
	if err := tx.QueryRow(ctx, nextIDSQL).Scan(id); err != nil {
		return err
	}
	return fence.Enrol(ctx, tx, *id, false)
}

func (r *regrouping) begin(ctx context.Context) (err error) {
	_, err = r.tx.Exec(ctx, `SET LOCAL idle_in_transaction_session_timeout = '10s'; `+turnSQL+`; SELECT cleave.refresh_members()`)
	if err != nil {
		return err
	}
	if r.existing, err = List(ctx, r.tx); err != nil {
		return err
	}
	r.places[0] = Place{Store: r.stores.First(), Authority: store.Authority{State: store.Owner}}
	for _, g := range r.existing {
		record, err := fence.Read(ctx, r.tx, g.ID)
		if err != nil {
			return err
		}
		if record.State != store.Follower {
			r.places[g.ID] = Place{r.stores.First(), record.Authority}
		} else if r.places[g.ID].Store == r.stores.First() {
			delete(r.places, g.ID)
		}
	}
	return r.tx.QueryRow(ctx, nextIDSQL).Scan(&r.nextID)
}

// define gives the first store the wanted groups, and checks that no table changes stores by that.
func (r *regrouping) define(ctx context.Context) error {
	before := groupsOf(r.existing)
	var lacksID error
	for i := range r.wanted {
		g := &r.wanted[i]
		if g.ID == 0 {
			if err := r.found(ctx, g, before); errors.Is(err, errNeedsID) {
				lacksID = err
			} else if err != nil {
				return err
			}
		}
		if err := g.save(ctx, r.tx); err != nil {
			return err
		}
		if err := g.setMembers(ctx, r.tx); err != nil {
			return err
		}
	}
	if _, err := r.tx.Exec(ctx, `SELECT cleave.refresh_members()`); err != nil {
		return err
	}
	after, err := List(ctx, r.tx)
	if err != nil {
		return err
	}
	return cmp.Or(r.checkChanges(ctx, before, after), lacksID)
}

func groupsOf(groups []Group) map[string]int {
	ids := map[string]int{}
	for _, g := range groups {
		for _, member := range g.members() {
			ids[member] = g.ID
		}
	}
	return ids
}

// found gives a new group its id and its store: the first, unless none of its tables is there.
func (r *regrouping) found(ctx context.Context, g *Group, groupOf map[string]int) (lacksID error) {
	home := r.places[groupOf[g.members()[0]]].Store
	if home == nil || slices.ContainsFunc(g.members(), func(name string) bool { return r.places[groupOf[name]].Store == r.stores.First() }) {
		home = r.stores.First()
	}
	if home != r.stores.First() && r.spare < len(*r.reserved) {
		g.ID, r.spare = (*r.reserved)[r.spare], r.spare+1
	} else {
		g.ID, r.nextID = r.nextID, r.nextID+1
		if home != r.stores.First() {
			lacksID = errNeedsID
		}
	}
	r.places[g.ID] = Place{home, store.Authority{State: store.Owner}}
	return cmp.Or(fence.Enrol(ctx, r.tx, g.ID, home == r.stores.First()), lacksID)
}

func (r *regrouping) checkChanges(ctx context.Context, before map[string]int, groups []Group) error {
	after := groupsOf(groups)
	all := maps.Clone(before)
	maps.Copy(all, after)
	var elsewhere *ElsewhereError
	checked := map[int]bool{0: true}
	for _, member := range slices.Sorted(maps.Keys(all)) {
		if before[member] == after[member] {
			continue
		}
		for _, id := range []int{before[member], after[member]} {
			if checked[id] {
				continue
			}
			checked[id] = true
			if err := r.requireAtRest(ctx, id); err != nil {
				g := groups[slices.IndexFunc(groups, func(g Group) bool { return g.ID == id })]
				if g.isTransit() && errors.Is(err, errMoving) {
					err = &TransitError{g.Name}
				}
				return fmt.Errorf("group %s cannot gain or lose %s: %w", g.Name, member, err)
			}
		}
		from, to := r.places[before[member]].Store.Name, r.places[after[member]].Store.Name
		if from != to && elsewhere == nil {
			elsewhere = &ElsewhereError{From: from, To: to}
		}
		if elsewhere != nil && elsewhere.From == from && elsewhere.To == to {
			elsewhere.Members = append(elsewhere.Members, member)
			elsewhere.groups = append(elsewhere.groups, servedBy(groups, before[member], after[member])...)
		}
	}
	if elsewhere != nil {
		return elsewhere
	}
	return nil
}

var errMoving = errors.New("its tables can change only while it is not moving; finish or abort its move first")

func (r *regrouping) requireAtRest(ctx context.Context, id int) error {
	switch place := r.places[id]; {
	case place.Store == nil:
		return errNoOwner
	case place.Peer != "":
		return errMoving
	case place.Store == r.stores.First():
		if err := holdAtRest(ctx, r.tx, id); err != nil {
			return err
		}
	}
	return requireTidy(ctx, r.tx, id) // in another store, mirror holds it at rest
}

// holdAtRest keeps a group that the store owns from starting to move until the transaction ends.
func holdAtRest(ctx context.Context, tx pgx.Tx, id int) error {
	var atRest bool
	err := tx.QueryRow(ctx, `SELECT state = 'owner' AND peer = '' FROM cleave.authority WHERE group_id = $1 FOR UPDATE`, id).Scan(&atRest)
	if err == nil && !atRest {
		err = errMoving
	}
	return err
}

// result returns the wanted groups as they now are, and ends the transit groups that have lost their members.
func (r *regrouping) result(ctx context.Context) ([]Group, error) {
	groups, err := List(ctx, r.tx)
	if err == nil {
		_, err = r.tx.Exec(ctx, dropTransitsSQL, transitPrefix)
	}
	return slices.DeleteFunc(groups, func(g Group) bool { return !slices.ContainsFunc(r.wanted, g.sameName) }), err
}

const dropTransitsSQL = `DELETE FROM cleave.groups g WHERE starts_with(name, $1) AND NOT EXISTS (SELECT FROM cleave.members WHERE group_id = g.id)`

// mirror tells the other stores of the groups that rest in them.
func (r *regrouping) mirror(ctx context.Context, groups []Group) error {
	for _, s := range r.stores.All()[1:] {
		resting := slices.DeleteFunc(slices.Clone(groups), func(g Group) bool { return r.places[g.ID].Store != s || r.places[g.ID].Peer != "" })
		if len(resting) == 0 {
			continue
		}
		db, err := s.Pool(ctx)
		if err == nil {
			err = fence.Gently(ctx, db, "declare groups", func(tx pgx.Tx) error { return settle(ctx, tx, resting) })
		}
		if err == nil {
			err = cmp.Or(fence.Reconcile(ctx, db), s.Announce(ctx))
		}
		if err != nil {
			return fmt.Errorf("declare groups in store %s: %w", s.Name, err)
		}
		crashpoint.Hit("regroup/mirrored")
	}
	return nil
}

// settle defines groups in the store that owns them, or in which they begin.
func settle(ctx context.Context, tx pgx.Tx, groups []Group) error {
	for _, g := range groups {
		if err := g.define(ctx, tx, true); err != nil {
			return err
		}
		if err := holdAtRest(ctx, tx, g.ID); err != nil {
			return fmt.Errorf("group %s: %w", g.Name, err)
		}
	}
	_, err := tx.Exec(ctx, `SELECT cleave.refresh_members()`)
	return err
}
