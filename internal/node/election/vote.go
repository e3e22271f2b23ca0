package election

import (
	"cmp"
	"slices"
	"time"
)

// member is a node of an electorate.
type member struct {
	Report
	index int
	heard time.Duration
}

// electorate returns the nodes of this term that meet a condition, if they can speak for the store: the voters among
// them if those are a majority, or else all nodes if none is missing.
func (n *Node) electorate(meets func(Report) bool) []member {
	var all, voters []member
	for i, p := range n.peers {
		if i == n.self {
			p = peer{Report: n.Report(), asked: n.now, heard: n.now}
		}
		if p.Term == n.term && n.now-p.asked <= fresh && meets(p.Report) {
			all = append(all, member{p.Report, i, p.heard})
			if p.Voter {
				voters = append(voters, all[len(all)-1])
			}
		}
	}
	switch {
	case len(voters) >= n.majority():
		return voters
	case len(all) == len(n.peers):
		return all
	}
	return nil
}

func (n *Node) majority() int { return len(n.peers)/2 + 1 }

func (n *Node) elect() {
	if n.round.leader != Nobody {
		return
	}
	if !n.sealed() {
		n.round.silence = 0 // the delay is this node's own
		return
	}
	if n.round.vote == Nobody {
		n.castVote()
	}
	if n.round.vote == n.self {
		n.countVotes()
	}
}

func (n *Node) castVote() {
	sealed := n.electorate(func(r Report) bool { return r.Sealed })
	if n.round.doubt = n.doubt(sealed); sealed == nil || n.round.doubt != "" {
		return
	}
	successor := n.round.successor
	for i, p := range n.peers {
		awaited := i == successor && n.now-n.round.began < successorWait || p.Leaving && !p.gone && n.now-p.asked <= fresh
		if awaited && !slices.ContainsFunc(sealed, func(m member) bool { return m.index == i }) {
			return
		}
	}
	best := slices.MaxFunc(sealed, func(a, b member) int {
		return cmp.Or(
			a.Disk.End.Compare(b.Disk.End),
			prefer(a.index == successor, b.index == successor),
			prefer(!a.Full, !b.Full),
			prefer(a.Disk.Warm, b.Disk.Warm),
			prefer(a.Disk.Resting, b.Disk.Resting),
			cmp.Compare(b.index, a.index))
	})
	n.round.vote, n.round.silence = best.index, 0
}

func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func (n *Node) countVotes() {
	// The logs are compared again, because this node may have had another disk when a vote for it was cast.
	backers := n.electorate(func(r Report) bool {
		return r.Sealed && r.Vote == n.self && r.Disk.End.Compare(n.local.Disk.End) <= 0
	})
	if backers == nil || n.doubt(backers) != "" {
		return
	}
	n.round.leader, n.voter = n.self, true
	n.round.promoteAt = n.local.QuietSince + leaseWait
	for _, m := range backers {
		n.round.promoteAt = max(n.round.promoteAt, m.heard-m.Quiet+leaseWait)
	}
}

// The reasons that an electorate's disks cannot settle an election.
const (
	doubtForeign = "the nodes hold different databases; empty the directory of each node that holds the wrong one"
	doubtEmpty   = "most nodes are empty, so acknowledged writes may be missing; " +
		"restore their directories, or restart a node that has data with --trust-disk"
)

func (n *Node) doubt(electorate []member) string {
	var system uint64
	var lost int
	var trusted bool
	for _, m := range electorate {
		if system != 0 && m.Disk.System != 0 && m.Disk.System != system {
			return doubtForeign
		}
		system = max(system, m.Disk.System)
		if m.Disk.End.Timeline != 0 {
			trusted = trusted || m.Disk.Trusted
		} else if !m.Disk.Spared {
			lost++
		}
	}
	if system != 0 && lost >= n.majority() && !trusted {
		return doubtEmpty
	}
	return ""
}

// Waiting says what keeps the node from knowing a primary, or nothing if it knows one.
func (n *Node) Waiting() string {
	switch {
	case !n.informed:
		return "it has restarted, and must hear the term from the other nodes"
	case n.round.leader != Nobody && !n.suspects():
		return ""
	case n.round.doubt != "":
		return n.round.doubt
	}
	return "an election needs a majority of nodes that have a vote, or else every node"
}
