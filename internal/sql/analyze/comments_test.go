package analyze

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommentsAreSplitOff(t *testing.T) {
	for sql, want := range map[string][2]string{
		"SELECT 1":                            {"SELECT 1", ""},
		"SELECT '/* no */', $$--no$$, \"--\"": {"SELECT '/* no */', $$--no$$, \"--\"", ""},
		"/*a*/SELECT/* b /* c */ */1-2 -- d":  {" SELECT 1-2 ", " /*a*/\n /* b /* c */ */\n -- d\n"},
		"SELECT 1 */*a*/ 2":                   {"SELECT 1 * 2", " /*a*/\n"},
		"SELECT 1 /* open":                    {"SELECT 1 /* open", ""},
	} {
		bare, comments := SplitComments(sql)
		assert.Equal(t, want, [2]string{bare, comments}, sql)
	}
}

func TestAStringGoesOnAfterAComment(t *testing.T) {
	for literal, want := range map[string]string{
		"'a' -- it's\n 'b'\n-- c\n'--d'": "ab--d",
		"E'a\\'' -- \\\n '\\''":          "a''",
		"U&'a' -- b\n 'c' UESCAPE '!'":   "ac",
		"$$'a' -- b\n 'c'$$":             "'a' -- b\n 'c'",
	} {
		tree, err := Parse("SELECT " + literal + ` AS "'x' -- y" -- z`)
		require.NoError(t, err, literal)
		target := tree[0].GetStmt().GetSelectStmt().GetTargetList()[0].GetResTarget()
		assert.Equal(t, [2]string{want, "'x' -- y"}, [2]string{target.GetVal().GetAConst().GetSval().GetSval(), target.GetName()})
	}
}
