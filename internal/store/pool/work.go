package pool

import (
	"maps"
	"time"
)

// A backend parses each statement once and plans it six times, which costs as much as some hundred runs. In a large schema no connection
// is used enough to pay for that with every table. So work goes to a connection that has done its like, if one is free.

// Work is what a connection is wanted for. The zero value is any.
type Work struct {
	Group int    // whose line it waits in
	Table uint32 // the OID of its first
	Reads bool   // it is a read that is a whole transaction
}

// standingFor is how long a connection that has carried many sessions' reads is kept from writers. Those stay for a commit, and behind a cut
// they would soon have every connection.
const standingFor = 25 * time.Millisecond

// experience is the work that a connection has been lent for.
type experience struct {
	tables      [topics]bool // by OID, but for those of reads, since one pipeline may have any table's
	reads       bool         // its last work did
	sharedReads time.Time
}

const topics = 251

// NoteSharedReads says that the connection carries the reads of several sessions.
func (c *Conn) NoteSharedReads() { c.experience.sharedReads = time.Now() }

// Fits says whether the connection can be given a session's settings, and then show no other.
func (c *Conn) Fits(s *Settings) bool { return c.suits(s, Joining, Work{}) > 0 }

// suits says how little must change before a session can use the connection, from 1 to perfect, or 0 if it cannot.
func (c *Conn) suits(s *Settings, claim Claim, w Work) int {
	past := &c.experience
	if past.reads && !w.Reads && claim != Joining && time.Since(past.sharedReads) < standingFor || !maps.Equal(c.start, s.start) ||
		len(c.custom) > 0 && c.Stray(s, c.home.isRead) != "" {
		return 0
	}
	score := 0
	for _, merit := range [...]bool{ // the weightiest first
		c.hasCustom(s), // which leaves the others to sessions that can use no other
		s.equal(c.settings),
		c.aside == claim.isAside(),
		past.reads == w.Reads,
		w.Reads || w.Table == 0 || past.tables[w.Table%topics],
	} {
		if score *= 2; merit {
			score++
		}
	}
	return 1 + score
}

const perfect = 32
