package router

import (
	"bytes"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// description is a store's answer to Describe. It is a wire.Sink.
type description struct {
	params []byte
	rows   []byte // nil if the statement returns none
	schema uint64 // the schema that it is true of
	path   string // and the search_path
}

func (d *description) Message(kind byte, body []byte) error {
	switch kind {
	case 't':
		d.params = bytes.Clone(body)
	case 'T':
		d.rows = bytes.Clone(body)
	}
	return nil
}

func (*description) Notice(*pgconn.Notice) {}

func (d *description) fields() []pgproto3.FieldDescription { return wire.Columns(d.rows) }

func (d *description) sendRows(out *wire.Buffer, formats []int16) {
	if d.rows == nil {
		out.Message('n', nil)
		return
	}
	fields := d.fields()
	for i := range fields {
		if len(formats) > 0 {
			fields[i].Format = formats[min(i, len(formats)-1)]
		}
	}
	out.Encode(&pgproto3.RowDescription{Fields: fields})
}

func (s *sessionState) describeAside(at *store.Store, q *wire.Query, d *description) error {
	return s.tx.Aside(at, s.login, s.settings, func(conn *pool.Conn) error {
		conn.QueueDescribe(q)
		conn.QueueSync()
		_, err := conn.Receive(d, nil)
		return err
	})
}
