# pg_hba.conf saw only the router's address (N40)

- **Found by** reading the project's own records.
- **How it showed.** A client at an address that an external first store rejects got in through a router.
- **Cause.** The store judged the router's connection alone.
- **Fix.** The router reads the role's lines from `pg_hba_file_rules` at each login, and applies them to the client. It keeps them for when the store is down.
- **Test.** `test/finds/access/pg-hba-sees-the-routers-address.py` compares the router with the server under twelve files. Hosts' names and regular expressions are not tested.
- **Cost.** Two queries for each login. A file that admits only the routers must now admit the clients too.
- **Left.** PostgreSQL shows the file on disk and not the one that it has loaded, and only to a superuser or by a grant. It does not tell its own networks.
