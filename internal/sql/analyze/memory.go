package analyze

import (
	"regexp"
	"strings"

	"cleave/internal/sql/catalog"
)

// sharesMemory matches the ways in which code in Perl, Python, Tcl or JavaScript keeps a value for its backend's later calls.
var sharesMemory = regexp.MustCompile(`_SHARED|\b([GS]D|globalThis|upvar)\b|\b(our|state)\s+[$@%(]|(?m:^\s*global\s)|\$[A-Za-z_]*::\w|\bplv8\.\w+\s*=[^=]`)

// keepsState says whether a function may leave something in its backend's memory that changes a later answer.
func keepsState(f *catalog.Function) bool {
	switch f.Language {
	case "sql", "plpgsql":
		return false
	case "internal", "c":
		return f.Name == "pg_replication_origin_session_setup" || f.Extension == "isn" && f.Name == "isn_weak" ||
			f.Extension == "dblink" && strings.HasPrefix(f.Name, "dblink_connect")
	}
	return sharesMemory.MatchString(f.Source)
}
