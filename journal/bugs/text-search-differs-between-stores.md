# Text search differed between stores

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** After a flip a search found nothing, and `reconcile` had said that the schemas agree.
- **Cause.** `pg_dump` leaves out changes to built-in configurations and dictionaries, and the comparison of schemas listed none at all, nor collations.
- **Fix.** Seeding and backups repeat such changes. The comparison has every configuration, dictionary and collation; one that comes with PostgreSQL or an extension is compared if both stores have it. A change that seeding cannot see, as a dropped mapping alone or one to an extension's dictionary, now stops the move with its name.
- **Test.** `test/finds/tools/text-search-differs-between-stores.py`.
- **Cost.** None.
