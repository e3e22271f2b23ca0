package wire

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/pg/sqlstate"
)

// Buffer collects outgoing messages.
type Buffer []byte

// Message adds a whole message.
func (b *Buffer) Message(kind byte, body []byte) {
	*b = append(binary.BigEndian.AppendUint32(append(*b, kind), uint32(len(body)+4)), body...)
}

// Header adds what goes ahead of a body of that size.
func (b *Buffer) Header(kind byte, size int) {
	*b = binary.BigEndian.AppendUint32(append(*b, kind), uint32(size+4))
}

// Strings adds a message whose body is a list of strings.
func (b *Buffer) Strings(kind byte, fields ...string) {
	at := b.begin(kind)
	b.CStrings(fields...)
	b.finish(at)
}

// Row adds a DataRow.
func (b *Buffer) Row(values [][]byte) {
	at := b.begin('D')
	b.values(values)
	b.finish(at)
}

// CStrings adds strings, each ended by a zero byte, outside any message.
func (b *Buffer) CStrings(fields ...string) {
	for _, f := range fields {
		b.cstring(f)
	}
}

// Query adds a query in the form that Fields.Query reads, outside any message.
func (b *Buffer) Query(q *Query) {
	b.statement(q)
	b.arguments(q)
}

// Encode adds a message that is off the hot path.
func (b *Buffer) Encode(m pgproto3.Message) {
	if grown, err := m.Encode(*b); err == nil { // it fails only past 1 GB
		*b = grown
	}
}

// Error adds an ErrorResponse.
func (b *Buffer) Error(e *pgconn.PgError) { b.Encode(errorResponse(e)) }

// Notice adds a NoticeResponse.
func (b *Buffer) Notice(n *pgconn.Notice) {
	b.Encode((*pgproto3.NoticeResponse)(errorResponse((*pgconn.PgError)(n))))
}

func errorResponse(e *pgconn.PgError) *pgproto3.ErrorResponse {
	return &pgproto3.ErrorResponse{
		Severity: e.Severity, SeverityUnlocalized: e.SeverityUnlocalized, Code: e.Code, Message: e.Message,
		Detail: e.Detail, Hint: e.Hint, Position: e.Position, InternalPosition: e.InternalPosition,
		InternalQuery: e.InternalQuery, Where: e.Where, SchemaName: e.SchemaName, TableName: e.TableName,
		ColumnName: e.ColumnName, DataTypeName: e.DataTypeName, ConstraintName: e.ConstraintName,
		File: e.File, Line: e.Line, Routine: e.Routine,
	}
}

func decodeError(body []byte) *pgconn.PgError {
	var m pgproto3.ErrorResponse
	if err := m.Decode(body); err != nil {
		return &pgconn.PgError{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: sqlstate.ProtocolViolation, Message: err.Error()}
	}
	return pgconn.ErrorResponseToPgError(&m)
}

func (b *Buffer) begin(kind byte) int {
	*b = append(*b, kind, 0, 0, 0, 0)
	return len(*b) - 4
}

func (b *Buffer) finish(at int)    { binary.BigEndian.PutUint32((*b)[at:], uint32(len(*b)-at)) }
func (b *Buffer) cstring(s string) { *b = append(append(*b, s...), 0) }
func (b *Buffer) uint16(n int)     { *b = binary.BigEndian.AppendUint16(*b, uint16(n)) }
func (b *Buffer) uint32(n uint32)  { *b = binary.BigEndian.AppendUint32(*b, n) }

func (b *Buffer) formats(formats []int16) {
	b.uint16(len(formats))
	for _, f := range formats {
		b.uint16(int(f))
	}
}

func (b *Buffer) parse(name string, q *Query) {
	at := b.begin('P')
	b.cstring(name)
	b.statement(q)
	b.finish(at)
}

func (b *Buffer) statement(q *Query) {
	b.cstring(q.SQL)
	b.uint16(len(q.ParamOIDs))
	for _, oid := range q.ParamOIDs {
		b.uint32(oid)
	}
}

func (b *Buffer) bind(portal, statement string, q *Query) {
	at := b.begin('B')
	b.cstring(portal)
	b.cstring(statement)
	b.arguments(q)
	b.finish(at)
}

func (b *Buffer) arguments(q *Query) {
	b.formats(q.ParamFormats)
	b.values(q.Params)
	b.formats(q.ResultFormats)
}

func (b *Buffer) values(values [][]byte) {
	size := 0
	for _, p := range values {
		size += 4 + len(p)
	}
	if size > readerSize { // or what follows could have it copied again
		*b = slices.Grow(*b, size+readerSize)
	}
	b.uint16(len(values))
	for _, p := range values {
		if p == nil {
			b.uint32(1<<32 - 1)
			continue
		}
		b.uint32(uint32(len(p)))
		*b = append(*b, p...)
	}
}

func (b *Buffer) execute(portal string, maxRows uint32) {
	at := b.begin('E')
	b.cstring(portal)
	b.uint32(maxRows)
	b.finish(at)
}

// named adds a Describe or a Close, of a statement ('S') or a portal ('P').
func (b *Buffer) named(kind, object byte, name string) {
	at := b.begin(kind)
	*b = append(*b, object)
	b.cstring(name)
	b.finish(at)
}

// Fields takes a message's body apart. Its results point into the body. Reading past the end yields zeros, and Err
// reports it.
type Fields struct {
	Rest   []byte
	broken bool
}

// Err reports a body that was too short or too long for what was read.
func (f *Fields) Err() error {
	if f.broken || len(f.Rest) > 0 {
		return ErrMalformed
	}
	return nil
}

func (f *Fields) take(n int) []byte {
	if n < 0 || n > len(f.Rest) {
		f.Rest, f.broken = nil, true
		return nil
	}
	taken := f.Rest[:n:n]
	f.Rest = f.Rest[n:]
	return taken
}

// CString reads a string that ends in a zero byte.
func (f *Fields) CString() []byte {
	s := f.take(bytes.IndexByte(f.Rest, 0))
	f.take(1)
	return s
}

// Uint reads an unsigned integer of size bytes.
func (f *Fields) Uint(size int) (n uint32) {
	for _, b := range f.take(size) {
		n = n<<8 | uint32(b)
	}
	return n
}

// Message reads a whole message. Its kind is 0 if there is none.
func (f *Fields) Message() (kind byte, body Fields) {
	kind = byte(f.Uint(1))
	if body.Rest = f.take(int(f.Uint(4)) - 4); f.broken {
		return 0, Fields{}
	}
	return kind, body
}

// Query reads what Buffer.Query wrote.
func (f *Fields) Query() Query {
	return Query{SQL: string(f.CString()), ParamOIDs: f.OIDs(), ParamFormats: f.Formats(nil), Params: f.Values(nil), ResultFormats: f.Formats(nil)}
}

// Formats appends a counted list of format codes to into.
func (f *Fields) Formats(into []int16) []int16 {
	for n := f.Uint(2); n > 0 && !f.broken; n-- {
		into = append(into, int16(f.Uint(2)))
	}
	return into
}

// OIDs reads a counted list of type OIDs.
func (f *Fields) OIDs() (oids []uint32) {
	for n := f.Uint(2); n > 0 && !f.broken; n-- {
		oids = append(oids, f.Uint(4))
	}
	return oids
}

// Values appends a counted list of values to into, with nil for NULL.
func (f *Fields) Values(into [][]byte) [][]byte {
	n := int(f.Uint(2))
	for into = slices.Grow(into, min(n, len(f.Rest))); n > 0 && !f.broken; n-- {
		var value []byte
		if size := int32(f.Uint(4)); size != -1 {
			value = f.take(int(size))
		}
		into = append(into, value)
	}
	return into
}

// Name reads that of a statement or a portal.
func (f *Fields) Name() []byte { return CutName(f.CString()) }

// CutName returns as much of a name as PostgreSQL keeps.
func CutName(name []byte) []byte {
	const longest = 63
	end := min(len(name), longest)
	for end < len(name) && end > longest-utf8.UTFMax+1 && !utf8.RuneStart(name[end]) {
		end--
	}
	return name[:end]
}
