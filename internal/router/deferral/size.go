package deferral

const (
	maxDeferredSize = 64 << 10 // bytes of one statement's values

	// A transaction may always defer ownSize. Beyond that all share sharedSize, of which a router keeps some five copies by their commits.
	ownSize, sharedSize = 256 << 10, 32 << 20
)

// makeRoom counts a statement's values until the transaction ends, and says whether it may be deferred.
func (d *Deferral) makeRoom(values [][]byte) bool {
	size := 0
	for _, v := range values {
		size += len(v)
	}
	if size > maxDeferredSize {
		return false
	}
	if d.ownBytes+size <= ownSize {
		d.ownBytes += size
		return true
	}
	if d.hot.sharedBytes.Add(int64(size)) > sharedSize {
		d.hot.sharedBytes.Add(-int64(size))
		return false
	}
	d.sharedBytes += size
	return true
}

func (d *Deferral) leaveRoom() {
	if d.sharedBytes > 0 {
		d.hot.sharedBytes.Add(-int64(d.sharedBytes))
	}
}
