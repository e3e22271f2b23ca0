package pgbackrest

import (
	"context"
	"fmt"
	"path"
	"regexp"
	"strconv"
)

// The lines of `verify`.
var (
	verifiedBackup = regexp.MustCompile(`(?m)backup: (` + labelPattern + `), status: ([^,]+),.*(\n\s+missing: \d+, checksum invalid: 0, size invalid: 0, other: 0$)?`)
	verifiedLog    = regexp.MustCompile(`(?m)archiveId: (\S+), total WAL checked: (\d+), total valid WAL: (\d+)`)
	invalidSegment = regexp.MustCompile(`(?m)(?:invalid \w+|file missing) '?([\d.]+-\d+)/[0-9A-F]{16}/([0-9A-F]{24})-`)
)

// Verified is what has come of reading every byte of a stanza.
type Verified struct {
	// Valid goes by label, and lacks a backup that has not been read to its end. Whether files are missing is for MissingFile to say,
	// since before 2.47 `verify` looks for those that are stored by blocks under other names.
	Valid    map[string]bool
	Segments []string // that are damaged
}

// Verify reads the options' repository. It takes the folder of a database's log.
func (o Options) Verify(ctx context.Context, folder string) (Verified, error) {
	log, err := o.Run(ctx, "verify", "--verbose", "--log-level-console=info")
	if err != nil {
		return Verified{}, err
	}
	return parseVerified(path.Base(folder), string(log))
}

func parseVerified(archive, log string) (Verified, error) {
	v := Verified{Valid: map[string]bool{}}
	for _, m := range verifiedBackup.FindAllStringSubmatch(log, -1) {
		if m[2] != "in-progress" {
			v.Valid[m[1]] = m[2] == "valid" || m[2] == "invalid" && m[3] != ""
		}
	}
	for _, m := range invalidSegment.FindAllStringSubmatch(log, -1) {
		if m[1] == archive {
			v.Segments = append(v.Segments, m[2])
		}
	}
	for _, m := range verifiedLog.FindAllStringSubmatch(log, -1) {
		if valid, _ := strconv.Atoi(m[3]); m[1] == archive && strconv.Itoa(valid+len(v.Segments)) == m[2] {
			return v, nil
		}
	}
	return v, fmt.Errorf("pgbackrest verify does not account for each segment of archive %s", archive)
}
