package pgbackrest_test

import (
	"crypto/rand"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/pgbackrest"
	"cleave/internal/pg/pgbin"
	"cleave/internal/testkit/pgtest"
)

// Whichever way a repository stores files, one is reported as missing if a restore fails without it.
func TestMissingFileAgreesWithRestore(t *testing.T) {
	if _, err := exec.LookPath("pgbackrest"); err != nil {
		pgtest.Lacks(t, "it needs pgBackRest")
	}
	var control []byte
	require.NoError(t, pgtest.Connect(t, pgtest.Start(t).DSN).QueryRow(t.Context(), `SELECT pg_read_binary_file('global/pg_control')`).Scan(&control))
	for name, settings := range map[string]string{
		"default":   "",
		"links":     "compress-type=none\nrepo1-hardlink=y\nrepo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example",
		"by blocks": "repo1-bundle=y\nrepo1-bundle-limit=64KiB\nrepo1-block=y",
	} {
		t.Run(name, func(t *testing.T) {
			ctx, dir := t.Context(), pgtest.Dir(t)
			write := func(name string, content []byte) {
				path := filepath.Join(dir, name)
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, content, 0o600))
				for ; path != filepath.Dir(dir); path = filepath.Dir(path) {
					require.NoError(t, pgbin.Own(path))
				}
			}
			large := make([]byte, 1<<18)
			_, _ = rand.Read(large)
			for name, content := range map[string][]byte{
				"conf": []byte("[global]\nrepo1-path=" + dir + "/repo\n" + settings + "\n"), "data/global/pg_control": control, "data/PG_VERSION": []byte("15\n"),
				"data/pg_tblspc/.keep": nil, "data/a=b c": []byte("odd"), "data/base/1/1": large, "data/base/1/2": large, "data/base/1/3": nil,
			} {
				write(name, content)
			}
			require.NoError(t, os.Remove(dir+"/data/pg_tblspc/.keep"))
			o := pgbackrest.New(dir+"/conf").With("stanza", "s").With("pg1-path", dir+"/data").With("lock-path", dir+"/locks").With("spool-path", dir+"/spool").With("beta", "y").With("job-retry", "0")
			require.NoError(t, o.Do(ctx, "stanza-create", "--no-online"))
			require.NoError(t, o.Do(ctx, "backup", "--no-online", "--type=full"))
			large[0]++
			write("data/base/1/1", large)
			require.NoError(t, o.Do(ctx, "backup", "--no-online", "--type=diff", "--delta"))
			info, err := o.Info(ctx)
			require.NoError(t, err)
			label := info.Backups[1].Label

			agree := func(without string) {
				missing, err := o.MissingFile(ctx, "s", label)
				require.NoError(t, err)
				require.NoError(t, os.RemoveAll(dir+"/restored"))
				failure := o.With("pg1-path", dir+"/restored").Do(ctx, "restore", "--set="+label)
				require.Equal(t, failure != nil, missing != "", "without %q, %q is missing and the restore says: %v", without, missing, failure)
			}
			agree("")
			require.NoError(t, filepath.WalkDir(dir+"/repo/backup/s", func(path string, entry fs.DirEntry, err error) error {
				if err == nil && entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), "backup.") && !strings.Contains(path, "backup.history") {
					require.NoError(t, os.Rename(path, dir+"/away"))
					agree(path)
					err = os.Rename(dir+"/away", path)
				}
				return err
			}))
		})
	}
}
