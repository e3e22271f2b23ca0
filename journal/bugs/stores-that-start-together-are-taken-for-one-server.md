# Two stores that started together were taken for one server

- **Found by** one failed set-up in `test/differential`, once tests copied their stores from a template.
- **How it showed.** `cleave move` was blocked, because the target was "on the same server" as the first store.
- **Cause.** `check` knows a server by the microsecond in which it started. The nodes of one machine wait out the same timer, and then start PostgreSQL. This was read from the code, and not seen again.
- **Fix.** Only a pair with an external store is compared, since two managed ones never share a server.
- **Test.** None forces the coincidence. `test/finds/tools/role-ddl-hangs-with-two-stores-on-one-server.py` shows that the block still holds.
- **Cost.** None.
