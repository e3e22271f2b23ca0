package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/move/seed"
	"cleave/internal/store/pgdump"
)

// content is the rows of the tables, and the values of the sequences.
type content struct {
	relations []*relation // that have yet to be read
	early     *os.File    // what was read before the script had a place for it
	dir       string      // of that file
	sum       *Summary
}

func (src *source) dump(ctx context.Context, c *config.Cluster, options ...string) (*pgdump.Archive, error) {
	return pgdump.Take(ctx, c, src.store.Config, src.grant.Primary, src.conn, options...)
}

// dumpSchema leaves pg_dump the schema, large objects and the data of extensions.
// pg_dump locks the tables itself, and so queues behind a TRUNCATE that waits for the backup. That one is then let through.
func (src *source) dumpSchema(ctx context.Context, c *config.Cluster, rows *content) (*pgdump.Archive, error) {
	var options []string
	for _, r := range rows.relations {
		options = append(options, "--exclude-table-data", r.Name)
	}
	archive, err := src.dump(ctx, c, append(options, "--lock-wait-timeout="+seed.TablePatience)...)
	if !errors.Is(err, pgdump.ErrLocked) {
		return archive, err
	}
	if err := rows.readEarly(ctx, src); err != nil {
		return nil, err
	}
	return src.dumpUnlocked(ctx, c, options...)
}

// dumpUnlocked lets a direct client's DDL through too, and pg_dump would print a part of that.
func (src *source) dumpUnlocked(ctx context.Context, c *config.Cluster, options ...string) (*pgdump.Archive, error) {
	if err := src.unlock(ctx); err != nil {
		return nil, err
	}
	crashpoint.Hit("backup/unlocked")
	archive, err := src.dump(ctx, c, options...)
	if err != nil {
		return nil, err
	}
	var then, now string
	if err = errors.Join(src.conn.QueryRow(ctx, versionSQL).Scan(&then), src.grant.Pool.QueryRow(ctx, versionSQL).Scan(&now)); err != nil || then != now {
		archive.Remove()
		return nil, cmp.Or(err, fmt.Errorf("the schema of store %s changed during the backup; run it again", src.store.Name))
	}
	return archive, nil
}

func (c *content) readEarly(ctx context.Context, src *source) (err error) {
	if c.early, err = os.CreateTemp(c.dir, "cleave-rows-"); err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(c.relations), func(r *relation) bool { return r.owner != src })
	c.relations = slices.DeleteFunc(c.relations, func(r *relation) bool { return r.owner == src })
	out := bufio.NewWriterSize(c.early, 1<<20)
	return errors.Join(os.Remove(c.early.Name()), writeRows(ctx, out, own, c.sum), out.Flush())
}

func (c *content) write(ctx context.Context, out io.Writer) error {
	if c.early != nil {
		if _, err := c.early.Seek(0, io.SeekStart); err != nil {
			return err
		}
		if _, err := io.Copy(out, c.early); err != nil {
			return err
		}
	}
	return writeRows(ctx, out, c.relations, c.sum)
}

func (c *content) close() { _ = c.early.Close() }

func writeRows(ctx context.Context, out io.Writer, relations []*relation, sum *Summary) error {
	for _, r := range relations {
		switch r.Kind {
		case sequence:
			fmt.Fprint(out, r.setval())
		case table:
			fmt.Fprintf(out, "COPY %s %s FROM stdin;\n", r.Target, r.Columns)
			tag, err := r.owner.conn.PgConn().CopyTo(ctx, out, fmt.Sprintf("COPY %s %s TO STDOUT", r.Name, r.Columns))
			if err != nil {
				return fmt.Errorf("read %s from store %s: %w", r.Name, r.owner.store.Name, err)
			}
			fmt.Fprint(out, "\\.\n")
			sum.Tables, sum.Rows = sum.Tables+1, sum.Rows+tag.RowsAffected()
		}
	}
	return nil
}
