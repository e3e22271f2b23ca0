# A scan for row versions ran a team's function as the superuser

- **Found by** an outside test of access, run by a model.
- **How it showed.** A function in a table's statistics read another team's table.
- **Cause.** Planning folds it. The scan for policies did look for such functions first, but by name, with no lock and under an old snapshot.
- **Fix.** Both scans run inside a `SECURITY DEFINER` function of the table's owner, where no role can be set. Every other such function, and each statement that cleave sends about an application's table, was listed, and those with dynamic SQL were read. One more was found: `release` queried each placeholder, and now goes by its size.
- **Test.** `test/finds/access/row-versions-runs-teams-function-as-superuser.py`. `teams-code-runs-only-as-the-team.py` beside it plants a function in 20 places, and runs 17 commands with joins, keys and migrations between them. Before the fix it named this scan alone.
- **Cost.** A split store has a function for each role that owns a table. If that role may not read its own table, a write through a view of it that reads another store gets `0A000`.
- **What failed.** Under `FORCE ROW LEVEL SECURITY` the role is the owner with `BYPASSRLS`, as for foreign keys, so the function could [pass other tables' policies](index-function-bypasses-row-security.md). A view of cleave's on each such table could replace that role, but would be in the way of the table's DDL.
