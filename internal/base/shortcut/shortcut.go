// Package shortcut lets tests turn off each of the router's shortcuts. A shortcut saves time and changes no answer, so a test
// must pass without any set of them. One that passes only without a shortcut has found that shortcut's bug.
//
// If CLEAVE_SHORTCUTS_OFF is set, a router's sessions go without the shortcuts that it names, and without those that a client names in the
// start-up parameter cleave.shortcuts_off. Both take "all", or a list such as "tallies,deferral". If it is not set, the parameter is refused.
package shortcut

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
)

// The variable, and the start-up parameter.
const (
	Env       = "CLEAVE_SHORTCUTS_OFF"
	Parameter = "cleave.shortcuts_off"
)

// Set has a bit for each shortcut.
type Set uint32

// The shortcuts. Each comment says what happens without it.
const (
	PlainProgram      Set = 1 << iota // every statement has the general program
	KeptPlans                         // a store plans an unnamed statement each time that it comes
	LastingPlans                      // a router drops all its plans with each catalog; no client can turn this off
	PipelinedReads                    // each of a client's pipelined reads has its own round trip
	PipelinedWrites                   // and so has each of its writes
	SharedReads                       // point reads of different sessions do not share a pipeline
	OptimisticReads                   // a read by key does not ask the store to vouch for its row, in place of the barrier
	ListedReads                       // a read waits for its barrier, and does not take the listing along
	InsertsAhead                      // an insert waits for the barrier, even if its transaction has written its parents
	HeldRows                          // a holder waits for the barrier even to use rows that it has locked or inserted
	UpdatesAhead                      // an update by key waits for the barrier
	OptimisticJoins                   // a join by key does not try two passes, in place of a cut; nor can it be tallied
	Tallies                           // a join takes a cut, and does not compare the stores' counts
	SharedJoins                       // each join has its own transactions; nor can it be tallied
	SharedCuts                        // a REPEATABLE READ transaction begins in every store, while its router holds their gates
	GuessedCounts                     // a function that spans stores runs again after each of its statements
	StraightTriggers                  // a trigger that spans stores and only inserts has its copy run too
	LocalSettings                     // a store answers SET LOCAL
	Deferral                          // no statement is answered early, so a transaction holds its hot rows
	CopiedRehearsals                  // an insert is rehearsed, and takes no answer from another transaction's rehearsal
	Branches                          // a statement that cannot be deferred makes the deferred updates run
	Guests                            // a holder does not get its row between two batches
	EarlyIDs                          // hidden ids are drawn only as their batch starts
	InsertsWithCommit                 // a holder's inserts run at once
	ReadsWithFlush                    // a read that makes deferred updates run does not go in their pipeline
	Ceilings                          // an id is shown only after a replicated write, even if it is under a ceiling or a bound
	ListedWrites                      // a lone write that scans crossed tables begins on a cut, and does not first run between two listings
	FoundKeys                         // a statement that has found a row for each of its keys has its snapshot checked all the same
	ShortSchemaMarks                  // the mark of a schema change is left to run out
	ListedUpdates                     // an update that runs ahead does not take its barrier's listing along
	DeferredCalls                     // no statement of stored code that spans stores is deferred
	PostponedInserts                  // such code's inserts do not wait for its updates of hot rows

	All Set = 1<<iota - 1
)

var names = []string{
	"plain_program", "kept_plans", "lasting_plans", "pipelined_reads", "pipelined_writes", "shared_reads", "optimistic_reads", "listed_reads", "inserts_ahead",
	"held_rows", "updates_ahead", "optimistic_joins", "tallies", "shared_joins", "shared_cuts", "guessed_counts", "straight_triggers", "local_settings", "deferral", "copied_rehearsals", "branches", "guests", "early_ids", "inserts_with_commit",
	"reads_with_flush", "ceilings", "listed_writes", "found_keys", "short_schema_marks", "listed_updates",
	"deferred_calls", "postponed_inserts",
}

// Has says whether a shortcut is in the set.
func (s Set) Has(shortcut Set) bool { return s&shortcut != 0 }

func (s Set) String() string {
	var list []string
	for i, name := range names {
		if s.Has(1 << i) {
			list = append(list, name)
		}
	}
	return strings.Join(list, ",")
}

// Off returns the shortcuts that a session must go without, and takes the parameter out of its start-up message.
func Off(startup map[string]string) (off Set, _ error) {
	list, testing := os.LookupEnv(Env)
	if !testing {
		return 0, nil
	}
	list += "," + startup[Parameter]
	delete(startup, Parameter)
	for name := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		switch i := slices.Index(names, name); {
		case name == "all":
			off = All
		case i < 0:
			return 0, fmt.Errorf("no shortcut is called %q; they are %s", name, All)
		default:
			off |= 1 << i
		}
	}
	return off, nil
}

// Draw returns what each run of a generated test's seed goes without. The first run keeps all, as users do. Two seeds in six, such as 2 and 3,
// have a second run: one loses some at random, and the other the rest.
func Draw(seed uint64) []Set {
	some := Set(rand.New(rand.NewPCG((seed+2)/3, 0)).Uint32()) & All
	switch seed % 6 {
	case 2:
		return []Set{0, some}
	case 3:
		return []Set{0, All &^ some}
	}
	return []Set{0}
}
