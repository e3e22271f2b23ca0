package postgres

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// An unlogged GiST index stamps its pages from a counter, to tell which have been split since their parents were read. Every recovery
// starts that counter again, and an insert that then meets a higher stamp loops for ever. So an index that is kept gets the stamps
// of one that has just been built.

const (
	gistSpecial  = blockSize - 16 // where a page has the stamp of its last split
	gistPageID   = 0xFF81         // how it ends
	gistBuildLSN = 1
)

// restampGist does nothing to a relation of another kind.
func restampGist(file string) error {
	for segment := uint32(0); ; segment++ {
		name := file
		if segment > 0 {
			name = fmt.Sprint(file, ".", segment)
		}
		if more, err := restampSegment(name, segment*blocksPerSegment); !more || err != nil {
			return err
		}
	}
}

func restampSegment(name string, first uint32) (more bool, _ error) {
	f, err := os.OpenFile(name, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	var p page
	for i := range uint32(blocksPerSegment) {
		if _, err := f.ReadAt(p[:], int64(i)*blockSize); errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		isGist := native.Uint16(p[specialAt:]) == gistSpecial && native.Uint16(p[blockSize-2:]) == gistPageID
		if !isGist && first+i == 0 {
			return false, nil
		}
		if !isGist || !p.setChecksum(first+i) { // it is unused, or is left for PostgreSQL to report
			continue
		}
		clear(p[gistSpecial : gistSpecial+8])
		p.setLSN(gistBuildLSN)
		p.setChecksum(first + i)
		if _, err := f.WriteAt(p[:], int64(i)*blockSize); err != nil {
			return false, err
		}
	}
	return true, nil
}
