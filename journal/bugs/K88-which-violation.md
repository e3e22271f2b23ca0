# The test of random keys accepts another SQLSTATE (K88) (no bug)

- **Found by:** The project's own records.
- **Showed as:** A statement that breaks two constraints can report another one than on one PostgreSQL, and `test/differential/keys_test.go` allows that.
- **Why it stays:** PostgreSQL promises no order: its own follows the triggers' names, and so the keys' OIDs, which a dump and restore changes. The test accepts only a
  constraint that PostgreSQL itself reports once the earlier ones are switched off. To match more, a key trigger would have to wait for another store in the middle of its
  statement, which stock PostgreSQL gives it no way to do. Either error applies nothing.
