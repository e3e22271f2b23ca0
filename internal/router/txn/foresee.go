package txn

import (
	"slices"

	"cleave/internal/pg/wire"
	"cleave/internal/store/pool"
)

// What the router will ask once a pipeline has succeeded can go at the end of that pipeline.

// Questions are queries that have done so.
type Questions struct {
	queries  []wire.Query
	answers  []wire.Result
	conn     *pool.Conn
	queued   int // its count of queries, with them
	encoding string
}

// Foresee queues them.
func (p *Participant) Foresee(queries ...wire.Query) Questions {
	q := Questions{queries: queries, answers: make([]wire.Result, len(queries)), conn: p.conn, encoding: p.conn.Encoding}
	for i := range queries {
		p.conn.QueueInto(&queries[i], &q.answers[i])
	}
	q.queued = p.conn.Queued
	return q
}

// Answers returns nil unless all have been answered, in the encoding that was expected.
func (q Questions) Answers() []wire.Result {
	if q.conn == nil || q.answers[len(q.answers)-1].Tag == "" || q.conn.Encoding != q.encoding {
		return nil
	}
	return q.answers
}

// ExecForeseen is Exec after such code as Restate is for, unless those very queries are the last that the participant has answered.
func (tx *Tx) ExecForeseen(p *Participant, q Questions, queries ...wire.Query) ([]wire.Result, error) {
	same := func(a, b wire.Query) bool { return a.Equal(b) }
	if answers := q.Answers(); answers != nil && q.conn == p.conn && q.queued == p.conn.Queued && slices.EqualFunc(q.queries, queries, same) {
		return answers, nil
	}
	p.ForgetEpochs()
	return tx.Exec(p, queries...)
}

// Restate follows code that may have reset the router's own settings, in the pipeline of a participant that has begun.
func (tx *Tx) Restate(p *Participant) {
	p.HideToken()
	tx.queueView(p)
	p.stamp = tx.View.Stamp
}

// QueueWipe follows a COMMIT in its pipeline, and leaves the connection with exactly these settings.
func (tx *Tx) QueueWipe(p *Participant, settings *pool.Settings) {
	settled, stamp := p.conn.QueueReset(settings), tx.View.Stamp
	tx.queueView(p)
	p.wipe = func() {
		settled()
		p.conn.Stamp, p.Wiped = stamp, true
	}
}
