# An external store's new slot was said to have all

- **Found by:** a reading of the project's code, by a model.
- **Showed as:** a reader made its slot again after a failover, and was told that it had missed nothing.
- **Cause:** only managed stores note where each slot began.
- **Fix:** after such a failover a slot counts only if PostgreSQL has synchronized it, which was not run. One that another tool has copied is taken for lost. In a managed store, a slot that is made again in the milliseconds before the new primary first looks still passes.
- **Test:** `test/finds/clients/external-slot-made-after-a-failover-has-all.py`.
