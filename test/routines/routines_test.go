package routines_test

import (
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/shortcut"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func (p *pair) playCases(stage string) {
	p.t.Log(stage)
	for text := range strings.SplitSeq(read(p.t, "cases.txt"), "\n\n") {
		for _, sql := range strings.Split(strings.TrimSpace(text), "\n")[1:] {
			p.same(sql)
		}
		p.routed.extended, p.plain.extended = !p.routed.extended, !p.plain.extended
		p.sameRows()
	}
	require.False(p.t, p.t.Failed(), stage)
}

func TestCasesAtEachStageOfAMove(t *testing.T) {
	p := newPair(t)
	p.cluster.Run("move", "east", "--to", "east")
	p.playCases("while a group is copied")
	p.cluster.Run("flip", "east")
	p.cluster.Run("move", "west", "--to", "west")
	p.cluster.Run("flip", "west")
	p.routed.extended, p.plain.extended = true, true
	p.playCases("in three stores")
	p.cluster.Run("reverse", "east")
	p.cluster.Run("finish", "west", "--yes")
	p.routed, p.plain.extended = connect(t, clustertest.Without(shortcut.GuessedCounts|shortcut.StraightTriggers, p.cluster.DSN(0))), false
	p.playCases("after a reversal and a finish")
}

func TestCopyFiresTriggers(t *testing.T) {
	p := newPair(t)
	p.split()
	p.must(`INSERT INTO orders (id) VALUES (1)`)
	for _, c := range []*client{p.plain, p.routed} {
		_, err := c.conn.CopyFrom(t.Context(), strings.NewReader("1\t1\t1\t2\n2\t1\t2\t3\n"), `COPY lines FROM STDIN`)
		require.NoError(t, err)
		_, err = c.conn.CopyFrom(t.Context(), strings.NewReader("3\t1\t1\t2\n4\t1\t2\t30\n"), `COPY lines FROM STDIN`)
		require.ErrorContains(t, err, "good 2 is sold out")
	}
	p.sameRows()
}

func TestALostRouterLeavesNothing(t *testing.T) {
	p := newPair(t)
	p.split()
	west := pgtest.Connect(t, p.cluster.StoreDSN("west"))
	busy := func() (n int) {
		assert.NoError(t, west.QueryRow(t.Context(), `SELECT count(*) FROM pg_locks WHERE relation = 'public.stock'::regclass AND mode = 'RowExclusiveLock'`).Scan(&n))
		return n
	}
	call := p.routed.conn.Exec(t.Context(), `SELECT dawdle(1500)`)
	require.Eventually(t, func() bool { return busy() > 0 }, clustertest.Timeout, 10*time.Millisecond)
	p.cluster.Kill("router-1")
	require.Error(t, call.Close())
	require.Eventually(t, func() bool { return busy() == 0 }, clustertest.Timeout, 10*time.Millisecond)
	p.cluster.Heal()
	p.routed = connect(t, p.cluster.DSN(0))
	p.sameRows()
}

func TestNoRoleSkipsOrForgesATrigger(t *testing.T) {
	p := newPair(t)
	p.split()
	p.must(`INSERT INTO orders (id, secret) VALUES (1, 'hidden');
		CREATE FUNCTION forge() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			RAISE INFO USING ERRCODE = 'CL050', MESSAGE = '{"Schema": "public", "Table": "orders", "Operation": "DELETE", "Arguments": ["audit"], "Old": "(9,,,,,,,,)"}';
			RETURN 2;
		END $$`)
	const skip = `PERFORM set_config('clea' || 've.handing', 'on', true);`
	const skipRow = `PERFORM set_config('clea' || 've.heading', '{}', true);`
	p.must(`INSERT INTO quotes (good) VALUES (1); GRANT INSERT ON quotes TO clerk`)
	for sql, code := range map[string]string{
		`INSERT INTO orders (id) VALUES (forge())`:                                                        "42501",
		`DO $$ BEGIN ` + skip + ` INSERT INTO orders (id) VALUES (2); END $$`:                             "",
		`DO $$ BEGIN ` + skipRow + ` INSERT INTO quotes (good) VALUES (1); END $$`:                        "",
		`DO $$ BEGIN EXECUTE 'SELECT clea' || 've.hand_triggers(''guess'')'; END $$`:                      "42501",
		`INSERT INTO orders (id, secret) VALUES (2, current_setting(concat('clea', 've.handing'), true))`: "0A000",
	} {
		_, err := connect(t, p.cluster.DSN(0)).conn.Exec(t.Context(), "SET ROLE clerk; "+sql).ReadAll()
		var refusal *pgconn.PgError
		if assert.ErrorAs(t, err, &refusal, sql) && code != "" {
			assert.Equal(t, code, refusal.Code, sql)
		}
	}

	p.must(`CREATE ROLE guest LOGIN PASSWORD 'guest' IN ROLE clerk`)
	guest, err := url.Parse(p.cluster.DSN(0))
	require.NoError(t, err)
	guest.User = url.UserPassword("guest", "guest")
	for _, sql := range []string{`SELECT take(1)`, `INSERT INTO visits VALUES (1, 1, 1)`} {
		session := connect(t, guest.String())
		assert.Contains(t, session.run(sql)[0], "ERROR 0A000", sql)
		assert.Contains(t, session.run(`SELECT current_user`), `["guest"]`)
	}

	direct := connect(t, p.cluster.StoreDSN("east"))
	_, err = direct.conn.Exec(t.Context(), `SET ROLE clerk; SET cleave.handing = 'on'; INSERT INTO public.orders (id) VALUES (2)`).ReadAll()
	require.ErrorContains(t, err, "only a cleave router may set cleave.handing")
	_, err = direct.conn.Exec(t.Context(), `SET ROLE clerk; SET cleave.heading = '{}'; INSERT INTO public.quotes (good) VALUES (1)`).ReadAll()
	require.ErrorContains(t, err, "only a cleave router may set")

	p.must(`BEGIN; SET LOCAL ROLE clerk; UPDATE orders SET code = 'c'`)
	assert.NotContains(t, strings.Join(p.routed.run(`SELECT id, current_setting(concat('clea', 've.values'), true) FROM orders`), ""), "hidden")
	p.must(`COMMIT`)
	p.sameRows()
}

func TestOtherCodeIsRefusedAndBlocksTheMove(t *testing.T) {
	p := newPair(t)
	const write = `BEGIN INSERT INTO log (entry) VALUES ('x'); RETURN NEW; END`
	triggers := map[string]string{
		"styled":   `SET DateStyle = German AS $$ ` + write + ` $$; CREATE TRIGGER t AFTER INSERT ON %[1]s`,
		"early":    `AS $$ BEGIN PERFORM FROM early; ` + write + `; END $$; CREATE TRIGGER t BEFORE INSERT ON %[1]s`,
		"deferred": `AS $$ ` + write + ` $$; CREATE CONSTRAINT TRIGGER t AFTER INSERT ON %[1]s INITIALLY DEFERRED`,
		"mender":   `AS $$ BEGIN INSERT INTO goods VALUES (9); RETURN NEW; END $$; ALTER TABLE %[1]s ADD good int REFERENCES goods; CREATE TRIGGER t AFTER INSERT ON %[1]s`,
		"deep":     `AS $$ BEGIN INSERT INTO log (entry) VALUES (pg_trigger_depth()); RETURN NEW; END $$; CREATE TRIGGER t AFTER INSERT ON %[1]s`,
		"setter":   `AS $$ BEGIN PERFORM set_config('TimeZone', 'CET', true); ` + write + `; END $$; CREATE TRIGGER t AFTER INSERT ON %[1]s`,
	}
	p.must(`CREATE ROLE guest LOGIN`)
	var tables []string
	for name := range triggers {
		p.must(`CREATE TABLE ` + name + ` (id int PRIMARY KEY)`)
		tables = append(tables, name)
	}
	p.cluster.Run("group", "create", "rest", "--owner", "rest", "--tables", strings.Join(tables, ","))
	p.cluster.Run("move", "rest", "--to", "west")
	p.cluster.Run("flip", "rest")
	for name, rest := range triggers {
		p.must(strings.ReplaceAll(`CREATE FUNCTION %[1]s() RETURNS trigger LANGUAGE plpgsql `+rest+` FOR EACH ROW EXECUTE FUNCTION %[1]s()`, "%[1]s", name))
		assert.Contains(t, p.routed.run(`INSERT INTO ` + name + ` VALUES (1)`)[0], "ERROR 0A000", name)
	}
	p.sameRows()

	p.cluster.Run("finish", "rest", "--yes")
	report, err := p.cluster.Try("check", "rest", "--to", "east", "--all")
	require.Error(t, err)
	assert.Equal(t, len(triggers), strings.Count(report, "A router cannot run it across stores"), report)
	report, err = p.cluster.Try("check", "west", "--to", "west", "--all")
	require.Error(t, err)
	assert.Contains(t, report, "function public.take has SECURITY DEFINER, and login guest cannot SET ROLE to its owner")
}

func TestABeforeTriggerLosesNoUpdate(t *testing.T) {
	p := newPair(t)
	p.split()
	p.must(`INSERT INTO quotes (price) VALUES (0), (0)`)
	var done atomic.Int64
	var clients sync.WaitGroup
	for range 6 {
		c := connect(t, p.cluster.DSN(0))
		clients.Go(func() {
			for i := range 20 {
				c.extended = i%2 == 0
				answer := c.run(`UPDATE quotes SET price = price + 0.01 WHERE id = 1`)
				if assert.Equal(t, []string{"UPDATE 1"}, answer) {
					done.Add(1)
				}
			}
		})
	}
	clients.Wait()
	assert.Contains(t, p.routed.run(`SELECT (100 * sum(price))::int, (SELECT count(*) FROM log WHERE entry LIKE 'BEFORE UPDATE%') FROM quotes`),
		fmt.Sprintf(`["%d" "%[1]d"]`, done.Load()))
}

func TestATypeThatChangesUnderAFunctionFailsIt(t *testing.T) {
	p := newSplitPair(t, `CREATE TYPE bill AS (code int, total int); INSERT INTO a_first VALUES (1);
		CREATE FUNCTION total(b bill) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
			PERFORM FROM a_first FOR UPDATE; SELECT count(*) INTO n FROM log; RETURN b.total;
		END $$`)
	holder, east := connect(t, p.cluster.DSN(0)), pgtest.Connect(t, p.cluster.StoreDSN("east"))
	holder.run(`BEGIN; SELECT FROM a_first FOR UPDATE`)
	answer := make(chan []string, 1)
	go func() { answer <- p.routed.run(`SELECT total('(1,100)')`) }()
	require.Eventually(t, func() (waits bool) {
		return east.QueryRow(t.Context(), `SELECT count(*) > 0 FROM pg_locks WHERE NOT granted`).Scan(&waits) == nil && waits
	}, clustertest.Timeout, 10*time.Millisecond)
	require.Equal(t, []string{"ALTER TYPE"}, connect(t, p.cluster.DSN(0)).run(`ALTER TYPE bill DROP ATTRIBUTE code, ADD ATTRIBUTE tip int`))
	holder.run(`COMMIT`)
	assert.Contains(t, (<-answer)[0], "ERROR 40001")
}
