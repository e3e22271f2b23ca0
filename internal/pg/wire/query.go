// Package wire speaks the PostgreSQL protocol on the paths where every allocation counts. It alone builds pipelines to the stores
// (pipeline.go, handler.go), and shares them between sessions (shared.go). The linter keeps other packages from building one.
//
// A queued query carries its result's Handler, so it can go in anyone's round trip. In a list for Exec, q.To(handler) does
// that. Sessions share a pipeline as members of a Shared, and a Lane decides when that is sent.
package wire

import (
	"bytes"
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// Query is one statement with its parameters. Formats follow the protocol: none means all text, one applies to all.
type Query struct {
	SQL           string
	ParamOIDs     []uint32
	Params        [][]byte // nil is NULL
	ParamFormats  []int16
	ResultFormats []int16
	Own           bool // its parameters and results are cleave's own text, so UTF-8 whatever the connection's encoding
	Shielded      bool // no cancel request may overtake it
	Once          bool // not worth keeping prepared
	Promise       *Promise
	Origins       []Origin // of its first columns, for a description that is relayed
	Copies        string   // if it is a binary COPY TO: a query with the same columns

	// Reusable, if it equals SQL, keeps a relayed query prepared in spite of Once. Its client expects a fresh parse, so the caller
	// must look out for a schema change that would give its parameters or its columns other types. See Conn.Misbound.
	Reusable string

	handler Handler // see To
}

// ParamFormat returns the format of one parameter.
func (q *Query) ParamFormat(i int) int16 {
	if len(q.ParamFormats) == 0 {
		return 0
	}
	return q.ParamFormats[min(i, len(q.ParamFormats)-1)]
}

// Extensible returns a copy that has a type and a format for each parameter, and room to Append more.
func (q *Query) Extensible(more int) Query {
	n, e := len(q.Params), *q
	e.Params = append(make([][]byte, 0, n+more), q.Params...)
	e.ParamOIDs, e.ParamFormats = make([]uint32, n, n+more), make([]int16, n, n+more)
	copy(e.ParamOIDs, q.ParamOIDs)
	for i := range n {
		e.ParamFormats[i] = q.ParamFormat(i)
	}
	return e
}

// Append adds a parameter to a query that Extensible returned.
func (q *Query) Append(value []byte, oid uint32, format int16) {
	q.Params, q.ParamOIDs, q.ParamFormats = append(q.Params, value), append(q.ParamOIDs, oid), append(q.ParamFormats, format)
}

// Clone returns a query that shares no values with q.
func (q *Query) Clone() Query {
	b := make(Buffer, 0, 128)
	b.arguments(q)
	f := Fields{Rest: b}
	return Query{
		SQL: q.SQL, ParamOIDs: q.ParamOIDs, Once: q.Once, Own: q.Own, Promise: q.Promise,
		ParamFormats: f.Formats(nil), Params: f.Values(make([][]byte, 0, len(q.Params))), ResultFormats: f.Formats(nil),
	}
}

// Text returns a query whose parameters and results are cleave's own text.
func Text(sql string, params ...string) Query {
	q := Query{SQL: sql, Own: true, Params: make([][]byte, len(params))}
	for i, p := range params {
		q.Params[i] = []byte(p)
	}
	return q
}

// Result is what one query returned.
type Result struct {
	Rows    [][][]byte
	Tag     string
	Notices []*pgconn.Notice
}

// Execer runs queries on one connection.
type Execer interface {
	// Exec sends the queries in one pipeline, closed by one Sync. It returns the results of those that have no handler, and on
	// an error only of those before the one that failed. A *pgconn.PgError of severity ERROR is the server's refusal; after any other
	// error the connection is lost and the outcome is unknown.
	Exec(ctx context.Context, queries ...Query) ([]Result, error)
}

// Equal says whether two queries have the same text and parameters.
func (q *Query) Equal(other Query) bool {
	return q.SQL == other.SQL && slices.EqualFunc(q.Params, other.Params, bytes.Equal)
}

// Same is Equal for clients' queries, whose NULLs, types, formats and promises count too.
func (q *Query) Same(other *Query) bool {
	bothNull := func(a, b []byte) bool { return (a == nil) == (b == nil) }
	return q.Equal(*other) && slices.EqualFunc(q.Params, other.Params, bothNull) &&
		slices.Equal(q.ParamOIDs, other.ParamOIDs) && slices.Equal(q.ParamFormats, other.ParamFormats) &&
		slices.Equal(q.ResultFormats, other.ResultFormats) &&
		(q.Promise == other.Promise || q.Promise != nil && other.Promise != nil && q.Promise.KeptBy(other.Promise.Fields))
}
