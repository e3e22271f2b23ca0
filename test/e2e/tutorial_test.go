package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/ops/dev"
	"cleave/internal/pg/pgbin"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

var shellBlock = regexp.MustCompile("(?ms)^```sh\n(.*?)^```$")

// commandsOf returns the blocks of shell commands under a heading of a page, or under all if heading is empty.
func commandsOf(t *testing.T, page, heading string) (blocks []string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", "..", "docs", page))
	require.NoError(t, err)
	section := string(text)
	if heading != "" {
		_, section, _ = strings.Cut(section, heading+"\n")
		section, _, _ = strings.Cut(section, "\n## ")
	}
	for _, m := range shellBlock.FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, m[1])
	}
	require.NotEmpty(t, blocks)
	return blocks
}

// runCommands runs blocks in one shell and a new directory, and returns what they print. Each must succeed.
func runCommands(t *testing.T, blocks []string) string {
	t.Helper()
	bin, err := pgbin.Find("")
	require.NoError(t, err)
	dir := pgtest.Dir(t)
	require.NoError(t, os.Symlink(clustertest.Binary(t), filepath.Join(dir, "cleave")))
	log, err := os.Create(filepath.Join(dir, "transcript"))
	require.NoError(t, err)
	defer log.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.Timeout)
	defer cancel()
	// The shell's -e overlooks a command that starts with !, so each block's last status is checked too.
	shell := exec.CommandContext(ctx, "bash", "-exc", strings.Join(append(blocks, ""), "test $? = 0\n"))
	shell.Dir, shell.Stdout, shell.Stderr = dir, log, log
	shell.Env = append(os.Environ(), "XDG_STATE_HOME="+dir, "PATH="+dir+":"+string(bin)+":"+os.Getenv("PATH"))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, shell.Start())
	failure := shell.Wait()
	_ = syscall.Kill(-shell.Process.Pid, syscall.SIGTERM) // whatever it left running
	transcript, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	cluster, _ := os.ReadFile(filepath.Join(dir, "cleave.log"))
	require.NoError(t, failure, "%s\n%s", transcript, cluster)
	return string(transcript)
}

func loginCommand(s *pgtest.Server) string {
	host, port, _ := net.SplitHostPort(s.Addr)
	return fmt.Sprintf("export PGHOST=%s PGPORT=%s PGUSER=%s PGPASSWORD=%s PGDATABASE=%s\n", host, port, pgtest.User, pgtest.Password, pgtest.Database)
}

func TestTheTutorialWorksAsWritten(t *testing.T) {
	t.Parallel()
	existing := pgtest.Start(t, "max_prepared_transactions=0", "max_connections=100")
	base, release, err := dev.ReservePorts(40)
	require.NoError(t, err)
	t.Cleanup(release)

	blocks := commandsOf(t, "tutorial.md", "")
	blocks[0] = loginCommand(existing) + fmt.Sprintf("export ROUTER_PORT=%d\n", base) // the reader fills this one in too
	transcript := runCommands(t, blocks)
	require.Contains(t, transcript, `violates foreign key constraint "loans_member_fkey"`)
	sums := regexp.MustCompile(`times_lent *\n[-+]+\n *(\d+) \| *(\d+)`).FindStringSubmatch(transcript)
	require.NotNil(t, sums)
	require.Equal(t, sums[1], sums[2])

	runCommands(t, append([]string{loginCommand(existing)}, commandsOf(t, "runbook.md", "## Remove cleave")...))
	direct := pgtest.Connect(t, existing.DSN)
	require.Greater(t, queryInt(t, direct, `SELECT count(*) FROM loans`), 10000)
	require.Zero(t, queryInt(t, direct, `SELECT (SELECT count(*) FROM loans) - (SELECT sum(times_lent) FROM books)`))
	require.Zero(t, queryInt(t, direct, `SELECT (SELECT count(*) FROM pg_event_trigger) + (SELECT count(*) FROM pg_statistic_ext)
		+ (SELECT count(*) FROM pg_trigger WHERE NOT tgisinternal OR tgenabled <> 'O')`))
	mustExec(t, direct, `INSERT INTO loans (member, book) VALUES (1, 1)`)
	_, err = direct.Exec(t.Context(), `INSERT INTO loans (member, book) VALUES (-1, 1)`)
	require.ErrorContains(t, err, "23503")
}
