package replicate

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// tid is a row's place: its page, and in the low 16 bits its line.
type tid uint64

func (t tid) page() int64 { return int64(t >> 16) }

func (t tid) String() string { return fmt.Sprintf("(%d,%d)", t.page(), uint16(t)) }

// hashedRowBytes is the length of a row's hash followed by its place, as a store sends them.
const hashedRowBytes = 8 + 6

// hashedRows is the aggregate that sends them.
func hashedRows(hash string) string {
	return `encode(coalesce(string_agg(int8send(` + hash + `) || tidsend(t.ctid), NULL), ''), 'base64')`
}

func splitHashedRow(row []byte) (hash uint64, place tid) {
	return binary.BigEndian.Uint64(row), tid(binary.BigEndian.Uint64(row[6:]) & (1<<48 - 1))
}

// pairing cancels the rows of two heaps against each other, by their hashes. A copy has its rows in nearly the order of
// their source, so few wait for long. The order decides only how many are left over, and never whether one is.
type pairing struct {
	shards [4]shard // by hash, since one core would be slower than the stores
	room   int      // for one side's waiting rows, and for as many that are given up

	turn     int // the side to read next
	misses   int
	patience int
}

type shard struct {
	waiting [2]map[uint64]tid
	strays  [2][]tid // left over
	givenUp [2]int   // of the waiting rows
}

// givenUp is in the place of a row that has been left over. It still cancels its equal, which the relay has usually put at the other heap's end.
const givenUp = ^tid(0)

func newPairing(room int) *pairing {
	p := &pairing{room: room, patience: 1}
	for i := range p.shards {
		p.shards[i].waiting = [2]map[uint64]tid{{}, {}}
	}
	return p
}

func (s *shard) add(side int, hash uint64, place tid) (met bool) {
	ours, theirs := s.waiting[side], s.waiting[1-side]
	other, met := theirs[hash]
	if met {
		if delete(theirs, hash); other == givenUp {
			s.givenUp[1-side]--
		}
	} else if _, twin := ours[hash]; twin {
		s.strays[side] = append(s.strays[side], place)
	} else {
		ours[hash] = place
	}
	return met
}

// add takes in some pages of one side. A side is read for as long as it meets rows of the other. If neither does, they
// take ever longer turns, which finds the one that is behind.
func (p *pairing) add(side int, rows []byte) {
	var met atomic.Bool
	var adding sync.WaitGroup
	for i := range uint64(len(p.shards)) {
		adding.Go(func() {
			for row := range slices.Chunk(rows, hashedRowBytes) {
				hash, place := splitHashedRow(row)
				if hash%uint64(len(p.shards)) == i && p.shards[i].add(side, hash, place) && !met.Load() {
					met.Store(true)
				}
			}
		})
	}
	adding.Wait()
	if p.turn, p.misses = side, p.misses+1; met.Load() {
		p.misses, p.patience = 0, 1
	} else if p.misses >= p.patience {
		p.turn, p.misses, p.patience = 1-side, 0, 2*p.patience
	}
}

// giveUp returns a side's rows that are left over, with those before a page that are still waiting.
func (p *pairing) giveUp(side int, before int64) (strays []tid) {
	for i := range p.shards {
		s := &p.shards[i]
		strays, s.strays[side] = append(strays, s.strays[side]...), nil
		for hash, place := range s.waiting[side] {
			if place.page() >= before {
				continue
			}
			if strays = append(strays, place); s.givenUp[side] < p.room/len(p.shards) {
				s.waiting[side][hash] = givenUp
				s.givenUp[side]++
			} else {
				delete(s.waiting[side], hash)
			}
		}
	}
	return strays
}

func (p *pairing) waiting(side int) (rows int) {
	for _, s := range p.shards {
		rows += len(s.waiting[side]) - s.givenUp[side]
	}
	return rows
}
