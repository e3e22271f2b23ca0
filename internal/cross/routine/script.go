package routine

import (
	"fmt"
	"strconv"
	"strings"
)

// A copy runs as a DO block, and tells of these events in notices.
const (
	eventCode = "CL051"

	callEvent      = "call"
	savepointEvent = "savepoint"
	rollbackEvent  = "rollback"
	nextEvent      = "next"
	recordEvent    = "record" // it is about to return a row of another type than its own
	returnEvent    = "return"
	failEvent      = "fail" // in place of an error; see warns
)

// guessedCount is what a copy takes a call's count for, so as to go on to the next. The router runs those only while it has been right.
const guessedCount = 1

func event(kind string, number int, values ...string) string {
	return fmt.Sprintf(" RAISE INFO USING ERRCODE = '%s', MESSAGE = pg_catalog.to_json(ARRAY[%s]::pg_catalog.text[]); ",
		eventCode, strings.Join(append([]string{"'" + kind + "'", "'" + strconv.Itoa(number) + "'"}, values...), ", "))
}

// printed returns a value's text by its type's output function, which a cast need not be.
func printed(value string) string {
	return "CASE WHEN pg_catalog.num_nulls(" + value + ") = 0 THEN pg_catalog.concat(" + value + ") END"
}

// A mark stands in a body for one of these parts.
const (
	trialMark  = 't'
	answerMark = 'a'
	rowsMark   = 'r'
	resultMark = 'l'
	valueMark  = 'v'
)

func mark(c *call, part rune) string { return fmt.Sprintf("\x00%c%d\x00", part, c.number) }

// The counts of a call that has failed. One that has been stopped at its second row sets FOUND.
const failedCount, stoppedCount = "-1", "-2"

// errorFields are what it is answered with.
var errorFields = []string{"ERRCODE", "MESSAGE", "DETAIL", "HINT", "COLUMN", "CONSTRAINT", "DATATYPE", "TABLE", "SCHEMA"}

// The settings carry a copy's values to it. It clears them, since a trigger sees columns that its client may not.
const (
	giveSQL = `SELECT pg_catalog.set_config('cleave.values', $1, true), pg_catalog.set_config('cleave.counts', $2, true)`

	script = `DO %[1]s DECLARE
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

// script returns the block for a run that has so many answers, and may guess so many more. Results has the columns of the calls that have run.
func (c *Copy) script(results map[*call][]column, known, guesses int, warns bool) string {
	var body, places strings.Builder
	fail := "RAISE;"
	if warns {
		fail = event(failEvent, 0)
	}
	for i, piece := range strings.Split(c.body, "\x00") {
		if i%2 == 0 {
			body.WriteString(piece)
			continue
		}
		number, _ := strconv.Atoi(piece[1:])
		body.WriteString(c.calls[number].part(piece[0], results[c.calls[number]]))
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
	case which == trialMark && c.tried.Load():
		return ""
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
	for i, column := range columns {
		text := fmt.Sprintf("cleave_values[cleave_at_%d + cleave_row * %d + %d]", c.number, len(columns), i+1)
		value := text + "::" + column.sqlType
		if column.domain {
			value = fmt.Sprintf("CASE WHEN %s IS NULL THEN ('{}'::%s[])[1] ELSE %s END", text, column.sqlType, value)
		}
		values = append(values, value+" AS "+quote(column.name))
	}
	return "SELECT " + strings.Join(values, ", ") + " FROM pg_catalog.generate_series(0, cleave_count - 1) cleave_row"
}

func (c *call) takeAnswer(columns []column) (code string) {
	if c.within.protection() != nil {
		var options []string
		for i, field := range errorFields {
			options = append(options, fmt.Sprintf("%s = cleave_values[cleave_next - %d]", field, len(errorFields)-1-i))
		}
		code = fmt.Sprintf("IF cleave_count < 0 THEN FOUND := FOUND OR cleave_count = %s; cleave_next := cleave_next + %d; RAISE USING %s; END IF; ",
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
