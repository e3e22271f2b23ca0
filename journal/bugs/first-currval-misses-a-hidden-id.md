# A user's first currval was refused after a deferred insert

- **Found by:** A test of batched orders, run by a model.
- **How it showed:** `0A000`, once for each user and router, after a deferred update and an insert with no `RETURNING`.
- **Cause:** Such an insert leaves its id to the batch. `currval` made it run, but nothing read back what it then drew.
- **Fix:** Its draws are followed as a rider's are. If a later insert was undone or skipped, the id that PostgreSQL would give was never drawn, and the refusal stays.
- **Test:** `test/finds/hot/first-currval-misses-a-hidden-id.py`.
