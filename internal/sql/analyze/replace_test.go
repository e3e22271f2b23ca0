package analyze

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEmptyExpressionIsAnError(t *testing.T) {
	_, err := ParseExpression("")
	require.Error(t, err)
}
