package clients

import (
	"bytes"
	"errors"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

var (
	// These are the lines in which psql shows cleave's own triggers, statistics and schema.
	ownLines = regexp.MustCompile(`(?m)^(.*\bcleave[_.].*|Triggers.*:|Statistics objects:|Disabled internal triggers:|.*RI_ConstraintTrigger.*)\n`)
	owners   = strings.NewReplacer("|postgres", "|app")
)

func TestPsqlAndPgDump(t *testing.T) {
	c := threeStores(t)
	routed, plain := c.DSN(0), pgtest.Start(t).DSN
	dumpsSequencesAtOnce := strings.Contains(run(t, plain, "pg_dump", "--version"), "(PostgreSQL) 18")
	compare := func(stage string) {
		session := func(dsn string) string {
			return owners.Replace(ownLines.ReplaceAllString(psql(t, dsn, "--no-align", "--file", "session.psql"), ""))
		}
		require.Equal(t, session(plain), session(routed), stage)

		rows, err := command(t.Context(), t, routed, "pg_dump", "--data-only", "--exclude-schema=cleave").Output()
		if failure, ok := errors.AsType[*exec.ExitError](err); ok && dumpsSequencesAtOnce && stage != "whole" && stage != "following" {
			require.Contains(t, string(failure.Stderr), "use cleave backup")
			return
		}
		require.NoError(t, err)
		restored := pgtest.Start(t).DSN
		restore := command(t.Context(), t, restored, "psql", "--set=ON_ERROR_STOP=1", "--file", "shop.sql", "--file", "-")
		restore.Stdin = bytes.NewReader(rows)
		out, err := restore.CombinedOutput()
		require.NoError(t, err, "%s", out)
		const contents = `TABLE customers ORDER BY 1; TABLE orders ORDER BY 1; TABLE invoices ORDER BY 1; SELECT last_value FROM orders_id_seq`
		require.Equal(t, psql(t, plain, "--command", contents), psql(t, restored, "--command", contents), stage)
	}
	psql(t, routed, "--file", "shop.sql")
	psql(t, plain, "--file", "shop.sql")
	compare("whole")
	declare(c, "orders", "invoices")
	for _, stage := range stages {
		for _, line := range stage.commands {
			c.Run(strings.Fields(line)...)
		}
		compare(stage.name)
	}
	out, err := command(t.Context(), t, routed, "pg_dump").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "use cleave backup")
}
