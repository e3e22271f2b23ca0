package catalog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// Most migrations alter one table. A catalog remembers a run of those, so that what is kept for other tables can outlast them.

const maxAlterations = 32

// alteration leads from one Schema to the next, and has changed nothing but some plain tables. See cleave.note_altered.
type alteration struct {
	from  int64
	names []string // before and after, in lower case
}

var spelledOneWay = regexp.MustCompile(`^\w+$`)

// followAlterations takes the catalog that was loaded before, if any.
func (c *Catalog) followAlterations(earlier *Catalog) {
	switch altered := c.source.Grouping.Altered; {
	case earlier == nil:
	case earlier.Schema == c.Schema:
		c.alterations = earlier.alterations
	case altered.Version == c.Schema && c.Schema == earlier.Version+1:
		step := alteration{from: earlier.Schema}
		for oid, name := range altered.Tables {
			was := cmp.Or(earlier.Relation(oid), &Relation{Name: name})
			if !spelledOneWay.MatchString(was.Name + name) {
				return
			}
			step.names = append(step.names, strings.ToLower(was.Name), strings.ToLower(name))
		}
		c.alterations = slices.Concat(earlier.alterations[max(len(earlier.alterations)-maxAlterations, 0):], []alteration{step})
	}
}

// Outdates says whether a statement's parameters or results may have other types than under an earlier Schema.
func (c *Catalog) Outdates(schema int64, sql string) bool {
	first := slices.IndexFunc(c.alterations, func(a alteration) bool { return a.from == schema })
	if first < 0 {
		return true
	}
	sql = strings.ToLower(sql)
	return strings.Contains(sql, `u&"`) || slices.ContainsFunc(c.alterations[first:], func(a alteration) bool {
		return slices.ContainsFunc(a.names, func(name string) bool { return strings.Contains(sql, name) })
	})
}
