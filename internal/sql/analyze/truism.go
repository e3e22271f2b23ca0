package analyze

import (
	"slices"
	"strings"
)

// truisms returns where the digits are of comparisons such as 0 = 1, which query builders write for a condition that always
// or never holds. They are part of a statement's shape, and not values.
func truisms(sql string) (places []int) {
	isDigit := func(t token) bool { return t.kind == integerToken && t.end == t.start+1 }
	var left token
	for _, t := range literalsOf(sql) {
		if isDigit(left) && isDigit(t) && slices.Contains([]string{"=", "<>", "!="}, strings.TrimSpace(sql[left.end:t.start])) {
			places = append(places, left.start, t.start)
		}
		left = t
	}
	return places
}
