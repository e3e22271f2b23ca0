package wire

import (
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// Read is one session's query in a shared pipeline. It has no effect but its answer. So if anything fails, nobody gets an answer,
// and each can run by itself.
type Read struct {
	Guards    []Query // go ahead of it, unless they have gone ahead of another
	Listing   *Query  // goes ahead of them all, and is the same for all that have one
	Probe     *Query  // goes just ahead of it, if there is one
	Query     *Query  // nil if its session is to get no answer
	Describe  bool
	Shareable bool // an equal one could be given its answer
	Prunes    bool // its values may spare its plan some partitions
}

// isTwin says whether one run can answer both.
func (r Read) isTwin(other Read) bool {
	return r.Shareable && other.Query != nil && r.Query.Same(other.Query) && r.Describe == other.Describe &&
		(r.Probe == nil) == (other.Probe == nil) && (r.Probe == nil || r.Probe.Same(other.Probe))
}

// Answer is what a server has said to a Read.
type Answer struct {
	Messages       []byte // its description and rows
	Tag            string
	Probe, Listing Result
}

// MaxSharedAnswers is how many bytes the reads of one pipeline may answer.
const MaxSharedAnswers = 256 << 10

// SharedReads is the reads of one pipeline, whose Sink it must be: any notice spoils them all.
type SharedReads struct {
	each    []sharedRead
	listing Result
	text    Buffer // the messages of all, in one allocation
	taken   int    // how much of that belongs to completed reads
	spoilt  bool
}

// sharedRead is the Handler of one.
type sharedRead struct {
	all    *SharedReads
	twin   *sharedRead // an earlier one, whose answer it takes
	answer Answer
}

// QueueReads adds them to the pipeline. It keeps none of their queries, which their sessions may change once they have given up.
func (c *Conn) QueueReads(reads []Read) *SharedReads {
	all := &SharedReads{each: make([]sharedRead, len(reads)), text: make(Buffer, 0, 128*len(reads))}
	if i := slices.IndexFunc(reads, func(r Read) bool { return r.Listing != nil }); i >= 0 {
		c.QueueInto(reads[i].Listing, &all.listing)
	}
	var guards []Query
	for i, r := range reads {
		if r.Query == nil {
			continue
		}
		for _, guard := range r.Guards {
			if !slices.ContainsFunc(guards, guard.Equal) {
				guards = append(guards, guard)
				c.QueueSilent(&guard)
			}
		}
		mine := &all.each[i]
		if twin := slices.IndexFunc(reads[:i], r.isTwin); twin >= 0 {
			mine.twin = &all.each[twin]
			continue
		}
		if mine.all = all; r.Probe != nil {
			c.Queue(r.Probe, &mine.answer.Probe)
		}
		c.QueueRelay(r.Query, Portal{Describe: r.Describe}, mine)
	}
	return all
}

// Notice implements Sink.
func (all *SharedReads) Notice(*pgconn.Notice) { all.spoilt = true }

// Message implements Sink.
func (all *SharedReads) Message(kind byte, body []byte) error {
	if all.spoilt = all.spoilt || len(all.text)+len(body) > MaxSharedAnswers; !all.spoilt {
		all.text.Message(kind, body)
	}
	return nil
}

func (r *sharedRead) Take(result Result) {
	all := r.all
	r.answer.Messages, r.answer.Tag, r.answer.Listing = all.text[all.taken:], result.Tag, all.listing
	all.taken = len(all.text)
}

// Answers takes the pipeline's outcome, and returns an answer for each read, or nil.
func (all *SharedReads) Answers(err error) []Answer {
	if err != nil || all.spoilt {
		return nil
	}
	answers := make([]Answer, len(all.each))
	for i := range all.each {
		r := &all.each[i]
		if r.twin != nil {
			r.answer = r.twin.answer
		}
		answers[i] = r.answer
	}
	return answers
}
