package router_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/shortcut"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// TestPlainStatementsEnterFewFunctions counts the functions that a router enters for the commonest statements, from the client's
// message to the answer. Each is a place where a change can break or slow every application. Before you raise a budget, see whether
// the new code can be left to the general program. With -v the test lists the functions.
func TestPlainStatementsEnterFewFunctions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	schema, err := os.ReadFile("testdata/traffic.sql")
	require.NoError(t, err)
	_, err = c.Connect(0).Exec(t.Context(), string(schema))
	require.NoError(t, err)
	for _, command := range []string{"group create orders --owner o --tables orders,notes,audited", "move orders --to orders", "flip orders", "finish orders --yes"} {
		c.Run(strings.Fields(command)...)
	}
	binary := filepath.Join(t.TempDir(), "cleave")
	goTool(t, "build", "-cover", "-covermode=atomic", "-coverpkg=cleave/...", "-o", binary, "cleave/cmd/cleave")
	owner := pgtest.Connect(t, c.StoreDSN("orders"))
	require.Eventually(t, func() bool { // a crossed table is read in other ways
		var marks int
		return owner.QueryRow(t.Context(), `SELECT count(*) FROM cleave.marks WHERE decider NOT IN ('', '+')`).Scan(&marks) == nil && marks == 0
	}, clustertest.Timeout, 100*time.Millisecond)
	c.Stop("router-1")

	for _, statement := range []struct {
		sql    string
		budget int
	}{
		{`SELECT body FROM notes WHERE id = $1`, 257},
		{`UPDATE notes SET body = 'b' WHERE id = $1`, 311},
	} {
		const few, many = 100, 900
		after, took := blockCounts(t, c, binary, statement.sql, many, 0)
		before, _ := blockCounts(t, c, binary, statement.sql, few, took)
		entered := functionsOf(t, after, func(block string) bool { return after[block]-before[block] >= (many-few)*3/4 })
		t.Logf("%s enters %d functions:\n%s", statement.sql, len(entered), strings.Join(entered, "\n"))
		assert.LessOrEqual(t, len(entered), statement.budget, statement.sql)
		assert.Contains(t, entered, "router/front/extended.go execute", "the count has missed the statement")
		assert.Empty(t, slices.DeleteFunc(entered, func(name string) bool { return !ofHotRows.MatchString(name) }), "%s uses no hot row", statement.sql)
	}
}

var ofHotRows = regexp.MustCompile(`^(hot|router/deferral)/`)

// blockCounts starts the router with a program that counts, and returns how often each block of it has run by the end of some statements.
// What the router does at its start, and by the clock, is in that too. So a run that is to be subtracted must take as long,
// and be at work all that time, since an idle router's timers stop.
func blockCounts(t *testing.T, c *clustertest.Cluster, binary, sql string, runs int, atLeast time.Duration) (_ map[string]int, took time.Duration) {
	usual, dir := c.Dev.Launch, t.TempDir()
	defer func() { c.Dev.Launch = usual }()
	c.Dev.Binary, c.Dev.Environ = binary, append(slices.Clip(usual.Environ), "GOCOVERDIR="+dir, shortcut.Env+"=")
	c.Heal()
	conn, began := c.Connect(0), time.Now()
	for i := range runs {
		time.Sleep(time.Until(began.Add(atLeast * time.Duration(i+1) / time.Duration(runs))))
		tag, err := conn.Exec(t.Context(), sql, 1)
		require.NoError(t, err)
		require.EqualValues(t, 1, tag.RowsAffected())
	}
	took = time.Since(began)
	require.NoError(t, conn.Close(t.Context()))
	c.Stop("router-1")

	profile := filepath.Join(dir, "profile")
	goTool(t, "tool", "covdata", "textfmt", "-i", dir, "-o", profile)
	text, err := os.ReadFile(profile)
	require.NoError(t, err)
	counts := map[string]int{}
	for _, line := range strings.Split(strings.TrimSpace(string(text)), "\n")[1:] {
		space := strings.LastIndexByte(line, ' ')
		counts[line[:space]], err = strconv.Atoi(line[space+1:])
		require.NoError(t, err)
	}
	return counts, took
}

// functionsOf names the functions that have a chosen block.
func functionsOf(t *testing.T, blocks map[string]int, chosen func(block string) bool) (names []string) {
	var text strings.Builder
	text.WriteString("mode: set\n")
	for block := range blocks {
		if chosen(block) {
			fmt.Fprintln(&text, block, 1)
		}
	}
	profile := filepath.Join(t.TempDir(), "profile")
	require.NoError(t, os.WriteFile(profile, []byte(text.String()), 0o600))
	for line := range strings.Lines(goTool(t, "tool", "cover", "-func", profile)) {
		fields := strings.Fields(line)
		if file, ok := strings.CutPrefix(fields[0], "cleave/internal/"); ok && fields[2] != "0.0%" {
			names = append(names, file[:strings.IndexByte(file, ':')]+" "+fields[1])
		}
	}
	return names
}

func goTool(t *testing.T, args ...string) string {
	out, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return string(out)
}
