// Package literal writes values as PostgreSQL reads them: strings in SQL, and arrays in text and binary format.
package literal

import (
	"encoding/binary"
	"strings"
)

// Text returns s as a string constant. It needs standard_conforming_strings, which routers and cleave's own connections insist on.
func Text(s string) string { return "'" + strings.ReplaceAll(s, "'", "''") + "'" }

// Array returns items as an array in text format. None of them is NULL.
func Array(items []string) string {
	array := []byte{'{'}
	for i, item := range items {
		if i > 0 {
			array = append(array, ',')
		}
		array = appendItem(array, item)
	}
	return string(append(array, '}'))
}

// NullableArray returns items as an array in text format, with NULL for nil.
func NullableArray(items [][]byte) []byte {
	array := []byte{'{'}
	for i, item := range items {
		if i > 0 {
			array = append(array, ',')
		}
		if item == nil {
			array = append(array, "NULL"...)
		} else {
			array = appendItem(array, item)
		}
	}
	return append(array, '}')
}

func appendItem[T string | []byte](array []byte, item T) []byte {
	array = append(array, '"')
	for i := range len(item) {
		if item[i] == '"' || item[i] == '\\' {
			array = append(array, '\\')
		}
		array = append(array, item[i])
	}
	return append(array, '"')
}

// BinaryArray builds an array in binary format.
type BinaryArray struct {
	ItemType uint32

	count uint32
	items []byte
}

// ItemTypeAt is where an array in binary format has the type of its items.
const ItemTypeAt = 8

// Add appends an item in binary format, or NULL for nil.
func (a *BinaryArray) Add(value []byte) {
	if a.count++; value == nil {
		a.items = append(a.items, 0xff, 0xff, 0xff, 0xff)
	} else {
		a.items = append(binary.BigEndian.AppendUint32(a.items, uint32(len(value))), value...)
	}
}

// AddInt appends an int4.
func (a *BinaryArray) AddInt(n int) {
	a.Add(binary.BigEndian.AppendUint32(make([]byte, 0, 4), uint32(n)))
}

// Bytes returns the array.
func (a *BinaryArray) Bytes() []byte {
	const dimensions, mayHaveNulls, firstIndex = 1, 1, 1
	value := make([]byte, 0, 20+len(a.items))
	for _, field := range []uint32{dimensions, mayHaveNulls, a.ItemType, a.count, firstIndex} {
		value = binary.BigEndian.AppendUint32(value, field)
	}
	return append(value, a.items...)
}
