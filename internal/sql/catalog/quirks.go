package catalog

import (
	"slices"
	"strings"
)

// Quirks are what sets a type apart for values that pass as text. load.sql has the same numbers.
type Quirks int

const (
	// IsDomain is also for an array of one.
	IsDomain Quirks = 1 << iota
	// HasLength is for a domain or a composite type whose explicit cast cuts a value short, where an implicit one fails.
	HasLength
	// Unvalidated is for a domain with a NOT VALID constraint, and for whatever holds one, such as a table's rows.
	Unvalidated
	// Collated is for a domain or a composite type that brings its own collation, and for whatever holds one.
	Collated
	// Unlisted is for a type whose text is not known to read back as the same value, and for whatever holds one. See cleave.printable.
	Unlisted
	// Recast is for a type that the application's own function makes of a varchar, and for a domain over one.
	Recast
)

// QuirksOf returns those of all types of that name. A built-in one also goes by its name in SQL, without spaces.
func (c *Catalog) QuirksOf(typeName string) Quirks { return c.quirks[typeName] }

// HasDomains says whether the application has any.
func (c *Catalog) HasDomains() bool {
	for _, quirks := range c.quirks {
		if quirks&IsDomain != 0 {
			return true
		}
	}
	return false
}

// ReadsAsIn says whether the text of a type's values means what it did in an earlier catalog. The type is SQL, with its schema.
func (c *Catalog) ReadsAsIn(earlier *Catalog, sqlType string) bool {
	name := SplitName(strings.TrimSuffix(sqlType, "[]"))
	if c.Schema == earlier.Schema || len(name) != 2 || name[0] == "pg_catalog" {
		return true
	}
	was, is := earlier.Lookup(nil, name[0], name[1]), c.Lookup(nil, name[0], name[1])
	if was == nil || is == nil {
		return was == is && c.source.TypeStamp == earlier.source.TypeStamp
	}
	return slices.EqualFunc(was.Columns, is.Columns, func(a, b *Column) bool {
		return a.Number == b.Number && a.Type == b.Type && c.ReadsAsIn(earlier, a.Type)
	})
}
