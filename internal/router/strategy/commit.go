package strategy

import "cleave/internal/hot/shape"

// Path is a way to commit a transaction.
type Path int

// The paths. After one of the first two the caller asks again.
const (
	RunDeferred Path = iota // all the deferred statements run after all, and lock their rows
	RunInserts              // the deferred inserts do so, in the stores that the transaction has written
	Batch                   // the voters prepare, and a batch commits the deferred statements with the decision
	TwoPhase                // one voter decides for the rest
	OneByOne                // each voter commits by itself
)

// Commit is all that the choice of a path depends on.
type Commit struct {
	Voters int  // the participants that wrote, or whose locks protect a write
	Wrote  bool // one of them did

	Deferred     bool // some statements have not run; the rest count only then
	Unpreparable bool // it has work that must be the decider's, or that comes only with the commit
	SharesStore  bool // one of them is for a store where it has a voter,
	NeedsRows    bool // and is an update, or the client waits for an update's answer
}

// ChooseCommit returns a transaction's path. No store may have both a voter and a share of the batch, since one
// statement there could see the one without the other.
func ChooseCommit(c Commit) (Path, Reason) {
	switch {
	case !c.Deferred && c.Voters > 1 && c.Wrote:
		return TwoPhase, "its writes depend on several stores"
	case !c.Deferred:
		return OneByOne, "no write depends on another store"
	case c.Unpreparable:
		return RunDeferred, Reason(shape.ErrUnpreparable)
	case c.SharesStore && c.NeedsRows:
		return RunDeferred, sharedStore
	case c.SharesStore:
		return RunInserts, sharedStore
	}
	return Batch, "it has deferred statements"
}

const sharedStore = Reason(shape.ErrSharedStore)
