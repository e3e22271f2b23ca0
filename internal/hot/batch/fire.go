package batch

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
)

// An update whose triggers must fire cannot be folded with others. Each of its steps is a statement of its own, in the members'
// order, under its client's time and the settings that the triggers read. The connection has the client's role and other settings.

// firedTables returns the tables whose triggers a commit fires. Only those who agree on them share a batch.
func (c *call) firedTables() (tables []string) {
	for _, spec := range c.specs {
		if spec.Firing() != nil {
			tables = append(tables, spec.Name())
		}
	}
	return sorted(tables)
}

// fireSteps adds those statements. They follow the share's copies and folds, whose triggers must not fire.
func (sh *share) fireSteps() {
	var given map[string]string
	for _, m := range sh.members {
		for i := range m.Deferred.Steps {
			step := foldStep{&m.Deferred.Steps[i], m}
			spec := m.specs[step.Spec]
			if spec.Store != sh.at.Name || spec.Firing() == nil {
				continue
			}
			if given == nil {
				given = map[string]string{}
				sh.add(wire.Text(`SELECT cleave.let_triggers_fire($1)`, sh.Token), nil)
			}
			sh.actAs(spec.Firing(), step.Inputs, given)
			sh.add(step.query(spec), func(r wire.Result) { sh.takeFired(step, r) })
			sh.calls[len(sh.calls)-1].fail = func(e *pgconn.PgError) {
				if m.blame(e); m.fate == refused && (e.Where != "" || e.Code == sqlstate.NotNullViolation) {
					sh.failedNote = spec.Firing().FailureNote
				}
			}
		}
	}
	if given != nil {
		sh.add(wire.Query{SQL: "SET LOCAL search_path = " + batchSettings["search_path"]}, nil)
	}
}

// actAs gives the transaction a step's time and settings, unless it has them already.
func (sh *share) actAs(f *shape.Firing, inputs [][]byte, given map[string]string) {
	changes := func(name string, value []byte) bool {
		was, known := given[name]
		given[name] = string(value)
		return value != nil && (!known || was != string(value))
	}
	if f.Time >= 0 && changes("", inputs[f.Time]) {
		sh.add(wire.Query{SQL: `SELECT cleave.set_time($1, $2)`, Params: [][]byte{[]byte(sh.Token), inputs[f.Time]}, ParamFormats: binaryFormat}, nil)
	}
	for _, name := range slices.Sorted(maps.Keys(f.Settings)) {
		if value := inputs[f.Settings[name]]; changes(name, value) {
			sh.add(wire.Text(`SELECT pg_catalog.set_config($1, $2, true)`, name, string(value)), nil)
		}
	}
}

func (step foldStep) query(spec *shape.Spec) wire.Query {
	name := "step " + string(step.Spec[:])
	sql, known := foldTexts.Get(name)
	if !known {
		sql = StepSQL(spec)
		foldTexts.Add(name, sql)
	}
	_, key := shape.SplitRowName(step.Row)
	told := [][]byte{binary.BigEndian.AppendUint32(nil, uint32(step.Told))}
	return wire.Query{SQL: sql, Params: slices.Concat(told, key, step.Inputs), ParamFormats: binaryFormat, ResultFormats: binaryFormat}
}

// StepSQL returns the statement that applies one step. It takes what the client was told, the row's key and the inputs. It returns a row if
// the step is amiss, or its client waits: whether it is amiss, whether it has matched, and what it returns.
func StepSQL(spec *shape.Spec) string {
	change, params := spec.Update, 1
	var pairs, found, sets, typed []string
	param := func(f shape.Field) string {
		carrier := f.Type
		if params++; f.Carrier == pgtype.TextOID {
			carrier = "pg_catalog.text"
		}
		typed = append(typed, fmt.Sprintf("$%d::%s", params, carrier)) // an input that no expression uses must still have a type
		return fmt.Sprintf("($%d::%s::%s)", params, carrier, f.Type)
	}
	for _, f := range change.Key {
		found = append(found, fmt.Sprintf("t.%s = %s", f.Quoted, param(f)))
	}
	for i, f := range change.Inputs {
		pairs = append(pairs, shape.InputName(i), param(f))
	}
	for _, f := range change.Image {
		pairs = append(pairs, shape.ColumnName(f.Number), fmt.Sprintf("(t.%s::%s)", f.Quoted, f.Type))
	}
	spell := strings.NewReplacer(pairs...).Replace
	for _, quoted := range change.Firing.Named {
		value := "t." + quoted
		if i := slices.IndexFunc(change.Image, func(f shape.Field) bool { return f.Quoted == quoted && change.Sets[f.Number] != "" }); i >= 0 {
			value = spell(change.Sets[change.Image[i].Number])
		}
		sets = append(sets, quoted+" = "+value)
	}
	returned := []string{"true AS cleave_matched"}
	for _, number := range change.Returns {
		returned = append(returned, spell(shape.ColumnName(number)))
	}
	// A row that would fail a check is left as it is, so that one attempt finds all the members that have sold out.
	return fmt.Sprintf(`WITH unused AS (SELECT %[1]s), u AS (
			UPDATE %[2]s t SET %[3]s WHERE %[4]s AND CASE WHEN %[5]s THEN $1::pg_catalog.int4 <> %[8]d OR %[6]s END RETURNING %[7]s)
		SELECT CASE WHEN $1 <> %[9]d THEN cleave.spoil_batch() END, u.* FROM (SELECT) one LEFT JOIN u ON true
		WHERE $1 = %[9]d OR ($1 = %[8]d) <> (cleave_matched IS TRUE)`,
		strings.Join(typed, ", "), spec.Table, strings.Join(sets, ", "), strings.Join(found, " AND "), spell(change.Guard), spell(change.Passes),
		strings.Join(returned, ", "), Matched, Nothing)
}

func (sh *share) takeFired(step foldStep, r wire.Result) {
	result := Result{Matched: step.Told == Matched}
	for _, row := range r.Rows {
		if result.Matched = shape.IsTrue(row[1]); row[0] != nil {
			step.owner.refuse(turnedOutOtherwise)
		}
		result.Values = append(result.Values, row[2:]...)
		step.owner.keep(step.Step, result)
	}
	if result.Matched {
		sh.outcome.Left[step.Row] = sh.xid
	}
}

// noteFailure has the store tell every router's rehearsals that a table's triggers have failed, before their client can try again.
func (sh *share) noteFailure() {
	if g := sh.at.Last(); sh.failedNote != "" && g.Valid() {
		ctx, cancel := context.WithTimeout(g.Context(), checkWait)
		defer cancel()
		if _, err := g.Pool.Exec(ctx, `SELECT cleave.disturb($1)`, [][]byte{[]byte(sh.failedNote)}); err != nil {
			slog.Debug("cannot note that a trigger has failed; its next failure will", "store", sh.at.Name, "error", err)
		}
	}
}
