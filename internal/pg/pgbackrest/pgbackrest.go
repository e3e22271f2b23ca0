// Package pgbackrest runs pgBackRest, as PostgreSQL's user.
package pgbackrest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"cleave/internal/pg/pgbin"
)

// Options are environment variables. On the command line, each command would refuse those that it has no use for.
type Options []string

// New returns the options for a configuration file.
func New(config string) Options {
	return Options{}.With("config", config).With("log-level-file", "off").With("log-level-console", "off").With("log-level-stderr", "warn")
}

// With adds an option, which outranks the file's.
func (o Options) With(name, value string) Options {
	return append(slices.Clip(o), "PGBACKREST_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))+"="+value)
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
	var complaint strings.Builder
	cmd := o.Command(ctx, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("pgbackrest %s: %w: %s", args[0], err, strings.Join(strings.Fields(complaint.String()), " "))
	}
	return out, nil
}

// Setting spells the program for PostgreSQL's archive_command and restore_command.
func (o Options) Setting() string {
	words := []string{"env"}
	for _, variable := range o {
		words = append(words, "'"+strings.NewReplacer(`'`, `'\''`, "%", "%%").Replace(variable)+"'")
	}
	return strings.Join(append(words, "pgbackrest"), " ")
}

// Stanza is what a repository has of one database.
type Stanza struct {
	Backups  []Backup `json:"backup"` // oldest first
	Archives []struct {
		ID  string `json:"id"`
		Max string `json:"max"`
	} `json:"archive"`
}

// Backup is a finished one.
type Backup struct {
	Label   string `json:"label"`
	Type    string `json:"type"`
	Archive struct {
		Stop string `json:"stop"`
	} `json:"archive"`
	LSN struct {
		Stop string `json:"stop"`
	} `json:"lsn"`
	Timestamp struct {
		Stop int64 `json:"stop"`
	} `json:"timestamp"`
}

// Info describes the stanza of the options. One that does not exist is empty.
func (o Options) Info(ctx context.Context) (Stanza, error) {
	out, err := o.Run(ctx, "info", "--output=json")
	if err != nil {
		return Stanza{}, err
	}
	var stanzas [1]struct {
		Stanza
		Status struct {
			Code    int    `json:"code"`
			Message string `json:"message"`
		} `json:"status"`
	}
	const unreadable = 99
	if err = json.Unmarshal(out, &stanzas); stanzas[0].Status.Code == unreadable {
		err = fmt.Errorf("pgbackrest cannot read its repository: %s", stanzas[0].Status.Message)
	}
	return stanzas[0].Stanza, err
}

// Archived names the last segment of the log that has arrived, if any has.
func (s Stanza) Archived() string {
	if len(s.Archives) == 0 {
		return ""
	}
	return s.Archives[len(s.Archives)-1].Max
}
