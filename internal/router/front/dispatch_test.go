package front

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/router/strategy"
	"cleave/internal/sql/analyze"
)

func TestEveryStatementOfTheRoutersOwnHasAHandler(t *testing.T) {
	for kind := range analyze.Notify + 1 {
		how, _ := strategy.Choose(&strategy.Statement{Plan: &analyze.Plan{Kind: kind}})
		assert.Equal(t, how == strategy.Own, ownStatements[kind] != nil, "kind %d", kind)
	}
}
