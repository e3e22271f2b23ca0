package group_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/store/group"
)

func TestAMistakeInTheFileGetsItsLine(t *testing.T) {
	const right = `version: 1
groups:
  - name: logs
    owner: data
    tables: ["*_log"]
  - name: orders
    owner: checkout
    tables:
      - orders
      - members
`
	stores, file := start(t), filepath.Join(t.TempDir(), "groups.yaml")
	for _, c := range [][3]string{
		{"version: 1", "version: 2", ":1: this cleave reads version 1"},
		{"owner: data", "ownr: data", `:4: unknown key "ownr"; here the keys are name, owner, role, tables`},
		{"    owner: data\n", "", ":3: this group has no owner"},
		{`["*_log"]`, "order_log", ":5: expected a list"},
		{`["*_log"]`, "[*_log]", "on line 5, put the value that starts with * in quotes"},
		{"    owner: checkout", "\towner: checkout", "line 7 is indented with a tab"},
		{"    owner: checkout", "   owner: checkout", ":7: this line is not indented like the others"},
		{"    owner: checkout", "     owner: checkout", ":7: a colon is out of place"},
		{`["*_log"]`, `["*_log"`, "a list in brackets lacks a comma or its closing bracket"},
		{"name: orders", "name: logs", ":6: group logs is declared twice"},
		{"name: orders", "name: my orders", `:6: "my orders" cannot name a group`},
		{"- members", "- membres", ":10: group orders: membres matches no table"},
		{"- members", "- members, orders", `:10: group orders: "members, orders" is neither`},
		{"- members", "-", ":10: this list item is empty"},
		{"- members", "- order_log", ":8: public.order_log cannot be in both"},
		{"owner: checkout", "owner: checkout\n    role: nobody", `:8: group orders: there is no role "nobody"`},
	} {
		require.NoError(t, os.WriteFile(file, []byte(strings.Replace(right, c[0], c[1], 1)), 0o600))
		declarations, err := group.ReadFile(file)
		if err == nil {
			_, err = group.Declare(t.Context(), stores, declarations, group.Mode{})
		}
		assert.ErrorContains(t, err, c[2])
	}
}
