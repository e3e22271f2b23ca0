# A join failed for another reader's table in doubt

- **Found by** an outside test of commits and the barrier, run by a model.
- **How it showed.** With one store down, a join of healthy tables waited 10 s and got `40001`, while another client tried to join a table with a commit in doubt.
- **Cause.** Readers of the same stores share a cut, and so its failure.
- **Fix.** While a decider has no lease, each reader of its tables passes their barrier before it joins a cut. A shared cut that fails then is disbanded, and its readers start over.
- **Test.** `test/finds/core/join-of-other-tables-fails-beside-a-commit-in-doubt.py`.
- **Cost.** A barrier for each table, until the router has that lease again.
