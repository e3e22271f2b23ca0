package wire

import "encoding/binary"

// CopyData is rows in COPY's binary format.
type CopyData struct{ bytes []byte }

// Add appends a row whose values are in binary format. Nil is NULL.
func (d *CopyData) Add(values [][]byte) {
	if d.bytes == nil {
		d.bytes = append(make([]byte, 0, 8<<10), "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"...)
	}
	b := Buffer(d.bytes)
	b.values(values)
	d.bytes = b
}

// QueueCopy adds a COPY FROM STDIN (FORMAT binary) together with its rows, of which there is at least one.
func (c *Conn) QueueCopy(q *Query, d *CopyData, h Handler) {
	c.Queue(q, h)
	c.steps[len(c.steps)-1].fed = true
	c.out.Message('d', binary.BigEndian.AppendUint16(d.bytes, 0xffff))
	c.out.Message('c', nil)
}
