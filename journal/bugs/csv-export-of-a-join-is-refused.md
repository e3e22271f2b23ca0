# `COPY` of a join was refused with everyday options

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `DELIMITER ',' CSV HEADER` got `0A000`.
- **Cause.** The printer respells options, so the text did not read back as the same tree.
- **Fix.** The router prints them itself.
- **Test.** `test/finds/sql/csv-export-of-a-join-is-refused.py`.
- **Cost.** None.
