package unsupported

// What a transaction cannot do.
const (
	Serializable    Kind = "`SERIALIZABLE` over two stores, even by a cascade. Use `REPEATABLE READ` with row locks."
	TwoPhase        Kind = "`PREPARE TRANSACTION` and `SET TRANSACTION SNAPSHOT`. Connect to a store for those."
	FiredElsewhere  Kind = "A cascade whose triggers use two stores, and a `TRUNCATE` trigger that uses another."
	SetConstraints  Kind = "`SET CONSTRAINTS` in a function, if it would apply to a table that the transaction writes in another store, or to a key between stores. Send it by itself."
	DeferredChain   Kind = "A deferred trigger that fires a deferrable one, after such a function or at the end of a procedure that commits, if it involves dynamic SQL, settings or keys between stores."
	UnwatchedCommit Kind = "Changing `synchronous_commit` in a procedure that commits or a cursor `WITH HOLD`. A write during `COMMIT`, as by such a cursor, to a table with a foreign key between stores."
)
