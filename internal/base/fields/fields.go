// Package fields says whether a struct has nothing but what a list allows. Code that is right only for those fields then stays
// right when the struct gains another.
package fields

import (
	"path"
	"reflect"
	"slices"
	"strings"
)

// AllowList has the fields of T that must be empty.
type AllowList[T any] struct{ others [][]int }

// Allow takes the fields that may have any value. "a.b" is a field of the struct a, and * is a wildcard. It panics for a name that fits none.
func Allow[T any](names ...string) *AllowList[T] {
	l, unused := &AllowList[T]{}, slices.Clone(names)
	var walk func(t reflect.Type, prefix string, index []int)
	walk = func(t reflect.Type, prefix string, index []int) {
		for i := range t.NumField() {
			name, index := prefix+t.Field(i).Name, append(slices.Clip(index), i)
			fits := func(pattern string) bool { matched, _ := path.Match(pattern, name); return matched }
			switch {
			case slices.ContainsFunc(names, fits):
				unused = slices.DeleteFunc(unused, fits)
			case slices.ContainsFunc(names, func(allowed string) bool { return strings.HasPrefix(allowed, name+".") }):
				walk(t.Field(i).Type, name+".", index)
			default:
				l.others = append(l.others, index)
			}
		}
	}
	if walk(reflect.TypeFor[T](), "", nil); len(unused) > 0 {
		panic("no field is called " + unused[0])
	}
	return l
}

// Admits says whether each other field is zero, or an empty map or slice.
func (l *AllowList[T]) Admits(value *T) bool {
	whole := reflect.ValueOf(value).Elem()
	for _, index := range l.others {
		field := whole.FieldByIndex(index)
		if kind := field.Kind(); !field.IsZero() && (kind != reflect.Map && kind != reflect.Slice || field.Len() > 0) {
			return false
		}
	}
	return true
}
