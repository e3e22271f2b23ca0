package analyze

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestChildrenFindsEveryFieldOfEveryNode(t *testing.T) {
	checked := 0
	for kind := range protoregistry.GlobalTypes.RangeMessages {
		fields := kind.Descriptor().Fields()
		for i := 0; i < fields.Len() && kind.Descriptor().ParentFile().Package() == "pg_query"; i++ {
			m, field := kind.New(), fields.Get(i)
			var want, got []proto.Message
			add := func(v protoreflect.Value) { want = append(want, v.Message().Interface()) }
			switch {
			case field.IsMap():
				continue // no parse tree has one
			case field.Message() == nil:
				m.Set(field, m.NewField(field))
			case field.IsList():
				add(m.Mutable(field).List().AppendMutable())
				add(m.Mutable(field).List().AppendMutable())
			default:
				add(m.Mutable(field))
			}
			Children(m.Interface(), func(child proto.Message) { got = append(got, child) })
			require.Len(t, got, len(want), field.FullName())
			for j := range want {
				require.Same(t, want[j], got[j], field.FullName())
			}
			checked++
		}
	}
	require.Greater(t, checked, 1000)
}
