package catalog

import (
	"regexp"
	"slices"
	"strings"
)

// recalled is what stored code may ask of currval and lastval.
type recalled struct {
	any    bool
	caught bool     // a function that asks may also catch the error for a value that is not defined
	names  []string // of sequences, without their schemas, in lower case
}

// RecallCall matches a call of either.
var RecallCall = regexp.MustCompile(`(?i)\b(?:lastval|currval)\b(?:\s*\(\s*'(?:\w+\.)?(\w+)'\s*(?:::\s*regclass\s*)?\))?`)

func (r *recalled) noteSource(f *Function) {
	if f.Builtin || f.Schema == "cleave" {
		return
	}
	for _, call := range RecallCall.FindAllStringSubmatch(f.Source, -1) {
		r.any, r.names = r.any || call[1] == "", append(r.names, strings.ToLower(call[1]))
		r.caught = r.caught || f.CatchesUndefined()
	}
}

func (r *recalled) noteCalls(d *Dependencies) {
	for _, f := range d.Functions {
		if r.any = r.any || f.Name == "lastval" || f.Name == "currval" && len(d.Sequences) == 0; f.Name == "currval" {
			for _, sequence := range d.Sequences {
				r.names = append(r.names, strings.ToLower(sequence.Name))
			}
		}
	}
}

// Recalls says whether stored code may ask currval or lastval for what a session has drawn from a sequence.
func (c *Catalog) Recalls(sequence *Relation) bool {
	return c.recalled.any || slices.Contains(c.recalled.names, strings.ToLower(sequence.Name))
}

// RecallsAny says whether stored code may call either, and whether some such code may catch their error.
func (c *Catalog) RecallsAny() (asks, catches bool) {
	return c.recalled.any || c.recalled.names != nil, c.recalled.caught
}

var undefinedHandler = regexp.MustCompile(`(?is)\bexception\b.*\b(others|object_not_in_prerequisite_state|55000)\b`)

// CatchesUndefined says whether a function may catch the error that they raise for a value which is not defined.
func (f *Function) CatchesUndefined() bool {
	if f.Language == "plpgsql" {
		return undefinedHandler.MatchString(f.Source)
	}
	return !f.Builtin && f.Language != "sql" && f.Language != "c" && f.Language != "internal"
}
