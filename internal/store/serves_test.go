package store

import (
	"archive/tar"
	"compress/gzip"
	"io"
	"os"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

// servedRelease is the source of format.ServesFrom.
const servedRelease = "../testkit/clustertest/releases/d156896.tar.gz"

// namedByOlderRouters lists what the served release's programs spell in schema cleave. Its movers are shut out before anything changes.
func namedByOlderRouters(t *testing.T) (names []string) {
	packed, err := os.Open(servedRelease)
	require.NoError(t, err)
	defer packed.Close()
	plain, err := gzip.NewReader(packed)
	require.NoError(t, err)
	goFile, spared := regexp.MustCompile(`\.go$`), regexp.MustCompile(`_test\.go$|internal/(testkit|ops|move/(replicate|mover|seed))/`)
	name := regexp.MustCompile(`\bcleave\.(\w+)`)
	for files := tar.NewReader(plain); ; {
		file, err := files.Next()
		if err == io.EOF {
			require.NotEmpty(t, names)
			return names
		}
		require.NoError(t, err)
		if goFile.MatchString(file.Name) && !spared.MatchString(file.Name) {
			text, err := io.ReadAll(files)
			require.NoError(t, err)
			for _, match := range name.FindAllSubmatch(text, -1) {
				names = append(names, string(match[1]))
			}
		}
	}
}

const (
	noteServedSQL = `
		CREATE TEMP VIEW functions AS SELECT oid, proname, pronargs - pronargdefaults AS least, pronargs AS most, proacl::text,
			concat(oid::regprocedure, ' ', pg_get_function_result(oid), proargnames) AS signature
		FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace AND proname = ANY (current_setting('test.names')::name[]);
		CREATE TEMP VIEW columns AS SELECT c.oid, relkind, attnum, attnotnull AND NOT atthasdef AND attidentity = '' AS required,
			concat(relname, '.', attname, ' ', format_type(atttypid, atttypmod)) AS signature
		FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
		WHERE relnamespace = 'cleave'::regnamespace AND relname = ANY (current_setting('test.names')::name[]);
		CREATE TEMP TABLE old_relations AS SELECT oid FROM pg_class WHERE relnamespace = 'cleave'::regnamespace
			AND relname = ANY (current_setting('test.names')::name[]);
		CREATE TEMP TABLE old_functions AS TABLE pg_temp.functions;
		CREATE TEMP TABLE old_columns AS TABLE pg_temp.columns`
	brokenSQL = `
		SELECT o.signature || ' has been dropped or changed' FROM pg_temp.old_functions o
		WHERE NOT EXISTS (SELECT FROM pg_temp.functions n WHERE (n.oid, n.signature) = (o.oid, o.signature) AND n.least <= o.least)
		UNION ALL
		SELECT n.signature || ' could match a call of ' || o.signature FROM pg_temp.functions n JOIN pg_temp.old_functions o USING (proname)
		WHERE n.oid NOT IN (SELECT oid FROM pg_temp.old_functions) AND n.least <= o.most AND o.least <= n.most
		UNION ALL
		SELECT 'column ' || signature || ' has been dropped or changed' FROM pg_temp.old_columns o
		WHERE (oid, attnum, signature) NOT IN (SELECT oid, attnum, signature FROM pg_temp.columns)
		UNION ALL
		SELECT 'column ' || signature || ' needs a default' FROM pg_temp.columns n
		WHERE required AND oid IN (SELECT oid FROM pg_temp.old_columns) AND (oid, attnum) NOT IN (SELECT oid, attnum FROM pg_temp.old_columns WHERE required)
		UNION ALL
		SELECT concat(relation::regclass, ' is locked against readers or writers, which open transactions can keep from ever happening') FROM pg_locks
		WHERE pid = pg_backend_pid() AND mode ~ '^(Share|ShareRowExclusive|Exclusive|AccessExclusive)Lock$'
			AND relation IN (SELECT oid FROM pg_temp.old_relations) AND (relation, mode) <> ('cleave.catalog'::regclass, 'ShareRowExclusiveLock')`
)

func TestTheLastReleasedFormatIsStillServed(t *testing.T) {
	if servesFrom == Format {
		t.Skip("this format serves no other")
	}
	ctx := t.Context()
	conn := pgtest.Connect(t, pgtest.Start(t, "fsync=off").DSN+"&application_name=cleave&search_path=pg_catalog,pg_temp")
	require.NoError(t, pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		return run(ctx, tx, append(releasedSchema(t, servesFrom), metaOf(servesFrom)))
	}))
	_, err := conn.Exec(ctx, `SELECT set_config('test.names', $1::text[]::text, false)`, namedByOlderRouters(t))
	require.NoError(t, err)
	_, err = conn.Exec(ctx, noteServedSQL)
	require.NoError(t, err)
	tx, err := conn.Begin(ctx)
	require.NoError(t, err)
	require.NoError(t, MigrateInUse(ctx, tx))

	rows, _ := tx.Query(ctx, brokenSQL)
	broken, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err)
	for _, what := range broken {
		t.Errorf("%s. Routers of format %d use it during an upgrade, so leave it as it is, and add a new one", what, servesFrom)
	}
}
