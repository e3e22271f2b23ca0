package backup

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
)

// extras are what a store can have of its own beside its tables, from a direct client or a carried feed.
type extras struct {
	largeObjects []uint32 // in order
	publications []string
	roles        []string
	holders      []string // the roles that own something in the database, or have a privilege there
}

func (src *source) extras(ctx context.Context) (e extras, _ error) {
	err := src.conn.QueryRow(ctx, `SELECT ARRAY(SELECT oid FROM pg_largeobject_metadata ORDER BY 1), ARRAY(SELECT pubname::text FROM pg_publication),
		ARRAY(SELECT rolname::text FROM pg_roles WHERE rolname !~ '^(pg_|cleave$|cleave_)'),
		ARRAY(SELECT DISTINCT pg_get_userbyid(refobjid)::text FROM pg_shdepend JOIN pg_database d ON d.oid = dbid WHERE datname = current_database() AND deptype IN ('o', 'a'))`).
		Scan(&e.largeObjects, &e.publications, &e.roles, &e.holders)
	return e, err
}

// writeOthers writes the large objects and publications of the stores after the first.
func (m moment) writeOthers(ctx context.Context, c *config.Cluster, out io.Writer, sum *Summary) error {
	all, err := m[0].extras(ctx)
	if err != nil {
		return err
	}
	for _, src := range m[1:] {
		own, err := src.extras(ctx)
		if err != nil {
			return err
		}
		for _, oid := range own.largeObjects {
			if _, taken := slices.BinarySearch(all.largeObjects, oid); taken {
				return fmt.Errorf("store %s and another each have a large object %d, and one database cannot; give one of them another number", src.store.Name, oid)
			}
		}
		for _, name := range own.publications {
			if slices.Contains(all.publications, name) {
				sum.warn("the publications of store %s are left out, because another store has one named %s too", src.store.Name, name)
				own.publications = nil
			}
		}
		for _, name := range own.roles {
			switch {
			case slices.Contains(all.roles, name):
			case slices.Contains(own.holders, name):
				sum.warn("role %s of store %s is restored with no attributes, because the first store lacks it", name, src.store.Name)
				fmt.Fprint(out, block("BEGIN CREATE ROLE %s; EXCEPTION WHEN duplicate_object THEN END", pgx.Identifier{name}.Sanitize()))
			case !src.store.External:
				sum.warn("role %s of store %s is left out, because the first store lacks it", name, src.store.Name)
			}
		}
		if err := src.writeExtras(ctx, c, out, own); err != nil {
			return fmt.Errorf("read the large objects and publications of store %s: %w", src.store.Name, err)
		}
		all.largeObjects, all.publications = append(all.largeObjects, own.largeObjects...), append(all.publications, own.publications...)
		slices.Sort(all.largeObjects)
	}
	return nil
}

func (src *source) writeExtras(ctx context.Context, c *config.Cluster, out io.Writer, own extras) error {
	if len(own.largeObjects)+len(own.publications) == 0 {
		return nil
	}
	options := []string{"--exclude-table-data=*.*"}
	if len(own.publications) == 0 {
		options = append(options, "--no-publications")
	}
	archive, err := src.dumpUnlocked(ctx, c, options...)
	if err != nil {
		return err
	}
	defer archive.Remove()
	return archive.Script(ctx, out, archive.Extras())
}
