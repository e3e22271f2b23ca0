package batch

import (
	"crypto/sha256"
	"time"

	"github.com/fxamacker/cbor/v2"

	"cleave/internal/commit/xact"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/auth"
)

// method carries the version of these messages.
const method = "hot/12"

// Request is what a router asks of the queue for one transaction.
type Request struct {
	_ struct{} `cbor:",toarray"`
	queue.Request
	Txn      queue.ID
	End      bool         // in place of a request
	Abandons bool         // of End: its last request may be yet to arrive, and nobody waits for the answer
	Claiming bool         // of End: it keeps its claims until another
	Locked   *Locked      // in place of a request
	Drew     *Drew        // likewise
	Renewal  *Renewal     // likewise
	Holding  bool         // likewise: see queue.Locked
	Notes    []Note       // that it has found under its locks
	Traces   []Traced     // likewise
	Stays    []queue.Stay // of End
	Decided  *xact.ID     // likewise: see LeaveDecided
	Origin   Ref
	Tables   []Ref     // Specs by which the rows can be looked at
	Draws    []Draw    // of a ticket, or of its turn to draw
	Into     []Feed    // likewise
	Shown    bool      // likewise: its client could store its ids in another store
	Deferred *Deferred // of a commit
	Bodies   map[Ref][]byte
}

// Drew ends a turn at some sequences. See queue.Drawn.
type Drew struct {
	_    struct{} `cbor:",toarray"`
	Turn int
	Last bool
}

// Renewal says that others should go on waiting for a transaction. See queue.Renew.
type Renewal struct {
	_       struct{} `cbor:",toarray"`
	Blocked bool
}

// Branch is a prepared participant of a transaction that has a ticket.
type Branch struct {
	_   struct{} `cbor:",toarray"`
	At  string
	GID xact.GID
	IDs bool // it has some of the ticket's
}

// Traced is a holder's lock on a row.
type Traced struct {
	_     struct{} `cbor:",toarray"`
	Row   string
	Trace queue.Trace
}

// Origin is who a transaction's statements were rehearsed as.
type Origin struct {
	Login    auth.Login
	Settings map[string]string // its role and session authorization
}

// Draw asks for values of a sequence.
type Draw struct {
	_               struct{} `cbor:",toarray"`
	Store, Sequence string
	Group, Count    int
}

// Feed is a sequence that a transaction draws from after an update, or a table that such ids go to.
type Feed struct {
	_               struct{} `cbor:",toarray"`
	Store, Relation string
}

// Deferred is all that a transaction has deferred.
type Deferred struct {
	_        struct{} `cbor:",toarray"`
	ID       xact.ID
	Inserts  []Insert
	Steps    []Step
	Stores   []Seen
	Reads    []Read
	Branches []Branch
}

// Seen is what a transaction knows of a store that it writes.
type Seen struct {
	_           struct{} `cbor:",toarray"`
	Store       string
	Disturbance int64    // the last one before its first rehearsal there
	Run         int64    // of the server that drew its ids; 0 if it has none
	Drawn       []string // the sequences that it has asked for an id in a query, and has no lock on
}

// Insert is one row.
type Insert struct {
	_       struct{} `cbor:",toarray"`
	Spec    Ref
	Values  [][]byte
	Hidden  []Hidden
	Parents []Parent

	Settings [][]byte // the values of its Spec's
}

// Hidden is a value that the batch draws.
type Hidden struct {
	_        struct{} `cbor:",toarray"`
	Value    int
	Sequence string
	Type     uint32
}

// Parent is a row that an inserted one refers to.
type Parent struct {
	_         struct{} `cbor:",toarray"`
	Reference int
	Values    []string
	Secured   bool // the transaction inserts, updates or has locked it
	Borrows   bool // its role needs cleave's right to lock it
}

// Step is the update of one row.
type Step struct {
	_       struct{} `cbor:",toarray"`
	Spec    Ref
	Row     string
	Inputs  [][]byte
	Columns int // of its table, at its rehearsal
	Told    Told
	After   int // so many of the transaction's Inserts came before it
}

// Told is what a client knows of a step.
type Told int

// What it can know.
const (
	Missed  Told = iota // the row does not meet the condition
	Matched             // it does
	Nothing             // it waits for the outcome
)

// Reply answers a Request.
type Reply struct {
	_        struct{} `cbor:",toarray"`
	Unknown  bool     // the request must come again with its Bodies
	Queue    string   // its name
	Verdict  queue.Verdict
	Versions []uint32
	Lockers  []uint32
	Awaited  []string
	Quiet    bool
	Ahead    int
	Batons   []int64
	Serial   int64    // for the transaction of a ticket that has ids, if it comes to have branches
	Finished []string // the stores in which a commit has finished those
	Drawn    []Drawn  // by Draw
	Refusal  string   // why a commit has applied nothing
	Code     string   // the SQLSTATE behind that, if there is one, or Redefined
	Outcomes []Result // of the steps whose client was told Nothing
	Backlog  bool
	Share    time.Duration // of the time for which its batch had the rows
}

// Redefined is the Code of a commit whose table is not as its router has read it.
const Redefined = "CL031"

// Drawn is the values of a Draw.
type Drawn struct {
	_      struct{} `cbor:",toarray"`
	Values []int64
	Seen   Seen
	Kept   bool // they would survive a failover
}

// Result is the outcome of a step.
type Result struct {
	_       struct{} `cbor:",toarray"`
	Matched bool
	Values  [][]byte
}

// Ref stands for a Spec or an Origin, which is sent only if the other end does not know it.
type Ref [16]byte

// Interned is a value with its Ref.
type Interned struct {
	Ref  Ref
	body []byte
}

// Intern takes a *shape.Spec or an *Origin.
func Intern[T *shape.Spec | *Origin](v T) *Interned {
	body := encode(v)
	sum := sha256.Sum256(body)
	return &Interned{Ref(sum[:]), body}
}

var (
	// Names of rows and claims are strings that are not text.
	encoding, _ = cbor.EncOptions{Sort: cbor.SortCanonical, String: cbor.StringToByteString}.EncMode()
	decoding, _ = cbor.DecOptions{ByteStringToString: cbor.ByteStringToStringAllowed, FieldNameByteString: cbor.FieldNameByteStringAllowed}.DecMode()
)

func encode(v any) []byte {
	b, err := encoding.Marshal(v)
	if err != nil {
		panic(err) // only a type can be at fault
	}
	return b
}
