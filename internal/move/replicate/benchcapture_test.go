package replicate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkCapture measures what capture costs the peak rate of writes, beside the designs that were not chosen. It goes
// through them in turn, several times, on one server. No relay runs, but the designs that use the log have it decoded. The
// fence's trigger is there in all but "nothing" and "native".
func BenchmarkCapture(b *testing.B) {
	const (
		rounds  = 3
		restore = `DROP FUNCTION IF EXISTS trial CASCADE; DROP INDEX IF EXISTS cleave.trial; TRUNCATE cleave.outbox_1_0;
			ALTER TABLE items ENABLE TRIGGER cleave_capture, ENABLE ALWAYS TRIGGER cleave_guard;`
		off = `ALTER TABLE items DISABLE TRIGGER cleave_capture;`
	)
	trial := func(each, body string) string {
		return off + `CREATE FUNCTION trial() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN ` + body + `; RETURN NULL; END $$;
			CREATE TRIGGER trial AFTER UPDATE ON items ` + each + ` EXECUTE FUNCTION trial();`
	}
	designs := [][2]string{
		{"nothing", off + `ALTER TABLE items DISABLE TRIGGER cleave_guard`},
		{"fence-only", off},
		{"chosen", `SELECT`},
		{"b-tree", `CREATE INDEX trial ON cleave.outbox_1_0 (xid)`},
		{"brin", `CREATE INDEX trial ON cleave.outbox_1_0 USING brin (xid) WITH (pages_per_range = 16)`},
		{"statement", trial(`REFERENCING OLD TABLE AS o NEW TABLE AS n`,
			`INSERT INTO cleave.outbox_1_0 SELECT txid_current(), TG_RELID, concat(id) FROM (SELECT id FROM o UNION SELECT id FROM n) k`)},
		{"wal-message", trial(`FOR EACH ROW`, `PERFORM pg_logical_emit_message(true, 'k', concat(NEW.id))`)},
		{"wal-rows", off},
		{"native", off + `ALTER TABLE items DISABLE TRIGGER cleave_guard`},
		// The least that one row a transaction could cost: the keys are gathered, and never written.
		{"gather-only", trial(`FOR EACH ROW`, `PERFORM set_config('trial.keys', concat(current_setting('trial.keys', true), ',', NEW.id), true)`)},
	}
	published := map[string]string{"wal-message": ``, "wal-rows": `FOR TABLE items (id)`, "native": `FOR TABLE items`}
	m := benchMove(b, *benchRows, "wal_level=logical")
	m.install()
	m.write(`ALTER EVENT TRIGGER cleave_capture DISABLE`)
	rates, wal := map[string][]float64{}, map[string]float64{}
	writes := 0
	for range rounds {
		for _, d := range designs {
			m.write(restore, d[1], `VACUUM items`)
			const position = `pg_current_wal_insert_lsn() - '0/0'`
			awaitDecoding := func(int64) {}
			if publish, ok := published[d[0]]; ok {
				awaitDecoding = m.decode(publish)
			}
			before := m.number(m.owner.app, position)
			done, rate := writeLoad{pick: uniform}.runFor(m, *benchTime/rounds)
			rates[d[0]], wal[d[0]] = append(rates[d[0]], rate), (m.number(m.owner.app, position)-before)/float64(5*done.TotalCount())
			awaitDecoding(5 * done.TotalCount())
			writes += 5 * int(done.TotalCount())
		}
	}
	require.Equal(b, writes, int(m.number(m.owner.app, `SELECT sum(qty) FROM items`)))
	for _, d := range designs {
		r := slices.Sorted(slices.Values(rates[d[0]]))
		fmt.Printf("%-12s %6.0f writes/s (%.0f-%.0f), %.0f WAL bytes a write\n", d[0], r[rounds/2], r[0], r[rounds-1], wal[d[0]])
	}
	b.ReportMetric(0, "ns/op")
}
