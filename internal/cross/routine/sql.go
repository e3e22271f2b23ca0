package routine

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// sqlBody writes the copy of a function in SQL. Each statement is a call, and the last one's rows are converted to the result.
func (w *writer) sqlBody() string {
	var statements []string
	for w.at < len(w.tokens) {
		from := w.at
		for w.at < len(w.tokens) && w.peek(0) != ";" {
			w.at++
		}
		if text := w.since(from); text != "" {
			statements = append(statements, text)
		}
		w.take(";")
	}
	if statements == nil {
		w.fail("has a body that is no string")
	}
	var body strings.Builder
	for i, sql := range statements {
		c, tree, _ := w.studyCall(sql)
		if c == nil {
			break
		}
		for _, target := range analyze.Find[*pg.IndexElem](tree) {
			if _, named := w.scope[target.Name]; named {
				w.fail("has a parameter %s with the name of a column. Rename it", target.Name)
			}
		}
		if i < len(statements)-1 || w.returnsVoid() {
			body.WriteString(w.add(c, tree, countRows))
		} else {
			body.WriteString(w.sqlResult(c, tree))
		}
	}
	if w.returnsVoid() {
		return body.String() + w.result("")
	}
	return body.String() + event(returnEvent, 0) + " RETURN;"
}

func (w *writer) sqlResult(c *call, tree *pg.Node) string {
	var declarations string
	var values []string
	for i, output := range w.outputs {
		if quirksOf(w.catalog, output.sqlType)&catalog.IsDomain != 0 {
			w.fail("is in SQL, and returns a domain")
		}
		declarations, values = declarations+resultVariable(i)+" "+output.sqlType+"; ", append(values, printed(resultVariable(i)))
	}
	each := event(nextEvent, 0, values...)
	if !w.function.ReturnsSet {
		if each = event(returnEvent, 0, values...) + " RETURN;"; tree.GetSelectStmt() != nil {
			limit(tree.GetSelectStmt(), 1)
		}
	}
	c.fills = w.outputs
	return w.add(c, tree, takeRows) + " DECLARE cleave_record record; " + declarations + "BEGIN " + mark(c, resultMark) + each + " END LOOP; END;"
}

func resultVariable(i int) string { return "cleave_result" + strings.Repeat("_", i) }

// resultLoop returns the head of a loop that gives those variables each row. A single column may be the whole of a composite result.
func (c *call) resultLoop(columns []column) string {
	rows := c.part(rowsMark, columns)
	if len(columns) == 1 && len(c.fills) == 1 && sameType(columns[0].sqlType, c.fills[0].sqlType) {
		return "FOR cleave_record IN " + rows + " LOOP cleave_result := cleave_record." + quote(columns[0].name) + ";"
	}
	var targets []string
	for i := range c.fills {
		targets = append(targets, resultVariable(i))
	}
	return "FOR " + strings.Join(targets, ", ") + " IN " + rows + " LOOP "
}

// sameType compares the names of two of the application's types, of which the first may lack its schema.
func sameType(a, b string) bool {
	x, y := catalog.SplitName(a), catalog.SplitName(b)
	return len(x) > 0 && len(x) <= len(y) && slices.Equal(x, y[len(y)-len(x):])
}
