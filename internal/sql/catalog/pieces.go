package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

// A catalog is loaded in pieces: a relation with its indexes and all that is defined on it, a function, or a run of built-in
// functions. A piece's stamp changes with any of its rows in the system catalogs. A load returns every stamp, and only the
// pieces whose stamps the caller lacks.

// ErrIncomplete reports a load that was made for someone who had other pieces.
var ErrIncomplete = errors.New("the load lacks a part of the catalog")

// piece names one, as load.sql does.
type piece int64

// A move edits a few built-in functions, and each router would take 30 ms to decode them all.
const firstUserOID, builtinsInPiece = 16384, 128

func ofRelation(oid uint32) piece { return piece(oid) * 2 }

// Stamps returns LoadSQL's second parameter. The catalog may be nil.
func (c *Catalog) Stamps() string {
	list := []byte{'{'}
	for i := 0; c != nil && i < len(c.source.Stamps); i++ {
		if i > 0 {
			list = append(list, ',')
		}
		list = strconv.AppendInt(list, c.source.Stamps[i], 10)
	}
	return string(append(list, '}'))
}

// complete adds the pieces that have not changed since an earlier load.
func (d *dump) complete(earlier *dump) error {
	had := make(map[piece]int64, len(earlier.Pieces))
	for i, p := range earlier.Pieces {
		had[p] = earlier.Stamps[i]
	}
	kept := make(map[piece]bool, len(d.Pieces))
	for i, p := range d.Pieces {
		stamp, known := had[p]
		if kept[p] = !d.Loaded[i]; kept[p] && (!known || stamp != d.Stamps[i]) {
			return ErrIncomplete
		}
	}
	carry(&d.Relations, earlier.Relations, kept, func(r relationRow) piece { return ofRelation(cmp.Or(r.IndexOf, r.OID)) })
	carry(&d.Inherits, earlier.Inherits, kept, func(r inheritsRow) piece { return ofRelation(r.Child) })
	carry(&d.Columns, earlier.Columns, kept, columnRow.piece)
	carry(&d.Keys, earlier.Keys, kept, keyRow.piece)
	carry(&d.Checks, earlier.Checks, kept, checkRow.piece)
	carry(&d.Triggers, earlier.Triggers, kept, triggerRow.piece)
	carry(&d.ForeignKeys, earlier.ForeignKeys, kept, func(r foreignKeyRow) piece { return ofRelation(r.ChildOID) })
	carry(&d.Rules, earlier.Rules, kept, ruleRow.piece)
	carry(&d.Policies, earlier.Policies, kept, part.piece)
	carry(&d.Functions, earlier.Functions, kept, functionRow.piece)

	slices.SortFunc(d.Relations, func(a, b relationRow) int {
		return cmp.Or(cmp.Compare(a.Schema, b.Schema), cmp.Compare(a.Name, b.Name))
	})
	slices.SortFunc(d.Inherits, func(a, b inheritsRow) int {
		return cmp.Or(cmp.Compare(a.Child, b.Child), cmp.Compare(a.Parent, b.Parent))
	})
	slices.SortFunc(d.ForeignKeys, func(a, b foreignKeyRow) int { return CompareKeys(a.OID, b.OID) })
	slices.SortFunc(d.Functions, func(a, b functionRow) int { return cmp.Compare(a.OID, b.OID) })
	return nil
}

func (p part) piece() piece { return ofRelation(p.Relation) }

func (f functionRow) piece() piece {
	if f.OID < firstUserOID {
		return piece(f.OID/builtinsInPiece)*2 + 1
	}
	return piece(f.OID)*2 + 1
}

// carry puts the kept rows first, which leaves them nearly in order.
func carry[Row any](rows *[]Row, earlier []Row, kept map[piece]bool, of func(Row) piece) {
	all := make([]Row, 0, len(earlier)+len(*rows))
	for _, row := range earlier {
		if kept[of(row)] {
			all = append(all, row)
		}
	}
	*rows = append(all, *rows...)
}

// forLinking returns a copy whose rows can be given pointers to each other.
func (d *dump) forLinking() *dump {
	c := *d
	c.Relations, c.Columns, c.Keys, c.Checks = slices.Clone(d.Relations), slices.Clone(d.Columns), slices.Clone(d.Keys), slices.Clone(d.Checks)
	c.Triggers, c.ForeignKeys, c.Functions = slices.Clone(d.Triggers), slices.Clone(d.ForeignKeys), slices.Clone(d.Functions)
	return &c
}

// CompareKeys orders foreign keys as PostgreSQL fires their triggers, which is by names that end in an OID.
func CompareKeys(a, b uint32) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) }
