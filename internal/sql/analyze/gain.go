package analyze

import (
	"reflect"
	"slices"

	"cleave/internal/sql/catalog"
)

// Gain is what a statement does under one catalog, and did not under an earlier one.
type Gain struct {
	Traits
	State State

	Reads, Writes, Sequences []*catalog.Relation // Reads has what it locks too
}

// Any says whether it does anything that it did not.
func (g Gain) Any() bool {
	return g.Traits != 0 || g.State.Any() || len(g.Reads)+len(g.Writes)+len(g.Sequences) > 0
}

// GainOver compares two plans of one statement.
func (p *Plan) GainOver(earlier *Plan) Gain {
	g := Gain{
		Traits: p.Traits() &^ earlier.Traits(), State: p.State,
		Reads:  slices.Concat(without(p.Reads, earlier.Reads), without(p.Locks, earlier.Locks)),
		Writes: without(p.Writes, earlier.Writes), Sequences: without(p.Sequences, earlier.Sequences),
	}
	g.Traits |= Settings.when(slices.ContainsFunc(p.Settings, func(name string) bool { return !slices.Contains(earlier.Settings, name) }))
	is, was := reflect.ValueOf(&g.State).Elem(), reflect.ValueOf(earlier.State)
	for i := range is.NumField() {
		if field := is.Field(i); field.Kind() == reflect.Slice && field.Len() <= was.Field(i).Len() || field.Comparable() && field.Equal(was.Field(i)) {
			field.SetZero()
		}
	}
	return g
}

func without(relations, known []*catalog.Relation) []*catalog.Relation {
	return slices.DeleteFunc(slices.Clone(relations), func(r *catalog.Relation) bool {
		return slices.ContainsFunc(known, func(k *catalog.Relation) bool { return k.OID == r.OID })
	})
}
