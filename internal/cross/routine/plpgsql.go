package routine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"cleave/internal/sql/analyze"
)

// writer makes a copy's text. It only finds where PL/pgSQL's statements and expressions begin and end, and leaves their meaning to PostgreSQL.
type writer struct {
	*Copy
	cache *analyze.Cache

	source string
	tokens []analyze.Token
	at     int
	err    error // the first obstacle, after which no token is left

	scope   map[string]variable
	block   *block
	loops   int    // around the statement
	queries int    // of tables
	written int    // statements, blocks included
	hasOut  bool   // the function has OUT parameters
	ahead   string // the calls that must come ahead of the statement that is being written
	count   string // what ROW_COUNT is, if the last statement has set that

	declarations  strings.Builder     // of the function's own variables
	outermost     map[string]variable // the scope that the function's name labels
	keepsName     bool                // see noteRecord
	systemColumns []systemColumn
	fillings      []filling
	returnsLate   bool // see result
}

type variable struct {
	label  bool
	record bool   // of no named type
	loop   **call // that has filled it, while nothing else has
	sample string // an expression of its type, if that is known. A record has a name of its own here; see typing.typeOf.
}

func (w *writer) fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf(format, args...)
	}
	w.at = len(w.tokens)
}

// peek returns a keyword or an operator's character, and "" for anything else.
func (w *writer) peek(ahead int) string {
	if i := w.at + ahead; i < len(w.tokens) && w.tokens[i].Word == w.tokens[i].Name {
		return w.tokens[i].Text
	}
	return ""
}

func (w *writer) take(words ...string) bool {
	for i, word := range words {
		if w.peek(i) != word {
			return false
		}
	}
	w.at += len(words)
	return true
}

func (w *writer) expect(words ...string) {
	if !w.take(words...) {
		w.fail("cannot be read where %s should come", strings.ToUpper(strings.Join(words, " ")))
	}
}

func (w *writer) name() string {
	if w.at >= len(w.tokens) || !w.tokens[w.at].Name {
		w.fail("cannot be read where a name should come")
		return ""
	}
	w.at++
	return w.tokens[w.at-1].Text
}

func (w *writer) since(from int) string {
	if from >= w.at || w.err != nil {
		return ""
	}
	return w.source[w.tokens[from].Start:w.tokens[w.at-1].End]
}

// until returns the text up to one of some words outside brackets.
func (w *writer) until(ends ...string) string {
	from, depth := w.at, 0
	for ; w.at < len(w.tokens); w.at++ {
		switch word := w.peek(0); {
		case depth == 0 && slices.Contains(ends, word):
			return w.since(from)
		case word == "(" || word == "[":
			depth++
		case word == ")" || word == "]":
			depth--
		}
	}
	w.fail("cannot be read: it ends before %s", strings.ToUpper(ends[0]))
	return ""
}

// flush returns the calls that the expressions so far need.
func (w *writer) flush() (calls string) {
	calls, w.ahead = w.ahead, ""
	return calls
}

func (w *writer) statements() string {
	var out strings.Builder
	for w.count = ""; w.at < len(w.tokens) && !slices.Contains([]string{"end", "elsif", "elseif", "else", "when", "exception"}, w.peek(0)); {
		out.WriteString(w.statement() + "\n")
	}
	w.count = ""
	return out.String()
}

func (w *writer) statement() string {
	count := w.count
	w.count, w.written = "", w.written+1
	if w.at < len(w.tokens) && w.tokens[w.at].Name && slices.Contains([]string{":", "=", "[", "."}, w.peek(1)) {
		if _, known := w.scope[w.tokens[w.at].Text]; known || w.tokens[w.at].Text == w.function.Name {
			return w.assignment()
		}
	}
	switch word := w.peek(0); word {
	case "<", "declare", "begin", "loop", "while", "for", "foreach":
		return w.labelled()
	case "if":
		w.at++
		text := w.branches()
		w.expect("end", "if", ";")
		return text
	case "case":
		return w.cases()
	case "exit", "continue":
		return w.jump()
	case "return":
		return w.returning()
	case "raise":
		return w.raise()
	case "get":
		return w.diagnostics(count)
	case "assert":
		w.at++
		return "ASSERT " + w.local(w.rest()) + ";"
	case "null":
		return w.rest() + ";"
	case "perform":
		w.at++
		return w.perform(w.rest())
	case "select", "insert", "update", "delete", "merge", "with":
		return w.query()
	default:
		w.fail("has a statement that begins with %s", strings.ToUpper(word))
		return ""
	}
}

// rest takes a statement's semicolon too.
func (w *writer) rest() string {
	text := w.until(";")
	w.expect(";")
	return text
}

func (w *writer) assignment() string {
	if w.refill(w.at); w.isRecord(w.at) {
		w.fillings = append(w.fillings, filling{sample: w.recordAt(w.at)})
	}
	target := w.target(":", "=")
	if w.take(":"); strings.Contains(target, "(") {
		w.fail("calls a function in a subscript")
	}
	w.expect("=")
	value := w.expression(w.rest())
	return w.flush() + target + " := " + value + ";"
}

// labelled writes a block or a loop, which has a scope of its own.
func (w *writer) labelled() string {
	outer, label, name := w.scope, "", ""
	w.scope = maps.Clone(outer)
	defer func() { w.scope = outer }()
	if w.take("<", "<") {
		name = w.name()
		w.expect(">", ">")
		if _, taken := w.scope[name]; taken || name == w.function.Name {
			w.fail("has a label and a variable named %s", name)
		}
		w.scope[name], label = variable{label: true}, "<<"+quote(name)+">> "
	}
	var text string
	if word := w.peek(0); word == "declare" || word == "begin" {
		text = label + w.blockBody(name)
	} else {
		ahead, head := w.loopHead()
		w.expect("loop")
		w.loops++
		text = ahead + label + head + w.statements() + " END LOOP;"
		w.loops--
		w.expect("end", "loop")
	}
	if w.at < len(w.tokens) && w.tokens[w.at].Name {
		w.at++
	}
	if w.at < len(w.tokens) {
		w.expect(";")
	}
	return text
}

// followedBy says whether a name has some token after it anywhere.
func (w *writer) followedBy(name, next string) bool {
	for i, t := range w.tokens {
		if t.Name && t.Text == name && w.joined(i+1, 1) == next {
			return true
		}
	}
	return false
}

func (w *writer) blockBody(label string) string {
	text, ends := "DECLARE ", ""
	for w.peek(0) != "begin" && w.err == nil {
		if w.take("declare") {
			continue
		}
		declaration := w.declaration()
		if calls := w.flush(); calls != "" {
			if w.followedBy(label, ".") { // which would not reach the new block's variables
				w.fail("uses a table or the session in a declaration, and its block's label %s ahead of a name", label)
			}
			text, ends = text+" BEGIN "+calls+" DECLARE ", ends+" END;"
		}
		text += declaration
	}
	w.expect("begin")
	b := &block{number: len(w.blocks), within: w.block}
	w.blocks, w.block = append(w.blocks, b), b
	body := w.statements()
	if w.block = b.within; w.take("exception") {
		b.protected, body = true, event(savepointEvent, b.number)+body+" EXCEPTION "
		w.scope["sqlstate"], w.scope["sqlerrm"] = variable{sample: "NULL::text"}, variable{sample: "NULL::text"}
		for w.take("when") {
			body += "WHEN " + w.until("then") + " THEN " + event(rollbackEvent, b.number)
			w.expect("then")
			body += w.statements()
		}
	}
	w.expect("end")
	return text + " BEGIN " + body + " END;" + ends
}

func (w *writer) declaration() string {
	from := w.at
	name := w.name()
	if w.take("alias", "for") {
		w.scope[name] = w.scope[w.name()]
		w.expect(";")
		return w.since(from)
	}
	w.take("constant")
	kind := w.peek(0)
	if name == "found" || kind == "cursor" || kind == "scroll" || kind == "no" || kind == "refcursor" {
		w.fail("declares %s %s", name, kind)
	}
	typeAt := w.at
	w.carriesDeclared(w.until(";", ":", "=", "default", "not"))
	sample := w.sampleOf(typeAt)
	w.take("not", "null")
	text := w.since(from)
	if w.take(":", "=") || w.take("=") || w.take("default") {
		text += " := " + w.expression(w.until(";"))
	}
	w.expect(";")
	w.scope[name] = variable{record: kind == "record", sample: sample}
	return text + "; "
}

// sampleOf returns an expression of the type that has just been declared, from a token on.
func (w *writer) sampleOf(from int) string {
	name, kind, copied := strings.Cut(w.since(from), "%")
	switch dot := strings.LastIndex(name, "."); {
	case w.err != nil:
		return ""
	case w.at == from+1 && w.tokens[from].Text == "record":
		return recordSample + strconv.Itoa(from)
	case !copied || strings.EqualFold(strings.TrimSpace(kind), "rowtype"):
		return "NULL::" + name
	case w.scope[w.tokens[from].Text].sample != "" && dot < 0:
		return w.scope[w.tokens[from].Text].sample
	case dot < 0:
		return ""
	default:
		return "(" + cmp.Or(w.scope[w.tokens[from].Text].sample, "NULL::"+name[:dot]) + ")" + name[dot:]
	}
}

const recordSample = "cleave_record_"

// recordAt returns the sample of the variable at a token, if that is a record.
func (w *writer) recordAt(at int) string {
	if !w.isRecord(at) {
		return ""
	}
	return w.scope[w.tokens[at].Text].sample
}

// loopHead returns what comes ahead of a loop's label, and between that and its statements.
func (w *writer) loopHead() (ahead, head string) {
	switch {
	case w.take("while"):
		w.loops++
		test := w.expression(w.until("loop"))
		w.loops--
		if calls := w.flush(); calls != "" {
			return "", "LOOP " + calls + " IF " + test + " THEN NULL; ELSE EXIT; END IF; "
		}
		return "", "WHILE " + test + " LOOP "
	case w.take("foreach"):
		target := w.target("in")
		w.expect("in", "array")
		head = "FOREACH " + target + " IN ARRAY " + w.expression(w.until("loop")) + " LOOP "
	case w.take("for"):
		head = w.forHead() + " LOOP "
	default:
		head = "LOOP "
	}
	return w.flush(), head
}

func (w *writer) forHead() string {
	first := w.at
	head := "FOR " + w.target("in") + " IN "
	if w.expect("in"); w.take("reverse") {
		head += "REVERSE "
	}
	if w.peek(0) == "execute" {
		w.fail("has dynamic SQL")
	}
	text := w.until("loop", "..")
	if !w.take("..") {
		record := w.recordAt(first)
		c, rows := w.loopQuery(text, record)
		if record != "" && w.err == nil {
			w.refill(first)
			w.scope[w.tokens[first].Text] = variable{record: true, loop: &c, sample: record}
		}
		return head + rows
	}
	if head += w.expression(text) + " .. " + w.expression(w.until("loop", "by")); w.take("by") {
		head += " BY " + w.expression(w.until("loop"))
	}
	if w.err == nil {
		w.scope[w.tokens[first].Text] = variable{sample: "NULL::int4"}
	}
	return head
}

// refill notes that the variable at a token is given a value.
func (w *writer) refill(at int) {
	if w.isRecord(at) && w.scope[w.tokens[at].Text].loop != nil {
		*w.scope[w.tokens[at].Text].loop = nil
	}
}

// isRecord says whether a token is a variable of type record, with no field after it.
func (w *writer) isRecord(at int) bool {
	return at < len(w.tokens) && w.scope[w.tokens[at].Text].record && w.joined(at+1, 1) != "."
}

// branches follows IF or ELSIF. The latter becomes an IF of its own, so that a call can come ahead of it.
func (w *writer) branches() string {
	test := w.expression(w.until("then"))
	text := w.flush() + "IF " + test + " THEN "
	w.expect("then")
	switch text += w.statements(); {
	case w.take("elsif") || w.take("elseif"):
		text += " ELSE " + w.branches()
	case w.take("else"):
		text += " ELSE " + w.statements()
	}
	return text + " END IF;"
}

func (w *writer) cases() string {
	w.expect("case")
	value := w.until("when")
	if value != "" {
		value = w.expression(value)
	}
	parts := []string{w.flush(), "CASE", value}
	for w.take("when") {
		parts = append(parts, "WHEN", w.local(w.until("then")), "THEN")
		w.expect("then")
		parts = append(parts, w.statements())
	}
	if w.take("else") {
		parts = append(parts, "ELSE", w.statements())
	}
	w.expect("end", "case", ";")
	return strings.Join(parts, " ") + " END CASE;"
}

func (w *writer) jump() string {
	text := w.until(";", "when")
	if w.take("when") {
		text += " WHEN " + w.expression(w.until(";"))
	}
	w.expect(";")
	return w.flush() + text + ";"
}

func (w *writer) returning() string {
	w.expect("return")
	if w.function.ReturnsSet && w.take("query") {
		return w.returnQuery()
	} else if w.function.ReturnsSet && w.take("next") {
		return w.returnNext()
	}
	word := w.peek(0)
	if w.trigger.Table != nil && (!w.trigger.Before || word == "null") && w.peek(1) == ";" && (word == "null" || word == "new" || word == "old") {
		w.at += 2
		return w.result("")
	}
	value := w.rest()
	if value != "" {
		value = w.expression(value)
	}
	return w.flush() + w.result(value)
}

// result ends the copy for good.
func (w *writer) result(value string) string {
	var values []string
	switch {
	case w.hasOut:
		values = w.outValues()
	case value == "":
	case w.followedBy("exception", "when"): // PostgreSQL converts the value beyond the reach of handlers
		w.returnsLate = true
		return "cleave_returned := ROW((SELECT " + value + ")); EXIT cleave_body;"
	default:
		return w.converted(value)
	}
	return event(returnEvent, 0, values...) + " RETURN;"
}

func (w *writer) outValues() (values []string) {
	for _, c := range w.outputs {
		values = append(values, printed(quote(c.name)))
	}
	return values
}

// converted returns a value as the function's type. PostgreSQL converts no row's columns, so a comparison that minds their types follows.
func (w *writer) converted(value string) string {
	return fmt.Sprintf(`DECLARE cleave_result %[1]s := %[2]s; BEGIN
		IF pg_catalog.pg_typeof(%[2]s) <> pg_catalog.pg_typeof(cleave_result) AND pg_catalog.num_nulls(%[2]s) = 0 THEN
			IF EXISTS (SELECT FROM pg_catalog.pg_type cleave_type WHERE cleave_type.oid = pg_catalog.pg_typeof(cleave_result) AND cleave_type.typtype = 'c') THEN
				PERFORM pg_catalog.record_image_eq(cleave_result, %[2]s); %[3]s
			END IF;
		END IF; %[4]s RETURN; END;`, w.outputs[0].sqlType, value, event(recordEvent, 0), event(returnEvent, 0, printed("cleave_result")))
}

func (w *writer) raise() string {
	parts := []string{w.until(";", ",", "using")}
	for w.take(",") {
		parts = append(parts, ",", w.expression(w.until(";", ",", "using")))
	}
	for separator := "USING"; w.take("using") || w.take(","); separator = "," {
		parts = append(parts, separator, w.name(), "=")
		w.take(":")
		w.expect("=")
		parts = append(parts, w.expression(w.until(";", ",")))
	}
	w.expect(";")
	return w.flush() + strings.Join(parts, " ") + ";"
}

// diagnostics is given what ROW_COUNT is. Any expression that needs a plan would have changed that.
func (w *writer) diagnostics(count string) string {
	if w.peek(1) == "stacked" || count == nativeCount {
		return w.rest() + ";"
	}
	w.expect("get")
	w.take("current")
	w.expect("diagnostics")
	target := w.target(":", "=")
	if w.take(":"); count == "" || !w.take("=", "row_count", ";") {
		w.fail("has GET DIAGNOSTICS for more than the ROW_COUNT of the statement just before it")
	}
	return target + " := " + count + ";"
}

const nativeCount = "native"

// query takes a statement in SQL, and its INTO clause out of that, as PL/pgSQL does.
func (w *writer) query() string {
	from := w.at
	for w.until(";", "into"); w.peek(0) == "into" && slices.Contains([]string{"insert", "merge"}, w.tokens[w.at-1].Text); w.until(";", "into") {
		w.at++
	}
	sql, intoAt := w.since(from), w.at
	strict, record := false, ""
	if w.take("into") {
		strict = w.take("strict")
		record = w.recordAt(w.at)
		w.refill(w.at)
		for w.name(); w.take(".") || w.take(","); {
			w.name()
		}
		w.noteTargets(intoAt)
	}
	into := w.since(intoAt)
	sql += " " + w.rest()
	return w.sqlStatement(sql, into, strict, record, w.since(from))
}
