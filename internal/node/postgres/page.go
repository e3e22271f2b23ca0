package postgres

import (
	"encoding/binary"

	"cleave/internal/node/wal"
)

// A relation's pages, from bufpage.h and checksum_impl.h. They are the same in PostgreSQL 15 to 18.
const (
	blockSize        = 8192
	blocksPerSegment = 1 << 30 / blockSize

	checksumAt, lowerAt, upperAt, specialAt, versionAt, itemsAt = 8, 12, 14, 16, 18, 24
)

var native = binary.NativeEndian

var checksumOffsets = [32]uint32{
	0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
	0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
	0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
	0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
}

type page [blockSize]byte

// sequencePage is the one that PostgreSQL makes when it replays the record.
func sequencePage(s wal.NewSequence) *page {
	const special, magic, layout, inUse = blockSize - 8, 0x1717, 4, 1 << 15
	p, upper := new(page), (special-len(s.Row))&^7
	p.setLSN(s.End)
	for at, value := range map[int]int{lowerAt: itemsAt + 4, upperAt: upper, specialAt: special, versionAt: blockSize | layout} {
		native.PutUint16(p[at:], uint16(value))
	}
	native.PutUint32(p[itemsAt:], uint32(upper|inUse|len(s.Row)<<17))
	copy(p[upper:], s.Row)
	native.PutUint32(p[special:], magic)
	p.setChecksum(0)
	return p
}

func (p *page) setLSN(lsn wal.LSN) {
	native.PutUint32(p[:], uint32(lsn>>32))
	native.PutUint32(p[4:], uint32(lsn))
}

// setChecksum does so for the page's place in its relation, and says whether it was right already.
func (p *page) setChecksum(block uint32) bool {
	had, sums := native.Uint16(p[checksumAt:]), checksumOffsets
	native.PutUint16(p[checksumAt:], 0)
	for i := range blockSize/4 + 2*len(sums) { // it ends with two rounds of zeros
		mixed := sums[i%len(sums)]
		if i < blockSize/4 {
			mixed ^= native.Uint32(p[4*i:])
		}
		sums[i%len(sums)] = mixed*16777619 ^ mixed>>17
	}
	for _, sum := range sums {
		block ^= sum
	}
	native.PutUint16(p[checksumAt:], uint16(block%65535+1))
	return had == native.Uint16(p[checksumAt:])
}
