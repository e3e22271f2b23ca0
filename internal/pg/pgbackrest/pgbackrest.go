// Package pgbackrest runs pgBackRest, as PostgreSQL's user.
package pgbackrest

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"cleave/internal/pg/pgbin"
)

// Options are environment variables. On the command line, each command would refuse those that it has no use for.
type Options []string

// New returns the options for a configuration file. Once that is named, pgBackRest reads the conf.d beside it only if told to.
func New(config string) Options {
	folder := filepath.Dir(config)
	if folder == "/etc" { // where the file used to be
		folder = "/etc/pgbackrest"
	}
	return Options{}.With("config", config).With("config-path", folder).
		With("log-level-file", "off").With("log-level-console", "off").With("log-level-stderr", "warn")
}

// With adds an option, which outranks the file's.
func (o Options) With(name, value string) Options {
	return append(slices.Clip(o), assignment(name)+value)
}

func assignment(name string) string {
	return "PGBACKREST_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_")) + "="
}

func (o Options) without(name string) Options {
	return slices.DeleteFunc(slices.Clone(o), func(variable string) bool { return strings.HasPrefix(variable, assignment(name)) })
}

// WithoutCipher takes the repositories of Stanza.Unencrypted.
func (o Options) WithoutCipher(repos []int) Options {
	for _, key := range repos {
		o = o.With(fmt.Sprintf("repo%d-cipher-type", key), "none")
	}
	return o
}

// Command prepares a run that ends with the caller.
func (o Options) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := pgbin.Dir("").Command(ctx, "pgbackrest", args...)
	cmd.SysProcAttr.Pdeathsig = syscall.SIGTERM
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.Env = append(slices.DeleteFunc(os.Environ(), Redirects), o...)
	return cmd
}

// Redirects says whether an environment variable is libpq's, and so could send a program to another server.
func Redirects(variable string) bool {
	return strings.HasPrefix(variable, "PG") && !strings.HasPrefix(variable, "PGBACKREST_")
}

// Run returns a command's output.
func (o Options) Run(ctx context.Context, args ...string) ([]byte, error) {
	out, _, err := o.run(ctx, args)
	return out, err
}

// Do runs a command that has no output, and logs its warnings.
func (o Options) Do(ctx context.Context, args ...string) error {
	_, warnings, err := o.run(ctx, args)
	if err == nil && warnings != "" {
		slog.Warn("pgbackrest "+args[0]+" warns", "warnings", warnings)
	}
	return err
}

func (o Options) run(ctx context.Context, args []string) (out []byte, complaint string, err error) {
	var stderr strings.Builder
	cmd := o.Command(ctx, args...)
	cmd.Stderr = &stderr
	out, err = cmd.Output()
	if complaint = strings.Join(strings.Fields(stderr.String()), " "); err != nil {
		return nil, complaint, fmt.Errorf("pgbackrest %s: %w: %s", args[0], err, complaint)
	}
	return out, complaint, nil
}

var turnedOff = regexp.MustCompile(`(?m)^current: (false|n)\b`)

// ExpiresAfterBackup says whether the configuration leaves expire-auto on.
func (o Options) ExpiresAfterBackup(ctx context.Context) (bool, error) {
	help, err := o.Run(ctx, "help", "backup", "expire-auto")
	return err == nil && !turnedOff.Match(help), err
}

// Shell spells the program as a shell's command.
func (o Options) Shell() string {
	words := []string{"env"}
	for _, variable := range o {
		words = append(words, "'"+strings.ReplaceAll(variable, `'`, `'\''`)+"'")
	}
	return strings.Join(append(words, "pgbackrest"), " ")
}
