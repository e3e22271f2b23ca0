# A dropped text search mapping was not carried over

- **Found by** an outside test of [an earlier fix](text-search-differs-between-stores.md), run by a model.
- **How it showed.** After `DROP MAPPING` on a built-in configuration, a restore stored other values, and no group could move. An altered dictionary of an extension did the same.
- **Cause.** A change was known by a young catalog row, which a drop does not leave, and extensions' objects were compared but never carried.
- **Fix.** The number of mappings counts too, and an extension's configurations and dictionaries are always repeated.
- **Test.** `TestAlteredTextSearchIsRepeated`.
- **Cost.** None.
