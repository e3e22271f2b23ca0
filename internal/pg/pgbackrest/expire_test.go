package pgbackrest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADryRunNamesWhatExpires(t *testing.T) {
	const log = `P00   INFO: [DRY-RUN] repo1: expire full backup set 20270101-000000F, 20270101-000000F_20270102-000000D
P00   INFO: [DRY-RUN] repo1: remove expired backup 20270101-000000F_20270102-000000D
P00   INFO: [DRY-RUN] repo1: remove archive path /mnt/backups/archive/s/14-1
P00 DETAIL: [DRY-RUN] repo1: 15-2 archive retention on backup 20270103-000000F, start = 000000020000000200000005, stop = 000000020000000200000006
P00 DETAIL: [DRY-RUN] repo1: 15-2 archive retention on backup 20270104-000000F, start = 000000020000000400000002
P00   INFO: [DRY-RUN] repo1: 15-2 remove archive, start = 0000000200000001, stop = 000000020000000200000004
P00   INFO: [DRY-RUN] repo1: 15-2 remove history file 00000001.history
P00 DETAIL: [DRY-RUN] repo1: 16-3 archive retention on backup 20270105-000000F, start = 000000010000000200000005, stop = 000000010000000200000006
P00   INFO: [DRY-RUN] repo1: remove expired history backup manifest 20260101-000000F.manifest.gz
`
	folders := map[string][]string{
		"archive/s/15-2":                  {"0000000100000009", "0000000200000001", "0000000200000002", "0000000200000003", "0000000200000004", "0000000300000004"},
		"archive/s/15-2/0000000200000002": {"000000020000000200000004-a", "000000020000000200000005-b", "000000020000000200000006-c", "000000020000000200000007.point"},
		"archive/s/15-2/0000000200000004": {"000000020000000400000001-d", "000000020000000400000002-e", "000000020000000400000003-f"},
	}
	plan, err := parseExpired("s", log, func(folder, _ string) ([]string, error) {
		require.Contains(t, folders, folder, "no later folder is read, and no archive whose last range is unknown")
		return folders[folder], nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{
		"backup/s/20270101-000000F_20270102-000000D/backup.manifest", "backup/s/20270101-000000F_20270102-000000D",
		"backup/s/backup.history/2026/20260101-000000F.manifest.gz",
		"archive/s/14-1",
		"archive/s/15-2/0000000100000009", "archive/s/15-2/0000000200000001",
		"archive/s/15-2/0000000200000002/000000020000000200000004-a", "archive/s/15-2/0000000200000002/000000020000000200000007.point",
		"archive/s/15-2/0000000200000003", "archive/s/15-2/0000000200000004/000000020000000400000001-d",
		"archive/s/15-2/00000001.history",
	}, plan.Paths())
	require.Equal(t, "000000020000000400000002", plan.KeptFrom("archive/s/15-2"))
}
