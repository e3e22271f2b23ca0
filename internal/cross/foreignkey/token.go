package foreignkey

import (
	"encoding/hex"
	"strings"
)

// A token is a key's value, in a form that no setting or encoding changes: for each column, x and the hex of its text,
// joined by dots. The empty token stands for a key that is partly NULL under MATCH FULL.
const partlyNull = ""

func tokenOf(values []string) string {
	parts := make([]string, len(values))
	for i, v := range values {
		parts[i] = "x" + hex.EncodeToString([]byte(v))
	}
	return strings.Join(parts, ".")
}

func firstColumn(rows [][][]byte) []string {
	values := make([]string, len(rows))
	for i, row := range rows {
		values[i] = string(row[0])
	}
	return values
}

func isTrue(value []byte) bool { return string(value) == "t" }
