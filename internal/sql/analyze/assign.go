package analyze

import (
	"regexp"
	"strings"

	"cleave/internal/sql/catalog"
)

// Assignment is a place in some code that may give a setting a value. No store can be asked for how long, until its transaction has ended.
type Assignment struct {
	Name           string // catalog.AnySetting if it is computed
	Local, Lasting bool   // both, if that is computed
	Resets         bool
}

var assigning = regexp.MustCompile(`(?:^|[;'$\n]|\b(?:begin|then|else|loop))\s*(reset|set)\s+(?:(local)\s+|session\s+)?(time\s+zone|[\w."%]+|['$])` +
	`|set_config\s*\(\s*(?:'+([\w.]+)'+\s*,)?`)

// AssignmentsIn returns those of a text of code, and some that only look so.
func AssignmentsIn(text string) (all []Assignment) {
	text = strings.ToLower(text)
	places := assigning.FindAllStringIndex(text, -1)
	for i, m := range assigning.FindAllStringSubmatch(text, -1) {
		last := lastArgument(text[places[i][0]:])
		a := Assignment{Name: m[4], Local: last != "false", Lasting: last != "true"}
		if m[1] != "" {
			a = Assignment{Name: m[3], Local: m[2] != "", Lasting: m[2] == "", Resets: m[1] == "reset"}
		}
		a.Name = catalog.SettingNamed(a.Name)
		all = append(all, a)
	}
	return all
}

// lastArgument takes a text that begins with a call, and returns "" if that does not end in it.
func lastArgument(call string) string {
	depth, start := 0, 0
	for i, c := range call {
		switch {
		case c == '(':
			depth++
		case c == ',' && depth == 1:
			start = i + 1
		case c == ')' && depth == 1:
			return strings.TrimSpace(call[start:i])
		case c == ')':
			depth--
		case c == ';':
			return ""
		}
	}
	return ""
}
