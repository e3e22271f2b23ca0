// Package history holds what the shop's clients sent and got back.
package history

import (
	"time"

	"cleave/examples/shop/schema"
)

// Time is Unix nanoseconds, advanced by one generator's monotonic clock.
// The checker orders two times only if they are from the same record.
type Time int64

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Record is everything that one generator did.
type Record struct {
	Start  Time    `json:"start"`
	End    Time    `json:"end"` // when arrivals stopped
	Events []Event `json:"events,omitempty"`
	Feed   []int64 `json:"feed,omitempty"` // the refs of the purchases that a change feed brought, in order
	Ops    []Op    `json:"-"`
}

// Kind says what an operation asked for.
type Kind string

// The kinds that write.
const (
	Checkout       Kind = "checkout"
	Cancel         Kind = "cancel"
	Pay            Kind = "pay"
	Ship           Kind = "ship" // sent only after the order's Pay was acknowledged
	SignUp         Kind = "sign-up"
	DeleteCustomer Kind = "delete-customer"
	BreakKey       Kind = "break-key" // a foreign key must refuse it
	Direct         Kind = "direct"    // sent to a store, past the routers
	Revise         Kind = "revise"    // adds one to a padding row's revision
	Migrate        Kind = "migrate"   // adds a column to a padding table
)

// The kinds that only read.
const (
	ReadBack   Kind = "read-back"
	Follow     Kind = "follow"
	JoinKey    Kind = "join-key"
	JoinNewest Kind = "join-newest"
	PointRead  Kind = "point-read"
	Audit      Kind = "audit" // adds up balances that must come to zero
)

// Reads reports whether operations of this kind change nothing.
func (k Kind) Reads() bool {
	return k == ReadBack || k == Follow || k == JoinKey || k == JoinNewest || k == PointRead || k == Audit || k == Watch || k == Tally || k == Refresh
}

// Outcome is what the client was told.
type Outcome string

// Only Done and Unknown allow a write to have been applied.
const (
	Done     Outcome = "done"
	Declined Outcome = "declined" // a proper answer: sold out, no such row, or a foreign key's refusal
	Failed   Outcome = "failed"
	Unknown  Outcome = "unknown" // SQLSTATE 08007, or the connection was lost during the commit
)

// Op is one transaction, or one client's series of reads.
type Op struct {
	Kind    Kind    `json:"kind"`
	Load    string  `json:"load"`
	Via     int     `json:"via"` // index of the router, or of the store for Direct
	Due     Time    `json:"due"` // latency counts from here
	Start   Time    `json:"start"`
	End     Time    `json:"end"`
	Outcome Outcome `json:"outcome"`
	Code    string  `json:"code,omitempty"` // SQLSTATE
	Error   string  `json:"error,omitempty"`

	Ref      int64   `json:"ref,omitempty"` // unique to the operation
	Order    int64   `json:"order,omitempty"`
	Customer int64   `json:"customer,omitempty"`
	Lines    []Line  `json:"lines,omitempty"`
	Table    string  `json:"table,omitempty"`
	Row      int64   `json:"row,omitempty"`
	Label    string  `json:"label,omitempty"`
	Revision int64   `json:"revision,omitempty"`
	Balance  int64   `json:"balance,omitempty"`
	Seen     []Sight `json:"seen,omitempty"`
	Counts   []Count `json:"counts,omitempty"`
	Commit   Time    `json:"commit,omitempty"` // when a sale day's write was sent to commit
}

// Answered reports whether the client got a proper answer.
func (o *Op) Answered() bool { return o.Outcome == Done || o.Outcome == Declined }

// MayHaveApplied reports whether the client must reckon with the write being there.
func (o *Op) MayHaveApplied() bool { return o.Outcome == Done || o.Outcome == Unknown }

// Line is one product of an order.
type Line struct {
	Product  int64 `json:"product"`
	Quantity int64 `json:"quantity"`
	Before   int64 `json:"before,omitempty"` // units available just before, if the client read that under the row's lock
}

// Sight is what one statement showed of one order in one table.
type Sight struct {
	Order  int64  `json:"order"`
	Table  string `json:"table"`
	Rows   int    `json:"rows"`
	Status string `json:"status,omitempty"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
}

// NewestOrders is how many orders JoinNewest asks for.
const NewestOrders = 20

// EventKind says what was done to the cluster.
type EventKind string

// The kinds of event.
const (
	Cutover EventKind = "cutover"
	Loss    EventKind = "loss"   // one node is dead, paused or cut off
	Damage  EventKind = "damage" // any other fault; P5 sets no time for it
)

// Event is something done to the cluster during a run.
type Event struct {
	Kind   EventKind `json:"kind"`
	Name   string    `json:"name"`
	Target string    `json:"target"` // a process or a group; empty if a cutover may be of any group
	Start  Time      `json:"start"`
	End    Time      `json:"end"`
}

// Overlaps reports whether the event shares a moment with the given span.
func (e Event) Overlaps(start, end Time) bool { return start <= e.End && e.Start <= end }

// SQLSTATEs that are answers about the data.
const (
	ForeignKeyViolation = "23503"
	UniqueViolation     = "23505"
	CheckViolation      = "23514"
)

// Total is the price of the lines, in cents.
func Total(lines []Line) int64 {
	var total int64
	for _, l := range lines {
		total += l.Quantity * schema.Price(l.Product)
	}
	return total
}

// String gives the time of day, as logs show it.
func (t Time) String() string { return time.Unix(0, int64(t)).Format("15:04:05.000000") }
