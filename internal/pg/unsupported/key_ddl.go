package unsupported

// What DDL cannot do to a foreign key between stores.
const (
	KeyPartition  Kind = "Attaching a partition with rows to the child, or detaching one `CONCURRENTLY` from either table. Before PostgreSQL 18, adding or retyping the key on an existing partitioned table; give it to each partition."
	KeyValidation Kind = "Adding a column with both a default and the key, adding valid and `NOT VALID` keys in one statement, or validating above `READ COMMITTED`."
	KeyPending    Kind = "Taking either table into another group while checks are deferred."
	KeyOff        Kind = "`DISABLE TRIGGER ALL`. Use `DISABLE TRIGGER USER`, or `session_replication_role = replica` to switch keys off."
	KeyType       Kind = "A key that compares by session settings or a custom cast, has a custom composite, array or range type, or has a `PERIOD`."
)
