# A lease that was given up late ended the next one

- **Found by:** A reading of the code during an outside test of the core, by a model.
- **How it showed:** It was not seen on a cluster. With the request held up in a test, the store dropped a lease that its router still relied on, so a flip would not have waited for that router.
- **Cause:** A router that rests deleted its lease whatever its beat.
- **Fix:** It reads the beat, and deletes only that. A router also goes by the first store's roll for a store that it last saw before its seeding.
- **Test:** `TestALeaseThatIsGivenUpLateDoesNotEndTheNextOne`, and a test in `internal/router/view`.
- **Cost:** One more round trip when a router begins to rest.
