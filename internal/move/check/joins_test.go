package check_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/move/check"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func testJoinsThatWouldFetchTooMuch(t *testing.T, c *clustertest.Cluster) {
	conn := pgtest.Connect(t, c.DSN(0)+"&application_name=joins")
	exec(t, conn, `CREATE TABLE sale (id int PRIMARY KEY, at timestamp, note text);
		CREATE TABLE bill (id int PRIMARY KEY, sale int UNIQUE, terms text); ALTER TABLE bill ALTER terms SET STORAGE PLAIN;
		INSERT INTO sale SELECT n, now() FROM generate_series(1, 25000) n;
		INSERT INTO bill SELECT id, id, repeat('x', 1000) FROM sale; ANALYZE sale, bill;
		CREATE FUNCTION nosy() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			IF current_user <> 'app' AND (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN RAISE 'a superuser'; END IF;
			RETURN 1;
		END $$`)
	c.Run("group", "create", "bills", "--owner", "team", "--tables", "bill")
	const joined = ` FROM bill b LEFT JOIN sale s ON s.id = b.sale `
	cases := []struct {
		sql     string
		runs    int
		verdict check.Verdict
		says    string
	}{
		{`SELECT b.terms` + joined + `WHERE s.id = 7`, 9, check.Costs, "about 2 or more"},
		{`SELECT b.terms` + joined + `WHERE s.id IN (-7, 8) AND s.at > now() - interval '1 day' AND s.note::varchar = 'a' ORDER BY 1`, 9, check.Costs, "or more"},
		{`SELECT b.terms` + joined + `WHERE 0 = 1`, 9, check.Costs, "or more"},
		{`SELECT b.terms` + joined + `ORDER BY b.id DESC LIMIT 20`, 9, check.Costs, "or more"},
		{`SELECT b.terms` + joined + `WHERE s.id = nosy()`, 9, check.Costs, "or more"},
		{`SELECT max(b.id - s.id)` + joined, 1, check.Costs, "all of public.bill, public.sale"},
		{`SELECT min(b.id - s.id)` + joined + `WHERE 1 = 1`, 9, check.BlocksFlip, "all of public.bill, public.sale"},
		{`SELECT b.id` + joined + `ORDER BY b.id LIMIT 1 FOR UPDATE OF b SKIP LOCKED`, 1, check.Costs, "or more"},
		{`SELECT id FROM bill UNION SELECT id FROM sale ORDER BY 1 LIMIT 1`, 9, check.BlocksFlip, "all of public.bill"},
		{`WITH RECURSIVE r AS (SELECT 7 AS id UNION SELECT b.sale FROM r JOIN bill b USING (id)) SELECT s.at FROM r JOIN sale s USING (id)`,
			9, check.BlocksFlip, "all of public.bill"},
		{`UPDATE sale SET note = ''` + ` FROM bill a JOIN bill b USING (id) JOIN bill c USING (id) JOIN bill d USING (id) JOIN bill e USING (id) ` +
			`JOIN bill f USING (id) WHERE a.sale = sale.id AND coalesce(a.terms, b.terms, c.terms, d.terms, e.terms, f.terms) IS NULL`, 1, check.BlocksFlip, "MiB"},
	}
	for _, want := range cases {
		exec(t, conn, slices.Repeat([]string{want.sql}, want.runs)...)
	}
	judged := func(t assert.TestingT, report check.Report) {
		for _, want := range cases {
			i := slices.IndexFunc(report.Findings, func(f check.Finding) bool {
				return strings.Map(letters, f.Subject) == strings.Map(letters, strings.NewReplacer("1 day", "", "'a'", "").Replace(want.sql))
			})
			if assert.GreaterOrEqual(t, i, 0, want.sql) {
				assert.Equal(t, want.verdict, report.Findings[i].Verdict, want.sql)
				assert.Contains(t, report.Findings[i].Detail, want.says, want.sql)
			}
		}
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		report, _ := run(t, c, "bills")
		judged(collect, report)
	}, clustertest.Timeout/2, time.Second)
	c.Run("check", "--forget-traffic", "--application", "joins")
}

// letters drops the characters that a statement's shape may lack.
func letters(r rune) rune {
	if r < 'A' {
		return -1
	}
	return r
}
