# LISTEN missed a store that came into use out of its router's reach

- **Found by:** An outside test of the core under faults, run by a model.
- **How it showed:** A router could not reach a spare store, a client listened, and a group moved there. Its notifications were lost until the cut healed, and the session got no error.
- **Cause:** `LISTEN` does not wait for a store that is not in use, and nothing told the listeners when such a store came into use.
- **Fix:** The hub remembers the stores that it has passed over. When one is seeded, the sessions whose channels it does not hear there end with `57P02`, as when a connection is lost. It looks twice in a lease, and before a connection listens on more.
- **Test:** `test/finds/record/listener-misses-store-that-is-seeded-out-of-reach.py`.
- **Cost:** `LISTEN` on a new channel also waits for the spare stores that are connected, for about 100 ms at most, so that a seeding at that moment does not end the session.
