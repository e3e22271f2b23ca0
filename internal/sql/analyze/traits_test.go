package analyze_test

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/sql/analyze"
)

// A flag with no trait would pass every allow-list.
func TestEveryFlagOfAPlanHasATraitOfItsOwn(t *testing.T) {
	var plan analyze.Plan
	var seen analyze.Traits
	assert.Zero(t, plan.Traits())
	for _, flags := range []reflect.Value{reflect.ValueOf(&plan).Elem(), reflect.ValueOf(&plan.Time).Elem()} {
		for field, flag := range flags.Fields() {
			if flag.Kind() != reflect.Bool {
				continue
			}
			flag.SetBool(true)
			assert.NotZero(t, plan.Traits()&^seen, "add %s to traits.go, and to the allow-lists that are right for it", field.Name)
			seen |= plan.Traits()
			flag.SetBool(false)
		}
	}
}
