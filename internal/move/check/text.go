package check

import (
	"strings"

	"go.yaml.in/yaml/v4"
)

// sortedSQL tries the database's collation, since one name can sort differently on two machines, as it does before and
// after glibc 2.28.
const sortedSQL = `
	SELECT md5(string_agg(sample, ',' ORDER BY sample))
	FROM generate_series(32, CASE getdatabaseencoding() WHEN 'UTF8' THEN 591 ELSE 126 END) code,
		unnest(ARRAY[chr(code), 'a' || chr(code) || 'b', '1' || chr(code) || '1', 'ab' || chr(code)]) sample
	WHERE code NOT BETWEEN 127 AND 159`

func (m *move) checkText(first, target *facts) {
	keys := func(f *facts) string {
		text, _ := yaml.Dump(f.Text) // strings cannot fail
		return strings.ReplaceAll(strings.TrimSpace(string(text)), "\n", ", ")
	}
	plain := func(f *facts) string { return strings.ReplaceAll(strings.ToLower(keys(f)), "utf-8", "utf8") }
	switch {
	case plain(first) != plain(target):
		action := "Put the first store's values in its entry in the cluster file, and start its nodes again with empty directories."
		if target.External {
			action = "Create its database with the first store's encoding and locale."
		}
		m.addForStore(BlocksMove, target, action,
			"Text would be stored, sorted or compared differently: it has {%s}, and store %s has {%s}.", keys(target), first.Name, keys(first))
	case first.Sorted != target.Sorted:
		m.addForStore(BlocksMove, target, "Give its machines the first store's version of the C library, or of ICU.",
			"Its locale has the name of store %s's, but sorts text differently.", first.Name)
	}
}
