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
	`|set_config\s*\(\s*(?:'+([\w.]+)'+\s*,)?(?:[^;]*?,\s*(true|false)\s*\))?`)

// AssignmentsIn returns those of a text of code, and some that only look so.
func AssignmentsIn(text string) (all []Assignment) {
	for _, m := range assigning.FindAllStringSubmatch(strings.ToLower(text), -1) {
		a := Assignment{Name: m[4], Local: m[5] != "false", Lasting: m[5] != "true"}
		if m[1] != "" {
			a = Assignment{Name: m[3], Local: m[2] != "", Lasting: m[2] == "", Resets: m[1] == "reset"}
		}
		a.Name = catalog.SettingNamed(a.Name)
		all = append(all, a)
	}
	return all
}
