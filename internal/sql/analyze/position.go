package analyze

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// longestTraced bounds the texts that PositionIn takes apart.
const longestTraced = 256 << 10

// PositionIn returns where a statement has the token that an error has pointed at in its rewrite, or 0 if that is in doubt.
// The error's message must name the token, and both texts must have it equally often.
func PositionIn(original, rewrite string, position int32, message string) int32 {
	if max(len(original), len(rewrite)) > longestTraced || position <= 0 || int(position) > utf8.RuneCountInString(rewrite) {
		return 0
	}
	at, theirs := len(string([]rune(rewrite)[:position-1])), Tokens(rewrite)
	i := slices.IndexFunc(theirs, func(t Token) bool { return t.Start == at })
	if i < 0 || !strings.Contains(message, strings.Trim(theirs[i].Text, "'")) {
		return 0
	}
	text := theirs[i].Text
	differs := func(t Token) bool { return t.Text != text }
	theirs, ours := slices.DeleteFunc(theirs, differs), slices.DeleteFunc(Tokens(original), differs)
	if len(ours) != len(theirs) {
		return 0
	}
	same := ours[slices.IndexFunc(theirs, func(t Token) bool { return t.Start == at })]
	return int32(utf8.RuneCountInString(original[:same.Start])) + 1 //nolint:gosec // the text is short
}
