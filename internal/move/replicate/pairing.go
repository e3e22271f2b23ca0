package replicate

import "encoding/binary"

// tid is a row's place: its page, and in the low 16 bits its line.
type tid uint64

func (t tid) page() int64 { return int64(t >> 16) }

// hashedRowBytes is the length of a row's hash followed by its place, as a store sends them.
const hashedRowBytes = 8 + 6

// pairing cancels the rows of two heaps against each other, by their hashes. A copy has its rows in nearly the order of
// their source, so few wait for long. The order decides only how many are left over, and never whether one is.
type pairing struct {
	waiting [2]map[uint64]tid
	strays  [2][]tid // left over

	turn     int // the side to read next
	misses   int
	patience int
}

func newPairing() *pairing { return &pairing{waiting: [2]map[uint64]tid{{}, {}}, patience: 1} }

// add takes in some pages of one side. A side is read for as long as it meets rows of the other. If neither does, they
// take ever longer turns, which finds the one that is behind.
func (p *pairing) add(side int, rows []byte) {
	ours, theirs, met := p.waiting[side], p.waiting[1-side], false
	for ; len(rows) >= hashedRowBytes; rows = rows[hashedRowBytes:] {
		hash, place := binary.BigEndian.Uint64(rows), tid(binary.BigEndian.Uint64(rows[6:])&(1<<48-1))
		if _, ok := theirs[hash]; ok {
			delete(theirs, hash)
			met = true
		} else if _, twin := ours[hash]; twin {
			p.strays[side] = append(p.strays[side], place)
		} else {
			ours[hash] = place
		}
	}
	if p.turn, p.misses = side, p.misses+1; met {
		p.misses, p.patience = 0, 1
	} else if p.misses >= p.patience {
		p.turn, p.misses, p.patience = 1-side, 0, 2*p.patience
	}
}

// giveUp returns a side's rows that are left over, with those before a page that are still waiting.
func (p *pairing) giveUp(side int, before int64) []tid {
	strays := p.strays[side]
	for hash, place := range p.waiting[side] {
		if place.page() < before {
			strays = append(strays, place)
			delete(p.waiting[side], hash)
		}
	}
	p.strays[side] = nil
	return strays
}
