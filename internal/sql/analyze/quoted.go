package analyze

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/sql/catalog"
)

var (
	quotedLock    = regexp.MustCompile(`(?i)\block\s`)
	quotedUpdate  = regexp.MustCompile(`(?i)\bfor\s+update\b`)
	quotedRowLock = regexp.MustCompile(`(?is)\bfor\s+((no\s+key\s+)?update|share)\b|\bdo\s+update\b.*\bwhere\b`)
	quotedMaking  = regexp.MustCompile(`(?is)\bexplain\b.*\banaly[sz]e\b.*\bcreate\s+(unlogged\s+)?(table|materialized)\b`)
	quotedNotify  = regexp.MustCompile(`(?i)\b(pg_)?notify\b`)

	quotedStatement = regexp.MustCompile(`(?i)(?:^|['$;])\s*(?:explain\b[^;']*?|create\b[^;']*?\bas\s+)?\b(?:execute|deallocate(?:\s+prepare)?|prepare)\s+` +
		`(?:all\b|("[^"]+"|\w*))|pg_prepared_statements`)
	quotedDefinition  = regexp.MustCompile(`(?i)^('|\$\w*\$|)\s*(grant|revoke|comment|drop|create\s+(or\s+replace\s+)?(view|function|procedure))\s`)
	quotedCursor      = regexp.MustCompile(`(?i)['$;]\s*(fetch|move|close)\s|\bcurrent\s+of\b`)
	quotedLargeObject = regexp.MustCompile(`(?i)\bpg_(largeobject|logical_emit_message)`)
	quotedInspector   = regexp.MustCompile(`(?i)\b(` + strings.Join(inspectors, "|") + `)\b`)
	quotedSettings    = regexp.MustCompile(`(?i)\bpg_settings\b`)
	quotedSource      = regexp.MustCompile(`(?i)\b(source|reset_val)\b`)
	catchesNoCursor   = regexp.MustCompile(`(?i)\binvalid_cursor_name\b|'34000'`)
)

// QuotesLock says whether a text that may become dynamic SQL speaks of LOCK.
func QuotesLock(text string) bool { return quotedLock.MatchString(text) }

// QuotesRowLock does the same for a lock that keeps a row from being updated, and may leave it unchanged.
func QuotesRowLock(text string) bool { return quotedRowLock.MatchString(text) }

// QuotesSettingSource does the same for the columns of pg_settings that would describe a pooled connection.
func QuotesSettingSource(text string) bool {
	return quotedSettings.MatchString(text) && quotedSource.MatchString(text) && !onlyDefines(text)
}

// QuotedFact returns the State.HiddenFact that such a text speaks of. A store refuses the others by itself, since a function gives them.
func QuotedFact(text string) (fact string) {
	if onlyDefines(text) {
		return ""
	}
	for _, word := range words.FindAllString(strings.ToLower(text), -1) {
		if slices.Contains(ClassStatistics, word) || IsStatisticsView(word) {
			return word
		} else if isPopulated(word) {
			fact = Populated
		}
	}
	return fact
}

// onlyDefines says whether a text, which may have its quotes, is one statement that runs none of the queries in it.
func onlyDefines(text string) bool {
	m := quotedDefinition.FindStringSubmatch(text)
	if m == nil {
		return false
	}
	if text = strings.TrimSuffix(text[len(m[1]):], m[1]); m[1] == "'" {
		text = strings.ReplaceAll(text, "''", "'")
	}
	for t := next(text, 0); t.kind != endToken; t = next(text, t.end) {
		if t.kind == badToken || text[t.start:t.end] == ";" && next(text, t.end).kind != endToken {
			return false
		}
	}
	return true
}

// QuotesNotify does the same for NOTIFY.
func QuotesNotify(text string) bool { return quotedNotify.MatchString(text) }

// QuotesMaking does the same for a relation that is made under EXPLAIN ANALYZE, which fires no event trigger.
func QuotesMaking(text string) bool { return quotedMaking.MatchString(text) }

// QuotedStatements returns how the names begin of the prepared statements that such a text speaks of. It may be completed when it runs.
func QuotedStatements(text string) (names []string) {
	for _, m := range quotedStatement.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.Join(catalog.SplitName(m[1]), "."))
	}
	return names
}

// cursorNames gives State.CursorNames for a PL/pgSQL body, whose own statements may use a cursor.
func cursorNames(source string, uses bool) (names []string) {
	for _, text := range stringsOf(source) {
		if quotedCursor.MatchString(text) {
			names = append(names, words.FindAllString(strings.ToLower(text), -1)...)
		} else if name := strings.Trim(text, "'"); uses && name != "" {
			names = append(names, strings.ToLower(name))
		}
	}
	if catchesNoCursor.MatchString(source) {
		names = append(names, "")
	}
	return names
}

// quoted adds what a function's dynamic SQL may do that leaves no row and passes no read guard.
func (a *analysis) quoted(b body) {
	if b.opaque && b.piecesXmin() {
		a.plan.State.HidesXmin, a.xmin.quoted = true, append(a.xmin.quoted, b.strings...)
	}
	for _, text := range b.strings {
		a.plan.HiddenLock = a.plan.HiddenLock || b.opaque && QuotesLock(text)
		a.plan.State.MakesUnseen = a.plan.State.MakesUnseen || b.opaque && QuotesMaking(text)
		a.plan.State.HidesRowLock = a.plan.State.HidesRowLock || b.opaque && QuotesRowLock(text)
		if b.opaque && QuotesNotify(text) {
			a.notifies()
		}
		a.plan.LargeObjects = a.plan.LargeObjects || b.opaque && quotedLargeObject.MatchString(text)
		if b.opaque {
			a.hidesTimings(QuotedTimings(text))
			a.hidesFact(QuotedFact(text))
			a.hidesSettings = a.hidesSettings || quotedSettings.MatchString(text) && !onlyDefines(text)
			a.namesSource = a.namesSource || QuotesSettingSource(text)
			a.plan.State.Inspects = cmp.Or(a.plan.State.Inspects, quotedInspector.FindString(text))
			a.plan.State.HiddenPages = cmp.Or(a.plan.State.HiddenPages, quotedPages.FindString(text))
			a.plan.State.Statements = append(a.plan.State.Statements, QuotedStatements(text)...)
		}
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
