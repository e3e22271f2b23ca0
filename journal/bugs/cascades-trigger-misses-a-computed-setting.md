# A cascade's trigger missed a setting whose name it computes

- **Found by** a reading of the code, by a model.
- **How it showed.** The child's audit row lacked the value under which a function had removed the parent, or the one that the parent's `AFTER` trigger had set.
- **Cause.** A removal recorded only the settings that the schema's code names, and does so ahead of that trigger.
- **Fix.** It also records those that the statement and its functions' `SET` clauses name. The second case gets `0A000`, since the child's `BEFORE` and `AFTER` triggers would need different values.
- **Test.** `test/finds/sql/cascades-trigger-misses-a-computed-setting.py`.
- **Cost.** None.
