package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
)

func TestATeamMovesItsOwnGroupAndNoOther(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	admin := c.Connect(0)
	mustExec(t, admin, `CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY); CREATE ROLE checkout_team;
		CREATE ROLE alice LOGIN PASSWORD 'alice' IN ROLE checkout_team; CREATE ROLE bob LOGIN PASSWORD 'bob'`)
	c.Run("group", "create", "orders", "--owner", "checkout", "--role", "checkout_team", "--tables", "orders")
	c.Run("group", "create", "invoices", "--owner", "billing", "--tables", "invoices")
	as := func(login, line string) (string, error) {
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), strings.Fields(line)...)
		cmd.Env = []string{fmt.Sprintf("CLEAVE_ROUTER=postgres://%s@%s/%s", login, c.Config.Routers[0].Addr, c.Config.Database)}
		out, err := cmd.CombinedOutput()
		return string(out), err
	}

	for _, refused := range []struct{ login, line, want string }{
		{"bob:bob", "move orders --to orders", "only members of role checkout_team"},
		{"alice:wrong", "move orders --to orders", "password authentication failed"},
		{"alice:alice", "move invoices --to orders", "only an administrator"},
		{"alice:alice", "move nothing --to orders", "no such group"},
		{"alice:alice", "flip orders --force", "ask an administrator"},
		{"alice:alice", "check --forget-traffic", "ask an administrator"},
		{"alice:alice", "switchover orders", "name the cluster file"},
	} {
		out, err := as(refused.login, refused.line)
		require.Error(t, err, refused)
		require.Contains(t, out, refused.want)
	}
	require.NotContains(t, c.Run("status"), "following")

	for _, step := range []struct{ line, want string }{
		{"check orders --to orders", "to store orders"},
		{"move orders --to orders", "verified equal"},
		{"pause orders", "paused"},
		{"resume orders", "running"},
		{"abort orders", "stays in shared"},
		{"move orders --to orders", "verified equal"},
		{"flip orders --json", `"store": "orders"`},
		{"reverse orders", "is in shared"},
		{"flip orders", "is in orders"},
		{"verify orders", "0 differ"},
		{"finish orders", "is gone"},
	} {
		out, err := as("alice:alice", step.line)
		require.NoError(t, err, out)
		require.Contains(t, out, step.want)
	}
	log := c.Run("audit")
	require.Regexp(t, `role alice from 127.0.0.1 +finish orders +done`, log)
	require.Regexp(t, `role bob from 127.0.0.1 +move orders --to=orders +failed`, log)

	mustExec(t, admin, `REVOKE checkout_team FROM alice`)
	out, err := as("alice:alice", "move orders --to shared")
	require.Error(t, err)
	require.Contains(t, out, "only members of role checkout_team")
}
