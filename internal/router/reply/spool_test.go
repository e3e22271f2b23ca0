package reply

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
)

func TestAnswerThatCannotBeKeptIsRefusedWhole(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	var client bytes.Buffer
	out := Output{To: &client, HasHoles: func() bool { return false }}
	out.Append([]byte("earlier")...)
	err := out.Provided(func() (bool, error) { return false, nil }, func() (bool, error) {
		out.Append(make([]byte, spoolAt)...)
		err := out.Flush()
		out.Append([]byte("the rest")...)
		return true, err
	})
	require.Equal(t, sqlstate.DiskFull, sqlstate.Of(err))
	require.NoError(t, out.Flush())
	require.Equal(t, "earlier", client.String())
}
