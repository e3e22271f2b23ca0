package oidmap

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// swapping returns a map between two stores, whose OIDs start at from and at to.
func swapping(from, to uint32) *Map {
	return &Map{
		tables:  map[uint32]uint32{from + 9: to + 9},
		columns: map[uint32][]uint16{from + 9: {1}},
		types: map[uint32]userType{
			from: {first: to}, from + 1: {first: to + 1, kind: array},
			from + 2: {first: to + 2, kind: composite}, from + 3: {first: to + 3, inner: from + 2},
		},
	}
}

func TestColumnsGetTheFirstStoresNumbers(t *testing.T) {
	m := swapping(0x4100, 0x4200)
	m.columns[0x4109] = renumber([]string{"id", "phone", "new"}, []string{"id", "", "email", "phone"})
	for given, want := range map[string]string{
		"\x41\x09\x00\x01": "\x42\x09\x00\x01", "\x41\x09\x00\x02": "\x42\x09\x00\x04", "\x41\x09\xff\xff": "\x42\x09\xff\xff",
		"\x41\x09\x00\x03": "\x00\x00\x00\x00", "\x41\x0a\x00\x01": "\x00\x00\x00\x00", "\x04\xeb\x00\x02": "\x04\xeb\x00\x02",
	} {
		field := []byte("\x00\x00" + given)
		m.translateColumn(field)
		require.Equal(t, want, string(field[2:]))
	}
}

// Translation changes nothing but OIDs, whatever it is given, and clears the origin of a column that it does not know.
func FuzzTranslation(f *testing.F) {
	const here, there = 0x4100, 0x4200
	f.Add(byte(2), []byte("\x00\x00\x00\x01\x00\x00\x41\x01\x00\x00\x00\x0c\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x41\x00"))
	f.Add(byte(1), []byte("\xff\xff\xff\xff\x00\x00\x00\x00\x00\x00\x41\x02\x7f\xff\xff\xff"))
	f.Add(byte(0), []byte("\x00\x01c\x00\x00\x00\x41\x09\x00\x01\x00\x00\x41\x03\xff\xff\xff\xff\xff\xff\x00\x01"))
	m := swapping(here, there)
	f.Fuzz(func(t *testing.T, kind byte, input []byte) {
		for which, translate := range []func([]byte){
			m.ParameterDescription,
			func(b []byte) { m.RowDescription(b) },
			func(b []byte) { m.Value(here+uint32(kind%4), b) },
		} {
			output := bytes.Clone(input)
			translate(output)
			for i := range output {
				cleared := which == 1 && bytes.Contains(output[max(i-5, 0):min(i+6, len(output))], make([]byte, 6)) && output[i] == 0
				require.True(t, output[i] == input[i] || input[i] == here>>8 && output[i] == there>>8 || cleared, "byte %d", i)
			}
		}
	})
}
