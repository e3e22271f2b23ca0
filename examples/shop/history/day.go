package history

// The kinds of a sale day.
const (
	Purchase Kind = "purchase" // takes a unit from each of its Lines' bins
	Amend    Kind = "amend"    // adds a unit to a purchase's first line
	Restock  Kind = "restock"
	Alter    Kind = "alter" // adds the column Label to Table

	Watch   Kind = "watch"   // counts a bin's units, in a statement for each table
	Tally   Kind = "tally"   // counts them in several tables at one moment
	Refresh Kind = "refresh" // refreshes a materialized view, and later reads what that counted
)

// Labels.
const (
	RepeatableRead = "repeatable read" // of a Tally that is a transaction
	InFunction     = "in a function"   // of a Tally or a Watch that is one call
	Rewrites       = "_rewritten"      // ends that of an Alter which rewrites its table
)

// A Purchase's Table says how it is written. These ways add a row for each line, whose trigger does the rest.
const (
	ByAfterTrigger  = "requests"
	ByBeforeTrigger = "claims"
)

// ChangedMind begins the Error of a Purchase that its buyer rolled back.
const ChangedMind = "the buyer rolled back"

// Count is how many units of a bin a statement showed as sold. That number only grows.
type Count struct {
	Bin    int64  `json:"bin"`
	Table  string `json:"table"`
	Units  int64  `json:"units"`             // without the operation's own
	OrMore bool   `json:"or_more,omitempty"` // it was only told that the bin had sold out
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
}

// Sells reports whether operations of this kind take units from bins.
func (k Kind) Sells() bool { return k == Purchase || k == Amend }
