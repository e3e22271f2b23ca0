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

// Shell spells the program as a shell's command.
func (o Options) Shell() string {
	words := []string{"env"}
	for _, variable := range o {
		words = append(words, "'"+strings.ReplaceAll(variable, `'`, `'\''`)+"'")
	}
	return strings.Join(append(words, "pgbackrest"), " ")
}

// Stanza is what the repositories have under one name.
type Stanza struct {
	Databases []struct {
		Database
		System uint64 `json:"system-id"`
	} `json:"db"` // the last is the one whose log it takes
	Backups  []Backup  `json:"backup"` // oldest first
	Archives []Archive `json:"archive"`
}

// Database is one of those that a stanza has stood for, in one repository.
type Database struct {
	ID   int `json:"id"`
	Repo int `json:"repo-key"`
}

// Archive is a folder with a database's log.
type Archive struct {
	Database Database `json:"database"`
	ID       string   `json:"id"`
	Max      string   `json:"max"`
}

// Backup is a finished one.
type Backup struct {
	Database Database `json:"database"`
	Label    string   `json:"label"`
	Type     string   `json:"type"`
	Archive  struct {
		Start string `json:"start"`
		Stop  string `json:"stop"`
	} `json:"archive"`
	LSN struct {
		Start string `json:"start"`
		Stop  string `json:"stop"`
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

// System returns the identifier of the database whose log the stanza takes, or 0.
func (s Stanza) System() uint64 {
	if len(s.Databases) == 0 {
		return 0
	}
	return s.Databases[len(s.Databases)-1].System
}

// find prefers the first repository with a backup, as a restore does.
func (s Stanza) find(system uint64) (found Database) {
	for _, db := range slices.Backward(s.Databases) {
		if db.System == system && (found == Database{} || slices.ContainsFunc(s.Backups, func(b Backup) bool { return b.Database == db.Database })) {
			found = db.Database
		}
	}
	return found
}

// BackupsOf returns a database's in one repository.
func (s Stanza) BackupsOf(system uint64) []Backup {
	db := s.find(system)
	return slices.DeleteFunc(slices.Clone(s.Backups), func(b Backup) bool { return b.Database != db })
}

// ArchiveOf returns the log that goes with BackupsOf, if the stanza knows the database.
func (s Stanza) ArchiveOf(system uint64) Archive {
	db := s.find(system)
	if i := slices.IndexFunc(s.Archives, func(a Archive) bool { return a.Database == db }); i >= 0 {
		return s.Archives[i]
	}
	return Archive{}
}
