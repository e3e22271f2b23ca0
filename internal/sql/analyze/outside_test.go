package analyze

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/catalog"
	"cleave/internal/sql/catalog/catalogtest"
	"cleave/internal/testkit/pgtest"
)

// knownOutside are the volatile functions that are known not to roll back. A router takes any that rollsBack lacks for one.
var knownOutside = regexp.MustCompile(`^(binary_upgrade_\w+|brin_(de)?summarize_(range|new_values)|gin_clean_pending_list|lo_export|heap_force_(freeze|kill)|` +
	`autoprewarm_(dump_now|start_worker)|postgres_fdw_disconnect(_all)?|` +
	`dblink(_(cancel_query|close|connect|connect_u|disconnect|exec|fetch|get_notify|get_result|open|send_query))?|` +
	`pg_(backup_(start|stop)|buffercache_evict(_all|_relation)?|(copy|create)_(logical|physical)_replication_slot|create_restore_point|drop_replication_slot|` +
	`file_(rename|sync|unlink|write)|log_(backend_memory_contexts|standby_snapshot)|logical_emit_message|logical_slot_get_(binary_)?changes|promote|reload_conf|` +
	`replication_origin_(advance|drop|(session|xact)_(reset|setup))|replication_slot_advance|rotate_logfile(_old)?|stat_reset\w*|stat_statements_reset|` +
	`stop_making_pinned_objects|switch_wal|sync_replication_slots|truncate_visibility_map|wal_replay_(pause|resume)))$`)

// contrib leaves out what other packages have installed beside it.
const contrib = `{adminpack, amcheck, autoinc, bloom, btree_gin, btree_gist, citext, cube, dblink, dict_int, dict_xsyn, earthdistance, file_fdw, fuzzystrmatch, hstore,
	insert_username, intagg, intarray, isn, lo, ltree, moddatetime, old_snapshot, pageinspect, pg_buffercache, pg_freespacemap, pg_logicalinspect, pg_prewarm,
	pg_stat_statements, pg_surgery, pg_trgm, pg_visibility, pg_walinspect, pgcrypto, pgrowlocks, pgstattuple, postgres_fdw, refint, seg, sslinfo, tablefunc, tcn,
	tsm_system_rows, tsm_system_time, unaccent, uuid-ossp, xml2}`

func TestEveryVolatileFunctionIsClassed(t *testing.T) {
	for name, bin := range map[string]func(testing.TB) string{"usual": func(testing.TB) string { return "" }, "newer": pgtest.NewerBin} {
		t.Run(name, func(t *testing.T) {
			conn := pgtest.Connect(t, pgtest.StartFrom(t, bin(t)).DSN)
			var script string
			var functions []string
			require.NoError(t, conn.QueryRow(t.Context(), `SELECT string_agg(format('CREATE EXTENSION IF NOT EXISTS %I CASCADE', name), '; ')
				FROM pg_available_extensions WHERE name = ANY ($1::text::name[])`, contrib).Scan(&script))
			_, err := conn.Exec(t.Context(), script)
			require.NoError(t, err)
			require.NoError(t, conn.QueryRow(t.Context(), `SELECT array_agg(DISTINCT proname::text) FROM pg_proc WHERE provolatile = 'v'`).Scan(&functions))
			require.Contains(t, functions, "dblink_exec")
			for _, f := range functions {
				assert.NotEqual(t, slices.Contains(rollsBack, f), knownOutside.MatchString(f), "%s must be in one of rollsBack and knownOutside", f)
			}
		})
	}
}

const outsideSchema = `
CREATE EXTENSION dblink; CREATE EXTENSION pgcrypto; CREATE EXTENSION postgres_fdw;
CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw; CREATE FOREIGN TABLE remote (n int) SERVER far;
CREATE TABLE audited (n int); CREATE TABLE audited_log (n int); CREATE TABLE mailed (n int); CREATE TABLE jobs (text text);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE q text := format('INSERT INTO %I VALUES ($1)', TG_TABLE_NAME || '_log');
BEGIN EXECUTE q USING NEW.n; PERFORM gen_salt('bf'), pg_logical_emit_message(true, 'p', ''); RETURN NEW; END $$;
CREATE TRIGGER audit AFTER INSERT ON audited FOR EACH ROW EXECUTE FUNCTION audit();
CREATE FUNCTION mail() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM dblink_exec('far', 'NOTIFY mail'); RETURN NEW; END $$;
CREATE TRIGGER mail AFTER INSERT ON mailed FOR EACH ROW EXECUTE FUNCTION mail();
CREATE VIEW changes AS SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL);
CREATE FUNCTION dynamic_mail() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'INSERT INTO mailed VALUES (1)'; END $$;
CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; END $$;
CREATE FUNCTION run_jobs() RETURNS void LANGUAGE plpgsql AS $$ DECLARE j jobs; BEGIN FOR j IN TABLE jobs LOOP EXECUTE j.text; END LOOP; END $$;
CREATE FUNCTION unknown() RETURNS void LANGUAGE internal AS 'pg_reload_conf'`

func TestWhatActsOutsideItsTransaction(t *testing.T) {
	c, _ := catalogtest.Load(t, outsideSchema)
	cache := NewCache(c)
	for sql, outside := range map[string]bool{
		`INSERT INTO audited VALUES (random())`:            false,
		`SELECT pg_logical_emit_message(true, 'p', 'm')`:   false,
		`SELECT pg_logical_emit_message(false, 'p', 'm')`:  true,
		`SELECT pg_logical_emit_message($1, 'p', 'm')`:     true,
		`SELECT pg_logical_slot_peek_changes('s', $1, $2)`: false,
		`TABLE changes`:                                        true,
		`INSERT INTO mailed VALUES (1)`:                        true,
		`TABLE remote`:                                         false,
		`DELETE FROM remote`:                                   true,
		`COPY audited TO PROGRAM 'mail'`:                       true,
		`SELECT dynamic_mail()`:                                true,
		`SELECT run('TABLE audited')`:                          false,
		`SELECT run('TABLE changes')`:                          true,
		`SELECT run_jobs()`:                                    true,
		`SELECT unknown()`:                                     true,
		`DO $$ BEGIN EXECUTE 'SELECT pg_switch_wal()'; END $$`: true,
	} {
		for range 2 { // the second from the cache
			found, err := cache.Get(sql, public)
			require.NoError(t, err)
			assert.Equal(t, outside, cache.Outside(found[0], nil) != "", "%s: %s", sql, found[0].Outside)
		}
	}
	for source, outside := range map[string]bool{"return n + 1": false, "import smtplib": true} {
		assert.Equal(t, outside, actsOutside(&catalog.Function{Language: "plpython3u", Volatile: true, Source: source}), source)
	}
}
