// Package catalogedit has every statement by which cleave writes PostgreSQL's own catalogs, where no command or hook would do.
// docs/catalog-edits.md lists them, with what undoes each.
package catalogedit

import "embed"

// Files has the scripts that make such edits from inside a store. They run among the store's own, in the order of their names.
//
//go:embed schema/*.sql migrations
var Files embed.FS

// MuteEventTriggers keeps every event trigger from firing in a transaction, which must then be rolled back.
const MuteEventTriggers = `DELETE FROM pg_event_trigger;`

// NarrowPublications is the first half of cleave.narrow_publications, for before cleave has a table. It returns their OIDs.
const NarrowPublications = `WITH narrowed AS (UPDATE pg_publication SET puballtables = false WHERE puballtables RETURNING oid) SELECT ARRAY(TABLE narrowed)`
