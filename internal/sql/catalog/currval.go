package catalog

import (
	"regexp"
	"slices"
	"strings"
)

// recalled is what stored code may ask of currval and lastval.
type recalled struct {
	any   bool
	names []string // of sequences, without their schemas, in lower case
}

var recallCall = regexp.MustCompile(`(?i)\b(?:lastval|currval)\b(?:\s*\(\s*'(?:\w+\.)?(\w+)'\s*(?:::\s*regclass\s*)?\))?`)

func (r *recalled) noteSource(f *Function) {
	if f.Builtin || f.Schema == "cleave" {
		return
	}
	for _, call := range recallCall.FindAllStringSubmatch(f.Source, -1) {
		r.any, r.names = r.any || call[1] == "", append(r.names, strings.ToLower(call[1]))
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
