package analyze

import "reflect"

// Absorb makes the plan of some writes, which nobody shares, that of one more. It takes every flag and list, so that it misses no new one.
func (p *Plan) Absorb(write *Plan) {
	blind := p.Blind && write.Blind
	absorb(reflect.ValueOf(p).Elem(), reflect.ValueOf(write).Elem())
	if p.Blind = blind; p.Kind != write.Kind {
		p.Kind = Merge
	}
}

func absorb(all, more reflect.Value) {
	switch kind := all.Kind(); {
	case !all.CanSet(): // it is part of a memo
	case kind == reflect.Bool:
		all.SetBool(all.Bool() || more.Bool())
	case kind == reflect.Struct:
		for i := range all.NumField() {
			absorb(all.Field(i), more.Field(i))
		}
	case kind == reflect.Slice:
		for _, item := range more.Seq2() {
			if !hasItem(all, item) {
				all.Set(reflect.Append(all, item))
			}
		}
	}
}

func hasItem(list, item reflect.Value) bool {
	for _, other := range list.Seq2() {
		if item.Comparable() && other.Equal(item) {
			return true
		}
	}
	return false
}
