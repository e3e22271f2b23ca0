package contain

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPartsPanicIsItsJobsOnceAllPartsHaveEnded(t *testing.T) {
	failing, ended := make(chan struct{}), false
	err := Call(func() error {
		var parts Group
		parts.Go(func() error { return io.EOF })
		parts.Go(func() error { defer close(failing); panic("a bug") })
		parts.Go(func() error { <-failing; ended = true; return nil })
		_ = parts.Wait()
		return nil
	})
	require.ErrorIs(t, err, ErrPanic)
	require.True(t, ended)
	require.ErrorIs(t, Call(func() error { return io.EOF }), io.EOF)
}
