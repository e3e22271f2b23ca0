package analyze

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"cleave/internal/sql/catalog"
)

// Assignment is a place in some code that may give a setting a value. No store can be asked for how long, until its transaction has ended.
type Assignment struct {
	Name           string // catalog.AnySetting if it is computed
	Local, Lasting bool   // both, if that is computed
	Resets         bool
	Sure           bool // it is an item of a query that is nothing but a select list, so it has run if that has
}

// AssignmentsIn returns those of a text of code, and some that only look so. It goes by tokens, since any string there
// may be a piece of dynamic SQL, which no parser takes.
func AssignmentsIn(text string) []Assignment { return assignmentsIn(text, nil, ";", false, 0) }

// OwnAssignments does the same for a client's statement.
func OwnAssignments(sql string, params [][]byte) []Assignment {
	return assignmentsIn(sql, params, ";", isSelectList(sql), 0)
}

// maxBadTokens bounds the work, since each may take a look at all the rest.
const maxBadTokens = 100

// maxQuoting is how far code is followed into strings within strings. Each level reads, and may copy, all that it holds.
const maxQuoting = 16

var (
	beforeCommand = []string{";", "begin", "then", "else", "loop"}
	command       = regexp.MustCompile(`(?i)^(?:(local)\s+|session\s+)?(time\s+zone|[\w."%]*)`)
	openUpdate    = regexp.MustCompile(`(?i)\bupdate\b[^;]*$`)
	plainArgument = regexp.MustCompile(`(?i)^\s*(?:(true|false)|'\s*([\w.]+)\s*'|\$(\d+))\s*(?:::\s*(?:text|varchar|bool|boolean)\s*)?$`)
	unescape      = strings.NewReplacer(`''`, `'`, `\'`, `'`, `\n`, "\n", `\t`, " ")
)

func assignmentsIn(text string, params [][]byte, previous string, listed bool, quoting int) (all []Assignment) {
	anything := Assignment{Name: catalog.AnySetting, Local: true, Lasting: true}
	if !strings.Contains(strings.ToLower(text), "set") {
		return nil
	} else if quoting > maxQuoting {
		return []Assignment{anything}
	}
	depth, bad, updating := 0, 0, false
	for t := next(text, 0); t.kind != endToken; t = next(text, t.end) {
		if t.kind == badToken { // as where a piece ends within quotes
			if bad++; bad > maxBadTokens {
				return append(all, anything)
			}
			t.end, previous = t.start+1, ";"
			continue
		}
		word := strings.ToLower(text[t.start:t.end])
		switch inner, quoted := contents(word, t.kind); {
		case quoted:
			before := ";"
			if updating && previous == "|" {
				before = "update"
			}
			all = append(all, assignmentsIn(inner, nil, before, false, quoting+1)...)
			if updating = openUpdate.MatchString(inner) || updating && !strings.Contains(inner, ";"); word[0] == '\'' {
				word = ";" // in another language, an apostrophe can turn the strings inside out
			}
		case (word == "set" || word == "reset") && slices.Contains(beforeCommand, previous):
			m := command.FindStringSubmatch(text[next(text, t.end).start:])
			all = append(all, Assignment{Name: catalog.SettingNamed(m[2]), Local: m[1] != "", Lasting: m[1] == "", Resets: word == "reset"})
		case word == "(" && strings.Trim(previous, `"`) == "set_config":
			a := callOfSetConfig(text[t.end:], params)
			a.Sure = listed && depth == 0
			all = append(all, a)
		case word == ";":
			updating = false
		}
		previous, depth = word, depth+nests(word)
	}
	return all
}

// contents returns what is inside a token with quotes of any kind.
func contents(word string, kind tokenKind) (inner string, quoted bool) {
	switch last := word[len(word)-1]; {
	case len(word) < 2 || kind == wordToken:
	case last == '\'' || last == '"':
		_, rest, _ := strings.Cut(word[:len(word)-1], string(last))
		return unescape.Replace(rest), true
	case last == '$':
		tag := word[:strings.IndexByte(word[1:], '$')+2]
		return strings.TrimSuffix(word[len(tag):], tag), true
	}
	return "", false
}

func nests(word string) int {
	switch word {
	case "(", "[", "case":
		return 1
	case ")", "]", "end":
		return -1
	}
	return 0
}

// callOfSetConfig takes the text behind the call's opening bracket, which may end before the call does.
func callOfSetConfig(text string, params [][]byte) Assignment {
	var values []string
	depth, start := 0, 0
	for t := next(text, 0); t.kind != endToken && depth >= 0; t = next(text, t.end) {
		word := text[t.start:t.end]
		if depth += nests(strings.ToLower(word)); depth < 0 || depth == 0 && word == "," {
			values, start = append(values, argumentValue(text[start:t.start], params)), t.end
		}
	}
	values = append(values, "", "", "")
	local, known := ParseBool(values[2])
	return Assignment{Name: catalog.SettingNamed(values[0]), Local: local || !known, Lasting: !local}
}

// argumentValue returns "" for one that is computed.
func argumentValue(argument string, params [][]byte) string {
	m := plainArgument.FindStringSubmatch(argument)
	if m == nil {
		return ""
	}
	if n, _ := strconv.Atoi(m[3]); 0 < n && n <= len(params) {
		return string(params[n-1])
	}
	return cmp.Or(m[1], m[2])
}

// ParseBool reads a boolean that PostgreSQL has accepted, in text or in binary.
func ParseBool(value string) (is, known bool) {
	value = strings.ToLower(strings.TrimSpace(value))
	return value == "on" || strings.IndexAny(value, "ty1\x01") == 0, value != ""
}

// isSelectList says whether a statement is a query with no other clause.
func isSelectList(sql string) bool {
	first, depth := next(sql, 0), 0
	for t := first; t.kind != endToken; t = next(sql, t.end) {
		word := strings.ToLower(sql[t.start:t.end])
		if depth += nests(word); depth == 0 && slices.Contains(rowClauses, word) {
			return false
		}
	}
	return strings.EqualFold(sql[first.start:first.end], "select")
}

var rowClauses = []string{"from", "where", "having", "limit", "offset", "fetch", "intersect", "except"}
