// Package reply holds what a session has yet to send its client.
//
// Until the client has been sent a statement's answer, the router can still take it back: to run the statement again,
// or to put an error in its place. A Mark is the only way to do so, and it knows when that is too late.
package reply

import (
	"io"
	"slices"

	"cleave/internal/pg/wire"
)

// FlushAt is how much output gathers before any is sent.
const FlushAt = 16 << 10

// Output is a session's unsent messages.
type Output struct {
	wire.Buffer

	To           io.Writer
	MayHaveHoles bool        // or else HasHoles is not asked
	HasHoles     func() bool // says whether an answer is still to be inserted; nothing is sent until it is
	Stands       func() bool // is set while the answer depends on a proof; it is sent only if this is true
	Safe         func() bool // is set while the answer may show ids; it waits until they would survive a failover, or says that they will not

	flushes    int
	spool      spool // comes ahead of Buffer
	conditions []condition
}

// Mark is a place in the output.
type Mark struct{ at, flushes int }

// Sent is a mark that nothing can be taken back to.
var Sent = Mark{flushes: -1}

// Mark returns the place of the next message.
func (o *Output) Mark() Mark { return Mark{o.spool.size + len(o.Buffer), o.flushes} }

// Unsent says whether the client has been sent nothing since the mark was made.
func (o *Output) Unsent(m Mark) bool { return m.flushes == o.flushes }

// Retract takes back all that follows the mark, and says whether it could.
func (o *Output) Retract(m Mark) bool {
	if !o.Unsent(m) || m.at > o.Mark().at {
		return false
	}
	o.spool.cut(min(m.at, o.spool.size))
	o.Buffer = o.Buffer[:m.at-o.spool.size]
	return true
}

// RetractRows is Retract for a statement that has failed, whose notices and description stay unless they have been spooled.
func (o *Output) RetractRows(m Mark) {
	if o.Unsent(m) && m.at <= o.Mark().at {
		answer := slices.Clone(o.Buffer[max(m.at-o.spool.size, 0):])
		o.Retract(m)
		o.AppendNotices(answer)
	}
}

// Append adds messages.
func (o *Output) Append(messages ...byte) { o.Buffer = append(o.Buffer, messages...) }

// AppendNotices adds as much of an answer as a statement that has failed sends ahead of its error.
func (o *Output) AppendNotices(answer wire.Buffer) {
	for messages := (wire.Fields{Rest: answer}); len(messages.Rest) > 0; {
		if kind, body := messages.Message(); kind == 'N' || kind == 'T' || kind == 'n' {
			o.Message(kind, body.Rest)
		}
	}
}

// Insert fills a hole. The caller must shift each mark that it has made since that one.
func (o *Output) Insert(hole Mark, messages wire.Buffer) {
	o.Buffer = slices.Insert(o.Buffer, hole.at-o.spool.size, messages...)
}

// Shift keeps a mark in its place after messages have been inserted ahead of it.
func (m *Mark) Shift(inserted wire.Buffer) { m.at += len(inserted) }

// Empty says whether there is nothing to send.
func (o *Output) Empty() bool { return o.Mark().at == 0 }

// FlushIfFull is Flush once FlushAt bytes have gathered.
func (o *Output) FlushIfFull() error {
	if len(o.Buffer) < FlushAt {
		return nil
	}
	return o.Flush()
}

// Since returns how many bytes follow a mark that is unsent.
func (o *Output) Since(m Mark) int { return o.Mark().at - m.at }

// Flush sends the output, unless it has holes, does not stand or is not safe.
func (o *Output) Flush() error {
	if o.Empty() || o.MayHaveHoles && o.HasHoles() || o.Stands != nil && !o.Stands() || !o.conditionsHold() || o.Safe != nil && !o.Safe() {
		return nil
	}
	return o.Send()
}

// Send sends it in any case, for a message that the client must answer.
func (o *Output) Send() error {
	o.flushes++
	err := o.spool.send(o.To)
	if err == nil {
		_, err = o.To.Write(o.Buffer)
	}
	if o.Buffer = o.Buffer[:0]; cap(o.Buffer) > 2*FlushAt {
		o.Buffer = nil
	}
	return err
}
