package backup

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/move/seed"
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

// writeOthers writes the extras of the stores after the first. It returns their roles' custom settings; see seed.RoleScript.
func (m moment) writeOthers(ctx context.Context, c *config.Cluster, out io.Writer, sum *Summary) (custom string, _ error) {
	all, err := m[0].extras(ctx)
	if err != nil {
		return "", err
	}
	for _, src := range m[1:] {
		own, err := src.extras(ctx)
		if err != nil {
			return "", err
		}
		for _, oid := range own.largeObjects {
			if _, taken := slices.BinarySearch(all.largeObjects, oid); taken {
				return "", fmt.Errorf("store %s and another each have a large object %d, and one database cannot; give one of them another number", src.store.Name, oid)
			}
		}
		for _, name := range own.publications {
			if slices.Contains(all.publications, name) {
				sum.warn("the publications of store %s are left out, because another store has one named %s too", src.store.Name, name)
				own.publications = nil
			}
		}
		all.publications = append(all.publications, own.publications...)
		roles := slices.DeleteFunc(own.roles, func(name string) bool { return slices.Contains(all.roles, name) })
		settings, err := src.writeRoles(ctx, out, roles, own.holders)
		if err != nil {
			return "", fmt.Errorf("read the roles of store %s: %w", src.store.Name, err)
		}
		custom, all.roles = custom+settings, append(all.roles, roles...)
		if err := src.writeExtras(ctx, c, out, own); err != nil {
			return "", fmt.Errorf("read the large objects and publications of store %s: %w", src.store.Name, err)
		}
		all.largeObjects = append(all.largeObjects, own.largeObjects...)
		slices.Sort(all.largeObjects)
	}
	return custom, nil
}

// writeRoles takes those that only this store has. An external store's server may have other databases, so there it keeps to the roles that
// have a part in this one, and those of which they are members.
func (src *source) writeRoles(ctx context.Context, out io.Writer, names, holders []string) (custom string, err error) {
	if src.store.External {
		err = src.conn.QueryRow(ctx, `WITH RECURSIVE needed (role) AS (
				SELECT oid FROM pg_roles WHERE rolname = ANY ($1) AND rolname = ANY ($2)
				UNION SELECT unnest(ARRAY[roleid, grantor]) FROM needed JOIN pg_auth_members ON member = role)
			SELECT ARRAY(SELECT rolname::text FROM needed JOIN pg_roles ON oid = role WHERE rolname = ANY ($1) ORDER BY 1)`, names, holders).Scan(&names)
	}
	if err != nil || len(names) == 0 {
		return "", err
	}
	for _, name := range names {
		fmt.Fprint(out, block("BEGIN CREATE ROLE %s; EXCEPTION WHEN duplicate_object THEN END", pgx.Identifier{name}.Sanitize()))
	}
	script, custom, err := seed.RoleScript(ctx, src.conn, names...)
	// The store may be newer than the database, and have roles and settings built in that this lacks. psql shows those errors, and goes on.
	fmt.Fprint(out, "\\set ON_ERROR_STOP off\n\\set ON_ERROR_ROLLBACK on\n", script, "\\set ON_ERROR_ROLLBACK off\n\\set ON_ERROR_STOP on\n")
	return custom, err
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
