# The comparison of schemas dropped casts and brackets (K23)

- **Found by** a reading of the project's own records, by a model.
- **How it showed.** `(a + b) * c` and `a + b * c` had the same gist, as had `a::int / 2` and `a::numeric / 2`. Between major versions no expression was compared.
- **Cause.** A pattern removed every cast, bracket and space, because printing and parsing a definition again changes a few of them.
- **Fix.** Both definitions are parsed and printed, which settles brackets, and only an array's cast is moved to its items. Between versions, columns also lose their qualifiers.
- **Test.** `TestOnlyWhatParsingChangesIsForgiven` in `internal/move/seed`. The old pattern forgives four of its five real differences.
- **A second look** found that labels were still dropped by a pattern, which also took the type from `CAST(a + b AS int)` and words from strings. Between versions every
  qualifier went, so `a.id` passed for `b.id`. Now only the labels that PostgreSQL makes up go, and only the qualifier of a query's one table.
- **Cost.** None unless the texts differ.
