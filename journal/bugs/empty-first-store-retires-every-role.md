# An empty first store retired the other stores' roles

- **Found by:** CI, in `stores/first-store-that-starts-empty-halves-a-transaction`. No release had it.
- **How it showed:** The application got `28P01` in a later store, after the first had started once without its volumes.
- **Cause:** [A fix](role-dropped-in-first-store-keeps-its-access.md) took the roles that the empty one lacked for dropped. A coordinator could reach both before it had noticed that they do not belong together.
- **Fix:** The query that lists the first store's roles also demands the other store on its roll.
- **Test:** `TestAFirstStoreThatStartsEmptyDropsNoRole`.
- **Cost:** None.
