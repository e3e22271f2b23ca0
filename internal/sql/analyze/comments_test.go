package analyze

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
