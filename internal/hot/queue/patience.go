package queue

import "time"

// Between its ticket and its commit, a transaction needs round trips to the stores, as a batch does to get ready. Where
// those are slow, as on a machine that is short of CPU, a second would run out through no fault of the client's.
const (
	ticketTrips  = 32 // a ticket is waited for as long as so many batches take to get ready, one after another
	mostPatience = memberPatience / 2
)

// tempo is how long batches have lately taken to get ready. No client has a part in that.
type tempo struct {
	lead  time.Duration
	noted time.Time
}

func (p *tempo) note(now time.Time, lead time.Duration) {
	p.lead, p.noted = p.recent(now)+(lead-p.recent(now))/8, now
}

// raise takes the time of an Inspection, which does less than a batch, but comes before a sale's first.
func (p *tempo) raise(now time.Time, took time.Duration) {
	if took > p.recent(now) && now.After(p.noted) { // once for all its rows
		p.note(now, took)
	}
}

func (p *tempo) recent(now time.Time) time.Duration {
	if now.Sub(p.noted) > mostPatience {
		return 0
	}
	return p.lead
}

// patience is how long others wait for a ticket.
func (p *tempo) patience(now time.Time) time.Duration {
	return min(max(ticketTrips*p.recent(now), ticketPatience), mostPatience)
}
