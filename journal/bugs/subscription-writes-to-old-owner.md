# A subscription wrote past the fence

- **Found by:** An outside test of clients, run by a model.
- **How it showed:** Its worker applied rows to the old copy of a flipped table, and confirmed them. Nobody saw them, or an error.
- **Cause:** The fence is a statement trigger, and an apply worker fires none.
- **Fix:** No subscription runs where one of its tables is not owned. An event trigger refuses to create, enable or refresh one, and enters the tables' groups. The fence does not go up while one runs, even with `--force`. An upgrade disables those that exist. `ALTER SUBSCRIPTION ... REFRESH` through a router got `25001`, and now works.
- **Test:** `test/finds/clients/subscription-writes-to-old-owner.py` and `clients/subscription-does-not-outlive-a-flip.py`.
- **Cost:** A refused `CREATE SUBSCRIPTION` has made its slot in the publisher by then, as its hint says.
- **Not chosen:** A row trigger. The worker skips an update or delete whose row it does not find, so in an empty placeholder none would fire.
