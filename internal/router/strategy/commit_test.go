package strategy

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChooseCommit(t *testing.T) {
	for name, c := range map[string]struct {
		Commit
		want Path
		why  string // is in the reason
	}{
		"a read":                       {Commit{}, OneByOne, "no write"},
		"a write":                      {Commit{Voters: 1, Wrote: true}, OneByOne, "no write"},
		"locks in two stores":          {Commit{Voters: 2}, OneByOne, "no write"},
		"a write and a lock elsewhere": {Commit{Voters: 2, Wrote: true}, TwoPhase, "several stores"},
		"one of which must decide":     {Commit{Voters: 2, Wrote: true, Unpreparable: true}, TwoPhase, "several stores"},
		"all deferred":                 {Commit{Deferred: true}, Batch, "deferred"},
		"with writes elsewhere":        {Commit{Deferred: true, Voters: 2, Wrote: true}, Batch, "deferred"},
		"with a notification":          {Commit{Deferred: true, Unpreparable: true, SharesStore: true}, RunDeferred, "cannot be prepared"},
		"an insert beside a write":     {Commit{Deferred: true, SharesStore: true}, RunInserts, "same store"},
		"an update beside a write":     {Commit{Deferred: true, SharesStore: true, NeedsRows: true}, RunDeferred, "same store"},
	} {
		got, why := ChooseCommit(c.Commit)
		assert.Equal(t, c.want, got, "%s: %s", name, why)
		assert.Contains(t, why, c.why, name)
	}
}
