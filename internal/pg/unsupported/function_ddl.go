package unsupported

// What DDL in stored code cannot do.
const (
	FailsElsewhere Kind = "fails in another store, changes roles, or adds a foreign key between stores to an existing table;"
	NotRepeated    Kind = "is followed by `COMMIT` in a procedure, or runs in a deferred trigger or a cascade between stores;"
	OneStoreDDL    Kind = "makes a relation of another store that the same statement fills or uses, or reads the time for another store's table;"
	UnknownText    Kind = "is in a function that is not PL/pgSQL and does more than DDL, or in one string with a setting, a temporary object, or DDL on a role, a database or an event trigger."
)
