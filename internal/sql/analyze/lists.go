package analyze

import (
	"iter"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"
)

const (
	// longList is the fewest values of an IN list that Condensed gathers.
	longList = 100
	// manyValues leaves half of a statement's parameters for the caller of Condensed.
	manyValues = MaxParams / 2
)

// Value is a literal of a statement, or one of its parameters.
type Value struct {
	Literal
	Param int // from 1; 0 for a literal
}

// HasManyValues says whether Condensed is worth a try. Strings with casts show only in the length.
func (s Statement) HasManyValues() bool {
	return len(s.values)+s.Params >= longList || s.Kind == Select && len(s.SQL) > longList*len("'00000000-0000-0000-0000-000000000000'")
}

// Condensed is Parameterized for a statement with long IN lists. It numbers all parameters anew, and returns the values
// that each stands for. A long list becomes "IN ($n, $n+1)", where the first stands for all its values and the second for none.
// Alike says whether two of the statement's parameters can be in one array.
func (s Statement) Condensed(alike func(a, b int) bool) (sql string, params [][]Value) {
	c := condenser{Statement: s, alike: alike, numbers: map[string]int{}, uses: map[int]int{}}
	for number := range ParamsIn(s.SQL) {
		c.uses[number]++
	}
	for t := next(s.SQL, 0); t.kind != endToken; {
		end := t.end
		switch text := s.SQL[t.start:t.end]; {
		case t.kind == wordToken && strings.EqualFold(text, "in"):
			end = c.list(t.end)
		case isParam(s.SQL, t):
			v, _ := valueOf(s.SQL, t)
			c.replace(t.start, t.end, c.param(text, []Value{v}))
		case t.isLiteral():
			if v, ok := valueOf(s.SQL, t); ok && c.travels(v) && c.isValue(c.literals) && len(c.params) < manyValues {
				c.params = append(c.params, []Value{v})
				c.replace(t.start, t.end, "$"+strconv.Itoa(len(c.params)))
			}
			c.literals++
		}
		t = next(s.SQL, end)
	}
	return string(append(c.text, s.SQL[c.copied:]...)), c.params
}

type condenser struct {
	Statement
	alike    func(a, b int) bool
	text     []byte
	copied   int
	literals int         // that it has passed
	uses     map[int]int // of each of its own parameters
	params   [][]Value
	numbers  map[string]int // by the text that they replace, as GROUP BY must repeat an expression exactly
}

func (c *condenser) isValue(ordinal int) bool {
	_, ok := slices.BinarySearch(c.values, ordinal)
	return ok || len(c.values)+c.Params == MaxParams && ordinal > c.values[len(c.values)-1] // findValues had no room for it
}

// travels says whether a value means the same as a parameter, which the store would convert from the client's encoding again.
func (c *condenser) travels(v Value) bool {
	return !c.Converted || !strings.ContainsFunc(v.Text, func(r rune) bool { return r >= utf8.RuneSelf })
}

func (c *condenser) replace(start, end int, with string) {
	c.text = append(append(c.text, c.SQL[c.copied:start]...), " "+with+" "...)
	c.copied = end
}

// param adds parameters for a text that has none yet, and returns the first.
func (c *condenser) param(text string, values ...[]Value) string {
	if c.numbers[text] == 0 {
		c.numbers[text], c.params = len(c.params)+1, append(c.params, values...)
	}
	return "$" + strconv.Itoa(c.numbers[text])
}

// list condenses what follows IN if that is a long list, and returns where to go on.
func (c *condenser) list(from int) int {
	t := next(c.SQL, from)
	if c.SQL[t.start:t.end] != "(" {
		return from
	}
	var values []Value
	var casts string
	literals, movable := c.literals, false
	for c.SQL[t.start:t.end] != ")" {
		v, cast, after, ok := listItem(c.SQL, t.end)
		if !ok || !c.travels(v) || values != nil && (cast != casts || !c.goesWith(values[0], v)) {
			return from
		}
		if v.Param == 0 {
			movable = movable || c.values != nil && c.isValue(literals)
			literals++
		}
		values, casts, t = append(values, v), cast, after
	}
	if len(values) < longList || values[0].Param == 0 && casts == "" && !movable {
		return from
	}
	text := c.SQL[from:t.end]
	if values[0].Param == 0 && casts == "" { // each such list takes its type from its own place
		text = strconv.Itoa(from)
	}
	first := c.param(text, values, nil)
	c.replace(from, t.end, "("+first+casts+", $"+strconv.Itoa(c.numbers[text]+1)+")")
	c.literals = literals
	return t.end
}

func (c *condenser) goesWith(a, b Value) bool {
	if a.Param != 0 || b.Param != 0 {
		// One that is used elsewhere too may have got its type there.
		return a.Param != 0 && b.Param != 0 && c.uses[a.Param] == c.uses[b.Param] && c.alike(a.Param, b.Param)
	}
	return (a.OID == 0) == (b.OID == 0)
}

// listCasts are those that drivers put after each string of a list.
var listCasts = []string{"uuid", "date", "timestamp", "timestamptz", "text"}

// listItem reads a value with its cast, if any, and the comma or bracket after them.
func listItem(sql string, from int) (v Value, cast string, after token, ok bool) {
	t := next(sql, from)
	negative := sql[t.start:t.end] == "-"
	if negative {
		t = next(sql, t.end)
	}
	if v, ok = valueOf(sql, t); !ok || negative && v.OID == 0 {
		return v, "", t, false
	} else if negative {
		v.Text = "-" + v.Text
	}
	if after = next(sql, t.end); t.kind == stringToken && strings.HasPrefix(sql[after.start:], "::") {
		name := next(sql, after.start+len("::"))
		cast, after, ok = sql[after.start:name.end], next(sql, name.end), slices.Contains(listCasts, sql[name.start:name.end])
	}
	end := sql[after.start:after.end]
	return v, cast, after, ok && (end == "," || end == ")")
}

// ParamsIn yields the number of each parameter that sql mentions.
func ParamsIn(sql string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for t := next(sql, 0); t.kind != endToken; t = next(sql, t.end) {
			if !isParam(sql, t) {
				continue
			}
			if v, _ := valueOf(sql, t); !yield(v.Param) {
				return
			}
		}
	}
}

// ReplaceParams puts a text in place of each parameter, given its number.
func ReplaceParams(sql string, with func(int) string) string {
	var out strings.Builder
	done := 0
	for t := next(sql, 0); t.kind != endToken; t = next(sql, t.end) {
		if isParam(sql, t) {
			v, _ := valueOf(sql, t)
			out.WriteString(sql[done:t.start] + with(v.Param))
			done = t.end
		}
	}
	return out.String() + sql[done:]
}

func isParam(sql string, t token) bool {
	return t.kind == otherToken && sql[t.start] == '$' && t.end > t.start+1
}

func valueOf(sql string, t token) (Value, bool) {
	if isParam(sql, t) {
		n, err := strconv.Atoi(sql[t.start+1 : t.end])
		return Value{Param: n}, err == nil && n > 0
	}
	if !t.isLiteral() {
		return Value{}, false
	}
	literal, ok := decode(t.kind, sql[t.start:t.end])
	return Value{Literal: literal}, ok
}

// Widest returns the type that some literals have in common.
func Widest(values []Value) uint32 {
	for _, oid := range []uint32{pgtype.NumericOID, pgtype.Int8OID} {
		if slices.ContainsFunc(values, func(v Value) bool { return v.OID == oid }) {
			return oid
		}
	}
	return values[0].OID
}
