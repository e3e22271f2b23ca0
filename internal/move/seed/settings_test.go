package seed_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/move/seed"
	"cleave/internal/testkit/pgtest"
)

func TestAStoreGetsASettingOnceAndLosesItAgain(t *testing.T) {
	c, stores, first, second := start(t)
	from, err := stores.First().Refresh(t.Context())
	require.NoError(t, err)
	to, err := stores.All()[1].Refresh(t.Context())
	require.NoError(t, err)
	give := func() (written string) {
		defaults, err := seed.ReadDefaults(t.Context(), from)
		require.NoError(t, err)
		require.NoError(t, defaults.GiveTo(t.Context(), "orders", to))
		return text(t, second, `SELECT coalesce(min(xmin::text), '') FROM pg_db_role_setting WHERE (setrole, setdatabase) = (0, 0)`)
	}
	zone := func(store int) string { return text(t, pgtest.Connect(t, c.Stores[store].External), `SHOW TimeZone`) }

	give() // opens connections that are older than what follows
	exec(t, first, `ALTER ROLE ALL SET TimeZone = 'Asia/Tokyo'`)
	written := give()
	require.Equal(t, "Asia/Tokyo", zone(1))
	require.Equal(t, written, give())

	exec(t, first, `ALTER ROLE ALL RESET TimeZone`)
	give()
	require.Equal(t, zone(0), zone(1))
}
