package unsupported

// What a write cannot do beside a foreign key between stores.
const (
	KeyOrder      Kind = "A delete whose outcome may depend on [the order of two keys](#keys-that-meet), or that would fire a statement trigger twice."
	KeyHandler    Kind = "A function that breaks the key under a handler that could catch that, or in PL/Python or PL/Perl."
	KeyInFunction Kind = "A function that writes a child and then the parent table, takes back an orphan, or brings back a parent with children. One that removes parents, and uses a table that their check or cascade reaches."
	KeyTrigger    Kind = "An immediate `AFTER` trigger that uses a table which the key has yet to reach, or changes a setting that the child's trigger reads. A deferred one that mends what a deferred key would find."
	KeyDepth      Kind = "`pg_trigger_depth()` in a cascade between stores."
	KeyRole       Kind = "A cascade whose code [would run as another role](#roles) than in PostgreSQL."
)
