// Package dialect says which words each version of PostgreSQL takes for keywords.
//
// The application's SQL means what the first store's version makes of it, and so do the names that the stores print. cleave has one
// parser, of version 17, and a process serves one database. So that version is a fact of the process, which Learn finds out.
package dialect

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"cleave/internal/sql/catalog"
)

// SystemUser is the one keyword that an older version's column or alias can be taken for, with no error.
const SystemUser = "system_user"

// since has the version from which a word cannot be every kind of name. Other new keywords, such as "source", still can.
var since = map[string]int{
	SystemUser: 16, "json_array": 16, "json_arrayagg": 16, "json_object": 16, "json_objectagg": 16,
	"json": 17, "json_exists": 17, "json_query": 17, "json_scalar": 17, "json_serialize": 17, "json_table": 17, "json_value": 17, "merge_action": 17,
}

const parserVersion = 17

var spoken atomic.Int32 // the first store's major version, or 0 for the parser's

// Learn asks the first store for its version.
func Learn(ctx context.Context, first catalog.Querier) error {
	var major int32
	if err := first.QueryRow(ctx, `SELECT current_setting('server_version_num')::int / 10000`).Scan(&major); err != nil {
		return fmt.Errorf("ask for the first store's version: %w", err)
	}
	Speak(major)
	return nil
}

// Speak makes a major version the application's.
func Speak(major int32) { spoken.Store(major) }

// Older says whether the application's version is older than the parser's.
func Older() bool {
	major := spoken.Load()
	return major != 0 && major < parserVersion
}

// IsName says whether the parser takes a word for a keyword, and the application's version does not. Both words are in lower case.
func IsName(previous, word string) bool {
	major := int(spoken.Load())
	if major == 16 && word == "json" && slices.Contains([]string{"is", "not", "format"}, previous) { // its only uses as a keyword there
		return false
	}
	return major != 0 && major < since[word]
}

// Words returns all the words on which the versions differ.
func Words() []string { return slices.Collect(maps.Keys(since)) }

// Disputed returns the words that some of these major versions take for keywords, and others for names.
func Disputed(majors ...int) (words []string) {
	for word, major := range since {
		if slices.Min(majors) < major && major <= slices.Max(majors) {
			words = append(words, word)
		}
	}
	return words
}

// ClashesSQL returns the objects whose names or code those versions would read differently, as one text, or NULL. Its parameter is Disputed.
//
//go:embed clashes.sql
var ClashesSQL string
