package hot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
)

func FuzzDecodePart(f *testing.F) {
	seed := (&Part{
		Origin: Origin{Store: "inventory"}.Encode(), ID: xact.ID{Decider: "inventory", Era: 3, Serial: 1 << 62, Parts: "orders"},
		Statements: []Statement{{Query: wire.Text("UPDATE stock SET n = n - $1", "1"), Row: "stock/7", Answered: "UPDATE 1"}},
	}).encode(true)
	f.Add(seed)
	f.Add(seed[:len(seed)-3])
	f.Fuzz(func(t *testing.T, request []byte) {
		p, err := decodePart(request)
		if err != nil {
			return
		}
		again, err := decodePart(p.encode(true))
		require.NoError(t, err)
		require.Equal(t, p, again)
	})
}
