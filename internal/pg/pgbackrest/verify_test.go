package pgbackrest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyMustAccountForAllThatItHasRead(t *testing.T) {
	const log = `P01   INFO: invalid checksum '15-1/0000000200000000/000000020000000000000005-abc.lz4'
P01   INFO: invalid result 15-1/0000000200000000/000000020000000000000006-abc.lz4: [29] lz4 error
P00   INFO: stanza: s
    status: error
      archiveId: 15-1, total WAL checked: 9, total valid WAL: 7
        missing: 0, checksum invalid: 1, size invalid: 0, other: 1
      backup: 20270101-000000F, status: valid, total files checked: 9, total valid files: 9
        missing: 0, checksum invalid: 0, size invalid: 0, other: 0
      backup: 20270102-000000F, status: invalid, total files checked: 9, total valid files: 8
        missing: 1, checksum invalid: 0, size invalid: 0, other: 0
      backup: 20270103-000000F, status: invalid, total files checked: 9, total valid files: 7
        missing: 1, checksum invalid: 1, size invalid: 0, other: 0
      backup: 20270104-000000F, status: manifest missing, total files checked: 0, total valid files: 0
      backup: 20270105-000000F, status: in-progress, total files checked: 0, total valid files: 0
`
	read, err := parseVerified("15-1", log)
	require.NoError(t, err)
	require.Equal(t, Verified{
		map[string]bool{"20270101-000000F": true, "20270102-000000F": true, "20270103-000000F": false, "20270104-000000F": false},
		[]string{"000000020000000000000005", "000000020000000000000006"},
	}, read)
	_, err = parseVerified("15-1", strings.Replace(log, "invalid checksum", "a new complaint", 1))
	require.Error(t, err)
}
