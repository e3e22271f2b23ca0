package routine

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/unsupported"
)

// A copy tells of these events in notices. Each has the number of calls that the copy has come to, which the router holds against its own.
const (
	eventCode = "CL051"

	callEvent      = "call"
	savepointEvent = "savepoint"
	rollbackEvent  = "rollback"
	nextEvent      = "next"
	recordEvent    = "record" // it is about to return a row of another type than its own
	trialEvent     = "trial"  // one has failed
	returnEvent    = "return"
	failEvent      = "fail"   // in place of an error; see warns
	refuseEvent    = "refuse" // its value says why
)

// A copy passes a landmark once it has read all that it was given, and before any of the function's own code. An error ahead of that is
// the translation's, and no handler has been in reach. It passes another as it takes its last answer, and all ahead of that has been heard.
const landmark = "RAISE INFO SQLSTATE '" + eventCode + "';"

// event returns the code that tells of one. The number is that of its call or block.
func event(kind string, number int, values ...string) string {
	return fmt.Sprintf(" RAISE INFO USING ERRCODE = '%s', MESSAGE = pg_catalog.to_json(ARRAY[%s]::pg_catalog.text[]); ",
		eventCode, strings.Join(append([]string{"'" + kind + "'", "'" + strconv.Itoa(number) + "'", "pg_catalog.concat(cleave_n)"}, values...), ", "))
}

// Heard takes the notices of one run of a copy, and keeps those that are new. It is a wire.Sink.
type Heard struct {
	landmarks, passed int // ahead of those

	notices []*pgconn.Notice
	bytes   int
}

// noticeSize is about what a notice takes besides its texts.
const noticeSize = 512

// Begin comes before each try of the run.
func (h *Heard) Begin() { *h = Heard{landmarks: h.landmarks} }

// Message implements wire.Sink.
func (*Heard) Message(byte, []byte) error { return nil }

// Notice implements wire.Sink.
func (h *Heard) Notice(n *pgconn.Notice) {
	if n.Code == eventCode && n.Message == eventCode {
		h.passed++
	} else if h.passed >= h.landmarks && !h.full() {
		n.Where = ""
		h.notices, h.bytes = append(h.notices, n), h.bytes+sizeOf(n)
	}
}

func (h *Heard) full() bool { return h.bytes > MaxBytes }

func sizeOf(n *pgconn.Notice) int { return noticeSize + len(n.Message) + len(n.Detail) + len(n.Hint) }

// told is an event, or with no kind a notice of the function's own.
type told struct {
	kind          string
	number, calls int
	values        [][]byte
	notice        *pgconn.Notice
}

// read parses a notice. One that imitates an event can ask for nothing that the function could not do.
func (r *run) read(n *pgconn.Notice) told {
	var fields []*string
	if n.Code != eventCode || json.Unmarshal([]byte(n.Message), &fields) != nil || len(fields) < 3 {
		return told{notice: n}
	}
	e := told{kind: string(bytesOf(fields[0])), notice: n}
	e.calls, _ = strconv.Atoi(string(bytesOf(fields[2])))
	limit := 1
	switch e.kind {
	case callEvent:
		limit = len(r.calls)
	case savepointEvent, rollbackEvent:
		limit = len(r.blocks)
	}
	var err error
	if e.number, err = strconv.Atoi(string(bytesOf(fields[1]))); err != nil || e.number < 0 || e.number >= limit {
		return told{notice: n}
	}
	for _, field := range fields[3:] {
		e.values = append(e.values, bytesOf(field))
	}
	return e
}

func bytesOf(text *string) []byte {
	if text == nil {
		return nil
	}
	return append([]byte{}, *text...)
}

// settled returns a run's events without those that the next run will tell of again. Those follow its last call, unless it has ended for good.
func (r *run) settled(h *Heard, failed bool) (events []told) {
	kept := 0
	for i, n := range h.notices {
		switch events = append(events, r.read(n)); events[i].kind {
		case callEvent, returnEvent, failEvent, refuseEvent:
			kept = i + 1
		}
	}
	if failed && !h.full() {
		return events
	}
	return events[:kept]
}

// follow acts on those, as far as the run's guesses have been right.
func (r *run) follow(events []told) (outputs [][]byte, returned bool, err error) {
	for _, e := range events {
		right, due := true, len(r.counts)
		if e.kind == callEvent {
			due++
		}
		if e.kind != "" && e.calls != due {
			return nil, false, r.errStrayed()
		}
		switch e.kind {
		case returnEvent:
			if e.values != nil && len(e.values) != len(r.outputs) {
				return nil, false, r.errStrayed()
			}
			return e.values, true, nil
		case callEvent:
			right, err = r.answer(r.calls[e.number], e.values)
		case failEvent:
			r.warned, err = true, r.session.Land()
		case refuseEvent:
			err = r.refusal("%s", e.values)
		case trialEvent:
			r.failedTrial = true
		case recordEvent:
			err = r.checkModifiers()
		case nextEvent:
			err = r.next(e.values)
		case savepointEvent:
			err = r.enter(r.blocks[e.number])
		case rollbackEvent:
			err = r.undo(r.blocks[e.number])
		default:
			err = r.tell(e.notice)
		}
		if err != nil || !right {
			return nil, false, err
		}
	}
	return nil, false, nil
}

// tell passes on a notice, which the router may have to keep until the statement ends.
func (r *run) tell(n *pgconn.Notice) error {
	if err := r.hold(sizeOf(n)); err != nil {
		return err
	}
	n.Where = r.frame()
	return r.session.Tell(n)
}

func (r *run) errStrayed() error { return r.refusal("it has taken another way when it ran again") }

// refusal returns an error of the translation's own, which no handler is given.
func (c *Copy) refusal(format string, args ...any) error {
	return unsupported.StoredCode.Errorf("function %s cannot use several stores: %s", c.function.Name, fmt.Sprintf(format, args...))
}
