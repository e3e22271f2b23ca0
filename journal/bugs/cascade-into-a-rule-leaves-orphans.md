# A cascade into a rule left orphans

- **Found by** an outside test of clients, run by a model.
- **How it showed.** A parent's delete committed although a `DO INSTEAD` rule had kept its children.
- **Cause.** PostgreSQL checks that an action is still the same kind of command after its rules. The stand-in did not.
- **Fix.** It looks for such a rule first, and raises PostgreSQL's error.
- **Test.** `test/finds/sql/cascade-into-a-rule-leaves-orphans.py`.
- **Cost.** Two catalog lookups for each action.
