package router_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/pgtest"
)

var sessionSchema = plainSchema + `CREATE EXTENSION pg_trgm;` + forEach(`
	ALTER TABLE @_log ADD serial serial, ADD at timestamptz, ADD days daterange, ADD note text;
	CREATE FUNCTION @_run(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM @; EXECUTE sql; END $$;
	CREATE FUNCTION @_open(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$ BEGIN OPEN c FOR SELECT '@', id FROM @ ORDER BY id; RETURN c; END $$;`)

// session returns another client of both databases, with more of a connection string.
func (c *compared) session(t *testing.T, options string) *compared {
	other := *c
	other.t, other.routed, other.plain = t, pgtest.Connect(t, c.DSN(0)+options), pgtest.Connect(t, c.plainDSN+options)
	return &other
}

// as logs in to both databases as a user whose password is its first name.
func (c *compared) as(t *testing.T, user, password, options string) *compared {
	other := *c
	other.t = t
	for dsn, conn := range map[string]**pgx.Conn{c.DSN(0): &other.routed, c.plainDSN: &other.plain} {
		*conn = pgtest.Connect(t, withUser(t, dsn, user, password)+options)
	}
	return &other
}

func withUser(t *testing.T, dsn, user, password string) string {
	u, err := url.Parse(dsn)
	require.NoError(t, err)
	u.User = url.UserPassword(user, password)
	return u.String()
}

func TestSessionsKeepTheirOwnState(t *testing.T) {
	c := compare(t, sessionSchema)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *compared)
	}{
		{"local settings", localSettingsCostNothing},
		{"custom settings", customSettingsAreDefinedOnlyWhereSet},
		{"RESET in a statement", resetsWithinAStatementGiveTheStartupValue},
		{"hidden settings", hiddenSettingsFollowTheirSession},
		{"code that no statement shows", unseenCodeLeavesNoMark},
		{"dynamic SQL", dynamicSQLLeavesNothingBehind},
		{"cursors", cursorsAreFound},
		{"portals", portalsAreBoundAtBind},
		{"prepared types", preparedStatementsKeepTheirTypes},
		{"prepared rows", rowsThatChangeDuringAWaitAreRefused},
		{"prepared constants", preparedConstantsKeepTheirValues},
		{"EXECUTE", executeConvertsItsArguments},
		{"last setting", theLastChangeOfASettingLasts},
		{"listeners", listenersGetWhatPostgreSQLSends},
		{"sequences", sequenceValuesAreTheSessions},
		{"cached sequences", cachedValuesAreNotWasted},
		{"time words", timeWordsAreTheTransactionsTime},
		{"time words in data", timeWordsInDataAreTheTransactionsTime},
		{"pg_settings", settingsShowWhereTheyCameFrom},
		{"encodings", clientsMayUseOtherEncodings},
		{"roles", rolesAreFollowedByOID},
		{"connection limits", connectionLimitsSpanRouters},
		{"ended connections", endedConnectionsAreNotLent},
		{"signals", sessionsTakeSignalsThroughAnyRouter},
		{"addresses", theClientsAddressIsItsOwn},
		{"defaults", defaultsAreThoseOfTheLogin},
		{"transaction_timeout", transactionTimeoutSpansStores},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, c.session(t, "")) })
	}
}

// Sessions with and without local settings take turns on connections that are neither opened anew nor reset.
func localSettingsCostNothing(t *testing.T, c *compared) {
	other := c.session(t, "")
	c.ok(`CREATE VIEW buyer AS SELECT current_setting('shop.buyer', true) AS buyer FROM b LIMIT 1`)
	const backend = `SELECT concat(pg_backend_pid(), ' ', (SELECT generic_plans + custom_plans FROM pg_prepared_statement() WHERE statement = 'RESET ALL'))`
	c.ok(`CREATE FUNCTION backend() RETURNS text LANGUAGE sql AS $$ ` + backend + ` FROM b LIMIT 1 $$`)
	seen := map[string]bool{}
	for round := range 30 {
		c.ok(`BEGIN`, `SET LOCAL lock_timeout = '30s'`, fmt.Sprintf(`SELECT set_config('shop.buyer', %d::text, true)`, round),
			`SELECT buyer, current_setting('lock_timeout') FROM buyer`, `INSERT INTO c_log (id) VALUES (0)`, `COMMIT`, `TABLE buyer`, `SHOW lock_timeout`)
		other.ok(`BEGIN`, `TABLE buyer`, `INSERT INTO c_log (id) VALUES (0)`, `COMMIT`)
		for _, conn := range []*pgx.Conn{c.routed, other.routed} {
			if state := string(mustRun(t, conn.PgConn(), `SELECT backend()`)[0][0]); round > 4 {
				seen[state] = true
			}
		}
	}
	require.Len(t, seen, 2)
}

func customSettingsAreDefinedOnlyWhereSet(t *testing.T, c *compared) {
	for i, set := range []string{
		`SET my.x# = '7'`, `BEGIN; SET LOCAL my.x# = '7'; TABLE b; COMMIT`, `BEGIN; SET my.x# = '7'; TABLE b; ROLLBACK`,
		`SELECT set_config('my.x#', '7', true) FROM b`, `SELECT b_run('SET my.x# = 7')`, `SET my.x# = '7'; TABLE b; RESET ALL`,
	} {
		numbered := func(sql string) string { return strings.ReplaceAll(sql, "#", fmt.Sprint(i)) }
		setter := c.session(t, "")
		setter.ok(numbered(set))
		for _, reader := range []*compared{c, setter, c} {
			reader.same(numbered(`SELECT current_setting('my.x#', true) IS NULL FROM b`), numbered(`SHOW my.x#`),
				`BEGIN`, `TABLE a`, numbered(`SELECT current_setting('my.x#', true) IS NULL FROM a`), `COMMIT`)
		}
	}
	c.session(t, "").same(`SELECT set_config('my.failed', '7', false), 1 / (id - 1) FROM b`)
	c.ok(`SELECT current_setting('my.failed', true) IS NULL FROM b`)

	c.session(t, "").ok(`SET my.unread = 1`, `TABLE c`)
	first := []string{`BEGIN`, `TABLE c`, `SELECT current_setting('my.unread', true) IS NULL FROM c`, `COMMIT`}
	require.Contains(t, []string{"", sqlstate.Retry}, c.routedCode(first...))
	c.ok(first...)

	c.ok(`CREATE FUNCTION name_rows() RETURNS text LANGUAGE sql AS $$ SELECT set_config('row.n' || id, 'set', false) FROM b $$`, `SELECT name_rows()`)
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`SELECT current_setting('row.n' || id, true) FROM c`))
}

func hiddenSettingsFollowTheirSession(t *testing.T, c *compared) {
	other := c.session(t, "")
	c.ok(`CREATE FUNCTION enter(b) RETURNS text LANGUAGE sql AS $$ SELECT set_config('shop.current', $1.id::text, false) $$`,
		`CREATE FUNCTION total(b) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM b_log'`,
		`CREATE FUNCTION zone(int) RETURNS text LANGUAGE sql AS $$ SELECT set_config('timezone', 'Etc/GMT+' || $1, false) $$`)
	const show = `SELECT show_limit(), current_setting('shop.current', true), current_setting('timezone'), current_setting('work_mem') FROM @ WHERE id = 1`
	for _, change := range [][]string{
		{`SELECT set_limit(0.05)`}, {`SELECT b.enter FROM b WHERE id = 2`}, {`SELECT (id).zone FROM c WHERE id = 3`},
		{`BEGIN`, `DECLARE later CURSOR FOR SELECT zone(id) FROM b WHERE id = 1`, `FETCH later`, `SELECT current_setting('timezone') FROM c`, `COMMIT`},
		{`BEGIN`, `SELECT b_run('SET timezone = ''Asia/Seoul''')`, `SELECT c_run('SET work_mem = ''5MB''')`, `COMMIT`},
	} {
		c.ok(change...)
		c.ok(forEach(show + ";"))
		other.ok(forEach(show + ";"))
	}
	require.Contains(t, c.same(`BEGIN; SELECT set_config('transaction_read_only', 'on', true); DELETE FROM b`), "25006")
	c.ok(`ROLLBACK`)

	started := c.session(t, "&work_mem=7MB&shop.current=north")
	for _, reset := range []string{`RESET ALL`, `RESET work_mem; RESET shop.current`, `SET LOCAL work_mem TO DEFAULT`} {
		started.ok(`SET work_mem = '9MB'; SET shop.current = 'south'`, `BEGIN`, `SELECT b_run('`+reset+`')`, forEach(show+";"), `COMMIT`, forEach(show+";"))
	}
}

func resetsWithinAStatementGiveTheStartupValue(t *testing.T, c *compared) {
	c.ok(`CREATE ROLE started; GRANT SELECT ON a, b, c TO started`)
	const options = "&lock_timeout=7s&timezone=Asia/Seoul&reset.tenant=north&role=started&cursor_tuple_fraction=0.5"
	const show = `concat_ws(' ', current_setting('lock_timeout'), current_setting('timezone'), current_setting('reset.tenant', true), current_user = 'started')`
	started, other := c.session(t, options), c.session(t, "&lock_timeout=8s")
	late := c.session(t, options)
	late.ok(`BEGIN`, `TABLE b`)
	const block = `DO $$ BEGIN RESET cursor_tuple_fraction; ASSERT current_setting('cursor_tuple_fraction') = '0.5' FROM b LIMIT 1; END $$`
	if code := late.routedCode(block); code != "" { // unless an earlier test's code resets everything
		require.Equal(t, sqlstate.Retry, code)
	}
	late.ok(`ROLLBACK`, `BEGIN`, `TABLE b`, block, `COMMIT`)
	for _, reset := range []string{
		`RESET lock_timeout`, `SET TIME ZONE LOCAL`, `PERFORM set_config('reset.tenant', NULL, true)`, `RESET ROLE`,
		`SET LOCAL lock_timeout TO DEFAULT`, `EXECUTE 'RESET ' || 'ALL'`,
	} {
		c.ok(`CREATE OR REPLACE FUNCTION afresh() RETURNS text LANGUAGE plpgsql AS $$ BEGIN ` + reset + `; RETURN ` + show + `; END $$`)
		for _, session := range []*compared{started, other} {
			session.ok(`SET lock_timeout = '9s'`, `BEGIN`, `TABLE b`, forEach(`SELECT afresh() FROM @ LIMIT 1;`), `COMMIT`, `SELECT `+show)
		}
	}
	started.ok(`DISCARD ALL`, `SELECT afresh()`)
	c.ok(`DROP FUNCTION afresh`)
}

func unseenCodeLeavesNoMark(t *testing.T, c *compared) {
	other := c.session(t, "")
	c.ok(`CREATE FUNCTION mark(what text) RETURNS bool LANGUAGE sql AS $$ SELECT set_config('unseen.mark', what, false) <> '' $$;
		CREATE FUNCTION marking() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM mark('cascade'); RETURN NULL; END $$;
		CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM public.mark(TG_TAG); END $$;
		CREATE FUNCTION clause() RETURNS int LANGUAGE sql SET unseen.clause = 1 AS 'SELECT min(id) FROM b';
		CREATE FUNCTION folded() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT current_setting('unseen.mark', true) $$;
		CREATE FUNCTION frozen() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN 'now'::timestamptz; END $$;
		CREATE PROCEDURE halfway() LANGUAGE plpgsql AS $$ BEGIN PERFORM mark('kept') FROM b; COMMIT; RAISE 'late'; END $$;
		ALTER TABLE c_log ADD parent int REFERENCES a ON DELETE CASCADE; INSERT INTO a VALUES (9); INSERT INTO c_log (parent) VALUES (9);
		CREATE TRIGGER marking AFTER DELETE ON c_log FOR EACH ROW EXECUTE FUNCTION marking()`)
	for _, change := range []string{
		`SELECT clause()`, `DELETE FROM a WHERE id = 9`, `CALL halfway()`,
		`CREATE DOMAIN marked AS text CHECK (mark(VALUE))`, `SELECT 'domain'::marked FROM b`, `DROP DOMAIN marked`,
		`CREATE EVENT TRIGGER on_ddl ON ddl_command_start WHEN TAG IN ('COMMENT') EXECUTE FUNCTION on_ddl()`, `COMMENT ON TABLE a IS 'x'`,
		`DROP EVENT TRIGGER on_ddl`, `ALTER TABLE c_log DROP parent`,
	} {
		c.same(change)
		for _, session := range []*compared{other, c} {
			session.ok(forEach(`SELECT quote_nullable(current_setting('unseen.mark', true)), current_setting('unseen.clause', true) IS NULL FROM @;`))
		}
	}
	for _, session := range []*compared{c, other, c, other} {
		session.ok(`SELECT mark('` + fmt.Sprint(session == c) + `') FROM b`)
		var got string
		for range 8 { // by when a prepared statement has a generic plan
			result := session.routed.PgConn().ExecParams(t.Context(), `SELECT folded() FROM b WHERE id = $1`, [][]byte{{'1'}}, nil, nil, nil).Read()
			require.NoError(t, result.Err)
			got = string(result.Rows[0][0])
		}
		require.Contains(t, got, fmt.Sprint(session == c))
	}
	for range 3 {
		c.session(t, "").ok(`SELECT frozen() = now()`)
	}
}

func dynamicSQLLeavesNothingBehind(t *testing.T, c *compared) {
	other := c.session(t, "")
	c.ok(`SELECT b_run('DECLARE mail CURSOR WITH HOLD FOR TABLE b')`)
	require.Contains(t, other.same(`BEGIN`, `TABLE b`, `FETCH mail`), "34000")
	other.same(`ROLLBACK`)
	c.ok(`BEGIN`, `TABLE c`, `FETCH mail`, `COMMIT`, `FETCH mail`, `CLOSE mail`)

	require.Equal(t, sqlstate.Unsupported, c.routedCode(`SELECT b_run('PREPARE left_over AS SELECT 1')`))
	c.same(`SELECT b_run('PREPARE left_over AS SELECT 1; SELECT 1 / 0')`, `SELECT a_run('SELECT pg_advis' || 'ory_lock(5); SELECT 1 / 0')`)
	require.Contains(t, other.same(`SELECT b_run('EXECUTE left_over')`), "26000")
	require.Empty(t, other.routedCode(`SET lock_timeout = '1min'`, `SELECT pg_advisory_xact_lock(5)`))
	require.Empty(t, c.routedCode(`SELECT b_run('DEALLOCATE ALL')`))
	for range 3 {
		require.Equal(t, 1, number(t, other.routed, `SELECT id FROM b WHERE id = 1`))
	}

	c.ok(`SELECT b_run('LISTEN hidden')`)
	other.ok(`NOTIFY hidden, 'heard'`)
	n, err := c.routed.WaitForNotification(t.Context())
	require.NoError(t, err)
	require.Equal(t, "heard", n.Payload)
	c.ok(`LISTEN more`, `SELECT pg_listening_channels FROM pg_listening_channels() ORDER BY 1`, `UNLISTEN *`, `SELECT pg_listening_channels()`)
}

func cursorsAreFound(t *testing.T, c *compared) {
	c.ok(`CREATE FUNCTION next_of(c refcursor) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN FETCH c INTO r; RETURN r; END $$`)
	c.ok(`BEGIN`, `TABLE a`, `SELECT b_open('one')`, `SELECT c_open('two')`, `FETCH one`, `FETCH two`, `SELECT next_of('one'), 1`, `SELECT next_of('two')`,
		`CLOSE one`, `SELECT c_open('one')`, `TABLE b`, `FETCH ALL one`, `COMMIT`)
	c.same(`BEGIN`, `DECLARE d CURSOR FOR TABLE b`, `SAVEPOINT s`, `DECLARE d CURSOR FOR TABLE c`, `ROLLBACK TO s`,
		`DECLARE e CURSOR FOR TABLE b`, `ROLLBACK TO s`, `DECLARE e CURSOR FOR SELECT -id FROM c`, `FETCH e`, `ROLLBACK`)
	c.ok(`BEGIN`, `DECLARE d CURSOR FOR TABLE b`, `SELECT name FROM pg_cursors WHERE name <> ''`, `DECLARE e CURSOR FOR TABLE c`)
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`TABLE pg_cursors`))
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`BEGIN`, `SELECT b_open('same')`, `SELECT c_open('same')`, `FETCH same`))
}

// exchange sends messages and a Sync, and describes the rows, tags and errors that come back.
func exchange(t *testing.T, conn *pgconn.PgConn, messages ...pgproto3.FrontendMessage) (said []string) {
	for _, m := range append(messages, &pgproto3.Sync{}) {
		conn.Frontend().Send(m)
	}
	require.NoError(t, conn.Frontend().Flush())
	for {
		m, err := conn.ReceiveMessage(t.Context())
		require.NoError(t, err)
		switch m := m.(type) {
		case *pgproto3.ReadyForQuery:
			return said
		case *pgproto3.DataRow:
			said = append(said, fmt.Sprintf("%q", m.Values))
		case *pgproto3.CommandComplete:
			said = append(said, string(m.CommandTag))
		case *pgproto3.ErrorResponse:
			said = append(said, m.Code)
		default:
			said = append(said, fmt.Sprintf("%T", m))
		}
	}
}

func portalsAreBoundAtBind(t *testing.T, c *compared) {
	both := c.both
	bind := func(sql string, more ...pgproto3.FrontendMessage) {
		t.Helper()
		both(append([]pgproto3.FrontendMessage{&pgproto3.Parse{Query: sql}, &pgproto3.Bind{DestinationPortal: "p"}}, more...)...)
	}
	execute, other := &pgproto3.Execute{Portal: "p"}, c.session(t, "")
	for _, query := range []string{`SELECT count(*) FROM b_log`, `SELECT count(*) FROM b_log, c`} {
		for _, more := range [][]pgproto3.FrontendMessage{nil, {&pgproto3.Describe{ObjectType: 'P', Name: "p"}}} {
			c.ok(`BEGIN`)
			bind(query, more...)
			c.ok(`INSERT INTO b_log (id) VALUES (1)`)
			other.ok(`INSERT INTO b_log (id) VALUES (2)`)
			both(execute, execute)
			c.ok(`ROLLBACK`)
		}
	}
	c.ok(`BEGIN`, `SAVEPOINT s`)
	bind(`INSERT INTO b VALUES (7) RETURNING id`)
	c.ok(`ROLLBACK TO s`)
	both(execute)
	c.same(`ROLLBACK TO s`)
	bind(`SELECT id FROM c ORDER BY 1`)
	c.ok(`TABLE b`, `MOVE FORWARD 2 p`)
	both(execute)
	c.ok(`CLOSE p`)
	both(execute)
	c.same(`ROLLBACK TO s`)
	bind(`SELECT set_config('work_mem', id || 'MB', true) FROM c WHERE id = 2`)
	c.ok(`SHOW work_mem`)
	both(execute)
	c.ok(`SELECT current_setting('work_mem') FROM b`, `ROLLBACK`)
	bind(`SELECT 1 / 0`)
	for _, declare := range []string{`DECLARE d CURSOR WITH HOLD FOR TABLE b`, `BEGIN; DECLARE d CURSOR FOR TABLE b`} {
		c.ok(declare)
		both(&pgproto3.Close{ObjectType: 'P', Name: "d"})
		require.Contains(t, c.same(`FETCH d`), sqlstate.UndefinedCursor)
	}
}

func sequenceValuesAreTheSessions(t *testing.T, c *compared) {
	c.ok(`CREATE SEQUENCE plain; CREATE ROLE visitor; SELECT setval('b_log_serial_seq', 900), 0`, `SELECT setval('c_log_serial_seq', 500)`,
		`SELECT setval('a_log_serial_seq', 100)`,
		`CREATE FUNCTION label_last() RETURNS bigint LANGUAGE sql AS 'INSERT INTO a VALUES (lastval()) RETURNING id'`,
		`CREATE FUNCTION last_or_null() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN lastval(); EXCEPTION WHEN OTHERS THEN RETURN NULL; END'`)
	c.same(`SELECT nextval('plain')`, `SELECT setval('plain', 70)`, `SELECT lastval()`, `SET ROLE visitor`, `SELECT currval('plain')`, `SELECT lastval()`,
		`RESET ROLE`, `ALTER SEQUENCE plain RENAME TO simple`, `SELECT currval('simple'), lastval()`,
		`DROP SEQUENCE simple`, `SELECT lastval()`, `CREATE SEQUENCE simple`, `SELECT currval('simple')`)
	c.ok(`BEGIN`, `INSERT INTO b_log DEFAULT VALUES`, `INSERT INTO a_log DEFAULT VALUES`, `SELECT label_last()`, `ROLLBACK`)
	c.ok(`CREATE FUNCTION draw() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('simple'); RETURN NULL; END $$; CREATE TABLE checked (id serial);
		CREATE CONSTRAINT TRIGGER draw AFTER INSERT ON checked INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION draw()`,
		`BEGIN`, `INSERT INTO checked DEFAULT VALUES`, `SELECT lastval()`, `COMMIT`, `SELECT currval('checked_id_seq')`)
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`SELECT lastval()`))
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`SELECT nextval('simple')`, `SELECT b_run('DISCARD SEQUENCES')`, `SELECT lastval()`))
	c.ok(`CREATE TEMP TABLE scratch (id serial)`, `INSERT INTO scratch DEFAULT VALUES`, `SELECT lastval(), currval('scratch_id_seq')`)
	for _, ask := range []string{`SELECT label_last()`, `SELECT last_or_null()`, `SELECT a_run('SELECT last' || 'val()')`} {
		require.Equal(t, sqlstate.Unsupported, c.routedCode(`BEGIN`, `INSERT INTO a_log DEFAULT VALUES`, `INSERT INTO b_log DEFAULT VALUES`, ask), ask)
	}
}

func cachedValuesAreNotWasted(t *testing.T, c *compared) {
	c.ok(`CREATE TABLE wide (id int GENERATED ALWAYS AS IDENTITY (CACHE 1000)); CREATE SEQUENCE narrow`)
	other := c.session(t, "")
	c.ok(`INSERT INTO wide DEFAULT VALUES RETURNING id`, `SELECT nextval('narrow')`, `INSERT INTO wide DEFAULT VALUES RETURNING id`, `SELECT lastval()`,
		`BEGIN`, `INSERT INTO wide DEFAULT VALUES`, `INSERT INTO wide DEFAULT VALUES`, `SELECT currval('wide_id_seq'), currval('narrow')`, `COMMIT`)
	other.same(`INSERT INTO wide SELECT WHERE false`, `SELECT lastval()`, `SELECT currval('wide_id_seq')`)
	for range 20 {
		require.Less(t, number(t, other.routed, `INSERT INTO wide DEFAULT VALUES RETURNING id`), 2000)
		require.Less(t, number(t, c.routed, `INSERT INTO wide DEFAULT VALUES RETURNING id`), 2000)
	}
	c.ok(`SELECT setval('wide_id_seq', 50000)`, `INSERT INTO wide DEFAULT VALUES RETURNING id`)
}

func timeWordsAreTheTransactionsTime(t *testing.T, c *compared) {
	put := func(conn *pgx.Conn, sql string, params ...string) {
		var values [][]byte
		for _, param := range params {
			values = append(values, []byte(param))
		}
		require.NoError(t, conn.PgConn().ExecParams(t.Context(), sql, values, nil, nil, nil).Read().Err, sql)
	}
	c.ok(`SET timezone = 'Asia/Kathmandu'`)
	for _, conn := range []*pgx.Conn{c.plain, c.routed} {
		for range 3 {
			put(conn, `INSERT INTO b_log (id, at) VALUES ($1, 'now')`, "50")
		}
		put(conn, `BEGIN`)
		for _, table := range []string{"c", "a", "b"} {
			put(conn, `INSERT INTO `+table+`_log (id, at, days, note) VALUES (60, 'now', '[yesterday,tomorrow)', 'now')`)
			put(conn, `INSERT INTO `+table+`_log (id, at, days, note) VALUES (60, $1, $2, $3 || format('%s', ' today'))`, " NOW", "[today,)", "not now")
			put(conn, `INSERT INTO `+table+`_log (id, at, days, note) VALUES (60, $1::text::timestamptz, '[now,)'::text::daterange, 'cast')`, "now")
		}
	}
	c.ok(forEach(`SELECT at = now(), days, note, 'today 10:30' = at::date + time '10:30' FROM @_log WHERE id = 60 ORDER BY 3;`), `COMMIT`,
		`SELECT count(DISTINCT at) FROM b_log WHERE id = 50`,
		`CREATE TABLE dated (at timestamptz DEFAULT 'now', word text DEFAULT 'now', day date CHECK (day > date 'yesterday'))`)
	const defaults = `SELECT string_agg(pg_get_expr(adbin, adrelid), ' ' ORDER BY adnum) FROM pg_attrdef WHERE adrelid = 'dated'::regclass`
	require.Equal(t, mustRun(t, pgtest.Connect(t, c.StoreDSN("shared")).PgConn(), defaults), mustRun(t, pgtest.Connect(t, c.StoreDSN("b")).PgConn(), defaults))
	require.Equal(t, sqlstate.Unsupported, c.routedCode(`ALTER TABLE dated ALTER at SET DEFAULT 'now'`))

	c.ok(`CREATE FUNCTION b_now() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM b; EXECUTE 'SELECT now()'; END $$`)
	require.Empty(t, c.routedCode(`BEGIN`, `SELECT pg_sleep(0.2), 'unforeseen' FROM c WHERE id = 1`, `SELECT b_now()`, `COMMIT`))
}

func timeWordsInDataAreTheTransactionsTime(t *testing.T, c *compared) {
	conn := c.routed.PgConn()
	copyIn := func(sql, data string) func() error {
		return func() error {
			_, err := conn.CopyFrom(t.Context(), iotest.OneByteReader(strings.NewReader(data)), sql)
			return err
		}
	}
	insert := func(sql, param string) func() error {
		return func() error {
			return conn.ExecParams(t.Context(), sql, [][]byte{[]byte(param)}, nil, nil, nil).Read().Err
		}
	}
	// Each try has a first statement of its own kind, whose time is store c's.
	try := func(kind int, write func() error) error {
		mustRun(t, conn, fmt.Sprintf(`BEGIN; SELECT now() AS kind_%d FROM c`, kind))
		defer mustRun(t, conn, `ROLLBACK`)
		if err := write(); err != nil {
			return err
		}
		require.Equal(t, "t", string(mustRun(t, conn, `SELECT bool_and(at IS NULL OR at = now()) FROM b_log WHERE id = 70`)[0][0]))
		return nil
	}
	for kind, write := range []func() error{
		copyIn(`COPY b_log (id, note, at) FROM STDIN`, "70\ta\\\tb\tnow"),
		copyIn(`COPY b_log (id, note, at) FROM STDIN (FORMAT csv, HEADER, DELIMITER ';')`, "id;note;at\n70;\"a;\"\"\n\";\" Now\"\n"),
		insert(`INSERT INTO b_log (id, at) SELECT 70, at FROM jsonb_populate_record(NULL::b_log, $1)`, `{"note": "`+strings.Repeat("long ", 50)+`", "at": "now"}`),
		insert(`INSERT INTO b_log (id, at) SELECT 70, word::timestamptz FROM unnest($1::text[]) word`, `{now}`),
		insert(`INSERT INTO b_log (id, at) VALUES (70, ('{"at": "now"}'::json ->> $1)::timestamptz)`, `at`),
	} {
		if err := try(kind, write); err != nil {
			require.Equal(t, sqlstate.Retry, sqlstate.Of(err), "%d: %v", kind, err)
			require.NoError(t, try(kind, write), kind)
		}
	}
	require.NoError(t, try(10, copyIn(`COPY b_log (id, note, at) FROM STDIN (FORMAT csv, HEADER)`, "id,note,today\n70,now,\n70,\"a,now\",\n")), "these are only text")
	require.NoError(t, try(12, func() error {
		var reads pgconn.Batch
		mustRun(t, conn, `INSERT INTO b_log (id, at) VALUES (70, now())`)
		for range 2 {
			reads.ExecParams(`SELECT count(*) FROM b_log WHERE id = 70 AND at = $1`, [][]byte{[]byte("now")}, nil, nil, nil)
		}
		results, err := conn.ExecBatch(t.Context(), &reads).ReadAll()
		require.NoError(t, err)
		require.Equal(t, "1", string(results[1].Rows[0][0]), "a read that follows another in a pipeline")
		return nil
	}))
	require.NoError(t, try(11, insert(`INSERT INTO b_log (id, note) VALUES (70, $1)`, `{"at": "now"}`)))
}

func settingsShowWhereTheyCameFrom(t *testing.T, c *compared) {
	const show = `SELECT name, setting, reset_val, source FROM pg_settings
		WHERE name IN ('work_mem', 'TimeZone', 'search_path', 'default_transaction_isolation', 'lock_timeout', 'enable_sort') ORDER BY 1`
	other := c.session(t, "&work_mem=9MB&timezone=Asia/Tokyo&enable_sort=false")
	other.ok(show, `SET work_mem = '7MB'; SET lock_timeout = '1s'; SET search_path = other, public`, show, `BEGIN; SET LOCAL enable_sort = on`, show,
		`COMMIT; RESET ALL`, show, `SELECT * FROM pg_catalog.pg_settings s WHERE s.name = 'work_mem'`)
}

func clientsMayUseOtherEncodings(t *testing.T, c *compared) {
	require.Contains(t, c.same("SELECT 'caf\xe9'"), "22021")
	for encoding, word := range map[string]string{"LATIN1": "caf\xe9", "WIN1252": "\x80\xe9", "KOI8R": "\xde\xc1\xca", "EUC_JP": "\xc3\xe3"} {
		other := c.session(t, "&client_encoding="+encoding)
		in := func(sql string) string { return strings.ReplaceAll(sql, "#", word) }
		other.ok(in(`SELECT length('#') AS "#" -- #`), `BEGIN`, `SELECT now() IS NULL FROM a`,
			in(`UPDATE b SET v = '#' WHERE now() IS NOT NULL`), in(`UPDATE c SET v = '#' WHERE id = 2`),
			in(`SELECT b.id, convert_to(b.v, 'UTF8'), c.v FROM b JOIN c USING (v) WHERE b.v = '#' AND c.id = 2 ORDER BY 1`),
			in(`CREATE TABLE "#" (id serial)`), `COMMIT`, in(`INSERT INTO "#" DEFAULT VALUES`), in(`SELECT currval('"#_id_seq"')`),
			in(`SELECT count(*) FROM "#" JOIN b USING (id)`), in(`PREPARE "#" (text) AS SELECT $1`), in(`EXECUTE "#" ('#')`), in(`DROP TABLE "#"`),
			in(`SET my.word = '#'`), forEach(`SELECT convert_to(current_setting('my.word'), 'UTF8') FROM @;`))
		_, err := other.routed.PgConn().Exec(t.Context(), in(`SELECT '#'::int FROM b`)).ReadAll()
		require.ErrorContains(t, err, word)
		other.ok(`SET client_encoding = UTF8`, forEach(`SELECT current_setting('my.word') FROM @;`))
	}
	c.ok(`BEGIN`, `SET LOCAL client_encoding = LATIN1`, "SELECT convert_to('\xe9', 'UTF8') FROM b", `COMMIT`, `SELECT convert_to('é', 'UTF8') FROM b`)
}

func rolesAreFollowedByOID(t *testing.T, c *compared) {
	c.ok(`CREATE ROLE payroll; CREATE ROLE leaver LOGIN NOINHERIT PASSWORD 'x' IN ROLE payroll; GRANT SELECT ON b TO payroll; GRANT SELECT ON c TO leaver`)
	const asPayroll = "&options=-crole%3Dpayroll"
	const who = `SELECT current_user, session_user FROM b WHERE id = 1`
	old, plain := c.as(t, "leaver", "x", asPayroll), c.as(t, "leaver", "x", "")
	old.ok(who)
	c.ok(`ALTER ROLE payroll RENAME TO wages; CREATE ROLE payroll ROLE leaver`)
	require.Contains(t, c.as(t, "leaver", "x", asPayroll).same(who), "42501")
	old.ok(who, `SELECT current_user`)

	c.ok(`REVOKE payroll FROM leaver`)
	_, err := pgx.Connect(t.Context(), withUser(t, c.DSN(0), "leaver", "x")+asPayroll)
	require.Equal(t, "42501", sqlstate.Of(err))

	require.Equal(t, sqlstate.Unsupported, c.routedCode(`ALTER ROLE `+config.SystemUser+` PASSWORD 'other'`))
	c.ok(`ALTER ROLE leaver RENAME TO stayer; CREATE ROLE leaver LOGIN PASSWORD 'y' SUPERUSER`)
	c.as(t, "leaver", "y", "").ok(who)
	require.Contains(t, plain.same(who), "42501")
	plain.ok(`SELECT current_user FROM c`)
}

func defaultsAreThoseOfTheLogin(t *testing.T, c *compared) {
	c.ok(`CREATE ROLE settled LOGIN SUPERUSER PASSWORD 'x'; ALTER ROLE settled SET work_mem = '6MB'; ALTER ROLE settled SET my.mood = 'glad'`)
	const show = `SELECT current_setting('work_mem'), current_setting('DateStyle'), current_setting('my.mood', true), current_user FROM @ WHERE id = 1;`
	old := c.as(t, "settled", "x", "")
	c.ok(`ALTER ROLE settled RESET work_mem; ALTER ROLE settled SET DateStyle = 'German'; ALTER ROLE settled SET my.mood = 'sad'`,
		`ALTER ROLE settled SET role = pg_read_all_data; ALTER ROLE settled SET my.late = 'x'`)
	old.ok(forEach(show))
	young := c.as(t, "settled", "x", "")
	for _, session := range []*compared{young, old, young} {
		session.ok(forEach(show), `SET work_mem = '1MB'; RESET work_mem`, forEach(show), `RESET ALL`, forEach(show))
	}
	require.Equal(t, "57P02", old.routedCode(`SELECT current_setting('my.late', true)`))
}

func transactionTimeoutSpansStores(t *testing.T, c *compared) {
	if number(t, c.plain, `SELECT count(*) FROM pg_settings WHERE name = 'transaction_timeout'`) == 0 {
		require.Contains(t, c.same(`SET transaction_timeout = '1s'`), "42704")
		return
	}
	runAll(t, c.routed, `SET transaction_timeout = '2s'`)
	require.Equal(t, "25P04", c.routedCode(`BEGIN; SELECT pg_sleep(1.2) FROM b LIMIT 1; SELECT pg_sleep(1.2) FROM c LIMIT 1; COMMIT`))
}
