// Package config reads the cluster file, which names every process of a cluster.
package config

import (
	"cmp"
	"sync/atomic"
	"time"

	"cleave/internal/base/secret"
)

// Version is the format of the cluster file.
const Version = 1

// SystemUser is the role that cleave's own processes use in a managed store.
const SystemUser = "cleave"

// Cluster is the content of a cluster file. Every address is host:port.
type Cluster struct {
	Version      int           `yaml:"version"`
	Database     string        `yaml:"database"`
	Secret       secret.Secret `yaml:"secret,omitempty"`
	SecretFile   string        `yaml:"secret_file,omitempty"` // Load puts its content in Secret
	PGBin        string        `yaml:"pg_bin,omitempty"`
	Stores       []Store       `yaml:"stores"` // the first holds the tables that are in no group
	Routers      []Router      `yaml:"routers"`
	Coordinators []Process     `yaml:"coordinators"`
	Movers       []Process     `yaml:"movers"`
	Control      []Control     `yaml:"control"`
	Pool         Pool          `yaml:"pool,omitempty"`
	HotRows      HotRows       `yaml:"hot_rows,omitempty"`
	LogSlow      time.Duration `yaml:"log_slow,omitempty"` // routers log the statements that take longer; none by default
	Drain        time.Duration `yaml:"drain,omitempty"`
	Archive      Archive       `yaml:"archive,omitempty"`
	RowVersions  []string      `yaml:"row_versions,omitempty"` // patterns for the tables whose xmin is only a row's version

	ring    secret.Ring              // as in SecretFile
	edition *atomic.Pointer[edition] // see Watch
	node    *atomic.Pointer[string]  // see KeepNode
}

// HasOnlyStores says whether the file is that of a store which has been released to its team.
func (c *Cluster) HasOnlyStores() bool {
	return len(c.Routers)+len(c.Coordinators)+len(c.Movers)+len(c.Control) == 0
}

// DrainTime is how long a router that is stopped serves its clients, once it takes no new ones.
func (c *Cluster) DrainTime() time.Duration { return cmp.Or(c.Drain, 30*time.Second) }

// Store is a managed group of nodes, or an external database with its own failover.
type Store struct {
	Name         string            `yaml:"name"`
	Nodes        []Node            `yaml:"nodes,omitempty"`
	External     string            `yaml:"external,omitempty"`      // a connection URL, which may list several hosts
	PasswordFile string            `yaml:"password_file,omitempty"` // Load adds its content to External
	ReadReplicas []string          `yaml:"read_replicas,omitempty"` // an external store's standbys that are never promoted
	Stanza       string            `yaml:"stanza,omitempty"`        // that an external store's own pgBackRest archives to
	Settings     map[string]string `yaml:"settings,omitempty"`      // PostgreSQL settings for managed nodes
	Text         `yaml:",inline"`
}

// Text says how a managed store encodes, sorts and classifies text. It is used once, when the store is created.
type Text struct {
	Locale        string `yaml:"locale,omitempty"`   // C.UTF-8 by default
	Encoding      string `yaml:"encoding,omitempty"` // UTF8 by default
	CType         string `yaml:"ctype,omitempty"`    // Locale by default
	ICULocale     string `yaml:"icu_locale,omitempty"`
	ICURules      string `yaml:"icu_rules,omitempty"`
	BuiltinLocale string `yaml:"builtin_locale,omitempty"`
}

// Node is one PostgreSQL and its supervisor.
type Node struct {
	Name     string `yaml:"name"`
	Postgres string `yaml:"postgres"`
	Addr     string `yaml:"addr"` // where the supervisor's peers call it
	HTTP     string `yaml:"http,omitempty"`
	Dir      string `yaml:"dir"`
}

// Router is one router process.
type Router struct {
	Name    string `yaml:"name"`
	Addr    string `yaml:"addr"` // where applications connect
	HTTP    string `yaml:"http,omitempty"`
	TLSCert string `yaml:"tls_cert,omitempty"`
	TLSKey  string `yaml:"tls_key,omitempty"`
}

// Process is a coordinator or a mover.
type Process struct {
	Name string `yaml:"name"`
	Addr string `yaml:"addr,omitempty"` // where routers call a coordinator
	HTTP string `yaml:"http,omitempty"` // metrics and health
}

// Control is one member of the embedded etcd.
type Control struct {
	Name string `yaml:"name"`
	Addr string `yaml:"addr"`
	Peer string `yaml:"peer"`
	HTTP string `yaml:"http,omitempty"` // the dashboard
	Dir  string `yaml:"dir"`
}

// HotRows governs the deferring of updates to contended counter rows.
type HotRows struct {
	Off []string `yaml:"off,omitempty"` // tables, with or without their schema, whose statements always run at once

	MergeInFeeds []string `yaml:"merge_in_feeds,omitempty"` // patterns for the published tables whose readers may get several transactions as one
}

// Pool limits a router's connections to each store, for each user.
type Pool struct {
	Size int `yaml:"size,omitempty"`
}
