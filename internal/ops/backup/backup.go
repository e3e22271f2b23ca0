// Package backup writes all stores, as of one moment, as a script that restores them into one plain PostgreSQL.
package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/move/seed"
	"cleave/internal/store"
	"cleave/internal/store/pgdump"
)

const header = `-- cleave backup, format 1: all stores as of %s.
-- Restore it into an empty database, as a superuser: psql --file THIS_FILE
\set ON_ERROR_STOP on
SET client_encoding = UTF8;
`

// Summary says what a backup holds.
type Summary struct {
	Moment time.Time `json:"moment"`
	Stores int       `json:"stores"`
	Tables int       `json:"tables"`
	Rows   int64     `json:"rows"`
}

// Write creates or replaces the file, and only once the backup is whole. Schema changes wait meanwhile.
func Write(ctx context.Context, c *config.Cluster, stores *store.Set, path string) (sum Summary, err error) {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return sum, fmt.Errorf("%s is not a regular file; name a file", path)
	}
	if _, err := stores.First().AwaitBriefly(ctx); err != nil {
		return sum, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return sum, err
	}
	defer func() { _, _ = file.Close(), os.Remove(file.Name()) }()
	out := bufio.NewWriterSize(file, 1<<20)
	err = seed.WithoutDDL(ctx, stores, func(ctx context.Context, _ *store.Grant) error {
		m, err := connect(ctx, stores)
		defer m.close(ctx)
		if err != nil {
			return err
		}
		if err := m.take(ctx, stores); err != nil {
			return err
		}
		sum = Summary{Moment: time.Now().UTC().Truncate(time.Second), Stores: len(m)}
		return m.write(ctx, c, out, &sum)
	})
	if err != nil {
		return sum, err
	}
	if err := errors.Join(out.Flush(), file.Sync()); err != nil {
		return sum, err
	}
	return sum, replace(file.Name(), path)
}

func replace(from, to string) error {
	dir, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(from, to), dir.Sync(), dir.Close())
}

// write leaves the errors of out to its Flush.
func (m moment) write(ctx context.Context, c *config.Cluster, out *bufio.Writer, sum *Summary) error {
	first := m[0]
	relations, err := m.relations(ctx)
	if err != nil {
		return err
	}
	roles, err := seed.RoleScript(ctx, first.grant)
	if err != nil {
		return err
	}
	// That leaves pg_dump the schema, large objects and the data of extensions.
	options := []string{"--snapshot", first.snapshot}
	for _, r := range relations {
		options = append(options, "--exclude-table-data", r.Name)
	}
	archive, err := pgdump.Take(ctx, c, first.grant.Primary, options...)
	if err != nil {
		return err
	}
	defer archive.Remove()
	crashpoint.Hit("backup/dumped")

	fmt.Fprintf(out, header+"%s", sum.Moment.Format(time.RFC3339), roles)
	if err := archive.Script(ctx, out, "--section=pre-data", "--section=data"); err != nil {
		return err
	}
	for _, r := range relations {
		switch r.Kind {
		case sequence:
			fmt.Fprint(out, r.setval())
		case table:
			fmt.Fprintf(out, "COPY %s %s FROM stdin;\n", r.Name, r.Columns)
			tag, err := r.owner.conn.PgConn().CopyTo(ctx, out, fmt.Sprintf("COPY %s %s TO STDOUT", r.Name, r.Columns))
			if err != nil {
				return fmt.Errorf("read %s from store %s: %w", r.Name, r.owner.store.Name, err)
			}
			fmt.Fprint(out, "\\.\n")
			sum.Tables, sum.Rows = sum.Tables+1, sum.Rows+tag.RowsAffected()
		}
	}
	if err := archive.Script(ctx, out, "--section=post-data"); err != nil {
		return err
	}
	for _, src := range m[1:] { // pg_dump has seen to the first store's
		var refreshes string
		err := src.conn.QueryRow(ctx, `SELECT concat(string_agg(format(E'REFRESH MATERIALIZED VIEW %s;\n', oid::regclass), '' ORDER BY oid))
			FROM pg_class WHERE relkind = 'm' AND relispopulated`).Scan(&refreshes)
		if err != nil {
			return err
		}
		fmt.Fprint(out, refreshes)
	}
	return nil
}
