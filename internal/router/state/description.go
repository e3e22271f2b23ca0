package state

import (
	"bytes"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// Description is a store's answer to Describe. It is a wire.Sink.
type Description struct {
	Params []byte
	Rows   []byte         // nil if the statement returns none
	Schema txn.SchemaMark // the schema that it is true of
	Path   string         // and the search_path
}

// Message keeps the parameters' and the rows' descriptions.
func (d *Description) Message(kind byte, body []byte) error {
	switch kind {
	case 't':
		d.Params = bytes.Clone(body)
	case 'T':
		d.Rows = bytes.Clone(body)
	}
	return nil
}

// Notice ignores it.
func (*Description) Notice(*pgconn.Notice) {}

// Fields returns the columns.
func (d *Description) Fields() []pgproto3.FieldDescription { return wire.Columns(d.Rows) }

// SendRows describes the columns to a client that wants them in these formats.
func (d *Description) SendRows(out *wire.Buffer, formats []int16) {
	if d.Rows == nil {
		out.Message('n', nil)
		return
	}
	fields := d.Fields()
	for i := range fields {
		if len(formats) > 0 {
			fields[i].Format = formats[min(i, len(formats)-1)]
		}
	}
	out.Encode(&pgproto3.RowDescription{Fields: fields})
}

// DescribeAside has a store describe a query, outside the transaction.
func (s *Session) DescribeAside(at *store.Store, q *wire.Query, d *Description) error {
	return s.Tx.Aside(at, s.Login, s.Settings, func(conn *pool.Conn) error {
		conn.QueueDescribe(q)
		conn.QueueSync()
		err := conn.Receive(d)
		return err
	})
}
