package feed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseCommand(t *testing.T) {
	const start = "START_REPLICATION SLOT s LOGICAL 0/0 "
	long := strings.Repeat("x", 70)
	for command, names := range map[string][]string{
		start + "(proto_version '1', publication_names 'a,\n\tb\r\n')":                            {"a", "b"},
		start + `("publication_names" 'a', "messages" 'true', binary)`:                            {"a"},
		start + `(PUBLICATION_NAMES'Big, "Big","a,b","it''s","q""q"');`:                           {"big", "Big", "a,b", "it's", `q"q`},
		start + `(origin ', publication_names ''b'',', publication_names 'É')`:                    {"É"},
		start + `(publication_names 'a"b,C"')`:                                                    {`a"b`, `c"`},
		start + "(publication_names '" + long + "')":                                              {long[:63]},
		"\n START_REPLICATION SLOT publication_names LOGICAL 0/0 (publication_names 'a') ; ":      {"a"},
		start + "(publication_names 'a', proto_vers":                                              {"a"},
		`START_REPLICATION SLOT "s" LOGICAL 0/0 (proto_version '4', publication_names '"a","b"')`: {"a", "b"},
	} {
		require.Equal(t, reading{streaming: true, publications: names, whole: true}, parseCommand(command), command)
	}
	for _, cut := range []string{`'a,b`, `'a,"b)`, `'a,"b'`} {
		r := parseCommand(start + "(publication_names " + cut)
		require.True(t, !r.hides("a") && r.hides("b") && r.mayRead("c"), cut)
	}
	for _, idle := range []string{"", "SELECT pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'publication_names', $1)"} {
		require.True(t, parseCommand(idle).mayRead("a") && !parseCommand(idle).hides("a"))
	}
}
