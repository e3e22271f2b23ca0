package catalog

// Quirks are what sets a type apart for values that pass as text. load.sql has the same numbers.
type Quirks int

const (
	// IsDomain is also for an array of one.
	IsDomain Quirks = 1 << iota
	// HasLength is for a domain whose explicit cast cuts a value short, where an implicit one fails.
	HasLength
	// Unvalidated is for a domain with a NOT VALID constraint, and for whatever holds one, such as a table's rows.
	Unvalidated
	// Collated is for a domain or a composite type that brings its own collation, and for whatever holds one.
	Collated
)

// QuirksOf returns those of all types of that name.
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
