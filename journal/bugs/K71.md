# DDL needs every store that was ever seeded

- **Found by** a reading of the manual against its promises, by a model.
- **How it showed.** After an `abort`, DDL fails while the unused store is down. While the first store is down no router starts.
- **Cause.** A seeded store keeps the whole schema, and DDL runs in all of them in one transaction. Nothing takes a store off the roll.
- **Fix.** None. DDL that skipped a store would leave it with another schema, so it needs a way to retire the store and seed it again, which does not exist. The statement fails with 40001, applies nothing, and says how to take the store out. No code was written for more. Taking it out unasked would turn an outage of seconds into a store that must be emptied by hand, and emptying it unasked would drop a schema on a guess.
- **Test.** `test/finds/moves/ddl-needs-store-of-aborted-move.py`, which is expected to fail.
- **Cost.** None.
