package catalogedit_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	write = regexp.MustCompile(`(?i)\b(?:update|insert\s+into|delete\s+from)\s+(?:only\s+)?(?:pg_catalog\.)?(pg_[a-z_]+)(?:[^.\w]|$)`)
	other = regexp.MustCompile(`allow_system_table_mods =|cleave\.(give_body|add_helpers)\(|(?i:(create|replace|alter)\s+function\s+pg_catalog\.)`)
)

func TestCatalogsAreEditedOnlyHereAndAsTheManualSays(t *testing.T) {
	root := os.DirFS("../../..")
	page, err := fs.ReadFile(root, "docs/catalog-edits.md")
	require.NoError(t, err)
	require.NoError(t, fs.WalkDir(root, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" && path.Ext(name) != ".sql" || strings.HasSuffix(name, "_test.go") || strings.Contains(name, "/testdata/") {
			return err
		}
		text, err := fs.ReadFile(root, name)
		here := strings.HasPrefix(name, "internal/store/catalogedit/")
		for _, m := range write.FindAllStringSubmatch(string(text), -1) {
			assert.True(t, here, "%s writes %s; move that to internal/store/catalogedit", name, m[1])
			assert.True(t, strings.Contains(string(page), "`"+m[1]+"`"), "%s writes %s, which docs/catalog-edits.md does not name", name, m[1]) //nolint:testifylint // Contains would print the page
		}
		assert.False(t, !here && other.Match(text), "%s has %q; move that to internal/store/catalogedit", name, other.Find(text))
		return err
	}))
}
