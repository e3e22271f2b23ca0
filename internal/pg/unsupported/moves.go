package unsupported

// What DDL cannot do to a table that is moving or reversible.
const (
	Uncopied Kind = "Changing a composite type or inheritance, `SET UNLOGGED`, dropping the last column, `ENABLE ALWAYS` or `REPLICA`, `DETACH PARTITION ... CONCURRENTLY`, and a column that [cannot be copied](#tables)."
	TwoMoves Kind = "Attaching a table that moves with another group."
	Truncate Kind = "A `TRUNCATE` that needs the follower emptied, as of a parent with its children."
	Lagging  Kind = "`CREATE UNIQUE INDEX CONCURRENTLY` that only a lagging follower fails. Let it catch up."
)
