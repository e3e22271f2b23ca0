package fields

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyListedFieldsMayHaveValues(t *testing.T) {
	type inner struct{ listed, unlisted int }
	type outer struct {
		oneMemo, twoMemo int
		inner            inner
		list             []int
	}
	l := Allow[outer]("*Memo", "inner.listed")
	assert.True(t, l.Admits(&outer{oneMemo: 1, twoMemo: 2, inner: inner{listed: 3}, list: []int{}}))
	assert.False(t, l.Admits(&outer{inner: inner{unlisted: 1}}))
	assert.False(t, l.Admits(&outer{list: []int{0}}))
	assert.Panics(t, func() { Allow[outer]("inner.renamed") })
}
