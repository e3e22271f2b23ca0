package store

import (
	"bytes"
	"compress/gzip"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

var release = flag.Bool("release", false, "keep today's schema as the released one of its format")

func releasedPath(format int) string { return fmt.Sprintf("testdata/format-%d.sql.gz", format) }

func releasedSchema(t *testing.T, format int) []script {
	packed, err := os.ReadFile(releasedPath(format))
	if format == Format && os.IsNotExist(err) {
		return nil
	}
	require.NoError(t, err)
	r, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	sql, err := io.ReadAll(r)
	require.NoError(t, err)
	return []script{{releasedPath(format), string(sql)}}
}

func keepAsReleased(t *testing.T) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	for _, s := range readScripts(schemaPattern) {
		fmt.Fprintln(w, s.sql)
	}
	require.NoError(t, w.Close())
	require.NoError(t, os.WriteFile(releasedPath(Format), packed.Bytes(), 0o644))
}

func metaOf(format int) script {
	return script{"meta", fmt.Sprintf(`INSERT INTO cleave.meta (format, store, token, first, seeded) VALUES (%d, 's', 't', true, true)`, format)}
}

// installed makes a store of a format and migrates it, and returns its objects and the tables that have rows.
func installed(t *testing.T, server *pgtest.Server, user string, format int, schema []script) map[string]string {
	ctx := t.Context()
	admin := pgtest.Connect(t, server.DSN)
	for _, sql := range []string{`DROP DATABASE IF EXISTS store WITH (FORCE)`, `CREATE DATABASE store OWNER ` + user} {
		_, err := admin.Exec(ctx, sql)
		require.NoError(t, err)
	}
	conn := pgtest.Connect(t, server.DSN+"&dbname=store&application_name=cleave&search_path=pg_catalog,pg_temp&user="+user)
	require.NoError(t, pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return run(ctx, tx, append(schema, metaOf(format))) }))
	require.NoError(t, pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return migrate(ctx, tx) }))

	objects := pgtest.OwnObjects(t, conn)
	rows, _ := conn.Query(ctx, `SELECT 'rows in ' || relname FROM pg_class WHERE relnamespace = 'cleave'::regnamespace AND CASE relkind
		WHEN 'r' THEN pg_relation_size(oid) > 0 WHEN 'S' THEN pg_sequence_last_value(oid) IS NOT NULL END`)
	filled, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err)
	for _, name := range filled {
		objects[name] = ""
	}
	return objects
}

func TestEveryReleasedFormatMigratesToAFreshStore(t *testing.T) {
	if *release {
		keepAsReleased(t)
	}
	server := pgtest.Start(t, "fsync=off")
	_, err := pgtest.Connect(t, server.DSN).Exec(t.Context(), fmt.Sprintf(`CREATE ROLE plain LOGIN PASSWORD '%s'`, pgtest.Password))
	require.NoError(t, err)
	for _, user := range []string{pgtest.User, "plain"} {
		fresh := installed(t, server, user, Format, readScripts(schemaPattern))
		for format := 1; format <= Format; format++ {
			schema := releasedSchema(t, format)
			if schema == nil {
				continue
			}
			advice := fmt.Sprintf("add a file to migrations/%04d", Format)
			if format == Format {
				advice = fmt.Sprintf("format %d is released, so a change to the schema must raise Format", Format)
			}
			migrated := installed(t, server, user, format, schema)
			all := maps.Clone(fresh)
			maps.Copy(all, migrated)
			for name := range all {
				_, wanted := fresh[name]
				if _, found := migrated[name]; found != wanted {
					t.Errorf("%s: in a fresh store %t, in one from format %d %t; %s", name, wanted, format, found, advice)
				} else {
					assert.Equal(t, fresh[name], migrated[name], "%s differs in a store from format %d; %s", name, format, advice)
				}
			}
		}
		if t.Failed() {
			return
		}
	}
}

func TestASlotThatFormat7CarriedCountsAsUnread(t *testing.T) {
	server := pgtest.Start(t, "fsync=off")
	carried := script{"carried", `INSERT INTO cleave.slots VALUES ('search_g1e1', 'pgoutput', '0/70', '00000001');
		INSERT INTO cleave.arriving_feeds VALUES ('waiting_g1e1', 1, '{}', 'old', 'waiting', '{}', 'cleave_feed_1', '')`}
	installed(t, server, pgtest.User, 7, append(releasedSchema(t, 7), carried))
	var starts []string
	require.NoError(t, pgtest.Connect(t, server.DSN+"&dbname=store&application_name=cleave").
		QueryRow(t.Context(), `SELECT array_agg(concat_ws(' ', slot, start) ORDER BY slot) FROM cleave.feed_origins`).Scan(&starts))
	require.Equal(t, []string{"search_g1e1 0/70", "waiting_g1e1"}, starts)
}
