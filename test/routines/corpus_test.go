package routines_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The corpus has ordinary triggers and functions, each with its verdict. A new refusal shows here, and so does one that check does not foresee.
func TestCheckAndRoutersAgreeOnTheCorpus(t *testing.T) {
	entries := strings.Split(read(t, "corpus.sql"), "\n\n")
	p := newSplitPair(t, entries[0])
	for _, entry := range entries[1:] {
		p.must(entry)
	}
	blocked := p.blocked()
	for _, entry := range entries[1:] {
		head, _, _ := strings.Cut(entry, "\n")
		verdict, name, _ := strings.Cut(strings.TrimPrefix(head, "-- "), " ")
		assert.Equal(t, verdict == "refused", strings.Contains(blocked, " "+name+" on ") || strings.Contains(blocked, "."+name+"("), "check: %s", head)
		for _, line := range strings.Split(entry, "\n--> ")[1:] {
			if sql := strings.TrimSpace(line); verdict == "refused" {
				answer := p.routed.run(sql)
				assert.True(t, isRefusal(answer), "%s: %s", sql, answer)
			} else {
				p.same(sql)
			}
		}
		p.same(`SELECT entry FROM log ORDER BY n`)
		p.must(`DELETE FROM log`)
	}
}
