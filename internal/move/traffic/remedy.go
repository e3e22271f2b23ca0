package traffic

import (
	"slices"
	"strings"
)

const (
	guardedUpdate = "`UPDATE ... SET n = n - $1 WHERE key = $2 AND n >= $1`"
	onePipeline   = "draw the order's id first, and send its inserts and then its updates as one pipeline, with each test in a CHECK. That is batched, and RETURNING still gives true values."
	takeItLast    = "Take the row as late in the transaction as you can."
)

// remedies has the smallest change that removes each reason which routers give, by words of that reason. The first that
// matches counts. One that is said of a statement's own text stands only if no other statement is the cause.
var remedies = []struct {
	words   []string
	ownText bool
	change  string
}{
	{[]string{"could change its outcome", "has handed it back"}, false, "None. This happens only when a row is about to fail the update's test, as in selling out."},
	{[]string{"being changed", "just moved"}, false, "None. This ends with the schema change or the flip."},
	{[]string{"not a superuser"}, false, "None in the application. Make cleave's user a superuser in the first store."},
	{[]string{"merge_in_feeds"}, false, "List the published tables that it writes under hot_rows.merge_in_feeds in the cluster file. They can then be batched, which " +
		"serves several times as many orders. Their readers get the same events in the same order, but those of several whole transactions in one, with one id and commit time."},
	{[]string{"a publication may refuse"}, false, "Give the table a replica identity and no partitions, and publish it with no row filter or column list."},
	{[]string{"not READ COMMITTED"}, false, "Run this transaction as READ COMMITTED, with its test in the update's WHERE."},
	{[]string{"temporary tables"}, false, "Send it on a session with no temporary table, held cursor or advisory lock."},
	{[]string{"modes or settings"}, false, "Use UTF8, and change settings only with SET LOCAL, before the first write."},
	{[]string{"a few rows at a time"}, false, "Have the driver fetch all its rows at once."},
	{[]string{"too large", "too many rows"}, false, "Write fewer rows in each statement and transaction."},
	{[]string{"outside the queue"}, false, "Send every writer of the table through the routers, and have it name its rows by their key."},
	{[]string{"role may not"}, false, "Grant its role SELECT on the table, and SELECT and UPDATE on the tables that it refers to."},
	{[]string{"write in the same store", "other writes in the same store"}, false,
		"Move that write's table to another store than the hot table, or make it a plain INSERT ... VALUES."},
	{[]string{"insert that refers to its table"}, false, "Move that insert before the update."},
	{[]string{"between its transaction's updates"}, false, "Update all its rows first, and insert afterwards."},
	{[]string{"runs under a savepoint"}, false, "Move that statement out of the savepoint, or before the update."},
	{[]string{"rolls back to a savepoint", "makes a savepoint"}, false, "Finish with that savepoint before the update."},
	{[]string{"gives a new row"}, false, "Give that column a default in place of the trigger."},
	{[]string{"a trigger can raise", "a trigger sets", "a trigger inserts"}, false,
		"Have the table's triggers only set columns that nothing tests, and add rows to plain logs. Put any test in a CHECK."},
	{[]string{"replica trigger"}, false, "Give the table no partitions, and only triggers that are enabled in the usual way."},
	{[]string{"can use a table or its connection"}, false, "Have that code work only from its arguments, settings and sequences. Look the rest up before the update, and pass it in."},
	{[]string{"with a trigger of a deferred write"}, false, "Let only triggers, or only statements, fill that table."},
	{[]string{"row security", "exclusion constraint", "unlogged, foreign", "equality of its own", "function of the application", "MATCH FULL"}, false,
		"Move what every order writes to a plain table of its own."},
	{[]string{"ticket"}, false, "None is needed. It would wait less if its transaction read, and asked for ids, before the update."},
	{[]string{"needs the row's value"}, false, "Let one update do the sum and the test: " + guardedUpdate + ". Its row count says whether it passed."},
	{[]string{"that no key names"}, false, "Pick its rows by their primary key, with = or IN, and without NOWAIT or SKIP LOCKED."},
	{[]string{"locks or deletes"}, false, "Drop the lock, and let one update do the sum and the test: " + guardedUpdate + ". Its row count says whether it passed. If you need the value, " + onePipeline},
	{[]string{"waits for what it returns"}, false, "Drop RETURNING, put any test in the WHERE and go by the row count. Or " + onePipeline},
	{[]string{"an earlier update"}, false, "Update each row once in a transaction."},
	{[]string{"goes on to use the table"}, false, "Put any test in the update's WHERE and go by its row count. Move that statement after the COMMIT, or drop it."},
	{[]string{"that checkouts write"}, false, "Move that statement before the update. If it must see all earlier orders, keep its result in a column that the update changes."},
	{[]string{"reads the clock"}, false, "Use now() in place of clock_timestamp(), in the update, its triggers and what follows it."},
	{[]string{"cannot be prepared"}, false, "Keep NOTIFY, temporary tables and deferred foreign keys out of this transaction."},
	{[]string{"changes a key"}, true, "Leave the row's keys as they are."},
	{[]string{"finds no row"}, true, "Create the row ahead of the sale, and name each row once."},
	{[]string{"calls a function", "subquery", "another table", "arithmetic", "cannot be carried", "spell a time"}, true,
		"Work that value out beforehand, and pass it as a parameter, as in " + guardedUpdate + "."},
	{[]string{"returns more"}, true, "Drop RETURNING, and go by the row count."},
}

// change returns the smallest change to the application that would have the statement batched, or "" if it is.
func (s *Standing) change() string {
	if s.Reason == "" {
		return ""
	}
	for _, r := range remedies {
		if (!r.ownText || s.Cause == "") && slices.ContainsFunc(r.words, func(words string) bool { return strings.Contains(s.Reason, words) }) {
			return r.change
		}
	}
	switch reads := strings.HasPrefix(strings.ToLower(s.Cause), "select"); {
	case s.Cause == "":
		return takeItLast
	case s.Way == Holder:
		return "Move that statement before the update, or after the COMMIT."
	case reads:
		return "Drop that read, or move it after the COMMIT. It makes the transaction's inserts run, or locks rows."
	}
	return "Move that write to a transaction of its own, or make it a plain INSERT ... VALUES or an UPDATE by key."
}
