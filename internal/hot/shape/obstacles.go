package shape

// This file has every Obstacle. The comment of each block is an item of the list in docs/hot-rows.md, which
// go test ./test/manual -rewrite writes.

// The update has a subquery or `WITH`, reads another table, finds no row, or does more with its row than arithmetic and comparisons in the
// default collation.
const (
	ErrSubquery       Obstacle = "it has a subquery or another expression that is not plain"
	ErrOtherTable     Obstacle = "it reads another table"
	ErrPartOfColumn   Obstacle = "it sets a part of a column"
	ErrChangesKey     Obstacle = "it changes a key"
	ErrChangesNothing Obstacle = "it changes nothing"
	ErrNoRow          Obstacle = "its key finds no row, or one twice"
	ErrNotPlain       Obstacle = "it does more with its row than arithmetic and comparisons"
	ErrWholeRow       Obstacle = "it uses a whole row or a system column"
	ErrLocks          Obstacle = "it locks or deletes the row"
	ErrLocksMany      Obstacle = "it locks rows that no key names"
)

// The update has `RETURNING`, unless that gives only whole numbers and texts of its row, and the client sends its commit without waiting for
// them.
const (
	ErrReturned    Obstacle = "it returns more than whole numbers and texts of its row"
	ErrReturnsMore Obstacle = "it returns more than its row"
	ErrReturns     Obstacle = "its client waits for what it returns"
	ErrRowLimit    Obstacle = "its client fetches a few rows at a time"
)

// The row is nearly sold out or a client keeps it for long, or the update depends on an earlier one of its transaction.
const (
	ErrScarce Obstacle = "another update could change its outcome"
	ErrKept   Obstacle = "a client keeps its row for long"
	ErrTwice  Obstacle = "it depends on an earlier update of its transaction"
)

// The statement or a default uses a function, operator, cast or type of yours, or an OID, or casts a text to a time. An update may also call
// nothing volatile, and cast to no domain. An extension's immutable functions in C are fine.
const (
	ErrUnlisted    Obstacle = "it uses a function, operator, cast or type of the application, or makes a time of a text"
	ErrUnknownCode Obstacle = "it calls a function that may give another result elsewhere"
	ErrOID         Obstacle = "it uses an OID"
	ErrTimeWord    Obstacle = "it may spell a time as a word"
	ErrType        Obstacle = "a value is of a type that cannot be carried"
)

// An insert has over 64 rows, an index entry of over 2 kB, or a foreign key that is `MATCH FULL` over several columns or is not of numbers,
// UUIDs, texts, dates or enums.
const (
	ErrManyRows    Obstacle = "it has too many rows"
	ErrOverrides   Obstacle = "it overrides its own values"
	ErrArbiter     Obstacle = "its ON CONFLICT names no plain unique key"
	ErrMatchFull   Obstacle = "a foreign key is MATCH FULL"
	ErrParentHeirs Obstacle = "a parent has heirs"
	ErrKeyType     Obstacle = "a foreign key is not of numbers, uuids, texts, dates or enums"
)

// An insert's ids could come out of order, as when it draws one between two hot updates, or from a sequence that is nearly used up or does
// not count by 1. Or stored code may ask for one with `currval`.
const (
	ErrMayDraw       Obstacle = "it may or may not draw an id"
	ErrOwnIdentity   Obstacle = "it draws its own id for an identity column"
	ErrDrawOrder     Obstacle = "its rows draw several ids, in another order than that of their columns"
	ErrGivesAndDraws Obstacle = "its transaction both gives and draws the ids of one table"
	ErrNoTicket      Obstacle = "it needs an id between two updates, or its row is changed too often outside the queue"
	ErrBetween       Obstacle = "an insert between its transaction's updates draws an id"
	ErrSortedIDs     Obstacle = "it is given an id that sorts by the clock"
	ErrCurrval       Obstacle = "stored code may ask for its id with currval or lastval"
	ErrRecalled      Obstacle = "a trigger or a sequence with a CACHE draws an id that currval or lastval may ask for"
)

// The table has row security. An insert is still deferred if the policies read only the row, the role and custom settings, and let the
// writer read its row.
const (
	ErrRowSecurity Obstacle = "its table has row security"
	ErrPolicy      Obstacle = "its table has row security that depends on more than the row, the role and custom settings"
)

// The table is unlogged, or has rules, inheritance, an exclusion constraint, a deferrable or temporal unique key, a virtual column, a
// quoted amount of `money`, a partition with constraints of its own, or for an update a `NOT VALID` foreign key. Or a check, index or
// generated column uses a setting or your function.
const (
	ErrTableKind  Obstacle = "its table is unlogged, foreign, a partition or inherited"
	ErrRules      Obstacle = "its table has rules, or row security and partitions"
	ErrVirtual    Obstacle = "its table has a virtual column, or something else that is of no listed kind"
	ErrMoney      Obstacle = "its table's definition has an amount of money, which is read by lc_monetary"
	ErrConstraint Obstacle = "its table has an exclusion constraint, a deferrable or temporal key, or a NOT NULL that is not valid"
	ErrInvalidKey Obstacle = "its table has a foreign key that is not valid"
	ErrEquality   Obstacle = "a unique key has an equality of its own"
	ErrPartitions Obstacle = "its table has a replica trigger, or partitions with triggers, generated columns or rules of their own"
	ErrCheck      Obstacle = "a check, index or generated column calls a function of the application, or depends on the time or on a setting"
)

// The table has a trigger that [cannot be deferred](#triggers).
const (
	ErrTrigger       Obstacle = "a trigger does more than stamp its row with now()"
	ErrReacts        Obstacle = "a trigger can raise, skip its row or use another table, or is not for each row"
	ErrTouches       Obstacle = "a trigger sets a column that is tested, returned or part of a key"
	ErrLog           Obstacle = "a trigger inserts into a table that could refuse the row"
	ErrLogged        Obstacle = "it shares a table or a sequence with a trigger of a deferred write"
	ErrOwnTime       Obstacle = "a trigger reads the time in a way that no store can be told"
	ErrHidden        Obstacle = "a trigger could use one of the application's operators, casts or domains that run its code"
	ErrTriggerIDs    Obstacle = "a trigger makes an id that sorts by the clock"
	ErrBothTriggers  Obstacle = "it has several rows, and triggers both before and after them"
	ErrConditional   Obstacle = "it has ON CONFLICT or a trigger with a condition, and a trigger that uses another store"
	ErrHandlers      Obstacle = "its stored code uses several stores, and it has a savepoint or an EXCEPTION block"
	ErrTriggerFailed Obstacle = "a trigger of its table has failed at a commit"
)

// The table is published, and not under [`hot_rows.merge_in_feeds`](feeds.md). Even a listed one's update runs at once if it meets a
// trigger, partition, row filter or column list, or changes the transaction's own new row. So does every write in a store with a slot of
// another plugin than `pgoutput`.
const (
	ErrPublished        Obstacle = "a table is in a publication, and not under hot_rows.merge_in_feeds"
	ErrPublishedTrigger Obstacle = "it fires a trigger, and writes a published table"
	ErrPublication      Obstacle = "a publication may refuse its update"
	ErrBothVersions     Obstacle = "it changes its transaction's own row, of which a feed must get both versions"
	ErrSlot             Obstacle = "its store has a slot that decodes all tables"
)

// A client has read the table's [`xmin`](sql.md#xmin), or the table is being altered, or was altered on a direct connection, or a batch of it has failed in the last 30 s.
const (
	ErrXmin        Obstacle = "a client may have read its table's xmin, which is not under row_versions"
	ErrRedefined   Obstacle = "its table is being changed"
	ErrBatchFailed Obstacle = "a batch of its table has lately failed, and not for its values"
	ErrParentMoved Obstacle = "a parent has just moved"
	ErrDrifted     Obstacle = "its table was changed on a direct connection"
)

// The transaction is not `READ COMMITTED`, has over 256 deferred statements or one of over 64 KiB, finds no [room](deploy.md#a-routers-memory) for them, has changed its modes or run a plain
// `SET`, or may have deleted a parent of a deferrable key. Or its session has temporary tables, held cursors, advisory locks, or another
// encoding than `UTF8`.
const (
	ErrIsolation     Obstacle = "its transaction is not READ COMMITTED"
	ErrTooLarge      Obstacle = "its transaction is too large"
	ErrModes         Obstacle = "its transaction has modes or settings that cannot be carried"
	ErrRemovedParent Obstacle = "its transaction may have taken a parent from the rows of a deferrable key"
	ErrSession       Obstacle = "its session has temporary tables, held cursors or advisory locks"
)

// The transaction is already a holder or has really written that store, or [what follows](#what-may-follow-the-update) needs the row.
const (
	ErrHolds             Obstacle = "its transaction holds a hot row"
	ErrWritten           Obstacle = "its transaction has written to the store"
	ErrOtherWrites       Obstacle = "its transaction has writes in other stores that are not deferred"
	ErrTicket            Obstacle = "its transaction is given ids after it, and so takes a ticket and commits in that order"
	ErrReadsOn           Obstacle = "its transaction goes on to read or change rows that are not its own"
	ErrNotOwn            Obstacle = "it may read other rows than its transaction's own"
	ErrOwnKey            Obstacle = "it changes a key of its transaction's own row, misses it, or fails a check"
	ErrUnsteady          Obstacle = "it reads a table that checkouts write, or that changes often"
	ErrSameStore         Obstacle = "a later write in the same store cannot be deferred"
	ErrRefers            Obstacle = "a later insert that refers to its table cannot be deferred"
	ErrArrayOfKeys       Obstacle = "it follows an update, and has an array of keys"
	ErrClock             Obstacle = "it or a later statement reads the clock, whose values must follow the order of the row's updates"
	ErrStatementTime     Obstacle = "its statement_timestamp() is that of several statements"
	ErrUnpreparable      Obstacle = "its transaction has work that cannot be prepared"
	ErrSharedStore       Obstacle = "its transaction has other writes in the same store"
	ErrOpaque            Obstacle = "it is followed by a statement that the router cannot see through"
	ErrCatalog           Obstacle = "it is followed by a query of the catalog"
	ErrSavepoint         Obstacle = "a later statement really runs under a savepoint"
	ErrSavepointAfterKey Obstacle = "its transaction makes a savepoint after an insert that has a deferrable key to another store"
	ErrOlderRow          Obstacle = "it changes a row from before that savepoint"
	ErrUndone            Obstacle = "its transaction rolls back to a savepoint, over an update or over an insert that cannot be confirmed"
)

// The statement would fail, or has rare syntax that the router cannot rehearse.
const (
	ErrNoParent            Obstacle = "a parent is missing"
	ErrTaken               Obstacle = "a unique key is taken"
	ErrBadValue            Obstacle = "a value does not fit its column"
	ErrDenied              Obstacle = "its role may not read or lock all that it refers to"
	ErrFailsUnderSavepoint Obstacle = "it fails under a savepoint"
	ErrFailsBehindInsert   Obstacle = "it fails behind an insert or a trigger that may fail too"
	ErrOwnName             Obstacle = "it has a name that begins with cleave_"
	ErrUnwritten           Obstacle = "its rehearsal cannot be written"
	ErrUnrehearsed         Obstacle = "its rehearsal has failed"
	ErrHandedBack          Obstacle = "its batch has handed it back"
)

// cleave's user is [not a superuser](external.md#privileges).
const (
	ErrSuperuser Obstacle = "cleave's user is not a superuser"
)
