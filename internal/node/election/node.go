// Package election decides which node of a store is its primary. It does no I/O and reads no clock.
//
// Nodes send no commands. Each keeps asking the others for their reports, and derives its own goal from them.
//
//  1. A node that sees no sign of life from the primary suspects it. When an electorate suspects, its nodes move to the
//     next term. A node that sees a later term moves to it. A lone node can thus never disturb a healthy primary.
//  2. In a new term a node seals its log: it stops acknowledging the old primary, and only then reads its position.
//  3. A node that sees a sealed electorate votes, once, for the furthest log in it.
//  4. A node wins with the votes of an electorate whose logs its own covers. It is promoted when all of those logs
//     have been quiet for leaseWait.
//
// An acknowledged write is on a majority, which shares a node with every electorate. That node sealed after it had the
// write, so the winner has the write too. A router's lease began before that node received the write that renewed it,
// so the lease has run out by the promotion.
//
// That argument needs nodes that remember, and a node that restarts may have an old or empty disk. So it is not
// informed until it has learned the term from the others, and not a voter until it has caught up with a primary, unless a
// peer has its Farewell. An electorate is a majority made of voters, or else every node.
package election

import (
	"cmp"
	"time"

	"cleave/internal/base/timing"
)

// Node is one node's part in its store's elections, from the start of its supervisor to the end.
type Node struct {
	self  int
	peers []peer // self's entry is unused
	now   time.Duration
	local Local

	term     uint32 // never falls
	informed bool
	voter    bool
	catchUp  catchUp
	farewell Farewell // of the run before this one, if a peer has kept it
	round    round
	handOver int // whom to name when this node's leadership ends
}

// round is the state of one term.
type round struct {
	began     time.Duration
	vote      int // changes at most once, from Nobody
	successor int
	leader    int           // changes at most once, from Nobody
	following bool          // the leader was seen ready
	promoteAt time.Duration // set on winning
	silence   time.Duration // since the last sign of progress
	unheard   time.Duration // since the leader's last report
	doubt     string        // why the node will not vote; another term would not help
}

type peer struct {
	Report
	known        bool
	gone         bool // nothing listens at its address
	asked, heard time.Duration
	distantAt    time.Duration // when the present run of late answers will have lasted too long; 0 if there is none
}

// New returns node self of size nodes. Its clock starts at zero. Term is the newest on its disk.
func New(self, size int, term uint32) *Node {
	n := &Node{self: self, peers: make([]peer, size)}
	n.enter(max(term, 1))
	return n
}

// Hear takes a peer's report. Each peer must be asked one question at a time.
func (n *Node) Hear(from int, r Report, asked, now time.Duration) {
	p := &n.peers[from]
	if r.Leading && r.Term == n.term && r.Answers != p.Answers && !n.unfit(r) {
		n.round.silence = 0
	}
	if from == n.round.leader {
		n.round.unheard = 0
	}
	var distantAt time.Duration
	if r.JustWoke { // each waking puts a promotion off, so there is no time for patience
		distantAt = cmp.Or(p.distantAt, now+2*far)
	} else if now-asked >= far && !r.Slow { // it takes two
		distantAt = cmp.Or(p.distantAt, max(asked+timing.StuckLimit, now+2*far))
	}
	*p = peer{Report: r, known: true, asked: asked, heard: now, distantAt: distantAt}
}

// Refused notes that a peer's machine answered, and that no supervisor listens there.
func (n *Node) Refused(by int) { n.peers[by].gone = true }

// HandOver names the node that should win once this node's PostgreSQL has stopped.
func (n *Node) HandOver(to int) { n.handOver = to }

// Step takes the time and the state of the node's PostgreSQL, and returns what that should be doing.
func (n *Node) Step(now time.Duration, local Local) Goal {
	n.observe(now, local)
	n.advanceTerm()
	if !n.informed {
		n.learn()
	}
	if n.informed {
		n.regainVote()
		n.findLeader()
		n.elect()
		n.checkCaughtUp()
	}
	return n.goal()
}

func (n *Node) goal() Goal {
	switch r := n.round; {
	case r.following:
		return Goal{Follow, n.term, r.leader}
	case r.leader == n.self && n.now >= r.promoteAt:
		return Goal{Lead, n.term, n.self}
	}
	return Goal{Seal, n.term, Nobody}
}

// Report returns the node's state as of the last step.
func (n *Node) Report() Report {
	r := Report{
		Term: n.term, Informed: n.informed, Voter: n.voter, Suspects: n.suspects(), Sealed: n.sealed(),
		Vote: n.round.vote, Successor: n.round.successor,
		Leading: n.round.leader == n.self, Ready: n.local.Reached == Goal{Lead, n.term, n.self},
		Reading: n.local.Reading, Answers: n.local.Answers, Stalled: n.local.Stalled, Stuck: n.local.Stuck, Full: n.local.Full,
		Slow: n.local.Slow, Leaving: n.local.Leaving,
	}
	if r.Sealed {
		r.Disk, r.Quiet = n.local.Disk, n.now-n.local.QuietSince
	}
	return r
}

// Settled says whether the node works with a primary that shows signs of life, so that nothing is about to happen.
func (n *Node) Settled() bool {
	goal := n.goal()
	return goal.Task != Seal && n.local.Reached == goal && n.voter && !n.local.Leaving && n.handOver == Nobody &&
		(goal.Task == Lead || n.round.silence < absence/2 && !n.suspects())
}

func (n *Node) sealed() bool {
	goal := n.goal()
	if !n.informed || goal.Task != Seal || n.local.Reached != goal {
		return false
	}
	return n.local.Disk.Warm || n.local.Leaving || !n.voter || n.now-n.round.began >= holdBack
}

func (n *Node) observe(now time.Duration, local Local) {
	n.round.silence += min(now-n.now, longestStep)
	n.round.unheard += min(now-n.now, longestStep)
	if local.Rebuilds != n.local.Rebuilds {
		n.voter, n.catchUp = false, catchUp{since: now}
	}
	logArrived := local.Reading.Position != n.local.Reading.Position && local.Reading.Position.Timeline == n.term
	n.now, n.local = now, local
	if n.round.following && logArrived {
		if leader := n.peers[n.round.leader]; now-leader.heard < unsupervised && !n.unfit(leader.Report) {
			n.round.silence = 0
		}
	}
}

// unfit says whether this node might do better than a leader that is alive.
func (n *Node) unfit(leader Report) bool {
	return n.voter && !n.local.Full && (leader.Stalled || leader.Full)
}

func (n *Node) enter(term uint32) {
	n.term, n.catchUp, n.handOver = term, catchUp{since: n.now}, Nobody
	n.round = round{began: n.now, vote: Nobody, successor: Nobody, leader: Nobody}
}

func (n *Node) advanceTerm() {
	if n.local.Failed == (Goal{Lead, n.term, n.self}) {
		successor := n.handOver
		n.enter(n.term + 1)
		n.round.successor = successor
	}
	newest := n.local.Disk.End.Timeline
	for _, p := range n.peers {
		newest = max(newest, p.Term)
	}
	if newest > n.term {
		n.enter(newest)
	}
	if n.suspects() && n.electorate(func(r Report) bool { return r.Suspects }) != nil {
		n.enter(n.term + 1)
	}
}

func (n *Node) suspects() bool {
	switch r := n.round; {
	case !n.informed, r.leader == n.self:
		return false
	case r.leader != Nobody:
		leader := n.peers[r.leader]
		// A leader that is full or stuck needs no patience, once this node has the log that it won with, unless this node may be the cause.
		full := leader.Full && n.unfit(leader.Report)
		stuck := (leader.Stuck && n.now-leader.asked <= fresh || n.isDistant(leader)) && n.voter && !n.local.Full && !n.local.Slow
		return (full || stuck) && n.local.Reading.Position.Timeline == n.term ||
			r.silence >= patience || min(r.silence, r.unheard) >= absence || leader.gone || !leader.Leading
	case r.vote == abstain:
		return true
	default:
		return r.silence >= patience && r.doubt == ""
	}
}

// isDistant says whether a peer's network is slow, or its machine keeps standing still. It is not this node's, if a majority answers promptly.
func (n *Node) isDistant(p peer) bool {
	near := 1
	for _, other := range n.peers {
		if other.known && other.heard-other.asked < far && n.now-other.asked <= fresh {
			near++
		}
	}
	return p.distantAt != 0 && n.now >= p.distantAt && near >= n.majority()
}

func (n *Node) findLeader() {
	for i, p := range n.peers {
		if p.Term != n.term {
			continue
		}
		if p.Successor != Nobody {
			n.round.successor = p.Successor
		}
		if p.Leading && n.round.leader == Nobody {
			n.round.leader, n.round.silence = i, 0
		}
		n.round.following = n.round.following || p.Ready
	}
}
