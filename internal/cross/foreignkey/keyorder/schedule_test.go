package keyorder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

type schema struct{ oids uint32 }

func (s *schema) table() *catalog.Relation {
	s.oids++
	r := &catalog.Relation{OID: s.oids}
	r.Root = r
	return r
}

// key returns the event of a delete, for a new key between stores.
func (s *schema) key(child, parent *catalog.Relation, action catalog.Action) Event {
	s.oids++
	k := &catalog.ForeignKey{OID: s.oids, Child: child, Parent: parent, OnDelete: action, StandIn: true}
	child.ForeignKeys, parent.ReferencedBy = append(child.ForeignKeys, k), append(parent.ReferencedBy, k)
	return Event{k, ParentDeleted}
}

func TestRoundsCoverEveryPath(t *testing.T) {
	var s schema
	top, left, bottom, leaf, tree := s.table(), s.table(), s.table(), s.table(), s.table()
	long, short := s.key(left, top, catalog.Cascade), s.key(bottom, top, catalog.Cascade)
	down, check := s.key(bottom, left, catalog.Cascade), s.key(leaf, bottom, catalog.NoAction)
	root, cycle := s.key(tree, left, catalog.Cascade), s.key(tree, tree, catalog.Cascade)
	got := map[Event]rounds{}
	for _, f := range spread([]firing{{Event: long}, {Event: short}}, func(Event) bool { return true }) {
		got[f.Event] = f.rounds
	}
	require.Equal(t, map[Event]rounds{long: {0, 0}, short: {0, 0}, down: {1, 1}, check: {1, 2}, root: {1, 1}, cycle: {2, endless}}, got)
}

func TestKeysThatMeetAreServedRowByRowInFewSteps(t *testing.T) {
	var s schema
	users, messages, files := s.table(), s.table(), s.table()
	reader, sender := s.key(messages, users, catalog.Cascade), s.key(messages, users, catalog.NoAction)
	attached := s.key(files, messages, catalog.Cascade)
	schedule := New[int]([]analyze.Change{{Table: users, Deleted: true}}, func(*catalog.ForeignKey) bool { return false })
	const rows = 1000
	for i := range rows {
		schedule.Add(reader, 2*i, 1, false)
		schedule.Add(sender, 2*i+1, 1, false)
	}
	for want := range 3 * rows {
		require.Equal(t, want, schedule.Next())
		require.Nil(t, schedule.Succeeded(true))
		if want < 2*rows && want%2 == 0 {
			schedule.Add(attached, 2*rows+want/2, 1, false)
		}
		require.LessOrEqual(t, len(schedule.waiting), keptApart+3)
	}
	require.False(t, schedule.Waiting())
}

// PostgreSQL fires a table's triggers in the order of their names, which end in their OIDs.
func TestKeysAreServedInTheOrderOfTheirNames(t *testing.T) {
	var s schema
	users, posts, files := s.table(), s.table(), s.table()
	s.oids = 99_998
	older, newer := s.key(posts, users, catalog.Cascade), s.key(files, users, catalog.Cascade)
	schedule := New[uint32]([]analyze.Change{{Table: users, Deleted: true}}, func(*catalog.ForeignKey) bool { return false })
	schedule.Add(older, older.Key.OID, 1, false)
	schedule.Add(newer, newer.Key.OID, 1, false)
	require.Equal(t, []uint32{100_000, 99_999}, []uint32{schedule.Next(), schedule.Next()})
}
