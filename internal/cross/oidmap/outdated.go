package oidmap

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/base/contain"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// No OID or column number is given twice, so what a map has matched stays right after a schema change. It only lacks what is new.
// A statement therefore waits for the next map only if it meets something that the last one lacks.

// renewWithin spreads the routers' loads of maps that nobody has needed.
const renewWithin = time.Minute

// Translator is Get for a connection to a primary, and loads a map only once that is needed.
func (ms *Maps) Translator(ctx context.Context, on *store.Primary, schema uint64) (wire.Translator, error) {
	l := ms.latest.Of(on.Store).Load()
	if l.serves(schema) {
		return l.Map, nil
	} else if l == nil || l.sure != on {
		return ms.Get(ctx, on.Store, schema)
	}
	l.renewal.Do(func() {
		contain.AfterFunc(renewWithin/2+rand.N(renewWithin/2), func() { _, _ = ms.Get(ms.life, on.Store, schema) }) // its use would try again
	})
	return &outdated{Map: l.Map, ms: ms, at: on.Store, schema: schema}, nil
}

// outdated serves one connection.
type outdated struct {
	*Map
	ms     *Maps // nil once it has been asked
	at     *store.Store
	schema uint64
	err    error
}

func (o *outdated) renewIf(lacking bool) {
	if ms := o.ms; lacking && ms != nil {
		var m *Map
		if m, o.err = ms.Get(ms.life, o.at, o.schema); o.err == nil {
			o.Map = m
		}
		o.ms = nil
	}
}

func (o *outdated) Err() error { return o.err }

// ToStore returns no type's OID after a failure.
func (o *outdated) ToStore(oid uint32) uint32 {
	_, known := o.toStore[oid]
	if o.renewIf(oid >= FirstUser && !known); o.err != nil {
		return math.MaxUint32
	}
	return o.Map.ToStore(oid)
}

func (o *outdated) ParameterDescription(body []byte) {
	for _, oid := range (&wire.Fields{Rest: body}).OIDs() {
		o.renewIf(o.lacksType(oid))
	}
	o.Map.ParameterDescription(body)
}

func (o *outdated) RowDescription(body []byte) []uint32 {
	for _, column := range wire.Columns(body) {
		table, number, oid := column.TableOID, int(int16(column.TableAttributeNumber)), column.DataTypeOID //nolint:gosec // system columns are negative
		numbers, known := o.columns[table]
		o.renewIf(o.lacksType(oid) || column.Format == pgtype.BinaryFormatCode && o.kindOf(oid) != "" || // whose values may have any
			table >= FirstUser && (!known || number > len(numbers) || number > 0 && numbers[number-1] == 0))
	}
	return o.Map.RowDescription(body)
}

func (m *Map) lacksType(oid uint32) bool {
	_, known := m.types[oid]
	return oid >= FirstUser && !known
}
