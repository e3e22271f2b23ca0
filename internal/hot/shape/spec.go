package shape

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/sql/catalog"
)

// Spec is all that a batch knows of a deferred statement, besides its values. It is never changed once made.
type Spec struct {
	Target
	Columns    []string    // of an insert: those that its rows have, quoted
	References []Reference // of an insert
	Sequences  []string    // that an insert draws from
	Update     *Change

	RowSecurity bool     // of an insert, which must then have its own role, and cannot be copied
	Settings    []string // that its policies read, or may heed
}

// Target is a table, and the definition that its statements were rehearsed under.
type Target struct {
	Store, Table string
	Group        int
	Width        int // the number of the last column that Digest covers
	Digest       string
	Published    bool // so a batch must write its rows one by one, in the order of their statements
}

// Reference is a foreign key of an inserted row.
type Reference struct {
	OID           uint32 // in the first store
	Parent        string
	Group         int      // the parent's
	ParentColumns []string // quoted
	Types         []string // that the values of a key are read as
}

// Change is what an update does to one row. Its expressions name the row's columns by ColumnName, and the values
// that the rehearsal worked out by InputName. They use only built-in operators that no setting affects.
type Change struct {
	Key     []Field
	Image   []Field // the columns that the expressions read or set
	Inputs  []Field
	Guard   string
	Sets    map[int]string // by column number
	Passes  string         // of the row as it was: whether it will pass its checks
	Returns []int          // column numbers
	Sums    map[int]string // those of them that are no column of the table, as expressions of the new row
	Firing  *Firing        // nil if it fires no trigger, or only stamps
}

// Named returns the columns that a statement of its own must set, quoted.
func (c *Change) Named() (names []string) {
	if c.Firing != nil {
		return c.Firing.Named
	}
	for _, f := range c.Image {
		if c.Sets[f.Number] != "" && !f.Derived {
			names = append(names, f.Quoted)
		}
	}
	return names
}

// Firing returns nil unless a batch must fire the statement's triggers.
func (s *Spec) Firing() *Firing {
	if s.Update == nil {
		return nil
	}
	return s.Update.Firing
}

// Targets returns the tables that the statement writes.
func (s *Spec) Targets() []Target {
	if f := s.Firing(); f != nil {
		return append([]Target{s.Target}, f.Logs...)
	}
	return []Target{s.Target}
}

// Tables returns their names.
func (s *Spec) Tables() (names []string) {
	for _, t := range s.Targets() {
		names = append(names, t.Table)
	}
	return names
}

// Uses says whether the statement writes a table, or draws from a sequence.
func (s *Spec) Uses(name string) bool {
	return slices.Contains(s.Draws(), name) || slices.Contains(s.Tables(), name)
}

// Draws returns the sequences that its statement or its triggers draw from.
func (s *Spec) Draws() []string {
	if s.Firing() != nil {
		return slices.Concat(s.Sequences, s.Firing().Draws)
	}
	return s.Sequences
}

// Restarted is the name under which a TRUNCATE notes that it has restarted a sequence.
func Restarted(sequence string) string { return "restarted " + sequence }

// Alterations returns the names of the disturbances that would have waited for whoever has drawn from some sequences.
// See cleave.note_altered_sequences.
func Alterations(sequences []string) (names []string) {
	for _, sequence := range sequences {
		names = append(names, "altered "+sequence, Restarted(sequence))
	}
	return names
}

// Field is a column or an input.
type Field struct {
	Number  int
	Quoted  string
	Type    string
	Carrier uint32 // the built-in type that has the same binary form
	Derived bool   // PostgreSQL computes it
}

// ColumnName and InputName give the names that a Change's expressions use.
func ColumnName(number int) string { return "cleave_c" + strconv.Itoa(number) + "_" }

// InputName is described with ColumnName.
func InputName(index int) string { return "cleave_i" + strconv.Itoa(index) + "_" }

// RowName names a row by the binary values of its RowKey.
func RowName(store, table string, key [][]byte) string {
	name := append(append(append(append(make([]byte, 0, 64), store...), 0), table...), 0)
	for _, value := range key {
		name = append(binary.AppendUvarint(name, uint64(len(value))), value...)
	}
	return string(name)
}

// Name is the RowName with no key.
func (t Target) Name() string { return RowName(t.Store, t.Table, nil) }

// TableOfRow returns the Name of a row's table.
func TableOfRow(row string) string {
	store, _, _ := strings.Cut(row, "\x00")
	table, _ := SplitRowName(row)
	return RowName(store, table, nil)
}

// NameParent returns the RowName of a foreign key's parent, or "" if the key does not refer to the RowKey.
func NameParent(store string, key *catalog.ForeignKey, values []string) string {
	if !slices.Equal(key.ParentColumns, RowKey(key.Parent)) {
		return ""
	}
	parts := make([][]byte, len(values))
	for i, text := range values {
		var ok bool
		if parts[i], ok = Binary(baseOID(key.ParentColumns[i]), text); !ok {
			return ""
		}
	}
	return RowName(store, key.Parent.Qualified, parts)
}

// ShowRow returns a row's name for people to read.
func ShowRow(name string, rel *catalog.Relation) string {
	shown, key := SplitRowName(name)
	for i, value := range key {
		text, ok := "", false
		if columns := RowKey(rel); len(columns) == len(key) {
			text, ok = Text(baseOID(columns[i]), value)
		}
		if !ok || strings.Trim(text, "-0123456789") != "" {
			text = strconv.Quote(cmp.Or(text, string(value)))
		}
		shown += " " + text
	}
	return shown
}

// SplitRowName undoes RowName. It gives what it can of a name that RowName did not make.
func SplitRowName(name string) (table string, key [][]byte) {
	_, name, _ = strings.Cut(name, "\x00")
	table, name, _ = strings.Cut(name, "\x00")
	for rest := []byte(name); len(rest) > 0; {
		size, n := binary.Uvarint(rest)
		if n <= 0 || size > uint64(len(rest)-n) {
			break
		}
		key, rest = append(key, rest[n:n+int(size)]), rest[n+int(size):]
	}
	return table, key
}

const (
	varcharOID = pgtype.VarcharOID
	bpcharOID  = pgtype.BPCharOID
)

// integers are in order of size: 2, 4 and 8 bytes.
var integers = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}

func isText(oid uint32) bool { return oid == pgtype.TextOID || oid == varcharOID }

// family is the same for types whose values are equal exactly if their texts are. It is 0 for other types.
func family(oid uint32) uint32 {
	switch {
	case slices.Contains(integers, oid):
		return pgtype.Int8OID
	case isText(oid):
		return pgtype.TextOID
	case oid == pgtype.UUIDOID:
		return oid
	}
	return 0
}

// Text turns a binary value of a type that has a family, or of a boolean, into its text.
func Text(oid uint32, value []byte) (string, bool) {
	switch kind := slices.Index(integers, oid); {
	case value == nil:
	case kind >= 0 && len(value) == 2<<kind:
		n := int64(int8(value[0]))
		for _, b := range value[1:] {
			n = n<<8 | int64(b)
		}
		return strconv.FormatInt(n, 10), true
	case isText(oid):
		return string(value), true
	case oid == pgtype.UUIDOID && len(value) == 16:
		return pgtype.UUID{Bytes: [16]byte(value), Valid: true}.String(), true
	case oid == pgtype.BoolOID && len(value) == 1:
		return map[bool]string{true: "t", false: "f"}[value[0] != 0], true
	}
	return "", false
}

// keyText is Text for the column of a foreign key. Any session reads the text as that value, but equal values may have other texts.
func (c *Column) keyText(value []byte) (string, bool) {
	switch {
	case value == nil || family(c.BaseOID) != 0:
		return Text(c.BaseOID, value)
	case c.BaseOID == bpcharOID || c.Category == "E":
		return string(value), true
	case !c.hasKeyText():
		return "", false
	}
	types := typeMaps.Get().(*pgtype.Map) //nolint:forcetypeassert // the pool holds nothing else
	defer typeMaps.Put(types)
	var held any = &pgtype.Numeric{}
	if c.BaseOID == pgtype.DateOID {
		held = &pgtype.Date{}
	}
	_ = types.Scan(c.BaseOID, pgtype.BinaryFormatCode, value, held) // PostgreSQL has made the value
	text, err := types.Encode(c.BaseOID, pgtype.TextFormatCode, held, nil)
	return string(text), err == nil
}

var typeMaps = sync.Pool{New: func() any { return pgtype.NewMap() }}

func (c *Column) hasKeyText() bool {
	return family(c.BaseOID) != 0 || c.BaseOID == bpcharOID || c.Category == "E" || c.BaseOID == pgtype.DateOID || c.BaseOID == pgtype.NumericOID
}

// Binary undoes Text for a type that has a family.
func Binary(oid uint32, text string) ([]byte, bool) {
	switch kind := slices.Index(integers, oid); {
	case kind >= 0:
		n, err := strconv.ParseInt(text, 10, 16<<kind)
		return binary.BigEndian.AppendUint64(nil, uint64(n))[8-2<<kind:], err == nil
	case isText(oid):
		return append([]byte{}, text...), true
	case oid == pgtype.UUIDOID:
		var id pgtype.UUID
		err := id.Scan(text)
		return id.Bytes[:], err == nil
	}
	return nil, false
}

// IsTrue reads a boolean in binary form.
func IsTrue(value []byte) bool { return len(value) == 1 && value[0] != 0 }

// baseOID is the column's type in the first store, under any domains.
func baseOID(c *catalog.Column) uint32 {
	if c.Base != nil {
		return c.Base.TypeOID
	}
	return c.TypeOID
}
