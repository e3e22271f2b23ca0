package clients

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

// Each program in testdata keeps one connection open, and answers each line of its input with a line of results:
// "round N" does the Nth round of work, and "migrate N" makes the Nth schema change. The same input then goes to a
// plain PostgreSQL, and the answers must be the same.

// python is the interpreter that sees Debian's packages.
const python = "/usr/bin/python3"

func TestPsycopg(t *testing.T) { matchesPlain(t, "shop.sql", python, "psycopg_client.py") }

func TestDjango(t *testing.T) { matchesPlain(t, "", python, "django/client.py") }

func TestNodePostgres(t *testing.T) {
	slow(t)
	matchesPlain(t, "shop.sql", "node", "node_client.js")
}

func TestJDBC(t *testing.T) {
	slow(t)
	matchesPlain(t, "shop.sql", "java", "--class-path", "/usr/share/java/postgresql.jar", "Client.java")
}

func TestActiveRecord(t *testing.T) {
	slow(t)
	matchesPlain(t, "", "ruby", "active_record_client.rb")
}

func matchesPlain(t *testing.T, schema string, args ...string) {
	c := threeStores(t)
	routed := startProgram(t, c.DSN(0), schema, args)
	rounds := 0
	round := func() {
		rounds++
		routed.ask(t, fmt.Sprint("round ", rounds))
	}
	routed.ask(t, "migrate 1")
	round()
	declare(c, "orders", "invoices")
	for i, stage := range stages {
		for _, line := range stage.commands {
			done := make(chan error, 1)
			go func() {
				_, err := c.Try(strings.Fields(line)...)
				done <- err
			}()
			for len(done) == 0 {
				round()
			}
			require.NoError(t, <-done)
			round()
		}
		routed.ask(t, fmt.Sprint("migrate ", i+2))
		round()
	}

	plain := startProgram(t, pgtest.Start(t).DSN, schema, args)
	for i, question := range routed.questions {
		require.Equal(t, plain.ask(t, question), routed.answers[i], question)
	}
	t.Logf("%d rounds", rounds)
}

type program struct {
	cmd                *exec.Cmd
	in                 io.Writer
	out                *bufio.Reader
	errors             bytes.Buffer
	questions, answers []string
}

func startProgram(t *testing.T, dsn, schema string, args []string) *program {
	if schema != "" {
		psql(t, dsn, "--file", schema)
	}
	p := &program{cmd: command(t.Context(), t, dsn, args...)}
	in, err := p.cmd.StdinPipe()
	require.NoError(t, err)
	out, err := p.cmd.StdoutPipe()
	require.NoError(t, err)
	p.in, p.out, p.cmd.Stderr = in, bufio.NewReader(out), &p.errors
	require.NoError(t, p.cmd.Start())
	t.Cleanup(func() { _ = p.cmd.Wait() }) // the test's context has killed it
	return p
}

func (p *program) ask(t *testing.T, question string) string {
	_, _ = fmt.Fprintln(p.in, question) // the read fails too
	answer, err := p.out.ReadString('\n')
	if err != nil {
		err = p.cmd.Wait()
		require.FailNow(t, "the program ended at "+question, "%v\n%s", err, &p.errors)
	}
	p.questions, p.answers = append(p.questions, question), append(p.answers, answer)
	return answer
}
