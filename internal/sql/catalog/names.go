package catalog

import "strings"

// SplitPath splits the value of search_path into schema names. It leaves "$user" as it is.
func SplitPath(list string) []string { return splitNames(list, ',') }

// SplitName splits a qualified name as a cast to regclass does.
func SplitName(name string) []string { return splitNames(name, '.') }

func splitNames(s string, separator byte) []string {
	names := []string{}
	var name []byte
	quoted := false
	for i := 0; i < len(s); i++ {
		switch c := s[i]; {
		case quoted && strings.HasPrefix(s[i:], `""`):
			name = append(name, c)
			i++
		case c == '"' && (quoted || name == nil || separator == '.'): // in a list, one within a name is a part of it
			quoted = !quoted
		case quoted:
			name = append(name, c)
		case c == separator:
			names, name = append(names, string(name)), nil
		case 'A' <= c && c <= 'Z':
			name = append(name, c+'a'-'A')
		case c > ' ':
			name = append(name, c)
		}
	}
	if name != nil {
		names = append(names, string(name))
	}
	return names
}

// Named returns the relation that has a qualified name, or nil.
func (c *Catalog) Named(qualified string) *Relation {
	parts := SplitName(qualified)
	return c.Lookup(nil, parts[0], parts[len(parts)-1])
}
