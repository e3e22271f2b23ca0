package routine

import (
	"fmt"
	"strconv"
	"strings"
)

// A copy runs as a DO block. See events.go for what that tells the router.

// guessedCount is what a copy takes a call's count for, so as to go on to the next. The router runs those only while it has been right.
const guessedCount = 1

// printed returns a value's text by its type's output function, which a cast need not be.
func printed(value string) string {
	return "CASE WHEN pg_catalog.num_nulls(" + value + ") = 0 THEN pg_catalog.concat(" + value + ") END"
}

// A mark stands in a body for one of these parts.
const (
	proofMark  = 'p' // is the copy's own, and no call's
	trialMark  = 't'
	answerMark = 'a'
	rowsMark   = 'r'
	resultMark = 'l'
	valueMark  = 'v'
)

func mark(c *call, part rune) string { return markOf(c.number, part) }

func markOf(number int, part rune) string { return fmt.Sprintf("\x00%c%d\x00", part, number) }

// The counts of a call that has failed. One that has been stopped at its second row sets FOUND.
const failedCount, stoppedCount = "-1", "-2"

// errorFields are what it is answered with.
var errorFields = []string{"ERRCODE", "MESSAGE", "DETAIL", "HINT", "COLUMN", "CONSTRAINT", "DATATYPE", "TABLE", "SCHEMA"}

// The settings carry a copy's values to it. It clears them, since a trigger sees columns that its client may not.
const (
	giveSQL = `SELECT pg_catalog.set_config('cleave.values', $1, true), pg_catalog.set_config('cleave.counts', $2, true)`

	script = `DO %[1]s #variable_conflict error
DECLARE
cleave_values pg_catalog.varchar[] := pg_catalog.current_setting('cleave.values');
cleave_counts pg_catalog.int8[] := pg_catalog.current_setting('cleave.counts');
cleave_ready pg_catalog.bool := pg_catalog.set_config('cleave.values', '', true) = '' AND cleave.require_exact_text();
cleave_known pg_catalog.int4 := %[2]d; cleave_last pg_catalog.int4 := %[3]d; cleave_next pg_catalog.int4 := %[4]d; cleave_n pg_catalog.int4 := 0;
cleave_count pg_catalog.int8; %[5]s
BEGIN
%[6]s
EXCEPTION WHEN OTHERS OR assert_failure THEN
    IF cleave_n <= cleave_known THEN %[7]s END IF;
END %[1]s`
)

// script returns the block for a run that may guess so many answers more than it has.
func (r *run) script(guesses int, warns bool) string {
	var body, places strings.Builder
	c, results, known := r.Copy, r.results, len(r.counts)
	fail := "RAISE;"
	if warns {
		fail = event(failEvent, 0)
	}
	for i, piece := range strings.Split(c.body, "\x00") {
		if i%2 == 0 {
			body.WriteString(piece)
			continue
		} else if piece[0] == proofMark {
			body.WriteString(strings.Join(r.proofs, " ") + strings.Join(r.clock, " ") + landmark)
			continue
		}
		number, _ := strconv.Atoi(piece[1:])
		if piece[0] != trialMark || !r.tried[number] {
			body.WriteString(c.calls[number].part(piece[0], results[c.calls[number]]))
		}
	}
	for call := range results {
		fmt.Fprintf(&places, "cleave_at_%d pg_catalog.int4; ", call.number)
	}
	tag := "$cleave$"
	for strings.Contains(body.String(), tag) {
		tag = "$_" + tag[1:]
	}
	return fmt.Sprintf(script, tag, known, known+guesses, len(c.inputs), places.String(), body.String(), fail)
}

// part needs only to be grammatical until its call has run.
func (c *call) part(which byte, columns []column) string {
	var values []string
	switch {
	case which == trialMark:
		return c.trial
	case which == resultMark:
		return c.resultLoop(columns)
	case which == answerMark:
		return c.takeAnswer(columns)
	case which == valueMark && columns == nil:
		return "NULL"
	case which == valueMark:
		return fmt.Sprintf("(cleave_values[cleave_at_%d + 1]::%s)", c.number, columns[0].sqlType)
	}
	// A query has a flat copy of the array, in which PostgreSQL finds an item by walking from the first. So each column is one slice.
	var slices, names []string
	for i, column := range columns {
		text := "cleave_rows.cleave_" + strconv.Itoa(i)
		value := text + "::" + column.sqlType
		if column.domain {
			value = fmt.Sprintf("CASE WHEN %s IS NULL THEN ('{}'::%s[])[1] ELSE %s END", text, column.sqlType, value)
		}
		values, names = append(values, value+" AS "+quote(column.name)), append(names, "cleave_"+strconv.Itoa(i))
		slices = append(slices, fmt.Sprintf("pg_catalog.unnest(cleave_values[cleave_at_%d + cleave_count * %d + 1 : cleave_at_%[1]d + cleave_count * %[3]d])", c.number, i, i+1))
	}
	if values == nil {
		return "SELECT FROM pg_catalog.generate_series(1, cleave_count)"
	}
	return "SELECT " + strings.Join(values, ", ") + " FROM ROWS FROM (" + strings.Join(slices, ", ") + ") cleave_rows (" + strings.Join(names, ", ") + ")"
}

func (c *call) takeAnswer(columns []column) (code string) {
	code = "IF cleave_n = cleave_known THEN " + landmark + " END IF; "
	if c.within.protection() != nil {
		var options []string
		for i, field := range errorFields {
			options = append(options, fmt.Sprintf("%s = cleave_values[cleave_next - %d]", field, len(errorFields)-1-i))
		}
		code += fmt.Sprintf("IF cleave_count < 0 THEN FOUND := FOUND OR cleave_count = %s; cleave_next := cleave_next + %d; RAISE USING %s; END IF; ",
			stoppedCount, len(errorFields), strings.Join(options, ", "))
	}
	if columns != nil {
		code += fmt.Sprintf("cleave_at_%d := cleave_next; cleave_next := cleave_next + cleave_count * %d;", c.number, len(columns))
	}
	return code
}

// protection returns the innermost block with an EXCEPTION clause, from this one outwards, or nil.
func (b *block) protection() *block {
	for b != nil && !b.protected {
		b = b.within
	}
	return b
}
