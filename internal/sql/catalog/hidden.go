package catalog

import "slices"

// HasHiddenCode says whether any operator, cast or domain runs the application's code, which no name in a statement then shows.
func (c *Catalog) HasHiddenCode() bool {
	for _, functions := range c.operators {
		if slices.ContainsFunc(functions, func(f *Function) bool { return f.Volatile || !f.Builtin && f.Extension == "" }) {
			return true
		}
	}
	return false
}
