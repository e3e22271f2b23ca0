package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyKnownCommandsAndOptionsPass(t *testing.T) {
	const refused = "refused"
	for line, want := range map[string]string{
		"info --stanza=other --output=json": "",
		"--output json info":                "",
		"help expire":                       "",
		"repo-ls backup":                    "",
		"--type full --start-fast backup --annotation a=b":  "backup --type=full --start-fast --annotation=a=b",
		"--start-fast backup --repo=2":                      "backup --start-fast --repo=2",
		"expire --repo2-retention-full 1 --dry-run":         "expire --repo2-retention-full=1 --dry-run",
		"--log-level-console info expire":                   "expire --log-level-console=info",
		"--annotation backup expire":                        "expire --annotation=backup",
		"expire --dry":                                      refused,
		"expire --dry-run=n":                                refused,
		"expire --dry-run --dry-run=false":                  refused,
		"expire -dry-run":                                   refused,
		"expire --oldest":                                   refused,
		"expire --repo1-path=/elsewhere":                    refused,
		"expire --config /etc/other.conf":                   refused,
		"expire backup":                                     refused,
		"backup --exclude=base":                             refused,
		"backup --no-checksum-page":                         refused,
		"backup --lock-path=/tmp":                           refused,
		"backup:local":                                      refused,
		"--log-level-console info stanza-delete":            refused,
		"--log-level-console info expire:remote":            refused,
		"repo-rm --recurse backup":                          refused,
		"--recurse repo-rm backup":                          refused,
		"--log-level-console info a-command-of-a-later-one": refused,
	} {
		got := refused
		if c, err := parseCommand(strings.Fields(line)); err == nil {
			got = strings.Join(c.but(), " ")
		}
		assert.Equal(t, want, got, line)
	}
}
