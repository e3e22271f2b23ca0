package front

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"cleave/internal/base/shortcut"
	"cleave/internal/router/strategy"
)

// Many drivers send each statement unnamed, and PostgreSQL then takes longer to parse and plan a small one than to run it. So a text
// that keeps coming stays prepared on the pooled connections, if its plan is the same for all values. See wire.Query.Reusable.

// frequentAfter is how often it must have come.
const frequentAfter = 32

var textSeed = maphash.MakeSeed()

// unnamedUses is what is known of one shape's.
type unnamedUses struct {
	texts [8]atomic.Uint64 // a text's hash, with a count in place of its lowest byte
	judge sync.Once
	strategy.Reuse
}

// reusable counts a use of an unnamed statement, and returns its text if that is worth keeping prepared. A new column fails one that has
// a star, so that must be a whole transaction, which can run again.
func (s *session) reusable(st *statement, alone bool) string {
	if !st.keepsNoValues() || len(st.text) > maxSharedText || len(s.Pinned) > 0 || s.HasOwnObjects() || s.Off.Has(shortcut.KeptPlans) {
		return ""
	}
	uses := &planOf(st.Plan).unnamed
	hash := maphash.String(textSeed, st.text)
	slot := &uses.texts[hash%uint64(len(uses.texts))]
	switch seen := slot.Load(); {
	case seen>>8 != hash>>8:
		slot.Store(hash &^ 0xff)
	case seen&0xff < frequentAfter:
		slot.Store(seen + 1)
	default:
		uses.judge.Do(func() { uses.Reuse = strategy.ReuseOf(st.Statement, st.analyzer.Catalog()) })
		if uses.Serves && (alone || !uses.HasStar) && (!uses.Assigns || !slices.ContainsFunc(st.oids, func(oid uint32) bool { return oid != 0 })) {
			return st.text
		}
	}
	return ""
}
