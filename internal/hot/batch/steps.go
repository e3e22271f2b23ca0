package batch

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
)

// This file writes the statements that update a row once for each step, so that its triggers fire.
//
// Each leaves a version, and a search by key passes all those that some snapshot may still need. That is thousands while a table is being
// copied. So each row is found once, and its ctid goes from step to step in a setting.

const (
	spotWidth = 18 // characters of the longest ctid
	spotsEach = 4  // in one setting
)

// spot is where a row's ctid is kept.
type spot struct{ setting, offset []byte }

// findRows adds the statement that notes the ctids of rows that the batch has locked.
func (sh *share) findRows(f *fold) {
	if sh.spots == nil {
		sh.spots = map[string]spot{}
	}
	first, numbers := sh.spotSettings*spotsEach, array{ItemType: pgtype.Int4OID}
	for i, row := range f.rows {
		numbers.AddInt(first + i)
		sh.spotSettings = (first+i)/spotsEach + 1
		sh.spots[row] = spot{fmt.Append(nil, "cleave.spots_", sh.spotSettings-1), binary.BigEndian.AppendUint32(nil, uint32(1+i%spotsEach*spotWidth))}
	}
	key := f.specs[0].Update.Key
	from, where := byKey(key, "r", "number")
	sh.add(arrayQuery(fmt.Sprintf(`SELECT length(set_config('cleave.spots_' || number / %[1]d, string_agg(rpad((SELECT ctid FROM %[3]s t WHERE %[4]s)::text, %[2]d), '' ORDER BY number), true))
		FROM %[5]s GROUP BY number / %[1]d`, spotsEach, spotWidth, f.specs[0].Table, where, from), append(keyArrays(key, f.rows), numbers)), nil)
}

// A stride is consecutive steps on different rows of one table. They share a statement, which costs as much again as a row does.
type stride struct {
	refs  []Ref // of all its fold's kinds that could be in it, so that a batch plans few statements
	specs []*shape.Spec
	timed bool // its rows need cleave.step_times
	steps []foldStep
}

func (st *stride) query(spots map[string]spot) wire.Query {
	name := fmt.Append(nil, "stride ", st.timed)
	arrays := append([]array{{ItemType: pgtype.TextOID}}, slices.Repeat([]array{{ItemType: pgtype.Int4OID}}, 3)...)
	for _, step := range st.steps {
		arrays[0].Add(spots[step.Row].setting)
		arrays[1].Add(spots[step.Row].offset)
		arrays[2].AddInt(slices.Index(st.refs, step.Spec))
		arrays[3].AddInt(int(step.Told))
	}
	for kind, ref := range st.refs {
		name = append(name, ref[:]...)
		for i, input := range st.specs[kind].Update.Inputs {
			values := array{ItemType: input.Carrier}
			for _, step := range st.steps {
				if step.Spec == ref {
					values.Add(step.Inputs[i])
				} else {
					values.Add(nil)
				}
			}
			arrays = append(arrays, values)
		}
	}
	sql, known := foldTexts.Get(string(name))
	if !known {
		sql = StrideSQL(st.timed, st.specs...)
		foldTexts.Add(string(name), sql)
	}
	return arrayQuery(sql, arrays)
}

// StrideSQL returns the statement that applies steps of these kinds, and spoils the batch unless each is as its client was told.
// It returns a row for each that has matched: its number, nothing of use, and the columns that each kind returns.
//
// A batch's settings leave it one plan, which takes the steps in order and finds each row by its ctid.
func StrideSQL(timed bool, specs ...*shape.Spec) string {
	var calls, names, named []string
	column := func(name, typ string) {
		calls, names = append(calls, fmt.Sprintf("pg_catalog.unnest($%d::%s[])", len(calls)+1, typ)), append(names, name)
	}
	column("setting", "pg_catalog.text")
	for _, name := range []string{"place", "kind", "told"} {
		column(name, "pg_catalog.int4")
	}
	noted := fmt.Sprintf(`pg_catalog.set_config(s.setting, pg_catalog."overlay"(pg_catalog.current_setting(s.setting), pg_catalog.rpad(t.ctid::pg_catalog.text, %d), s.place), true) IS NULL`, spotWidth)
	if timed {
		noted += ` OR pg_catalog.set_config('cleave.step_times', pg_catalog.concat(pg_catalog.current_setting('cleave.step_times', true), pg_catalog.current_setting('cleave.now'), ','), true) IS NULL`
	}
	tests, values, returned := "", map[string]string{}, []string{"s.number::pg_catalog.int4", noted}
	for kind, spec := range specs {
		change, when := spec.Update, fmt.Sprintf(" WHEN s.kind OPERATOR(pg_catalog.=) %d THEN ", kind)
		var pairs []string
		for i, f := range change.Inputs {
			name, carrier := fmt.Sprintf("i%d", len(calls)), f.Type
			if f.Carrier == pgtype.TextOID {
				carrier = "pg_catalog.text"
			}
			column(name, carrier)
			pairs = append(pairs, shape.InputName(i), fmt.Sprintf("(s.%s::%s)", name, f.Type))
		}
		for _, f := range change.Image {
			pairs = append(pairs, shape.ColumnName(f.Number), fmt.Sprintf("(t.%s::%s)", f.Quoted, f.Type))
		}
		spell := strings.NewReplacer(pairs...).Replace
		tests, named = tests+when+spell(stepTest(change)), append(named, change.Firing.Named...)
		for _, f := range change.Image {
			if change.Sets[f.Number] != "" {
				values[f.Quoted] += when + spell(change.Sets[f.Number])
			}
		}
		for _, number := range change.Returns {
			returned = append(returned, "CASE"+when+spell(cmp.Or(change.Sums[number], shape.ColumnName(number)))+" END")
		}
	}
	var sets []string
	for _, quoted := range sorted(named) {
		value := "t." + quoted
		if values[quoted] != "" {
			value = "CASE" + values[quoted] + " ELSE " + value + " END"
		}
		sets = append(sets, quoted+" = "+value)
	}
	list := func(items []string) string { return strings.Join(items, ", ") }
	return fmt.Sprintf(`UPDATE %s t SET %s FROM (
			SELECT *, pg_catalog.rtrim(pg_catalog.substr(pg_catalog.current_setting(setting), place, %d))::pg_catalog.tid AS spot
			FROM ROWS FROM (%s) WITH ORDINALITY s (%s, number) OFFSET 0) s
		WHERE t.ctid OPERATOR(pg_catalog.=) s.spot AND CASE WHEN t.ctid OPERATOR(pg_catalog.<>) s.spot THEN false %s END RETURNING %s`,
		specs[0].Table, list(sets), spotWidth, list(calls), list(names), tests, list(returned))
}

// stepTest returns the condition under which a step changes its row. A row that would fail a check is left as it is, so that one
// attempt finds all the members that have sold out.
func stepTest(change *shape.Change) string {
	test := fmt.Sprintf(`CASE WHEN s.told OPERATOR(pg_catalog.=) %[1]d THEN CASE WHEN CASE WHEN %[3]s THEN %[4]s END THEN true ELSE cleave.spoil_batch() IS NULL END
		WHEN s.told OPERATOR(pg_catalog.=) %[2]d THEN CASE WHEN %[3]s THEN cleave.spoil_batch() IS NOT NULL END ELSE %[3]s END`, Matched, Missed, change.Guard, change.Passes)
	if at := change.Firing.Time; at >= 0 {
		test = fmt.Sprintf("CASE WHEN cleave.set_step_time(%s) IS NOT NULL THEN %s END", shape.InputName(at), test)
	}
	return test
}

func (sh *share) takeStride(st *stride, r wire.Result) {
	results := make([]Result, len(st.steps))
	for _, row := range r.Rows {
		i, values := binary.BigEndian.Uint32(row[0])-1, row[2:]
		for kind, spec := range st.specs {
			n := len(spec.Update.Returns)
			if st.refs[kind] == st.steps[i].Spec {
				results[i] = Result{Matched: true, Values: append([][]byte(nil), values[:n]...)}
			}
			values = values[n:]
		}
	}
	for i, step := range st.steps {
		sh.takeFired(step, results[i])
	}
}

func (sh *share) takeFired(step foldStep, result Result) {
	if step.Told == Nothing {
		step.owner.keep(step.Step, result)
	} else if result.Matched != (step.Told == Matched) {
		step.owner.refuse(turnedOutOtherwise)
	}
	if result.Matched {
		sh.outcome.Left[step.Row] = sh.xid
	}
}
