package oidmap

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// swapping returns a map between two stores, whose OIDs start at from and at to.
func swapping(from, to uint32) *Map {
	return &Map{
		tables: map[uint32]uint32{from + 9: to + 9},
		types: map[uint32]userType{
			from: {first: to}, from + 1: {first: to + 1, kind: array},
			from + 2: {first: to + 2, kind: composite}, from + 3: {first: to + 3, inner: from + 2},
		},
	}
}

// Translation changes nothing but OIDs, whatever it is given.
func FuzzTranslation(f *testing.F) {
	const here, there = 0x4100, 0x4200
	f.Add(byte(2), []byte("\x00\x00\x00\x01\x00\x00\x41\x01\x00\x00\x00\x0c\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x41\x00"))
	f.Add(byte(1), []byte("\xff\xff\xff\xff\x00\x00\x00\x00\x00\x00\x41\x02\x7f\xff\xff\xff"))
	f.Add(byte(0), []byte("\x00\x01c\x00\x00\x00\x41\x09\x00\x01\x00\x00\x41\x03\xff\xff\xff\xff\xff\xff\x00\x01"))
	m := swapping(here, there)
	f.Fuzz(func(t *testing.T, kind byte, input []byte) {
		for _, translate := range []func([]byte){
			m.ParameterDescription,
			func(b []byte) { m.RowDescription(b) },
			func(b []byte) { m.Value(here+uint32(kind%4), b) },
		} {
			output := bytes.Clone(input)
			translate(output)
			for i := range output {
				require.True(t, output[i] == input[i] || input[i] == here>>8 && output[i] == there>>8, "byte %d", i)
			}
		}
	})
}
