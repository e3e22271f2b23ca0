package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

const fileVersion = 1

// A file is gzipped JSON lines: this header, then one operation a line.
type header struct {
	Version int `json:"version"`
	Count   int `json:"ops"`
	*Record
}

// Write stores the record in w, and closes w.
func (r *Record) Write(w *os.File) error {
	zip, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // fails only for an invalid level
	enc := json.NewEncoder(zip)
	err := enc.Encode(header{fileVersion, len(r.Ops), r})
	for i := 0; i < len(r.Ops) && err == nil; i++ {
		err = enc.Encode(&r.Ops[i])
	}
	return errors.Join(err, zip.Close(), w.Close())
}

// Create makes a file for a record. It never replaces one, because the checker needs every record since the load.
func Create(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

// Read loads a record from a file.
func Read(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a record of `shop run`: %w", path, err)
	}
	dec := json.NewDecoder(zip)
	head := header{Record: &Record{}}
	if err := dec.Decode(&head); err != nil {
		return nil, fmt.Errorf("%s is not a record of `shop run`: %w", path, err)
	}
	if head.Version != fileVersion {
		return nil, fmt.Errorf("%s has format %d, and this program reads format %d", path, head.Version, fileVersion)
	}
	for i := range head.Count {
		var op Op
		if err := dec.Decode(&op); err != nil {
			return nil, fmt.Errorf("%s: operation %d of %d: %w", path, i+1, head.Count, err)
		}
		head.Ops = append(head.Ops, op)
	}
	return head.Record, nil
}
