package election

import "cleave/internal/node/wal"

// Nothing on a disk proves it current, so in a store of three a restarted node needs both peers. But one that stops on purpose can leave
// the proof in the memory of a peer: its term, and where its log ended. That is true only until the node next does anything. So one peer
// alone gets it, and gives it only to the first run of the node that asks. A run that has not asked that peer cannot have become informed.

// Farewell is what a node knew once its PostgreSQL had stopped.
type Farewell struct {
	Term   uint32       `json:"term"`
	End    wal.Position `json:"end"` // zero if it had no vote
	System uint64       `json:"system"`
}

// Farewell takes the disk of a node that will give no further report. A larger store needs none, and could not tell when it is out of date.
func (n *Node) Farewell(disk Disk) (f Farewell, ok bool) {
	if f.Term = n.term; n.voter || n.hasLeft(disk) {
		f.End, f.System = disk.End, disk.System
	}
	return f, n.informed && len(n.peers) == 3
}

// Recall takes the farewell of the run just before this one.
func (n *Node) Recall(f Farewell) {
	if n.informed {
		return
	}
	if f.Term > n.term {
		n.enter(f.Term)
	}
	n.informed, n.round.vote, n.farewell = true, abstain, f
}

// regainVote follows the first seal, if the disk is the one that the node has left.
func (n *Node) regainVote() {
	n.voter = n.voter || n.hasLeft(n.local.Disk)
}

func (n *Node) hasLeft(disk Disk) bool {
	f := n.farewell
	return f.End.Timeline != 0 && n.local.Rebuilds == 0 && disk.End == f.End && disk.System == f.System
}

// Witness keeps one peer's farewell. A run is a random name for one start of that peer's supervisor. Messages may come late, in any order.
type Witness struct {
	runs     map[string]int // in the order in which they first asked
	farewell Farewell
	leftBy   int // or 0
}

// Asked notes a run's question, and returns the farewell if it is that run's to have.
func (w *Witness) Asked(run string) *Farewell {
	if w.runs == nil {
		w.runs = map[string]int{}
	}
	if w.runs[run] == 0 {
		w.runs[run] = len(w.runs) + 1
	}
	if w.leftBy == 0 || w.runs[run] != w.leftBy+1 {
		return nil
	}
	return new(w.farewell)
}

// Forget follows a question that may have come from a run of the peer which gives no name.
func (w *Witness) Forget() { w.leftBy = 0 }

// Keep takes a farewell, unless another run has asked since that run first did.
func (w *Witness) Keep(run string, f Farewell) bool {
	latest := w.runs[run] != 0 && w.runs[run] == len(w.runs)
	if latest {
		w.farewell, w.leftBy = f, w.runs[run]
	}
	return latest
}

// Missing returns the peers that have not answered lately.
func (n *Node) Missing() (peers []int) {
	for i, p := range n.peers {
		if i != n.self && (!p.known || p.gone || n.now-p.heard > patience) {
			peers = append(peers, i)
		}
	}
	return peers
}
