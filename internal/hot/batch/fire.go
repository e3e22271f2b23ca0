package batch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// An update whose triggers must fire cannot be folded with others. Each of its steps is a statement of its own, in the members'
// order, under its client's time and the settings that the triggers read. The connection has the client's role and other settings.

// firedTables returns the tables whose triggers or policies a commit meets. Only those who agree on them, and on their origin, share a batch.
func (c *call) firedTables() (tables []string) {
	for _, spec := range c.specs {
		if spec.Firing() != nil || spec.RowSecurity {
			tables = append(tables, spec.Name())
		}
	}
	return sorted(tables)
}

// openLogs adds the statement that locks the tables which triggers insert into.
func (sh *share) openLogs() {
	var names []string
	sh.server = sh.conn.Primary.Run()
	for _, m := range sh.members {
		for _, spec := range m.specs {
			f := spec.Firing()
			if f == nil || spec.Store != sh.at.Name {
				continue
			}
			sh.replans = true
			for _, log := range f.Logs {
				if !slices.Contains(sh.logs, log) {
					sh.logs, names = append(sh.logs, log), append(names, log.Table)
				}
			}
		}
	}
	if names != nil {
		sh.add(wire.Text(`SELECT cleave.lock_logs($1, $2)`, sh.Token(), literal.Array(sorted(names))), nil)
	}
}

// fireSteps adds the steps. They follow the share's copies and folds, whose triggers must not fire.
func (sh *share) fireSteps() {
	fires := false
	for _, m := range sh.members {
		for i := range m.Deferred.Steps {
			step := foldStep{&m.Deferred.Steps[i], m}
			spec := m.specs[step.Spec]
			if spec.Store != sh.at.Name || spec.Firing() == nil {
				continue
			}
			if !fires {
				fires = true
				sh.add(wire.Text(`SELECT cleave.let_triggers_fire($1)`, sh.Token()), nil)
			}
			for name, input := range spec.Firing().Settings {
				if q, differs := sh.setting(name, step.Inputs[input]); differs {
					sh.addFiring(m, spec.Firing(), q, nil)
				}
			}
			sh.addFiring(m, spec.Firing(), step.query(spec), func(r wire.Result) { sh.takeStep(step, r) })
		}
	}
	if fires {
		sh.add(wire.Query{SQL: "SET LOCAL search_path = " + batchSettings["search_path"]}, nil)
	}
}

func (sh *share) addFiring(m *member, f *shape.Firing, q wire.Query, take func(wire.Result)) {
	sh.addOr(q, take, func(e *pgconn.PgError) {
		if m.blame(e); m.fate == refused && MayBeTriggers(e) {
			sh.failedNote = f.FailureNote
		}
	})
}

// requireUnset fails on a connection that has kept a default which the client's session never had.
const requireUnset = `SELECT cleave.fail('22023', 'a setting has an old default', '') WHERE pg_catalog.current_setting($1, true) OPERATOR(pg_catalog.<>) ''`

// setting returns the query that gives the transaction a client's value, unless it has that already. Nil is that of one who has not defined it.
func (sh *share) setting(name string, value []byte) (q wire.Query, differs bool) {
	was, known := sh.given[name]
	if known && (was == nil) == (value == nil) && bytes.Equal(was, value) {
		return q, false
	}
	if sh.given[name] = value; value == nil && !known {
		return wire.Text(requireUnset, name), true
	}
	return wire.Text(`SELECT pg_catalog.set_config($1, $2, true)`, name, string(value)), true
}

func (step foldStep) query(spec *shape.Spec) wire.Query {
	name := fmt.Sprint("step ", step.Told, string(step.Spec[:]))
	sql, known := foldTexts.Get(name)
	if !known {
		sql = StepSQL(spec, step.Told)
		foldTexts.Add(name, sql)
	}
	_, key := shape.SplitRowName(step.Row)
	return wire.Query{SQL: sql, Params: slices.Concat(key, step.Inputs), ParamFormats: binaryFormat, ResultFormats: binaryFormat}
}

// StepSQL returns the statement that applies one step, and spoils the batch unless that is as its client was told. It takes the row's key and the inputs.
func StepSQL(spec *shape.Spec, told Told) string {
	change, params := spec.Update, 0
	var pairs, found, sets, typed []string
	param := func(f shape.Field) string {
		carrier := f.Type
		if params++; f.Carrier == pgtype.TextOID {
			carrier = "pg_catalog.text"
		}
		typed = append(typed, fmt.Sprintf("$%d::%s IS NULL", params, carrier)) // an input that no expression uses must still have a type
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
	for _, quoted := range change.Named() {
		value := "t." + quoted
		if i := slices.IndexFunc(change.Image, func(f shape.Field) bool { return f.Quoted == quoted && change.Sets[f.Number] != "" }); i >= 0 {
			value = spell(change.Sets[change.Image[i].Number])
		}
		sets = append(sets, quoted+" = "+value)
	}
	returned := []string{"true"}
	for _, number := range change.Returns {
		returned = append(returned, spell(cmp.Or(change.Sums[number], shape.ColumnName(number))))
	}
	test, returning := change.Guard, ""
	switch told {
	case Matched: // a row that would fail a check is left as it is, so that one attempt finds all the members that have sold out
		test = fmt.Sprintf("CASE WHEN CASE WHEN %s THEN %s END THEN true ELSE cleave.spoil_batch() IS NULL END", test, change.Passes)
	case Missed:
		test = fmt.Sprintf("CASE WHEN %s THEN cleave.spoil_batch() IS NOT NULL END", test)
	case Nothing: // it must otherwise run by itself, for its error or its change of a key
		test = fmt.Sprintf("CASE WHEN %s THEN CASE WHEN %s THEN true ELSE cleave.fail('%s', 'an update changes a key or fails a check', '') END END", test, change.Passes, errSpoilt.Code)
		returning = " RETURNING " + strings.Join(returned, ", ")
	}
	if f := change.Firing; f != nil && f.Time >= 0 {
		test = fmt.Sprintf("CASE WHEN cleave.set_step_time(%s) IS NOT NULL THEN %s END", shape.InputName(f.Time), test)
	}
	return fmt.Sprintf("UPDATE %s t SET %s WHERE %s AND (true OR %s) AND %s%s",
		spec.Table, strings.Join(sets, ", "), strings.Join(found, " AND "), strings.Join(typed, " OR "), spell(test), returning)
}

func (sh *share) takeStep(step foldStep, r wire.Result) {
	result := Result{Matched: r.Tag == "UPDATE 1"}
	for _, row := range r.Rows {
		result.Values = append(result.Values, row[1:]...)
	}
	if step.Told == Nothing {
		step.owner.keep(step.Step, result)
	} else if result.Matched != (step.Told == Matched) {
		step.owner.refuse(turnedOutOtherwise)
	}
	if result.Matched {
		sh.outcome.Left[step.Row] = sh.xid
	}
}

// MayBeTriggers says whether a write's error is any other than that of its table's own checks and keys, as in a sell-out.
func MayBeTriggers(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code != errSpoilt.Code && (e.Where != "" || e.ConstraintName == "")
}

// NoteFailure has a store tell every router's rehearsals that a table's triggers have failed. It takes their FailureNote, if any have.
func NoteFailure(at *store.Store, note string) {
	if g := at.Last(); note != "" && g.Valid() {
		ctx, cancel := context.WithTimeout(g.Context(), checkWait)
		defer cancel()
		if _, err := g.Pool.Exec(ctx, `SELECT cleave.disturb($1)`, [][]byte{[]byte(note)}); err != nil {
			slog.Debug("cannot note that a trigger has failed; its next failure will", "store", at.Name, "error", err)
		}
	}
}
