// Package contention counts a router's transactions on each row that they update by key.
//
// It is all that an update costs for the sake of hot rows, as long as it meets nobody. So a row goes by a hash of its key, which takes
// no allocation. Two rows with one hash would only seem more contended than they are.
package contention

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// Row stands for a row, or for all those of a table that no key names.
type Row uint64

var seed = maphash.MakeSeed()

// RowOf takes the parameters that hold the values of a key's columns. It is the same in text and in binary format for integers, texts and UUIDs.
func RowOf(table *catalog.Relation, key []*catalog.Column, q *wire.Query, params []int) Row {
	var h maphash.Hash
	h.SetSeed(seed)
	h.WriteString(table.Qualified)
	for i, param := range params {
		column, value, isText := key[i], q.Params[param], q.ParamFormat(param) == pgtype.TextFormatCode
		h.WriteByte(0)
		if h.WriteString(column.Name); column.Base != nil {
			column = column.Base
		}
		var buf [8]byte
		var id pgtype.UUID
		switch oid := column.TypeOID; {
		case oid == pgtype.UUIDOID && isText && id.Scan(string(value)) == nil:
			value = id.Bytes[:]
		case oid != pgtype.Int2OID && oid != pgtype.Int4OID && oid != pgtype.Int8OID || len(value) == 0:
		case isText:
			if n, err := strconv.ParseInt(string(value), 10, 64); err == nil {
				value = binary.BigEndian.AppendUint64(buf[:0], uint64(n)) //nolint:gosec // only its bits count
			}
		default:
			n := int64(int8(value[0])) //nolint:gosec // it has the sign
			for _, b := range value[1:] {
				n = n<<8 | int64(b)
			}
			value = binary.BigEndian.AppendUint64(buf[:0], uint64(n)) //nolint:gosec // only its bits count
		}
		h.Write(value)
	}
	return Row(h.Sum64())
}

// Counts are those of one router. The zero value is ready.
type Counts struct {
	mu       sync.Mutex
	rows     map[Row]int
	arrivals map[string]int64 // by table
	names    map[Row][2]string
}

// Name gives a row that has been entered its table's name and its own, for Taken.
func (c *Counts) Name(row Row, table, name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.names[row] = [2]string{table, name}
}

// Taken has, by table, a row's name for each transaction that is on it. It is nil if there are over so many rows.
func (c *Counts) Taken(most int) (rows map[string][][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.names) == 0 || len(c.names) > most {
		return nil
	}
	rows = map[string][][]byte{}
	for row, name := range c.names {
		rows[name[0]] = append(rows[name[0]], slices.Repeat([][]byte{[]byte(name[1])}, min(c.rows[row], most))...)
	}
	return rows
}

// Enter counts a transaction in on a row until Leave. It returns how many others are there, and how many have ever come to the table's rows.
func (c *Counts) Enter(table string, row Row) (others int, arrivals int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rows == nil {
		c.rows, c.arrivals, c.names = map[Row]int{}, map[string]int64{}, map[Row][2]string{}
	}
	others = c.rows[row]
	c.rows[row]++
	c.arrivals[table]++
	return others, c.arrivals[table]
}

// Leave undoes Enter.
func (c *Counts) Leave(rows ...Row) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, row := range rows {
		if c.rows[row]--; c.rows[row] == 0 {
			delete(c.rows, row)
			delete(c.names, row)
		}
	}
}
