#!/usr/bin/python3
"""A restore succeeds with no warning, and has other values in a generated column and a materialized view, if the search_path comes from the server's settings
(or with OTHER=1 from ALTER ROLE) and has an extension's schema. A function's `=` on citext then compares as text. Breaks R11 and recovery.md (such a function "runs under the database's" path).

databaseSQL takes the path only from ALTER DATABASE, and else assumes public. The warning for names looks at no operator, and meaningsSQL at no function's text.
CONTROL=1 sets the same path by ALTER DATABASE.
"""
import os
import re
import sys

sys.dont_write_bytecode = True
from backup_kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

QUERY = "SELECT is_admin, (SELECT count(*) FROM admins) FROM users"

with cluster("shared", nodes=1, routers=1) as c, plain() as server:
    conn = connect(c.routers()[0])
    conn.execute("CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions")
    if CONTROL or os.environ.get("OTHER"):
        conn.execute(f"ALTER {'DATABASE ' + conn.info.dbname if CONTROL else 'ROLE ' + conn.info.user} SET search_path = public, extensions")
    else:
        file = c.dir / "cluster.yaml"
        text = file.read_text()
        if "settings:" in text:
            text = re.sub(r"settings:\n( +)", r"\g<0>search_path: 'public, extensions'\n\1", text)
        else:
            text = re.sub(r"(?m)^( *)- name: shared\n", r"\g<0>\1  settings: {search_path: 'public, extensions'}\n", text)
        file.write_text(text)
    c("dev", "down", "--dir", c.dir)
    c("dev", "up", "--dir", c.dir)
    conn = connect(c.routers()[0])
    conn.execute("""CREATE FUNCTION names_admin(kind citext) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN kind = 'admin'; END $$;
        CREATE TABLE users (kind citext, is_admin boolean GENERATED ALWAYS AS (names_admin(kind)) STORED); INSERT INTO users VALUES ('Admin');
        CREATE MATERIALIZED VIEW admins AS SELECT kind FROM users WHERE names_admin(kind)""")
    print(c("backup", c.dir / "all.sql").stderr, end="")
    dsn, done = restore(server, "restored", c.dir / "all.sql")
    was, got = answer(conn, QUERY), answer(connect(dsn), QUERY)
    verdict(was == got, f"psql exits {done.returncode}; the cluster has {was}, and the restored database {got} {done.stderr}")
