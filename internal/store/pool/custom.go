package pool

import (
	"cleave/internal/pg/wire"
)

// Once a custom setting has been set, PostgreSQL keeps it defined, as an empty string, until the connection ends. Where it
// never was, reading it gives NULL or an error. So a connection remembers which it may have. A session is given those
// that it has defined elsewhere, and is not lent a connection with any other that someone reads.

// Defined is the value of a custom setting that a session has defined, and that has no value of the session's now.
const Defined = "\x01"

// AvoidStrays has the pools lend no connection on which another session has defined a setting for which isRead is true.
// It must come before any other call.
func (ps *Pools) AvoidStrays(isRead func(name string) bool) { ps.isRead = isRead }

// MayDefine notes a custom setting that the connection may have from now on.
func (c *Conn) MayDefine(name string) {
	if _, known := c.custom[name]; !known {
		c.custom[name] = false
	}
}

// Knows says whether the connection may have a custom setting.
func (c *Conn) Knows(name string) bool {
	_, known := c.custom[name]
	return known
}

// Stray returns a custom setting that the connection may have and a session lacks, of those for which isRead is true.
func (c *Conn) Stray(s *Settings, isRead func(name string) bool) string {
	for name := range c.custom {
		if !s.Has(name) && isRead(name) {
			return name
		}
	}
	return ""
}

// hasCustom says whether the connection is sure to have all of a session's custom settings defined.
func (c *Conn) hasCustom(s *Settings) bool {
	for _, name := range s.custom {
		if !c.custom[name] {
			return false
		}
	}
	return true
}

// Definitions returns the queries that define those of them which it may lack.
func (c *Conn) Definitions(s *Settings) (queries []wire.Query) {
	const define = `SELECT pg_catalog.set_config($1, NULL, false) WHERE pg_catalog.current_setting($1, true) IS NULL`
	for _, name := range s.custom {
		if c.MayDefine(name); !c.custom[name] {
			queries = append(queries, wire.Text(define, name))
		}
	}
	return queries
}

func (c *Conn) queueDefinitions(s *Settings) {
	for _, q := range c.Definitions(s) {
		c.QueueSilent(&q)
	}
}
