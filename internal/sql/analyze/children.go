package analyze

import (
	"reflect"
	"sync"

	"google.golang.org/protobuf/proto"
)

// Children calls visit for each message directly inside m. Planning a statement is mostly this, and protobuf's own reflection is several times slower.
func Children(m proto.Message, visit func(proto.Message)) {
	v := reflect.ValueOf(m).Elem()
	if !v.IsValid() {
		return
	}
	message := func(v reflect.Value) { visit(v.Interface().(proto.Message)) } //nolint:forcetypeassert // see nestingFields
	for _, i := range nestingFields(v.Type()) {
		switch field := v.Field(i); {
		case field.IsNil():
		case field.Kind() == reflect.Pointer:
			message(field)
		case field.Kind() == reflect.Slice:
			for j := range field.Len() {
				message(field.Index(j))
			}
		case !field.Elem().IsNil(): // one of several, in a struct of its own
			if held := field.Elem().Elem().Field(0); held.Kind() == reflect.Pointer {
				message(held)
			}
		}
	}
}

var nestingByType sync.Map // reflect.Type -> []int

// nestingFields returns the fields of a message's struct that can hold messages.
func nestingFields(t reflect.Type) (fields []int) {
	if known, ok := nestingByType.Load(t); ok {
		return known.([]int) //nolint:forcetypeassert // the map holds nothing else
	}
	for i := range t.NumField() {
		f := t.Field(i)
		if f.Type.Kind() == reflect.Slice {
			f.Type = f.Type.Elem()
		}
		if f.IsExported() && (f.Type.Kind() == reflect.Interface || f.Type.Implements(reflect.TypeFor[proto.Message]())) {
			fields = append(fields, i)
		}
	}
	nestingByType.Store(t, fields)
	return fields
}
