package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/control"
	"cleave/internal/control/controltest"
	"cleave/internal/ops/audit"
	"cleave/internal/testkit/pgtest"
)

func TestAnEntryOutlastsAnOutageAndHoldsNoPassword(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	c := &config.Cluster{Secret: secret.New(), Control: []config.Control{{Addr: pgtest.FreeAddr(t)}}}
	down, err := control.Open(c)
	require.NoError(t, err)
	defer down.Close()
	require.NoError(t, audit.New(c, down).Record(t.Context(), "flip orders --as postgres://ann:hunter2@db/shop", "started"))

	up := controltest.Start(t, c)
	require.NoError(t, audit.New(c, up).Record(t.Context(), "reverse orders", "failed: password=hunter2 is wrong"))
	log, err := up.AuditLog(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, log, 2)
	require.Equal(t, "flip orders --as postgres://ann:[secret]@db/shop", log[0].Action)
	require.Equal(t, "failed: password=[secret] is wrong", log[1].Outcome)
}
