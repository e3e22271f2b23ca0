package pool

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// Settings is a session's departures from its user's defaults. It is never changed once made.
type Settings struct {
	values map[string]string
	custom []string          // the names with a dot
	all    string            // equal for equal settings
	key    string            // the same, without those that are only Defined
	scope  string            // the same, without what cannot change a statement's meaning
	start  map[string]string // the options that its connections must have been started with

	accepted bool
}

// StartsWith goes before a setting's name, for the value that a connection is started with, and that RESET goes back to.
const StartsWith = "cleave.start."

// RoleID goes before the name of a setting that names a role, for that role's OID in the first store. That is 0 if it is not known.
const RoleID = "cleave.id_of_"

// NewSettings takes values by their names in lower case.
func NewSettings(values map[string]string) *Settings {
	s := &Settings{values: values}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if option, ok := strings.CutPrefix(name, StartsWith); ok {
			if s.start == nil {
				s.start = map[string]string{}
			}
			s.start[option] = values[name]
			s.all += name + "\x00" + values[name] + "\x00"
			continue
		}
		item := name + "\x00" + values[name] + "\x00"
		if s.all += item; values[name] != Defined {
			s.key += item
		}
		if strings.Contains(name, ".") {
			s.custom = append(s.custom, name)
		} else if name != "application_name" {
			s.scope += item
		}
	}
	return s
}

// AcceptedSettings is NewSettings for values that a store has taken from the session, under whatever rights it had then.
func AcceptedSettings(values map[string]string) *Settings {
	s := NewSettings(values)
	s.accepted = true
	return s
}

// With returns the settings with a name's value replaced.
func (s *Settings) With(name, value string) *Settings {
	values := map[string]string{}
	maps.Copy(values, s.values)
	values[name] = value
	changed := NewSettings(values)
	changed.accepted = s.accepted
	return changed
}

// Values returns a copy of the settings.
func (s *Settings) Values() map[string]string { return maps.Clone(s.values) }

// Custom lists the names that have a dot.
func (s *Settings) Custom() []string { return s.custom }

// Has says whether a setting is among them.
func (s *Settings) Has(name string) bool {
	_, ok := s.values[name]
	return ok
}

// Adding returns the settings with one more, unless they have that name.
func (s *Settings) Adding(name, value string) *Settings {
	if s.Has(name) {
		return s
	}
	return s.With(name, value)
}

// Key is equal for equal settings.
func (s *Settings) Key() string { return s.all }

func (s *Settings) equal(other *Settings) bool {
	return s == other || other != nil && s.key == other.key
}

// ranks order assignments. The user may have rights that its roles lack, and the encoding must not change under the others.
var ranks = map[string]int{"session_authorization": 1, "role": 2, "client_encoding": 3}

// Assignments returns the queries that set values, for the session or for the transaction.
func Assignments(values map[string]string, local bool) []wire.Query {
	rank := func(name string) int { return ranks[name] }
	var queries []wire.Query
	for _, name := range slices.SortedFunc(maps.Keys(values), func(a, b string) int { return rank(a) - rank(b) }) {
		if values[name] != Defined && !strings.HasPrefix(name, StartsWith) {
			queries = append(queries, assignment(name, values[name], local))
		}
	}
	return queries
}

// assignment leaves a store that lacks a tablespace its default one, as DDL does.
func assignment(name, value string, local bool) wire.Query {
	var tablespaces []string
	switch {
	case value == "":
	case name == "default_tablespace":
		tablespaces = []string{value}
	case name == "temp_tablespaces":
		tablespaces = catalog.SplitPath(value)
	}
	switch {
	case tablespaces != nil:
		return wire.Text(`SELECT pg_catalog.set_config($1, CASE WHEN $3::pg_catalog.name[] OPERATOR(pg_catalog.<@) ARRAY(
			SELECT spcname FROM pg_catalog.pg_tablespace UNION ALL SELECT '') THEN $2 ELSE '' END, $4)`, name, value, literal.Array(tablespaces), strconv.FormatBool(local))
	case local:
		return wire.Text(`SELECT pg_catalog.set_config($1, $2, true)`, name, value)
	}
	return wire.Text(`SELECT pg_catalog.set_config($1, $2, false)`, name, value)
}

// UnlessSet has an assignment do nothing if its setting has that value, since even that takes the right to change it.
func UnlessSet(q wire.Query) wire.Query {
	if name := string(q.Params[0]); !strings.Contains(name, ".") && ranks[name] == 0 {
		q.SQL += ` WHERE pg_catalog.current_setting($1) OPERATOR(pg_catalog.<>) $2`
	}
	return q
}

// Use gives a connection that is in no transaction exactly these settings.
func (c *Conn) Use(s *Settings) error {
	switch {
	case !s.equal(c.settings):
		c.QueueReset(s)
	case !c.hasCustom(s):
		c.queueDefinitions(s)
	default:
		c.Scope = s.scope
		return nil
	}
	c.QueueSync()
	err := c.Receive(nil)
	switch {
	case err == nil:
		c.settle(s)
	case s.accepted && !c.restores && sqlstate.Of(err) == sqlstate.InsufficientPrivilege:
		c.restores = true
		return c.Use(s)
	case sqlstate.Of(err) == sqlstate.Retry: // from cleave.require_role
		c.renames.Add(1)
	}
	return err
}

// QueueReset is Use at the end of the caller's pipeline. It returns what must follow if that succeeds.
func (c *Conn) QueueReset(s *Settings) (settled func()) {
	c.Unsettle()
	c.Scope = ""
	c.QueueSilent(&wire.Query{SQL: `SET SESSION AUTHORIZATION DEFAULT`})
	c.QueueSilent(&wire.Query{SQL: `RESET ROLE`})
	c.QueueSilent(&wire.Query{SQL: `RESET ALL`})
	c.Encoding, _ = c.Defaults.Value("client_encoding")
	c.QueueProof()
	c.QueueSilent(&HideParameters)
	c.queueDefinitions(s)
	restores := s.accepted && c.restores
	if restores {
		all, _ := json.Marshal(s.values) // which are strings
		c.QueueSilent(new(wire.Text(`SELECT cleave.restore_settings($1, $2)`, c.token(), string(all))))
	}
	for _, name := range s.custom {
		if setting, ok := strings.CutPrefix(name, RoleID); ok && s.values[name] != "0" && s.values[name] != Defined {
			c.QueueSilent(new(wire.Text(`SELECT cleave.require_role($1, $2, $3)`, c.token(), s.values[setting], s.values[name])))
		}
	}
	for _, q := range Assignments(s.values, false) {
		if unlessSet := UnlessSet(q); string(q.Params[0]) == "temp_buffers" { // once they are in use, only RESET can give another value
			q = unlessSet
		} else if restores && unlessSet.SQL != q.SQL { // one that has its default must count as set all the same
			q.SQL = unlessSet.SQL + ` OR (SELECT source OPERATOR(pg_catalog.<>) 'session' FROM pg_catalog.pg_settings WHERE pg_catalog.lower(name) OPERATOR(pg_catalog.=) $1)`
		}
		c.QueueSilent(&q)
	}
	return func() { c.settle(s) }
}

func (c *Conn) settle(s *Settings) {
	for _, name := range s.custom {
		c.custom[name] = true
	}
	c.settings, c.Scope = s, s.scope
}

// UseUnder sets them afresh if the catalog has changed since its last use. A statement that the change overtook may have run
// new code, whose settings no plan showed.
func (c *Conn) UseUnder(catalog int64, s *Settings) error {
	was := c.catalog
	if c.catalog = catalog; was == 0 || was >= catalog {
		return nil
	}
	c.Unsettle()
	return c.Use(s)
}

// Unsettle notes that the connection's settings are no longer known.
func (c *Conn) Unsettle() { c.settings, c.Stamp = nil, 0 }

// StartedWith says whether an option was in the connection's start-up message.
func (c *Conn) StartedWith(option string) bool {
	_, ok := c.start[option]
	return ok
}
