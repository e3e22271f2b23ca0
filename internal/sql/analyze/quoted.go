package analyze

import "regexp"

var (
	quotedLock    = regexp.MustCompile(`(?i)\block\s`)
	quotedUpdate  = regexp.MustCompile(`(?i)\bfor\s+update\b`)
	quotedRowLock = regexp.MustCompile(`(?is)\bfor\s+((no\s+key\s+)?update|share)\b|\bdo\s+update\b.*\bwhere\b`)
	quotedMaking  = regexp.MustCompile(`(?is)\bexplain\b.*\banaly[sz]e\b.*\bcreate\s+(unlogged\s+)?(table|materialized)\b`)
	quotedNotify  = regexp.MustCompile(`(?i)\b(pg_)?notify\b`)
)

// QuotesLock says whether a text that may become dynamic SQL speaks of LOCK.
func QuotesLock(text string) bool { return quotedLock.MatchString(text) }

// QuotesRowLock does the same for a lock that keeps a row from being updated, and may leave it unchanged.
func QuotesRowLock(text string) bool { return quotedRowLock.MatchString(text) }

// QuotesNotify does the same for NOTIFY.
func QuotesNotify(text string) bool { return quotedNotify.MatchString(text) }

// QuotesMaking does the same for a relation that is made under EXPLAIN ANALYZE, which fires no event trigger.
func QuotesMaking(text string) bool { return quotedMaking.MatchString(text) }

// quoted adds what a function's dynamic SQL may do that leaves no row and passes no seal.
func (a *analysis) quoted(b body) {
	for _, text := range b.strings {
		a.plan.HiddenLock = a.plan.HiddenLock || b.opaque && QuotesLock(text)
		a.plan.State.MakesUnseen = a.plan.State.MakesUnseen || b.opaque && QuotesMaking(text)
		a.plan.State.HidesRowLock = a.plan.State.HidesRowLock || b.opaque && QuotesRowLock(text)
		a.plan.Notifies = a.plan.Notifies || b.opaque && QuotesNotify(text)
		if b.opaque && quotedUpdate.MatchString(text) {
			a.excludeAnyParent()
		}
	}
}

func (a *analysis) excludeAnyParent() {
	for _, key := range a.catalog.ForeignKeys {
		if key.StandIn {
			a.exclude(Exclusion{Table: key.Parent.Root, Hidden: true, Guess: true})
		}
	}
}
