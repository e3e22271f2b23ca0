# Triggers were dropped for an owner named `cleave_...`

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The restored table had no triggers.
- **Cause.** cleave's own were found by a pattern on the dump's table of contents, whose lines end with the owner.
- **Fix.** They are found by OID: those whose function is in schema `cleave`. An application's trigger with such a name is now kept too.
- **Test.** `test/finds/operator/triggers-of-owner-named-cleave-are-dropped.py`, which fails at 4c74281.
- **Cost.** None.
