package feed

import (
	"regexp"
	"slices"
	"strings"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// token splits a replication command as PostgreSQL's repl_scanner.l does: a string, a quoted name, a word, or one other character.
// A quote that is never closed takes the rest.
var token = regexp.MustCompile(`'(?:[^']|'')*'?|"(?:[^"]|"")*"?|[\w$[:^ascii:]]+|[^[:space:]]`)

// reading is what a slot's backend shows of its reader.
type reading struct {
	streaming    bool
	publications []string
	whole        bool // or the command was cut off, at track_activity_query_size, before the end of that list
}

// parseCommand takes a command that PostgreSQL has accepted. Its form, in repl_gram.y, is
//
//	START_REPLICATION SLOT name LOGICAL position (option ['value'], ...) [;]
func parseCommand(command string) (r reading) {
	tokens := token.FindAllString(command, -1)
	if r.streaming = len(tokens) > 0 && tokens[0] == "START_REPLICATION"; !r.streaming {
		return r
	}
	for i := 1; i+1 < len(tokens); i++ {
		before, value := tokens[i-1], tokens[i+1]
		if before != "(" && before != "," || value[0] != '\'' || !slices.Equal(catalog.SplitName(tokens[i]), []string{"publication_names"}) {
			continue
		}
		if r.whole = i+2 < len(tokens); r.whole {
			value = value[:len(value)-1]
		}
		for _, name := range catalog.SplitPath(strings.ReplaceAll(value[1:], "''", "'")) { // pgoutput splits it as search_path is split
			r.publications = append(r.publications, string(wire.CutName([]byte(name))))
		}
		if !r.whole { // the last may be a part of a name
			r.publications = r.publications[:max(0, len(r.publications)-1)]
		}
	}
	return r
}

// mayRead says whether the slot may be for a publication. An idle slot may be for any.
func (r reading) mayRead(publication string) bool {
	return !r.whole || slices.Contains(r.publications, publication)
}

// hides says whether a reader is streaming, and yet does not show whether it takes a publication.
func (r reading) hides(publication string) bool {
	return r.streaming && !r.whole && !slices.Contains(r.publications, publication)
}
