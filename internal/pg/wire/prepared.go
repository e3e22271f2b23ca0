package wire

import (
	"encoding/binary"
	"strconv"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	maxPrepared     = 512
	statementPrefix = "cleave."
)

// statementCache names the statements that are prepared on one connection.
type statementCache struct {
	names   *simplelru.LRU[statementKey, string]
	evicted []string // still open on the server
	serial  int
}

type statementKey struct{ sql, oids, scope string }

// prepare queues a Parse unless the statement is prepared already, and notes it in s for the case that it fails.
func (c *Conn) prepare(q *Query, s *step) (name string) {
	cache := &c.prepared
	if len(c.steps) == 0 { // at the head of a pipeline, no error can make the server skip these
		for _, name := range cache.evicted {
			c.out.named('C', 'S', name)
		}
		cache.evicted = cache.evicted[:0]
	}
	if q.Once {
		c.parse("", q)
		return ""
	}
	if cache.names == nil {
		cache.names, _ = simplelru.NewLRU(maxPrepared, func(_ statementKey, name string) {
			cache.evicted = append(cache.evicted, name)
		})
	}
	var oids []byte
	for _, oid := range q.ParamOIDs {
		oids = binary.AppendUvarint(oids, uint64(oid))
	}
	s.statement = statementKey{q.SQL, string(oids), c.Scope}
	name, ok := cache.names.Get(s.statement)
	if !ok {
		cache.serial++
		name = statementPrefix + strconv.Itoa(cache.serial)
		cache.names.Add(s.statement, name)
		c.parse(name, q)
		s.parsing = true
	}
	return name
}

func (c *Conn) parse(name string, q *Query) {
	if c.Translator != nil && len(q.ParamOIDs) > 0 {
		translated := Query{SQL: q.SQL}
		for _, oid := range q.ParamOIDs {
			translated.ParamOIDs = append(translated.ParamOIDs, c.Translator.ToStore(oid))
		}
		q = &translated
	}
	if NeedsConverting(q.SQL, c.Encoding) {
		encoded, ok := Encode(q.SQL, c.Encoding)
		if !ok { // it names something that the client could not
			encoded = `DO 'BEGIN RAISE untranslatable_character; END'`
		}
		q = &Query{SQL: encoded, ParamOIDs: q.ParamOIDs}
	}
	c.out.parse(name, q)
}

// ForgetPrepared makes every statement be prepared afresh, as it must after a schema change.
func (c *Conn) ForgetPrepared() {
	if c.prepared.names != nil {
		c.prepared.names.Purge()
	}
}
