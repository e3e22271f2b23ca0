# A function in an index or in statistics passed other tables' policies

- **Found by** reading, while another bug was fixed.
- **How it showed.** A function in the statistics of a table with `FORCE ROW LEVEL SECURITY` saw a row that another table's policy hid from its owner.
- **Cause.** Keys and scans of such a table run as a role with the owner's privileges and `BYPASSRLS`, and planning calls the function.
- **Fix.** A refusal, where that role has more than the owner could give itself and the table has such code. `cleave check` blocks the move, DDL that would add the code fails, and each use of the role looks again, since a grant can come later.
- **Test.** `test/finds/access/index-function-bypasses-row-security.py`.
- **Cost.** A look at `pg_class` in each check of a key on such a table.
- **Rejected.** PostgreSQL frees an owner of its own policies only inside a native key's trigger, and firing one takes a write. A view of cleave's would be in the way of the table's DDL, and a cascade's triggers would then be bound by the table's own policies.
- **Left.** A cascade's triggers are still judged by what the router can read of them.
