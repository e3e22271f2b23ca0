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

// The Label of a Tally that is a transaction, and how that of an Alter ends if it rewrites its table.
const (
	RepeatableRead = "repeatable read"
	Rewrites       = "_rewritten"
)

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
