# The removal broke on a publication of all tables

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** It failed on 15, and stopped every subscriber on 18.
- **Cause.** The publication got its form back before the last writes to cleave's tables.
- **Fix.** That comes last, after the event triggers have gone.
- **Test.** `test/finds/teams/removal-breaks-on-a-publication-of-all-tables.py`.
