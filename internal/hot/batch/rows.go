package batch

import (
	"fmt"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
)

// This file writes the statements that update a batch's rows. They take arrays in binary format.
//
// PostgreSQL spends most of an update on the statement and on the row's new version. So each row is read once, taken
// through its steps in order by a recursive query, and written once. Each step's condition and checks see the row as
// the steps before it have left it.

var binaryFormat = []int16{pgtype.BinaryFormatCode}

type array = literal.BinaryArray

func arrayQuery(sql string, arrays []array) wire.Query {
	q := wire.Query{SQL: sql, ParamFormats: binaryFormat, ResultFormats: binaryFormat}
	for i := range arrays {
		q.Params = append(q.Params, arrays[i].Bytes())
	}
	return q
}

// arrayOf returns parameter n as an array of a field's values.
func arrayOf(n int, f shape.Field) string {
	if f.Carrier == pgtype.TextOID {
		return fmt.Sprintf("$%d::text[]", n)
	}
	return fmt.Sprintf("$%d::%s[]", n, f.Type)
}

// keyArrays returns the keys of rows, with an array for each column.
func keyArrays(key []shape.Field, rows []string) []array {
	arrays := make([]array, len(key))
	for i, f := range key {
		arrays[i].ItemType = f.Carrier
	}
	for _, row := range rows {
		_, values := shape.SplitRowName(row)
		for i := range arrays {
			arrays[i].Add(append(values, make([][]byte, len(arrays))...)[i])
		}
	}
	return arrays
}

// byKey returns a relation r of the keys and more arrays, and the condition that row t has the key of alias.
func byKey(key []shape.Field, alias string, more ...string) (from, where string) {
	var calls, names, terms []string
	for i, f := range key {
		calls, names = append(calls, "unnest("+arrayOf(i+1, f)+")"), append(names, fmt.Sprintf("k%d", i))
		terms = append(terms, fmt.Sprintf("t.%s = %s.k%d::%s", f.Quoted, alias, i, f.Type))
	}
	for i, name := range more {
		calls, names = append(calls, fmt.Sprintf("unnest($%d::int4[])", len(key)+i+1)), append(names, name)
	}
	return fmt.Sprintf("ROWS FROM (%s) r (%s)", strings.Join(calls, ", "), strings.Join(names, ", ")), strings.Join(terms, " AND ")
}

// fold is a batch's updates of one table.
type fold struct {
	refs  []Ref // of the specs, in order
	specs []*shape.Spec
	rows  []string
	steps map[string][]foldStep // by row
}

type foldStep struct {
	*Step
	owner *member
}

func (f *fold) add(m *member, step *Step) {
	if at, known := slices.BinarySearchFunc(f.refs, step.Spec, func(a, b Ref) int { return slices.Compare(a[:], b[:]) }); !known {
		f.refs, f.specs = slices.Insert(f.refs, at, step.Spec), slices.Insert(f.specs, at, m.specs[step.Spec])
	}
	if f.steps[step.Row] == nil {
		f.rows = append(f.rows, step.Row)
	}
	f.steps[step.Row] = append(f.steps[step.Row], foldStep{step, m})
}

var foldTexts, _ = lru.New[string, string](1024)

// query returns the statement, and the steps in the order of the numbers that it returns.
func (f *fold) query() (q wire.Query, steps []foldStep) {
	numbers := slices.Repeat([]array{{ItemType: pgtype.Int4OID}}, 5)
	first, last, kind, place, told := &numbers[0], &numbers[1], &numbers[2], &numbers[3], &numbers[4]
	inputs, counts := make([][]array, len(f.specs)), make([]int, len(f.specs))
	var name strings.Builder
	for i, spec := range f.specs {
		for _, input := range spec.Update.Inputs {
			inputs[i] = append(inputs[i], array{ItemType: input.Carrier})
		}
		name.Write(f.refs[i][:])
	}
	for _, row := range f.rows {
		first.AddInt(len(steps) + 1)
		for _, step := range f.steps[row] {
			i := slices.Index(f.refs, step.Spec)
			counts[i]++
			kind.AddInt(i)
			place.AddInt(counts[i])
			told.AddInt(int(step.Told))
			for j, value := range step.Inputs {
				inputs[i][j].Add(value)
			}
			steps = append(steps, step)
		}
		last.AddInt(len(steps))
	}
	sql, known := foldTexts.Get(name.String())
	if !known {
		sql = FoldSQL(f.specs...)
		foldTexts.Add(name.String(), sql)
	}
	return arrayQuery(sql, slices.Concat(keyArrays(f.specs[0].Update.Key, f.rows), numbers, slices.Concat(inputs...))), steps
}

// image returns the columns that any of the specs uses.
func image(specs []*shape.Spec) (fields []shape.Field) {
	for _, spec := range specs {
		for _, f := range spec.Update.Image {
			if !slices.Contains(fields, f) {
				fields = append(fields, f)
			}
		}
	}
	return fields
}

// FoldSQL returns the statement that applies updates of these kinds. It returns a row for each step that is amiss, or
// whose client waits: its number, whether it has matched, whether it is amiss, and the row after it.
func FoldSQL(specs ...*shape.Spec) string {
	key, fields := specs[0].Update.Key, image(specs)
	kinds, places, tolds := len(key)+3, len(key)+4, len(key)+5
	param := tolds
	inputs := make([]*strings.Replacer, len(specs))
	typed := []string{"true"} // an input that no expression uses must still have a type
	for i, spec := range specs {
		var pairs []string
		for j, f := range spec.Update.Inputs {
			param++
			typed = append(typed, arrayOf(param, f)+" IS NOT NULL")
			pairs = append(pairs, shape.InputName(j), fmt.Sprintf("((%s)[place]::%s)", arrayOf(param, f), f.Type))
		}
		inputs[i] = strings.NewReplacer(pairs...)
	}
	byKind := func(of func(*shape.Change) string, otherwise string) string {
		var whens strings.Builder
		for i, spec := range specs {
			if expression := of(spec.Update); expression != "" {
				fmt.Fprintf(&whens, " WHEN %d THEN %s", i, inputs[i].Replace(expression))
			}
		}
		return "CASE kind" + whens.String() + " ELSE " + otherwise + " END"
	}
	var keys, names, stored, next, sets []string
	for i := range key {
		keys = append(keys, fmt.Sprintf("k%d", i))
	}
	for _, f := range fields {
		name := shape.ColumnName(f.Number)
		names, stored, next = append(names, name), append(stored, fmt.Sprintf("t.%s::%s", f.Quoted, f.Type)), append(next, name)
		if f.Quoted == "" {
			stored[len(stored)-1] = "NULL::" + f.Type
		}
		if slices.ContainsFunc(specs, func(spec *shape.Spec) bool { return spec.Update.Sets[f.Number] != "" }) {
			value := byKind(func(c *shape.Change) string { return c.Sets[f.Number] }, name)
			if next[len(next)-1] = fmt.Sprintf("(CASE WHEN g.matched AND g.fits THEN %s ELSE %s END)::%s", value, name, f.Type); !f.Derived {
				sets = append(sets, f.Quoted+" = f."+name)
			}
		}
	}
	from, found := byKey(key, "r", "first", "last")
	_, same := byKey(key, "f")
	list := func(items []string) string { return strings.Join(items, ", ") }
	return fmt.Sprintf(`WITH RECURSIVE fold (%[1]s, step, last, changed, matched, amiss, %[2]s) AS (
		SELECT %[1]s, first - 1, last, false, NULL::bool, false, t.* FROM %[3]s, LATERAL (SELECT %[4]s FROM %[5]s t WHERE %[6]s OFFSET 0) t WHERE %[17]s
		UNION ALL
		SELECT %[1]s, step + 1, last, changed OR g.matched, g.matched, NOT g.fits OR told <> %[15]d AND (told = %[16]d) <> g.matched, %[7]s
		FROM fold,
			LATERAL (SELECT ($%[8]d::int4[])[step + 1] AS kind, ($%[9]d::int4[])[step + 1] AS place, ($%[10]d::int4[])[step + 1] AS told) s,
			LATERAL (SELECT m.matched, CASE WHEN m.matched THEN %[12]s ELSE true END AS fits FROM (SELECT %[11]s IS TRUE AS matched) m OFFSET 0) g
		WHERE step < last
	), done AS (UPDATE %[5]s t SET %[13]s FROM fold f WHERE f.step = f.last AND f.changed AND %[14]s)
	SELECT step, matched, amiss, %[2]s, CASE WHEN amiss THEN cleave.spoil_batch() END FROM fold
	WHERE amiss OR matched IS NOT NULL AND ($%[10]d::int4[])[step] = %[15]d`,
		list(keys), list(names), from, list(stored), specs[0].Table, found, list(next), kinds, places, tolds,
		byKind(func(c *shape.Change) string { return c.Guard }, "false"), byKind(func(c *shape.Change) string { return c.Passes }, "false"),
		list(sets), same, Nothing, Matched, strings.Join(typed, " AND "))
}
