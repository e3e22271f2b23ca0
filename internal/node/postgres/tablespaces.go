package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A tablespace has the same path on every node, outside the data directory. So a clone fills a folder within it, whose
// contents take the place of the old files once the old data is gone.
type tablespace struct{ OID, Location string }

func (t tablespace) staging() string { return filepath.Join(t.Location, "cloning") }

// tablespaces lists the primary's. It fails for one whose directory this node shares with the primary.
func (u *Upstream) tablespaces(ctx context.Context) ([]tablespace, error) {
	conn, err := connect(ctx, u.cluster, u.addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, `SELECT oid::text, location FROM pg_tablespace, pg_tablespace_location(oid) location WHERE location ^@ '/'`)
	all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[tablespace])
	for _, t := range all {
		probe, shared := filepath.Join(t.Location, rand.Text()), false
		if err := os.WriteFile(probe, nil, 0o600); err != nil {
			return nil, fmt.Errorf("the primary has a tablespace in %s; create that directory for PostgreSQL's user: %w", t.Location, err)
		}
		err := conn.QueryRow(ctx, `SELECT size IS NOT NULL FROM pg_stat_file($1, true)`, probe).Scan(&shared)
		if shared {
			err = fmt.Errorf("the primary keeps a tablespace in this very directory, %s; each node needs its own", t.Location)
		}
		if err := errors.Join(err, os.Remove(probe)); err != nil {
			return nil, err
		}
	}
	return all, err
}

// option has pg_basebackup fill the staging folder.
func (t tablespace) option() string {
	escape := strings.NewReplacer("=", `\=`).Replace
	return "--tablespace-mapping=" + escape(t.Location) + "=" + escape(t.staging())
}

// empty removes the files of data that has been discarded.
func (t tablespace) empty() error {
	return removeMatching(t.Location, func(name string) bool { return strings.HasPrefix(name, "PG_") })
}

// adopt puts the cloned files in place, for the data directory that is being built.
func (t tablespace) adopt(dir string) error {
	cloned, err := os.ReadDir(t.staging())
	if err := errors.Join(err, t.empty()); err != nil {
		return err
	}
	for _, entry := range cloned {
		if err := os.Rename(filepath.Join(t.staging(), entry.Name()), filepath.Join(t.Location, entry.Name())); err != nil {
			return err
		}
	}
	link := filepath.Join(dir, "pg_tblspc", t.OID)
	return errors.Join(os.Remove(t.staging()), syncPath(t.Location), os.Remove(link), os.Symlink(t.Location, link), syncPath(filepath.Dir(link)))
}
