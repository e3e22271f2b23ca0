package router_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

var plainSchema = forEach(`CREATE TABLE @ (id int PRIMARY KEY, v text); CREATE TABLE @_log (id int); INSERT INTO @ VALUES (1), (2), (3);`)

func TestTimeoutsSpanStores(t *testing.T) {
	c := compare(t, plainSchema)

	// Each store's share of the statement takes less than the limit.
	c.ok(`CREATE ROLE reader; GRANT SELECT ON b, c TO reader; CREATE FUNCTION slow() RETURNS boolean LANGUAGE sql AS 'SELECT true FROM pg_sleep(0.4)'`,
		`ALTER TABLE b ENABLE ROW LEVEL SECURITY; ALTER TABLE c ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON b USING (slow()); CREATE POLICY p ON c USING (slow())`,
		`SET ROLE reader; SET statement_timeout = '2s'`)
	require.Contains(t, c.same(`SELECT count(*) FROM b, c`), "57014")
	c.ok(`SELECT 1`, `RESET ROLE; RESET statement_timeout`)

	c.ok(`SET idle_in_transaction_session_timeout = '2s'`)
	require.Empty(t, c.routedCode(`BEGIN`, `UPDATE a SET v = 'kept'`, `SELECT pg_sleep(1) FROM b`, `COMMIT`))
	c.ok(`BEGIN; UPDATE a SET v = 'lost'; UPDATE b SET v = 'lost'`)
	for _, conn := range []*pgx.Conn{c.plain, c.routed} {
		_, err := conn.WaitForNotification(t.Context())
		require.ErrorContains(t, err, "25P03")
	}

	c.reconnect()
	c.ok(`SELECT v FROM b`, `SET idle_session_timeout = '1s'`)
	for _, conn := range []*pgx.Conn{c.plain, c.routed} {
		_, err := conn.WaitForNotification(t.Context())
		require.ErrorContains(t, err, "57P05")
	}
}
