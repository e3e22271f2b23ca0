package analyze

import (
	"regexp"
	"slices"
	"strings"

	"cleave/internal/sql/catalog"
)

// sharesMemory matches, by how a language's name begins, the ways in which its code keeps a value for its backend's later calls.
var sharesMemory = map[string]*regexp.Regexp{
	"plperl":   regexp.MustCompile(`_SHARED|\b(our|state)\s*(\(\s*)?[$@%][A-Za-z_]|[$@%][A-Za-z_]*::\w|\buse\s+vars\b`),
	"plpython": regexp.MustCompile(`(^|[^\w'"])[GS]D\b|(?m:(^|[;:])\s*global\s)|\bglobals\(`),
	"pltcl":    regexp.MustCompile(`\b(GD|upvar)\b|(?m:(^|[;{])\s*global\s)|[\s$]::\w`),
	"plv8":     regexp.MustCompile(`\bglobalThis\b|\bplv8\.\w+\s*=[^=]`),
}

// stateless are the extensions whose volatile functions in C are known to leave nothing in a backend that changes a later answer.
var stateless = slices.Concat(harmless, []string{
	"amcheck", "autoinc", "insert_username", "intagg", "intarray", "lo", "ltree", "pageinspect", "pg_buffercache", "pg_freespacemap", "pg_prewarm",
	"pg_surgery", "pg_visibility", "pg_walinspect", "pgrowlocks", "pgstattuple", "postgres_fdw", "refint", "tablefunc", "tcn", "unaccent", "xml2",
	"pg_cron", "pg_partman", "pg_repack", "pg_uuidv7", "pgaudit", "pgrouting", "postgis", "postgis_raster", "postgis_topology", "vector",
})

// keepsState says whether a function may leave something in its backend's memory that changes a later answer.
func keepsState(f *catalog.Function) bool {
	switch {
	case f.Language == "sql" || f.Language == "plpgsql" || f.Language == "": // a temporary one with a standard body names none
		return false
	case f.Language != "c" && f.Language != "internal":
		for language, pattern := range sharesMemory {
			if strings.HasPrefix(f.Language, language) {
				return pattern.MatchString(f.Source)
			}
		}
	case f.Builtin || f.Language == "internal":
		return false // see stateInName
	case f.Extension == "isn":
		return f.Name == "isn_weak"
	case f.Extension == "dblink":
		return strings.HasPrefix(f.Name, "dblink_connect")
	}
	return f.Volatile && f.Result != "uuid" && !slices.Contains(stateless, f.Extension) // every insert may call a maker of ids
}
