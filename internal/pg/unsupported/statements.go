package unsupported

// What a statement that spans stores cannot do.
const (
	TwoStores      Kind = "Writing or locking rows of two stores. Use a statement for each, or `FOR UPDATE OF`."
	ThroughView    Kind = "Writing through a view that spans stores, locking through a view or a subquery in `FROM`, or reading a view that writes or locks. Name the table."
	StoredCode     Kind = "A rule, policy, sequence, or [code that the router cannot run](#stored-code-that-uses-several-stores), if it uses two stores or another than the statement writes."
	Unseen         Kind = "Another store's table or sequence that only dynamic SQL, a computed name or a temporary relation reaches. No handler catches this."
	FirstStoreOnly Kind = "Advisory locks, temporary tables or large objects, beside a write or lock outside the first store."
	LateSetting    Kind = "Changing a setting under an open cursor, by `set_config` outside the select list, or by any function under row security. Set it beforehand."
	SameName       Kind = "Two tables of one name, if that is also used without a schema. Give them aliases."
	View           Kind = "A temporary view. Also a `security_invoker` view that uses a schema which the caller may not, or is read by a view that runs as its owner."
	ViewOperator   Kind = "A view with an extension's type and `USING`, `NULLIF`, `IS DISTINCT FROM` or a simple `CASE`, if it runs as its owner or the `search_path` lacks that extension. Use `=`."
	RuleRows       Kind = "In the simple protocol, a write whose rule returns rows."
	Storage        Kind = "`TABLESAMPLE`, and system columns or `pg_column_size` of a fetched table."
	Grouping       Kind = "Under `GROUP BY` a primary key, selecting a fetched `json`, `xml` or geometric column, or any column of a table with heirs. Join it to the grouped result."
	LossyValue     Kind = "A fetched value whose text would read back as another, as that of a `seg`, a `jsonpath`, a PostGIS box or a nested `xml` or `tsquery` may."
	LongList       Kind = "An `IN` list of 100 or more arrays, rows or binary enums. Use `= ANY`."
	Syntax         Kind = "Rare syntax that the router cannot rewrite, such as `EXPLAIN (GENERIC_PLAN)`."
	Drift          Kind = "A table or key that direct DDL has changed in one store. Undo that, and run `cleave reconcile`."
)
