package routine

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
)

// Reading a value from its text can fail where PostgreSQL would have read nothing: the role may lack USAGE on the type's schema, and a domain's
// checks run again. So each value is read once where no handler is in reach, before the function's own code may read it.

// proveInputs leaves out the copy's variables, whose declarations come ahead of its first landmark.
func (r *run) proveInputs() error {
	if r.conflicts {
		r.proofs = append(r.proofs, "IF "+resolvesConflicts+" THEN RAISE 'it needs plpgsql.variable_conflict = error'; END IF;")
	}
	for i, input := range r.inputs {
		values := r.values[i : i+1]
		if table := r.trigger.Table; table != nil && input.sqlType == table.Qualified && !r.wholeRows {
			values = split(values[0])
			for j := range values {
				if j < len(table.Columns) && !slices.Contains(r.fields, table.Columns[j].Name) {
					values[j] = nil
				}
			}
		}
		if err := r.proveClock(values); err != nil {
			return err
		}
	}
	if r.trigger.Table == nil || !r.trigger.Transitions || !r.hasHandlers() && !r.session.InReachOfHandler() {
		return nil
	}
	rows := r.trigger.Table.Qualified + "[]"
	_, err := r.session.Evaluate(&Heard{}, wire.Query{
		SQL: "SELECT pg_catalog.num_nulls($1::" + rows + ", $2::" + rows + ")", Params: [][]byte{r.transitions[oldRows], r.transitions[newRows]},
	})
	return r.blame(err)
}

// proveColumn is for the values from some place on, which a call has just returned.
func (r *run) proveColumn(c column, from int) error {
	if schemaOf(c.sqlType) != "" || byName.MatchString(c.sqlType) {
		r.proofs = append(r.proofs, fmt.Sprintf(
			"cleave_ready := (SELECT pg_catalog.count(cleave_v::%s) FROM pg_catalog.unnest(cleave_values[%d:%d]) cleave_v WHERE cleave_v IS NOT NULL) IS NULL;",
			c.sqlType, from+1, len(r.values)))
	}
	return r.proveClock(r.values[from:])
}

// timeWord matches a value, a field or a constant that a time type would read by the clock.
var timeWord = regexp.MustCompile(`(?i)(^|[({,'"])\s*(now|(today|tomorrow|yesterday)[\s\d:.+-]*)\s*($|[)},'"])`)

// proveClock is for a function that may assign such a word to a variable. Its store's own clock must then give what the transaction's does.
func (r *run) proveClock(values [][]byte) error {
	unit := ""
	for i := 0; r.assignsTimes && unit != "timestamptz" && i < len(values); i++ {
		if timeWord.Match(values[i]) {
			if unit = "date"; strings.Contains(strings.ToLower(string(values[i])), "now") {
				unit = "timestamptz"
			}
		}
	}
	if unit == "" {
		return nil
	}
	now, err := r.session.Call(wire.Query{SQL: "SELECT pg_catalog.now()::pg_catalog." + unit})
	if err == nil {
		r.clock = append(r.clock, fmt.Sprintf("IF 'now'::pg_catalog.%s <> %s THEN RAISE 'it may assign ''now'' or its like to a variable'; END IF;",
			unit, literal.Text(string(now.Rows[0][0]))))
	}
	return err
}

// requireSameTypes fails if a migration has given the text of one of the run's values another meaning.
func (r *run) requireSameTypes() error {
	latest := r.session.Analyzer().Catalog()
	if latest.Schema == r.catalog.Schema {
		return nil
	}
	held := slices.Concat(r.inputs, r.outputs)
	for _, columns := range r.results {
		held = append(held, columns...)
	}
	for _, c := range held {
		if !latest.ReadsAsIn(r.catalog, c.sqlType) {
			return sqlstate.Errorf(sqlstate.Retry, "could not serialize access: type %s has changed while function %s ran", c.sqlType, r.function.Name)
		}
	}
	return nil
}
