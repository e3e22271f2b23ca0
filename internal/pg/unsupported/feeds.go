package unsupported

// What a publication, a subscription or a reader cannot do.
const (
	NotOwned    Kind = "Publishing a table that the store does not own, or creating, enabling or refreshing a subscription to one. DDL that puts a published or subscribed table in another store's group."
	Publication Kind = "Publishing cleave's own tables, or taking a table out of a publication that stands for all tables or a schema."
	Unpublished Kind = "A `TRUNCATE` that a publication would send without that of its child in another store. In a function, `CREATE TABLE AS` with rows that a publication would miss."
	Origin      Kind = "Under a replication origin, and outside the first store: writing a published table or a store that cannot prepare, notifying, a procedure that commits, and asking for the origin."
	Reader      Kind = "A routed reader that `synchronous_standby_names` lists and, from PostgreSQL 17, a direct one at a store of several nodes."
)
