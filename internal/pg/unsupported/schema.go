package unsupported

// What DDL cannot do.
const (
	Refresh     Kind = "`REFRESH` of a materialized view over two stores, unless it is a statement of its own, leaves the session alone, and the view's owner has all privileges on it. If it reaches an ordinary role's function, log in as that owner."
	CreateAs    Kind = "`CREATE TABLE AS` under `EXPLAIN`, from `EXECUTE` or a temporary table, from both tables and catalogs, without `INSERT` on one's own new tables, or with a name already on the `search_path`. Use `INSERT ... SELECT`."
	Fill        Kind = "DDL that evaluates a function which uses another store. Add the column, and fill it with `UPDATE`."
	Bound       Kind = "A partition bound that is no constant, in `CREATE SCHEMA` or in a function that then renames the partition."
	Sequence    Kind = "`CYCLE` on a moved sequence, and a default that draws from a used sequence of another store or moving group."
	Inheritance Kind = "Attaching a table that has rows to a moving or moved parent, or inheriting between groups if either has moved. Attach an empty one, then insert."
	Temporary   Kind = "A temporary table that inherits from a moving or moved one, or has a permanent relation's name. `GRANT` on a temporary table, and DDL on both temporary and permanent ones."
	TimeInDDL   Kind = "`'now'` with no known type, and `moddatetime` on a moved column with a precision. In a definition that reads the time, a string for an array, row or range of a domain with checks."
	Keyword     Kind = "A name that is a keyword in only one of the stores' versions, such as `json`, or `system_user` even in a function's code."
	Unwatched   Kind = "Disabling cleave's event triggers, and DDL while `event_triggers` is off."
)
