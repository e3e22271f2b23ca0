package analyze

import (
	"reflect"
	"slices"

	"cleave/internal/sql/catalog"
)

// Gain is what a statement does under one catalog, and did not under an earlier one.
type Gain struct {
	Traits
	State     State
	Reads     bool // it reads or locks other tables
	Sequences bool // it uses other sequences
}

// GainOver compares two plans of one statement.
func (p *Plan) GainOver(earlier *Plan) Gain {
	g := Gain{
		Traits: p.Traits() &^ earlier.Traits(), State: p.State,
		Reads: hasOthers(p.Reads, earlier.Reads) || hasOthers(p.Locks, earlier.Locks), Sequences: hasOthers(p.Sequences, earlier.Sequences),
	}
	is, was := reflect.ValueOf(&g.State).Elem(), reflect.ValueOf(earlier.State)
	for i := range is.NumField() {
		if field := is.Field(i); field.Kind() == reflect.Slice && field.Len() <= was.Field(i).Len() || field.Comparable() && field.Equal(was.Field(i)) {
			field.SetZero()
		}
	}
	return g
}

func hasOthers(relations, known []*catalog.Relation) bool {
	return slices.ContainsFunc(relations, func(r *catalog.Relation) bool {
		return !slices.ContainsFunc(known, func(k *catalog.Relation) bool { return k.OID == r.OID })
	})
}
