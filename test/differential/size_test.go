package differential_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
)

// The ledger is larger than a statement may fetch. Under READ COMMITTED every table is fetched, so a statement there
// succeeds only if it narrows the ledger.
func TestLargeTablesAreNarrowedOrRefused(t *testing.T) {
	p := shop(t)
	p.must(`INSERT INTO ledger SELECT i, repeat('x', 30000) || i FROM generate_series(1, 5000) i;
		CREATE VIEW entries AS SELECT o.id, o.customer, l.filler FROM orders o JOIN ledger l USING (id);
		CREATE VIEW named AS SELECT c.name, e.* FROM customers c LEFT JOIN entries e ON e.customer = c.id`)
	p.must(`ANALYZE ledger`)
	for _, sql := range lines(t, "narrowed.sql") {
		p.inEachMode(func() {
			want, _ := p.compare(t, statement{sql: sql})
			assert.Empty(t, want.Error, sql)
		})
	}

	const everything = `SELECT max(right(filler, id)) FROM ledger WHERE id NOT IN (SELECT id FROM customers)`
	p.same(everything, "BEGIN", "SAVEPOINT s")
	_, err := p.ask(p.routed, statement{sql: everything})
	assert.Equal(t, sqlstate.TooLarge, sqlstate.Of(err))
	require.ErrorContains(t, err, "public.ledger")
	p.same("ROLLBACK TO s", "TABLE billed", "COMMIT")

	t.Run("the router's room is shared", func(t *testing.T) { testSharedRoom(t, p) })
}

// Each statement fetches 90 MB and then waits for a lock, so only four of them fit at once.
func testSharedRoom(t *testing.T, p *pair) {
	const large = `SELECT count(filler) FROM ledger, customers c WHERE ledger.id <= 3000 AND c.id = 1 AND pg_advisory_xact_lock_shared(c.id) IS NOT NULL`
	want, err := p.ask(p.plain, statement{sql: large})
	require.NoError(t, err)
	p.must(`SELECT pg_advisory_lock(1)`)
	answers := make(chan answer)
	for range 6 {
		client := p.session()
		go func() {
			got, _ := client.ask(client.routed, statement{sql: large})
			answers <- got
		}()
	}
	for range 2 {
		select {
		case got := <-answers:
			assert.Equal(t, answer{Error: "53200"}, got)
		case <-time.After(patience):
			require.Fail(t, "every statement has fetched its rows")
		}
		p.same("TABLE billed")
	}
	p.must(`SELECT pg_advisory_unlock(1)`)
	for range 4 {
		assert.Equal(t, want, <-answers)
	}
	p.same(large)
}
