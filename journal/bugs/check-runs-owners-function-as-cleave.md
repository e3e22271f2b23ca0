# check ran an owner's function with cleave's rights

- **Found by** an outside test of access, run by a model.
- **How it showed.** A function in an index read a table that its owner may not.
- **Cause.** A planner evaluates such functions as whoever asks.
- **Fix.** `check` plans nothing that can reach the application's functions, unless superusers own them all.
- **Test.** `test/finds/access/check-runs-owners-function-as-cleave.py`.
- **Cost.** Those statements get no estimate, so they cannot block a flip by their size.
- **Also.** Planning as the table's owner was rejected: a function in another role's statement would get the owner's rights, and a user with the four grants cannot take that role.
