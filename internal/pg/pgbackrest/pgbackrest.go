// Package pgbackrest runs pgBackRest, as PostgreSQL's user.
package pgbackrest

import (
	"cmp"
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

// WithCipher undoes WithoutCipher.
func (o Options) WithCipher(repos []int) Options {
	for _, key := range repos {
		o = o.without(fmt.Sprintf("repo%d-cipher-type", key))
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

// runUnlocked is Run with a lock of its own, unless the options have a node's.
func (o Options) runUnlocked(ctx context.Context, args ...string) ([]byte, error) {
	dir, err := os.MkdirTemp("", "cleave-lock-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := pgbin.Own(dir); err != nil {
		return nil, err
	}
	return append(Options{}.With("lock-path", dir), o...).Run(ctx, args...)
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

var currentSetting = regexp.MustCompile(`(?m)^(?:current|default): (.*)$`)

// setting returns the value that an option has for a command.
func (o Options) setting(ctx context.Context, command, option string) (string, error) {
	help, err := o.Run(ctx, "help", command, option)
	if m := currentSetting.FindSubmatch(help); m != nil {
		return string(m[1]), nil
	}
	return "", cmp.Or(err, fmt.Errorf("pgbackrest help does not say what %s is", option))
}

// ExpiresAfterBackup says whether the configuration leaves expire-auto on.
func (o Options) ExpiresAfterBackup(ctx context.Context) (bool, error) {
	value, err := o.setting(ctx, "backup", "expire-auto")
	return value == "y" || value == "true", err
}

// Shell spells the program as a shell's command.
func (o Options) Shell() string {
	words := []string{"env"}
	for _, variable := range o {
		words = append(words, "'"+strings.ReplaceAll(variable, `'`, `'\''`)+"'")
	}
	return strings.Join(append(words, "pgbackrest"), " ")
}
