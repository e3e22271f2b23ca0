# DDL was refused with quote_all_identifiers on

- **Found by** an outside test of the operator's tools, run by a model, as a lead.
- **How it showed.** In such a session, DDL on a moving table got a false `0A000` about `cleave.capture_N`, and so did a policy on a temporary table.
- **Cause.** cleave tells its own DDL by its functions' names on the call stack. PL/pgSQL prints a name under the settings of its first call, so those were quoted.
- **Fix.** `cleave.call_stack` unquotes them. The tests for a temporary table and for a function on the stack take either form, and `cleave.reconcile` turns the setting off.
- **Test.** [The script](../../test/finds/tools/ddl-with-all-identifiers-quoted.py).
- **Cost.** None.
