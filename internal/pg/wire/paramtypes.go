package wire

import (
	"github.com/jackc/pgx/v5/pgconn"
)

// ParamTypes describes a statement in a pipeline of its own, and returns the server's OIDs for the types of its parameters.
func (c *Conn) ParamTypes(q Query) ([]uint32, error) {
	var oids paramTypes
	q.Once = true
	c.QueueDescribe(&q)
	c.QueueSync()
	err := c.Receive(&oids)
	for i := 0; i < len(oids) && c.Translator != nil; i++ {
		oids[i] = c.Translator.ToStore(oids[i])
	}
	return oids, err
}

type paramTypes []uint32

func (p *paramTypes) Message(kind byte, body []byte) error {
	if f := (Fields{Rest: body}); kind == 't' {
		*p = f.OIDs()
	}
	return nil
}

func (*paramTypes) Notice(*pgconn.Notice) {}
