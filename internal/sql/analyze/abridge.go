package analyze

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// How much an abridgement leaves out. Each level includes those before it.
const (
	listTails  = iota + 1 // all but the first two items of a list
	values                // select lists, assignments and the like
	conditions            // WHERE, ON and HAVING
	subqueries            // either of those even if it names tables
)

// clauses gives the level at which each clause's text is left out. Those with none name tables, and always stay.
var clauses = map[string]int{
	"select": values, "returning": values, "set": values, "values": values, "by": values,
	"where": conditions, "on": conditions, "having": conditions,
	"with": 0, "from": 0, "join": 0, "using": 0, "into": 0, "insert": 0, "update": 0, "delete": 0, "merge": 0, "truncate": 0, "lock": 0,
	"union": 0, "intersect": 0, "except": 0, "group": 0, "order": 0, "limit": 0, "for": 0, "left": 0, "right": 0, "inner": 0, "full": 0, "cross": 0,
}

// Abridge fits a statement into so many characters, for people. It leaves out columns and conditions before tables.
func Abridge(sql string, most int) string {
	text := sql
	for level := listTails; level <= subqueries && utf8.RuneCountInString(text) > most; level++ {
		text = (&abridger{sql: sql, level: level}).group(0).text
	}
	if letters := []rune(text); len(letters) > most {
		return string(letters[:most-len(omitted)]) + omitted
	}
	return text
}

const (
	omitted    = " ..."
	shortText  = 20 // bytes that are not worth leaving out
	maxNesting = 100
)

type abridger struct {
	sql       string
	level, at int
}

// piece is a token or a parenthesis with its contents, and the space before it.
type piece struct {
	text      string
	hasTables bool
}

// group reads up to the closing parenthesis, or to the end.
func (a *abridger) group(depth int) piece {
	var done, clause []piece
	var keyword, previous string
	for {
		t := next(a.sql, a.at)
		p, word := piece{text: a.sql[a.at:t.end]}, strings.ToLower(a.sql[t.start:t.end])
		a.at = t.end
		_, begins := clauses[word]
		switch {
		case t.kind == endToken || word == ")" && depth > 0:
			return joined(append(done, a.clause(keyword, clause), p))
		case word == "(" && depth < maxNesting:
			clause = append(clause, joined([]piece{p, a.group(depth + 1)}))
		case begins && previous != "distinct" && previous != ".":
			p.hasTables = word == "from"
			done, clause, keyword = append(done, a.clause(keyword, clause), p), nil, word
		default:
			clause = append(clause, p)
		}
		previous = word
	}
}

func (a *abridger) clause(keyword string, pieces []piece) piece {
	whole := joined(pieces)
	from, known := clauses[keyword]
	switch {
	case len(whole.text) <= shortText, known && from == 0, whole.hasTables && a.level < subqueries:
		return whole
	case known && a.level >= from:
		return piece{text: omitted}
	}
	commas := 0
	third := slices.IndexFunc(pieces, func(p piece) bool {
		if strings.TrimSpace(p.text) == "," {
			commas++
		}
		return commas == 2
	})
	if third < 0 {
		return whole
	}
	return piece{text: joined(pieces[:third+1]).text + omitted}
}

func joined(pieces []piece) (all piece) {
	var text strings.Builder
	for _, p := range pieces {
		text.WriteString(p.text)
		all.hasTables = all.hasTables || p.hasTables
	}
	all.text = text.String()
	return all
}
