// Package pgdump runs pg_dump on the first store, and leaves out all that is cleave's own.
package pgdump

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/base/config"
	"cleave/internal/pg/pgbin"
	"cleave/internal/store"
)

var (
	// ErrSetup marks a failure that lasts until the machine or the cluster file is changed.
	ErrSetup = errors.New("cannot run pg_dump")
	// ErrCopying reports a move into the first store that is still copying.
	ErrCopying = errors.New("a copy into the first store must end first, because pg_dump would leave out its unbuilt indexes")

	// ownEntry matches cleave's triggers in the table of contents of a dump.
	ownEntry = regexp.MustCompile(`(?m)^\d+; \d+ \d+ (TRIGGER .* |EVENT TRIGGER - )~?cleave_.*$`)
	// keyEntry matches a foreign key there, with its OID.
	keyEntry = regexp.MustCompile(`(?m)^\d+; \d+ (\d+) FK CONSTRAINT .*\n`)
	// indexEntry matches an index or the constraint that it is for, likewise.
	indexEntry = regexp.MustCompile(`(?m)^\d+; (?:1259|2606) (\d+) (?:INDEX|CONSTRAINT) .*\n`)
)

// Archive is a dump in a temporary directory.
type Archive struct {
	bin pgbin.Dir
	dir string
}

// Take dumps the first store with further options for pg_dump. The caller must Remove the archive.
func Take(ctx context.Context, c *config.Cluster, first *store.Primary, options ...string) (*Archive, error) {
	bin, err := pgbin.Find(c.PGBin)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSetup, err)
	}
	dir, err := os.MkdirTemp("", "cleave-dump-")
	if err != nil {
		return nil, err
	}
	a := &Archive{bin, dir}
	if err := a.fill(ctx, c, first, options); err != nil {
		a.Remove()
		return nil, err
	}
	return a, nil
}

func (a *Archive) fill(ctx context.Context, c *config.Cluster, first *store.Primary, options []string) error {
	address, err := first.URL(c, c.Stores[0])
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSetup, err)
	}
	var copying bool
	err = first.Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cleave.suspended JOIN pg_index USING (indexrelid, indrelid) WHERE NOT indisready)`).Scan(&copying)
	if err != nil {
		return err
	} else if copying {
		return ErrCopying
	}
	dump := a.command(ctx, nil, "pg_dump", append(options, "--dbname", address, "--no-password", "--format=custom", "--file", a.path("archive"),
		"--no-sync", "--encoding=UTF8", "--exclude-schema=cleave", "--no-subscriptions", "--no-tablespaces", "--lock-wait-timeout=10s")...)
	dump.Env = append(dump.Env, "PGPASSWORD="+first.ConnConfig().Password, "PGOPTIONS=-c cleave.relay=on") // which may lock placeholders
	if err := run(dump); err != nil {
		return err
	}
	var contents bytes.Buffer
	if err := run(a.command(ctx, &contents, "pg_restore", "--list", a.path("archive"))); err != nil {
		return err
	}
	return os.WriteFile(a.path("list"), byAge(indexEntry, byAge(keyEntry, ownEntry.ReplaceAll(contents.Bytes(), nil))), 0o600)
}

// byAge lists entries oldest first, where pg_dump goes by name. PostgreSQL checks a row's keys in the order in which they
// were made. Which error a write gets depends on that, and even whether a delete succeeds.
func byAge(entry *regexp.Regexp, list []byte) []byte {
	keys := entry.FindAllSubmatch(list, -1)
	slices.SortFunc(keys, func(a, b [][]byte) int { return cmp.Or(len(a[1])-len(b[1]), bytes.Compare(a[1], b[1])) })
	var sorted []byte
	for _, key := range keys {
		sorted = append(sorted, key[0]...)
	}
	return entry.ReplaceAllFunc(list, func([]byte) (all []byte) { // in the first one's place, ahead of their comments
		all, sorted = sorted, nil
		return all
	})
}

// Script writes the archive as a script for psql, with further options for pg_restore.
func (a *Archive) Script(ctx context.Context, w io.Writer, options ...string) error {
	return run(a.command(ctx, w, "pg_restore", append(options, "--use-list", a.path("list"), "--file=-", a.path("archive"))...))
}

// Remove deletes the archive.
func (a *Archive) Remove() { _ = os.RemoveAll(a.dir) }

func (a *Archive) path(name string) string { return filepath.Join(a.dir, name) }

func (a *Archive) command(ctx context.Context, stdout io.Writer, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(string(a.bin), program), args...)
	cmd.Env, cmd.Stdout = append(os.Environ(), "LC_MESSAGES=C"), stdout
	return cmd
}

func run(cmd *exec.Cmd) error {
	var stderr strings.Builder
	cmd.Stderr = &stderr
	err := cmd.Run()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", filepath.Base(cmd.Path), err, strings.TrimSpace(stderr.String()))
	}
	if strings.Contains(stderr.String(), "version mismatch") {
		err = fmt.Errorf("%w: set pg_bin to a PostgreSQL as new as the first store's: %w", ErrSetup, err)
	}
	return err
}
