// Package oidmap lets clients know types and tables by the first store's OIDs, whichever store answers.
package oidmap

import (
	"cmp"
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"
)

// FirstUser is the lowest OID that can differ between stores.
const FirstUser = 16384

// Map translates between the first store and one other. It implements wire.Translator, and never changes.
type Map struct {
	toStore map[uint32]uint32 // types
	types   map[uint32]userType
	tables  map[uint32]uint32
	columns map[uint32][]uint16 // by the other store's table, and its column's number less one
}

// userType is a type of the other store.
type userType struct {
	first uint32
	kind  string // see the query in load.go
	inner uint32 // a domain's base type
}

// ToStore returns a type's OID in the store.
func (m *Map) ToStore(oid uint32) uint32 {
	if there, ok := m.toStore[oid]; ok {
		return there
	}
	return oid
}

// ToFirst is the reverse.
func (m *Map) ToFirst(oid uint32) uint32 { return cmp.Or(m.types[oid].first, oid) }

// ParameterDescription translates a message in place.
func (m *Map) ParameterDescription(body []byte) {
	for at := 2; at+4 <= len(body); at += 4 {
		m.translateType(body[at:])
	}
}

// RowDescription translates a message in place. If any column's binary form holds OIDs, it returns for each column
// the type to pass to Value, or 0.
func (m *Map) RowDescription(body []byte) (nested []uint32) {
	const afterName = 18
	for column, at := 0, 2; at < len(body); column++ {
		for at < len(body) && body[at] != 0 {
			at++
		}
		if at++; at+afterName > len(body) {
			break
		}
		field := body[at : at+afterName]
		m.translateColumn(field)
		if oid := m.translateType(field[6:]); field[afterName-1] == pgtype.BinaryFormatCode && m.kindOf(oid) != "" {
			nested = append(nested, make([]uint32, column+1-len(nested))...)
			nested[column] = oid
		}
		at += afterName
	}
	return nested
}

// translateColumn rewrites a table's OID and a column's number, which differs once a column has been dropped. Where the map
// lacks either, the result names no column at all.
func (m *Map) translateColumn(b []byte) {
	table, number := binary.BigEndian.Uint32(b), int(int16(binary.BigEndian.Uint16(b[4:])))
	numbers, known := m.columns[table]
	switch {
	case table < FirstUser:
	case known && number <= 0:
		m.translateTable(b)
	case known && number <= len(numbers) && numbers[number-1] != 0:
		m.translateTable(b)
		binary.BigEndian.PutUint16(b[4:], numbers[number-1])
	default:
		clear(b[:6])
	}
}

func (m *Map) translateTable(b []byte) {
	if first, ok := m.tables[binary.BigEndian.Uint32(b)]; ok {
		binary.BigEndian.PutUint32(b, first)
	}
}

// translateType rewrites the OID at the start of b, and returns the store's.
func (m *Map) translateType(b []byte) uint32 {
	oid := binary.BigEndian.Uint32(b)
	if oid >= FirstUser {
		if t, ok := m.types[oid]; ok {
			binary.BigEndian.PutUint32(b, t.first)
		}
	}
	return oid
}

const (
	array     = "array"
	composite = "composite"
	regclass  = "regclass"
	regtype   = "regtype"

	regclassOID, regtypeOID = 2205, 2206
)

func (m *Map) kindOf(oid uint32) string {
	switch t := m.types[oid]; {
	case oid == pgtype.RecordOID:
		return composite
	case oid == pgtype.RecordArrayOID:
		return array
	case oid == regclassOID:
		return regclass
	case oid == regtypeOID:
		return regtype
	case t.inner != 0:
		return m.kindOf(t.inner)
	default:
		return t.kind
	}
}

// Value translates, in place, the OIDs inside a value of the store's type oid in binary format. Values on their way to
// a store need no translation, because PostgreSQL ignores the OIDs of user types in them.
func (m *Map) Value(oid uint32, value []byte) {
	switch kind := m.kindOf(oid); {
	case kind == array && len(value) >= 12:
		dimensions, element := int(binary.BigEndian.Uint32(value)), m.translateType(value[8:])
		if m.kindOf(element) == "" || dimensions > (len(value)-12)/8 {
			return
		}
		for rest := value[12+8*dimensions:]; len(rest) >= 4; {
			rest = m.item(element, rest)
		}
	case kind == regtype && len(value) == 4:
		m.translateType(value)
	case kind == regclass && len(value) == 4:
		m.translateTable(value)
	case kind == composite && len(value) >= 4:
		for rest := value[4:]; len(rest) >= 8; {
			rest = m.item(m.translateType(rest), rest[4:])
		}
	}
}

// item translates a value that has its length in front, and returns what follows it.
func (m *Map) item(oid uint32, b []byte) []byte {
	size := min(max(int(int32(binary.BigEndian.Uint32(b))), 0), len(b)-4)
	m.Value(oid, b[4:4+size])
	return b[4+size:]
}
