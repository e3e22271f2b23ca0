package unsupported

// What no statement can do, even in one store.
const (
	Setting        Kind = "`standard_conforming_strings = off`, client-only encodings such as SJIS, `log_parameter_max_length_on_error`, `debug_print_plan`, and dynamic SQL while `track_counts` is off."
	Protocol       Kind = "Physical replication connections, and fast-path function calls."
	Shadow         Kind = "A function of yours that the `search_path` puts ahead of one that the router rewrites, such as `now`, `txid_current` or `currval`. Give its schema."
	SequenceValue  Kind = "`pg_sequences.last_value` and its function, as in `pg_dump` 18. Select from the sequence, or use `cleave backup`."
	StoreNumber    Kind = "Outside the first store, [what only that one can tell](copying.md#what-would-change-its-meaning): snapshots, positions in the log, and OIDs other than those of tables and types. Select it in a statement of its own."
	OtherSessions  Kind = "Outside the first store, a write or stored code that looks in `pg_stat_activity` or `pg_locks` for other sessions or advisory locks. Use a plain `SELECT`, or `pid = pg_backend_pid()`."
	Statistics     Kind = "Sizes and statistics in dynamic SQL or `CREATE TABLE AS`. A function or view may ask only for the size of a table that it names."
	Pages          Kind = "A function on a relation's pages or statistics, such as `pg_prewarm`, if the relation is computed or the statement uses another store."
	ReferenceTable Kind = "A write to PostGIS's `spatial_ref_sys`, which every store has, unless it uses no other table and comes through a router at `READ COMMITTED`."
	Xmin           Kind = "[Some uses of `xmin`](#xmin)."
)
