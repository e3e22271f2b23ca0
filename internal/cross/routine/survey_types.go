package routine

import (
	"fmt"
	"slices"
	"strings"
)

// typing follows the types of a copy's values through its calls. It passes over a call whose variables' types it cannot tell.
type typing struct {
	*Copy
	store   Surveyor
	records map[string][]column // by their samples, as the latest call has filled them
	schemas []string            // of all the types that the router would name
}

func (t *typing) name(columns []column) {
	for _, c := range columns {
		if schema := schemaOf(c.sqlType); schema != "" && !slices.Contains(t.schemas, schema) {
			t.schemas = append(t.schemas, schema)
		}
	}
}

// statementOf returns a call's, with its parameters' types if those are known.
func (t *typing) statementOf(c *call) (string, error) {
	var variables []column
	for _, sample := range c.samples {
		v, known := t.typeOf(sample)
		if !known {
			delete(t.records, c.into)
			return c.sql, nil
		}
		if err := unfit(t.catalog, v.sqlType); err != nil {
			return "", fmt.Errorf("function %s.%s %w", t.function.Schema, t.function.Name, err)
		}
		variables = append(variables, v)
	}
	t.name(variables)
	null := func(n int) string { return "NULL::" + variables[n-1].sqlType }
	sql := replaceParameters(c.sql, func(n int) string { return fmt.Sprintf("($%d::%s)", n, variables[n-1].sqlType) })
	if c.use == countRows && !c.returned {
		return sql, nil
	}
	fields, err := t.store.Describe(replaceParameters(c.sql, func(n int) string { return "(" + null(n) + ")" }))
	var results []column
	if err == nil {
		results, err = t.resultsOf(t.store, c, fields, null)
	}
	if t.records[c.into] = results; !c.returned {
		t.name(results)
	}
	return sql, reason(err)
}

// typeOf takes a variable's sample.
func (t *typing) typeOf(sample string) (_ column, known bool) {
	if rest, isField := strings.CutPrefix(sample, "("+recordSample); isField {
		record, field, _ := strings.Cut(rest, ").")
		columns := t.records[recordSample+record]
		i := slices.IndexFunc(columns, func(c column) bool { return quote(c.name) == field })
		if i < 0 {
			return column{}, false
		}
		sample = "NULL::" + columns[i].sqlType
	}
	if sample == "" {
		return column{}, false
	}
	query := "WITH cleave_call AS (SELECT " + sample + ") SELECT"
	fields, err := t.store.Describe(query + " * FROM cleave_call")
	if err != nil {
		return column{}, false
	}
	columns, err := columnsOf(t.store, fields)
	if err == nil && t.catalog.HasDomains() {
		_ = t.withDomains(t.store, query, columns) // it only refuses a record's field
	}
	if err != nil || len(columns) != 1 {
		return column{}, false
	}
	return columns[0], true
}
