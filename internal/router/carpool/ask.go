package carpool

import (
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/wire"
	"cleave/internal/store/pool"
)

// Ask queues reads, and has send close the pipeline and receive it. It returns their answers, or nil.
func Ask(conn *pool.Conn, reads []Read, send func(wire.Sink) error) []Answer {
	return queue(conn, reads).receive(reads, send)
}

func queue(conn *pool.Conn, reads []Read) *replies {
	got := replies{text: make(wire.Buffer, 0, 128*len(reads)), ends: make([]int, 0, len(reads)), twins: make([]int, len(reads)), answers: make([]Answer, len(reads))}
	if i := slices.IndexFunc(reads, func(r Read) bool { return r.Listing != nil }); i >= 0 {
		conn.QueueInto(reads[i].Listing, &got.listing)
	}
	var guards []wire.Query
	for i, r := range reads {
		for _, guard := range r.Guards {
			if !slices.ContainsFunc(guards, guard.Equal) {
				guards = append(guards, guard)
				conn.QueueSilent(&guard)
			}
		}
		if got.twins[i] = slices.IndexFunc(reads[:i], r.isTwin); got.twins[i] >= 0 {
			continue
		}
		if r.Probe != nil {
			conn.Queue(r.Probe, &got.answers[i].Probe)
		}
		conn.QueueRelay(r.Query, wire.Portal{Describe: r.Describe, Tagged: true}, (*wire.Tag)(&got.answers[i].Tag))
	}
	return &got
}

// replies is a wire.Sink.
type replies struct {
	text    wire.Buffer
	ends    []int // of each read's share
	twins   []int // for each read, an earlier one whose answer it takes, or -1
	listing wire.Result
	answers []Answer
	spoilt  bool
}

func (r *replies) Notice(*pgconn.Notice) { r.spoilt = true }

func (r *replies) Message(kind byte, body []byte) error {
	switch r.spoilt = r.spoilt || len(r.text)+len(body) > maxSeats*MaxAnswer; {
	case kind == 'C':
		r.ends = append(r.ends, len(r.text))
	case !r.spoilt:
		r.text.Message(kind, body)
	}
	return nil
}

func (r *replies) receive(reads []Read, send func(wire.Sink) error) []Answer {
	err := send(r)
	if err != nil || r.spoilt {
		return nil
	}
	answers, start, ends := r.answers, 0, r.ends
	for i := range reads {
		if twin := r.twins[i]; twin >= 0 {
			answers[i] = answers[twin]
			continue
		}
		answers[i].Messages, answers[i].Listing = r.text[start:ends[0]], r.listing
		start, ends = ends[0], ends[1:]
	}
	return answers
}
