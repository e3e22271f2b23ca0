package hot

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStatementThatKeepsFailingIsDoubted(t *testing.T) {
	for commitsBetween, doubted := range map[int]bool{0: true, 20: true, 200: false} {
		var template Template
		for range 20 {
			template.Failed()
			for range commitsBetween {
				template.Paid(true)
			}
		}
		require.Equal(t, doubted, template.Doubted(), commitsBetween)
	}
}
