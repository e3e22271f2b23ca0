# Text search differed between stores

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** After a flip a search found nothing, and `reconcile` had said that the schemas agree.
- **Cause.** `pg_dump` leaves out changes to built-in configurations and dictionaries, and the comparison of schemas listed none at all, nor collations.
- **Fix.** Seeding and backups repeat such changes. The comparison has every configuration, dictionary and collation; one that comes with PostgreSQL or an extension is compared if both stores have it.
- **A bug of the first fix,** which another outside test found: a dropped mapping, or a change to an extension's dictionary, was compared and not carried, so no group could move.
- **Test.** `test/finds/tools/text-search-differs-between-stores.py` and `TestAlteredTextSearchIsRepeated`.
- **Cost.** None.
