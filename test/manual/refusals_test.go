package manual_test

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const kindFolder = "internal/pg/unsupported"

var (
	namesKind = regexp.MustCompile(`\bunsupported\.([A-Z]\w*)`)
	refuses   = regexp.MustCompile(`(?i:feature_not_supported)|['"]0A000['"]|\bsqlstate\.Unsupported\b|\breturn Refused\b`)
	// These only test for the code, or raise it for a line that has named its kind.
	passesOn = regexp.MustCompile(`[=!]= sqlstate\.Unsupported\b|^\s*case .*:$|^func ErrRefused\(.*`)
)

func kindFiles(t *testing.T) []string {
	return slices.DeleteFunc(glob(t, kindFolder+"/*.go"), func(file string) bool { return path.Base(file) == "unsupported.go" })
}

func TestEveryRefusalNamesAKindAndEveryKindIsUsed(t *testing.T) {
	used := map[string]bool{"Kind": true, "AsPostgreSQL": true}
	for _, file := range kindFiles(t) {
		for _, b := range blocks(t, file) {
			for _, kind := range b.constants {
				used[kind.name] = false
			}
		}
	}
	for file, source := range sources(t) {
		if folder := path.Dir(file); folder == kindFolder || folder == "internal/pg/sqlstate" {
			continue
		}
		for _, m := range namesKind.FindAllStringSubmatch(source, -1) {
			_, declared := used[m[1]]
			assert.True(t, declared, "%s names %s, which is not declared", file, m[0])
			used[m[1]] = true
		}
		for _, line := range refusalsWithNoKind(source) {
			assert.Fail(t, "a refusal names no kind of "+kindFolder, "%s: %s", file, line)
		}
	}
	for kind, is := range used {
		assert.True(t, is, "nothing is refused as unsupported.%s, so the manual must not say so", kind)
	}
}

// refusalsWithNoKind returns the lines that raise 0A000, and name a kind neither there nor in a comment just above.
func refusalsWithNoKind(source string) (found []string) {
	var comment string
	for line := range strings.SplitSeq(source, "\n") {
		if trimmed := strings.TrimSpace(line); strings.HasPrefix(trimmed, "//") || strings.HasPrefix(trimmed, "--") {
			comment = line
			continue
		}
		if refuses.MatchString(passesOn.ReplaceAllString(line, "")) && !namesKind.MatchString(comment+line) {
			found = append(found, strings.TrimSpace(line))
		}
		comment = ""
	}
	return found
}

func TestARefusalWithNoKindIsFound(t *testing.T) {
	for source, found := range map[string]int{
		`return sqlstate.Errorf(sqlstate.Unsupported, "no")`:                  1,
		`if e.Code == sqlstate.Unsupported { f.Code = sqlstate.Unsupported }`: 1,
		`return Refused, "no"`:                                                             1,
		`RAISE feature_not_supported USING MESSAGE = 'no';`:                                1,
		"PERFORM cleave.doom('0A000', 'a'); -- unsupported.Drift\nRAISE SQLSTATE '0A000';": 1,
		"-- unsupported.Drift\nRAISE feature_not_supported;":                               0,
		`if sqlstate.Of(err) != sqlstate.Unsupported {`:                                    0,
		`return unsupported.Drift.Errorf("no")`:                                            0,
	} {
		assert.Len(t, refusalsWithNoKind(source), found, source)
	}
}
