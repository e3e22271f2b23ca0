package unsupported

// What such a statement can do only at REPEATABLE READ.
const (
	Merge      Kind = "`MERGE ... NOT MATCHED BY SOURCE`."
	StableRead Kind = "A `STABLE` function that reads the home's tables, or a write through a default, check, rule or view that does."
	Policy     Kind = "A write or lock under a policy with dynamic SQL, and a locking cursor under a policy that reads tables."
	Recheck    Kind = "A write whose rows the router cannot read again, as when the role may not read the table or has policies for single commands."
)
