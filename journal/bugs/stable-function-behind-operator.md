# A function behind an operator read after the cut

- **Found by** an outside test of SQL across stores, run by a model, as a lead.
- **How it showed.** By reading: under `READ COMMITTED`, a `STABLE` function that reads tables was refused only if called by name.
- **Cause.** Operators and dynamic SQL were not followed.
- **Fix.** Both are.
- **Test.** A refusal in `TestChosenStatements`.
- **Cost.** Those statements need `REPEATABLE READ`.
