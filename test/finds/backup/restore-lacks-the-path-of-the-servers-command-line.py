#!/usr/bin/python3
"""The server's search_path comes from `postgres -c`, and a check's function needs it. The backup must restore, also if cleave's role has a path of its own."""
from backup_kit import adopted, restore
from rig import PORT, answer, connect, plain, verdict

with plain(settings="""-c 'search_path="$user", public, "Util"'""") as database, plain(PORT + 198) as server:
    admin = connect(database)
    admin.execute("""CREATE SCHEMA "Util"; CREATE FUNCTION "Util".positive(n int) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN n > 0;
        CREATE FUNCTION valid(n int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN positive(n); END';
        CREATE TABLE stock (n int CHECK (valid(n))); INSERT INTO stock VALUES (1)""")
    got = []
    with adopted(database) as c:
        for name in "servers", "roles":
            c("backup", c.dir / "all.sql")
            dsn, done = restore(server, name, c.dir / "all.sql")
            got.append(done.stderr or answer(connect(dsn), "TABLE public.stock"))
            admin.execute("ALTER ROLE app SET search_path = public")
    verdict(got == [[(1,)]] * 2, f"expected the row twice, got {got}")
