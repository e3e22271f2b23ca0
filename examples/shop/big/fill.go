package big

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/pgbin"
)

const (
	tableSQL = `CREATE TABLE big (id int NOT NULL, version int NOT NULL)`
	fillRows = 1 << 20 // in one COPY
	fillers  = 8
)

// fill loads the source directly. The key is sorted beside the target, which has room for that.
func (r *run) fill(ctx context.Context, apart string) error {
	dsn, sorting := r.StoreDSNs()[0], filepath.Join(apart, "sorting")
	r.steps.begin("fill")
	if err := execute(ctx, dsn, tableSQL+` WITH (autovacuum_enabled = off)`); err != nil {
		return err
	}
	if err := insertRows(ctx, dsn, r.Rows); err != nil {
		return err
	}
	r.steps.begin("index the source")
	sql := []string{`SET max_parallel_maintenance_workers = 12; SET maintenance_work_mem = '2GB'`, `ALTER TABLE big ADD PRIMARY KEY (id)`}
	if r.Nodes == 1 { // more could not share the directory
		if err := os.Mkdir(sorting, 0o700); err != nil {
			return err
		}
		if err := pgbin.Own(sorting); err != nil {
			return err
		}
		sql = append([]string{`CREATE TABLESPACE sorting LOCATION ` + literal.Text(sorting), `SET temp_tablespaces = sorting`}, append(sql, `DROP TABLESPACE sorting`)...)
	}
	return execute(ctx, dsn, append(sql, `ALTER TABLE big RESET (autovacuum_enabled)`, `VACUUM (FREEZE, ANALYZE) big`, `CHECKPOINT`)...)
}

// insertRows freezes the pages as it goes, so that each is written once.
func insertRows(ctx context.Context, dsn string, rows int) error {
	for from := 0; from < rows; from += fillers * fillRows {
		var copies errgroup.Group
		for first := from; first < min(from+fillers*fillRows, rows); first += fillRows {
			copies.Go(func() error {
				return connected(ctx, dsn, func(conn *pgx.Conn) error {
					_, err := conn.PgConn().CopyFrom(ctx, newRows(first, min(first+fillRows, rows)), `COPY big FROM STDIN (FORMAT binary)`)
					return err
				})
			})
		}
		if err := copies.Wait(); err != nil {
			return fmt.Errorf("fill the table: %w", err)
		}
		if err := execute(ctx, dsn, `VACUUM (FREEZE, TRUNCATE off) big`); err != nil {
			return err
		}
	}
	return nil
}

// newRows has the ids from one number up to another, at version 0, in COPY's binary format.
func newRows(from, to int) io.Reader {
	data := []byte("PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00")
	for id := from; id < to; id++ {
		data = append(binary.BigEndian.AppendUint32(append(data, 0, 2, 0, 0, 0, 4), uint32(id)), 0, 0, 0, 4, 0, 0, 0, 0)
	}
	return bytes.NewReader(append(data, 0xff, 0xff))
}

func connected(ctx context.Context, dsn string, use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conn)
}

func execute(ctx context.Context, dsn string, statements ...string) error {
	return connected(ctx, dsn, func(conn *pgx.Conn) error {
		for _, sql := range statements {
			if _, err := conn.Exec(ctx, sql); err != nil {
				return fmt.Errorf("%s: %w", sql, err)
			}
		}
		return nil
	})
}
