package unsupported

// What a session cannot do.
const (
	InFunction         Kind = "`LISTEN`, `UNLISTEN`, `pg_listening_channels`, `PREPARE` and the session's prepared statements, in a function or `DO` block. Dynamic SQL may prepare its own, and must `DEALLOCATE` them."
	Argument           Kind = "An argument of `EXECUTE` or `currval` that the router cannot evaluate by itself. Select its value first."
	Rebind             Kind = "A write whose `search_path`, role or time settings change between Bind and Execute."
	Cursor             Kind = "A function that uses another store's cursor or opens one name in two stores, and `FETCH` from a portal that has not run."
	TemporaryElsewhere Kind = "Using a temporary table or function from code in another store. Also a temporary view, or a temporary table's trigger, that changes settings."
	AdvisoryLock       Kind = "In another store than the first, an advisory lock in dynamic SQL or a cascade, and a procedure that commits under one."
	Unplanned          Kind = "An aggregate whose own function is `setval` or `nextval`, and `setval` in a recursive SQL function that gives `setval` an argument."
	Currval            Kind = "`currval` or `lastval`, if the router did not keep the value. Stored code and cursors get only what their transaction drew in their store. Use `RETURNING`."
	ClientAddress      Kind = "`inet_client_addr()` and `inet_client_port()` in a procedure that commits, and in stored code until cleave's user is a superuser."
	Seed               Kind = "`random()` in a second store after `setseed`, until the next `setseed` or `DISCARD ALL`."
	Encoding           Kind = "A statement that is not ASCII, in `EUC_TW`, `EUC_JIS_2004` or `MULE_INTERNAL`."
	ComputedSetting    Kind = "The first read of a custom setting that a function has set by a computed name, and after that any read by a computed name."
	Reset              Kind = "Code that may [reset a start-up option](#pooling) which the connection cannot restore."
	SettingSource      Kind = "`source` and `reset_val` of `pg_settings` through a function or view, and `source` of a setting that a function may have given its first value."
	TwoTimes           Kind = "Code that would [see two times](#time) in one transaction."
	Signal             Kind = "A signal to a computed process id that no process has."
	Role               Kind = "Changing roles in dynamic SQL, altering cleave's own roles, and a login trigger that writes."
)
