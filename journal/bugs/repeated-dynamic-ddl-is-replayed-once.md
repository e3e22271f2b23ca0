# A string of DDL that ran twice was repeated once

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** The first store had two checks on a table, and its owner one.
- **Cause.** The call stack quotes a whole string. The router repeated it whole, and took the records with one stack for one run.
- **Fix.** The store counts each string's commands, also those that change nothing (`cleave.take_turn`). The count names the one statement to repeat. That also keeps the order when a string calls a function that runs DDL.
- **Test.** `test/finds/sql/repeated-dynamic-ddl-is-replayed-once.py`, and the strings in `internal/router/testdata/hidden_ddl.sql`.
- **Cost.** DDL on a role, a database or an event trigger fires no event trigger and takes no turn, so it is refused in one string with other DDL.
- **What failed.** Matching records to statements by command tags and names passed the script, but could not tell two `ALTER TABLE`s apart.
