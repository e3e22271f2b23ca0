package analyze

import (
	"strconv"
	"strings"
)

type tokenKind byte

// The literals come first. Their values are also their marks in a shape key.
const (
	integerToken tokenKind = iota + 1 // fits int4
	numberToken
	stringToken
	wordToken
	otherToken // an operator character, punctuation, a parameter, a quoted name or an unusual constant
	badToken   // unterminated or malformed; it takes the rest of the input
	endToken
)

type token struct {
	kind       tokenKind
	start, end int
}

func (t token) isLiteral() bool { return t.kind <= stringToken }

// next returns the first token at or after i. It agrees with PostgreSQL's scanner on where literals, quoted names,
// comments and semicolons are, given standard_conforming_strings.
func next(s string, i int) token {
	i, ok := skipBlank(s, i)
	switch {
	case !ok:
		return token{badToken, i, len(s)}
	case i == len(s):
		return token{endToken, i, i}
	}
	c := s[i]
	switch {
	case isLetter(c):
		return scanWord(s, i)
	case isDigit(c) || c == '.' && isDigit(at(s, i+1)):
		return scanNumber(s, i)
	case c == '\'':
		return closed(stringToken, s, i, scanString(s, i, false))
	case c == '"':
		return closed(otherToken, s, i, scanQuoted(s, i, false))
	case c == '$':
		return scanDollar(s, i)
	case c == '.' && at(s, i+1) == '.':
		return token{otherToken, i, i + 2}
	case c < ' ':
		return token{badToken, i, len(s)}
	}
	return token{otherToken, i, i + 1}
}

func at(s string, i int) byte {
	if i < len(s) {
		return s[i]
	}
	return 0
}

func isDigit(c byte) bool  { return c-'0' < 10 }
func isLetter(c byte) bool { return (c|0x20)-'a' < 26 || c == '_' || c >= 0x80 }
func isSpace(c byte) bool  { return c == ' ' || c-'\t' < 5 }

// closed makes a token of a quoted run, whose end is negative if it has none.
func closed(kind tokenKind, s string, start, end int) token {
	if end < 0 {
		return token{badToken, start, len(s)}
	}
	return token{kind, start, end}
}

// skipBlank passes spaces and comments. It fails at a comment that does not end.
func skipBlank(s string, i int) (int, bool) {
	for i < len(s) {
		switch c := s[i]; {
		case isSpace(c):
			i++
		case c == '-' && at(s, i+1) == '-':
			i = lineEnd(s, i)
		case c == '/' && at(s, i+1) == '*':
			end := commentEnd(s, i)
			if end < 0 {
				return i, false
			}
			i = end
		default:
			return i, true
		}
	}
	return i, true
}

func lineEnd(s string, i int) int {
	if n := strings.IndexAny(s[i:], "\r\n"); n >= 0 {
		return i + n
	}
	return len(s)
}

func commentEnd(s string, i int) int {
	for depth := 0; i+1 < len(s); {
		switch s[i : i+2] {
		case "/*":
			depth++
			i += 2
		case "*/":
			i += 2
			if depth--; depth == 0 {
				return i
			}
		default:
			i++
		}
	}
	return -1
}

func wordEnd(s string, i int) int {
	for i < len(s) && (isLetter(s[i]) || isDigit(s[i]) || s[i] == '$') {
		i++
	}
	return i
}

func scanWord(s string, start int) token {
	end := wordEnd(s, start)
	if end == start+1 {
		switch prefix := s[start] | 0x20; {
		case prefix == 'e' && at(s, end) == '\'':
			return closed(stringToken, s, start, scanString(s, end, true))
		case (prefix == 'b' || prefix == 'x' || prefix == 'n') && at(s, end) == '\'':
			return closed(otherToken, s, start, scanString(s, end, false))
		case prefix == 'u' && strings.HasPrefix(s[end:], "&'"):
			return closed(otherToken, s, start, scanString(s, end+1, false))
		}
	}
	if end-start == len("uescape") && strings.EqualFold(s[start:end], "uescape") {
		// The string that follows decides how a name is spelled, so it is no value.
		if i, _ := skipBlank(s, end); !isLetter(at(s, i)) || at(s, i+1) == '\'' {
			if t := next(s, i); t.kind == stringToken {
				return token{otherToken, start, t.end}
			}
		}
	}
	return token{wordToken, start, end}
}

// scanQuoted returns the end of the run that opens with the quote at i, or -1.
func scanQuoted(s string, i int, escapes bool) int {
	quote := s[i]
	for i++; i < len(s); i++ {
		switch {
		case s[i] == '\\' && escapes, s[i] == quote && at(s, i+1) == quote:
			i++
		case s[i] == quote:
			return i + 1
		}
	}
	return -1
}

// scanString also takes in the parts that continue the string on later lines.
func scanString(s string, i int, escapes bool) int {
	for {
		end := scanQuoted(s, i, escapes)
		if end < 0 {
			return end
		}
		newline := false
		for i = end; isSpace(at(s, i)) || strings.HasPrefix(s[i:], "--"); {
			if s[i] == '-' {
				i = lineEnd(s, i)
				continue
			}
			newline = newline || s[i] == '\n' || s[i] == '\r'
			i++
		}
		if !newline || at(s, i) != '\'' {
			return end
		}
	}
}

func digitsEnd(s string, i int) int {
	for isDigit(at(s, i)) {
		i++
	}
	return i
}

func scanNumber(s string, start int) token {
	i := digitsEnd(s, start)
	whole := i
	if at(s, i) == '.' && at(s, i+1) != '.' {
		i = digitsEnd(s, i+1)
	}
	if at(s, i)|0x20 == 'e' {
		j := i + 1
		if at(s, j) == '+' || at(s, j) == '-' {
			j++
		}
		if isDigit(at(s, j)) {
			i = digitsEnd(s, j)
		}
	}
	if isLetter(at(s, i)) {
		return scanUnusualNumber(s, start, i)
	}
	if i == whole && fits(s[start:i], 32) {
		return token{integerToken, start, i}
	}
	return token{numberToken, start, i}
}

// scanUnusualNumber keeps a number such as 0x1F or 1_000.5e-3 in the shape as it is written.
func scanUnusualNumber(s string, start, i int) token {
	decimal := at(s, start+1)|0x20 != 'x'
	for ; i < len(s); i++ {
		c := s[i]
		sign := (c == '+' || c == '-') && decimal && s[i-1]|0x20 == 'e' && isDigit(at(s, i+1))
		if !sign && !isLetter(c) && !isDigit(c) && c != '.' {
			break
		}
	}
	return token{otherToken, start, i}
}

func fits(digits string, bits int) bool {
	if len(digits) < len("1000000000") {
		return true
	}
	_, err := strconv.ParseInt(digits, 10, bits)
	return err == nil
}

func scanDollar(s string, start int) token {
	i := start + 1
	if isDigit(at(s, i)) {
		return token{otherToken, start, digitsEnd(s, i)}
	}
	for isLetter(at(s, i)) || isDigit(at(s, i)) {
		i++
	}
	if at(s, i) != '$' {
		return token{otherToken, start, start + 1}
	}
	tag := s[start : i+1]
	n := strings.Index(s[i+1:], tag)
	if n < 0 {
		return token{badToken, start, len(s)}
	}
	return token{stringToken, start, i + 1 + n + len(tag)}
}

// appendShape appends sql's tokens to key, with a mark in place of each literal and one space in place of each gap.
func appendShape(key []byte, sql string) []byte {
	end := 0
	for t := next(sql, 0); t.kind != endToken; t = next(sql, end) {
		if t.start > end && end > 0 {
			key = append(key, ' ')
		}
		switch {
		case t.isLiteral():
			key = append(key, byte(t.kind))
			if t.kind == stringToken && mayBeTimeWord(sql[t.start:t.end]) {
				key = append(key, timeWordMark...)
			}
		case t.kind == badToken:
			key = append(key, byte(badToken))
		default:
			key = append(key, sql[t.start:t.end]...)
		}
		end = t.end
	}
	return key
}

// literalsOf yields the literals of sql with their ordinals.
func literalsOf(sql string) func(yield func(int, token) bool) {
	return func(yield func(int, token) bool) {
		n := 0
		for t := next(sql, 0); t.kind != endToken; t = next(sql, t.end) {
			if t.isLiteral() {
				if !yield(n, t) {
					return
				}
				n++
			}
		}
	}
}
