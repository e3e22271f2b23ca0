package store

import (
	"encoding/json"
	"slices"
	"strings"
)

// Standing is a store's relation to a group.
type Standing string

// The standings, in the order that a flip takes its source through them.
const (
	Owner    Standing = "owner"
	Holding  Standing = "holding"
	Fenced   Standing = "fenced"
	Handed   Standing = "handed"
	Follower Standing = "follower"
)

// Authority is what one store records about one group.
type Authority struct {
	Group int      `json:"group"`
	Epoch int64    `json:"epoch"`
	State Standing `json:"state"`
	Peer  string   `json:"peer"`

	Imminent bool `json:"imminent"` // a flip from this epoch has been asked for
	Evicting bool `json:"evicting"` // the flip under way fails the writers that are still open
}

// AllTables is the relation of a mark that covers the whole store.
const AllTables = "*"

// Marks lists, for each table, the deciders of the transactions that cross it. An empty name says that cuts read it.
type Marks map[string][]string

// SchemaMark is on a store's schema. A name that begins with OwnSchemaMark stands for that and AllTables, and is one process's own.
const (
	SchemaMark    = "#"
	OwnSchemaMark = SchemaMark + "/"
)

// Add takes a row of cleave.marks.
func (m Marks) Add(table string, deciders ...string) {
	if strings.HasPrefix(table, OwnSchemaMark) {
		m.Add(SchemaMark, deciders...)
		table = AllTables
	}
	m[table] = append(m[table], deciders...)
}

// UnmarshalJSON adds each.
func (m *Marks) UnmarshalJSON(text []byte) error {
	var rows map[string][]string
	err := json.Unmarshal(text, &rows)
	if *m = nil; rows != nil {
		*m = make(Marks, len(rows))
	}
	for table, deciders := range rows {
		m.Add(table, deciders...)
	}
	return err
}

// State is what a store tells those who follow it. It is never changed once published.
type State struct {
	Version       int64       `json:"version"`
	Catalog       int64       `json:"catalog"`
	Schema        int64       `json:"schema"` // as in catalog.Catalog
	DecisionEpoch int64       `json:"era"`
	Flushed       uint64      `json:"flushed"` // how far the log went
	Seeded        bool        `json:"seeded"`
	Watched       bool        `json:"watched"` // event triggers report its DDL; otherwise coordinators poll for it
	CanPrepare    bool        `json:"can_prepare"`
	Feeds         bool        `json:"feeds"`     // it has a publication or a logical slot
	Published     []string    `json:"published"` // the tables that those read, or AllTables
	Release       int         `json:"release"`   // PostgreSQL's, as in server_version_num
	Defaults      string      `json:"defaults"`  // changes with the settings that it has been given from the first store
	Authority     []Authority `json:"authority"`
	Marks         Marks       `json:"marks"`

	// Replicated is a transaction id before which every commit is on disk, and on the standbys.
	// A direct client's commit can show before it is, and in an external store so can one that gets a signal.
	Replicated string `json:"replicated"`

	// LongLease is nil unless some lease may be long, and true if the one that has come with this state is.
	LongLease *bool `json:"long_lease"`

	// Upgrading says that processes of an older format may be at work, so nothing may be done that they would not follow.
	// The first store's holds for the cluster.
	Upgrading bool `json:"upgrading"`

	Altered    *Altered             `json:"altered"` // in the first store
	Stamp      string               `json:"stamp"`
	Roll       map[string]Enrolment `json:"roll"`       // in the first store, by name
	Uncompared bool                 `json:"uncompared"` // with the first store, since an earlier release seeded it
	Unsurveyed bool                 `json:"unsurveyed"` // DDL has bypassed the routers, who cannot know yet what it has changed
}

// Altered is a version of the catalog that has changed nothing but some tables and sequences, none of which has a parent or an heir.
type Altered struct {
	Version int64             `json:"version"`
	Tables  map[uint32]string `json:"tables"` // their present names, by OID
}

// Publishes says whether a feed may read a table, or any if that is AllTables.
func (s *State) Publishes(table string) bool {
	return s.Feeds && (table == AllTables || slices.Contains(s.Published, AllTables) || slices.Contains(s.Published, table))
}

// takeDetails fills in what a store leaves out for one who has that version.
func (s *State) takeDetails(known *State) {
	s.Authority, s.Marks, s.Roll = known.Authority, known.Marks, known.Roll
}

// Group returns the store's record of a group.
func (s *State) Group(id int) (Authority, bool) {
	if i := slices.IndexFunc(s.Authority, func(a Authority) bool { return a.Group == id }); i >= 0 {
		return s.Authority[i], true
	}
	return Authority{}, false
}
