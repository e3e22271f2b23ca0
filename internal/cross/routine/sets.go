package routine

import (
	"slices"
	"strconv"
	"strings"

	"cleave/internal/pg/unsupported"
)

// The router gathers the rows of a function that returns a set. PostgreSQL converts a scalar, and takes a row only if its columns have
// just the result's types. Where the router cannot see that they have, it refuses.

// returnQuery writes RETURN QUERY, whose rows never come to the copy.
func (w *writer) returnQuery() string {
	if w.peek(0) == "execute" {
		w.fail("has dynamic SQL")
	}
	c, tree, _ := w.studyCall(w.rest())
	if c == nil {
		return ""
	}
	c.record, c.lazy, c.returned, w.count = true, true, true, "cleave_count"
	return w.add(c, tree, countRows) + setFound
}

// returnNext writes RETURN NEXT. Its event has a value's type too, and the number of the call that has filled a record.
func (w *writer) returnNext() string {
	from := w.at
	value := w.rest()
	if w.hasOut || w.err != nil || value == "" {
		return event(nextEvent, 0, w.outValues()...)
	}
	source := -1
	if v := w.scope[w.tokens[from].Text]; w.isRecord(from) && v.loop != nil && *v.loop != nil {
		source = (*v.loop).number
	} else if w.isRecord(from) || w.tokens[from].Text == "row" {
		w.fail("has RETURN NEXT of a ROW, or of a record that is not its loop's. Use a variable of the result's type")
	}
	value = w.expression(value)
	return w.flush() + "DECLARE cleave_result " + w.outputs[0].sqlType + " := " + value + "; BEGIN " +
		event(nextEvent, 0, printed("cleave_result"), "pg_catalog.pg_typeof("+value+")::pg_catalog.text", "'"+strconv.Itoa(source)+"'") + " END;"
}

// form is the columns of a function's rows.
type form struct {
	columns   []column
	composite bool // they are the fields of its one output
}

func (r *run) form() (*form, error) {
	if known := r.described.Load(); known != nil {
		return known, nil
	}
	var list []string
	for _, output := range r.outputs {
		list = append(list, "NULL::"+output.sqlType)
	}
	sql := "SELECT " + strings.Join(list, ", ")
	if len(list) == 1 {
		sql += ", * FROM COALESCE(" + list[0] + ") c"
	}
	fields, err := r.session.Describe(sql)
	if err != nil {
		return nil, r.blame(err)
	}
	f := &form{}
	if f.columns, err = columnsOf(r.session, fields); err == nil && r.catalog.HasDomains() {
		err = r.withDomains(r.session, "WITH cleave_call AS ("+sql+") SELECT", f.columns)
	}
	if err != nil {
		return nil, r.blame(err)
	}
	if len(list) == 1 {
		f.composite, f.columns = len(f.columns) != 2 || f.columns[0].oid != f.columns[1].oid, f.columns[1:]
	}
	r.described.Store(f)
	return f, nil
}

func (f *form) takes(columns []column) bool {
	return slices.EqualFunc(f.columns, columns, func(wanted, c column) bool {
		return wanted.oid == c.oid && wanted.domain == c.domain && (wanted.sqlType == c.sqlType || !wanted.domain && wanted.modifier < 0)
	})
}

func (r *run) errForm() error {
	return unsupported.StoredCode.Errorf("function %s uses several stores, and returns rows whose columns may not have the types of its result", r.function.Name)
}

// returnRows takes the answer to RETURN QUERY.
func (r *run) returnRows(columns []column, rows [][][]byte) error {
	f, err := r.form()
	if err != nil {
		return err
	}
	if !f.takes(columns) {
		return r.errForm()
	}
	for _, row := range rows {
		if f.composite {
			row = [][]byte{joinFields(row)}
		}
		if err := r.addRow(row); err != nil {
			return err
		}
	}
	return nil
}

// next takes the values of a nextEvent.
func (r *run) next(values [][]byte) error {
	f, err := r.form()
	if err != nil {
		return err
	}
	width := len(r.outputs)
	if len(values) < width {
		return r.errForm()
	}
	if more := values[width:]; f.composite && len(more) == 2 && string(more[0]) != "unknown" && !sameType(string(more[0]), r.outputs[0].sqlType) {
		if n, _ := strconv.Atoi(string(more[1])); n < 0 || n >= len(r.calls) || !f.takes(r.results[r.calls[n]]) {
			return r.errForm()
		}
	}
	if f.composite && values[0] == nil && r.function.Language != "sql" {
		values[0] = joinFields(make([][]byte, len(f.columns)))
	}
	return r.addRow(values[:width])
}

// checkModifiers is for a row that has the result's types. It must have their modifiers too, which only a call's description shows.
func (r *run) checkModifiers() error {
	f, err := r.form()
	if err != nil || !slices.ContainsFunc(f.columns, func(c column) bool { return c.modifier >= 0 && !c.domain }) {
		return err
	}
	for c, columns := range r.results {
		if c.record && f.takes(columns) {
			return nil
		}
	}
	return r.errForm()
}

func (r *run) addRow(row [][]byte) error {
	r.set = append(r.set, row)
	return r.hold(sizeOfRow(row))
}

// joinFields returns a row's text.
func joinFields(fields [][]byte) []byte {
	escape, texts := strings.NewReplacer(`\`, `\\`, `"`, `""`), make([]string, len(fields))
	for i, field := range fields {
		if field != nil {
			texts[i] = `"` + escape.Replace(string(field)) + `"`
		}
	}
	return []byte("(" + strings.Join(texts, ",") + ")")
}
