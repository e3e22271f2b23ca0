package analyze

import (
	"regexp"
	"strings"

	"cleave/internal/sql/catalog"
)

var lockedNames = regexp.MustCompile(`(?i)['$;]\s*lock\s+(?:table\s+)?(?:only\s+)?([\pL\w"%.]*(?:[\s*]*,\s*(?:only\s+)?[\pL\w"%.]*)*)[\s*]*(?:\sin\s|\snowait|[';$])`)

// QuotedLockTargets returns the tables that a LOCK may mean, in some strings with their quotes. If it leaves the name open, one of the values may give that.
func QuotedLockTargets(c *catalog.Catalog, texts, values []string) []*catalog.Relation {
	var names []string
	for _, text := range texts {
		for _, m := range lockedNames.FindAllStringSubmatch(text, -1) {
			list := strings.TrimRight(m[1], `" `)
			if names = append(names, list); list == "" || strings.Contains(list, "%") || strings.HasSuffix(list, ".") {
				names = append(names, values...)
			}
		}
	}
	return TablesNamedIn(c, names...)
}
