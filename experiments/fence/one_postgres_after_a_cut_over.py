#!/usr/bin/python3
"""What plain PostgreSQL does in the cases that cleave cannot guard. It exits 0 if that is as follows.

A table is copied to a second server by logical replication, and the application is cut over. A client that has stayed on the first gets stale
rows, and none once the table is emptied. Its setval succeeds and is lost, and the copied row has another xmin. A client that lowers
synchronous_commit is answered although no standby has its write. And a member of pg_write_all_data sets a sequence, which stops the writes of others, and removes them.

Run it from the project's root: CLEAVE=unused PORT=20000 /usr/bin/python3 experiments/fence/one_postgres_after_a_cut_over.py
"""
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, "test/finds")
import psycopg
from rig import PORT, answer, connect, plain, verdict


def export(conn: psycopg.Connection) -> int:
    with conn.cursor().copy("COPY t TO STDOUT") as copy:
        return len(list(copy.rows()))


with plain(PORT, "-c wal_level=logical") as old_dsn, plain(PORT + 1) as new_dsn:
    old, new = connect(old_dsn), connect(new_dsn)
    for conn in (old, new):
        conn.execute("CREATE TABLE t (k serial PRIMARY KEY)")
    old.execute("INSERT INTO t DEFAULT VALUES; CREATE PUBLICATION p FOR TABLE t")
    new.execute(f"CREATE SUBSCRIPTION s CONNECTION '{old_dsn}' PUBLICATION p")
    while export(new) < 1:
        time.sleep(0.1)
    new.execute("DROP SUBSCRIPTION s")
    new.execute("SELECT setval('t_k_seq', 1); INSERT INTO t DEFAULT VALUES")
    stayed = [export(old), answer(old, "SELECT last_value FROM pg_sequences")]
    apart = [answer(old, "SELECT setval('t_k_seq', 500)"), answer(new, "SELECT last_value FROM t_k_seq"),
             len({answer(conn, "SELECT xmin::text FROM t WHERE k = 1")[0] for conn in (old, new)})]
    old.execute("TRUNCATE t")
    stayed.append(export(old))
    print(f"the table has {export(new)} rows; the client that stayed gets {stayed}")

    new.execute("CREATE ROLE loader LOGIN IN ROLE pg_write_all_data")
    loader = connect(new_dsn, user="loader")
    harm = [answer(loader, "SELECT setval('t_k_seq', 2147483647)"), answer(new, "INSERT INTO t DEFAULT VALUES"), answer(loader, "DELETE FROM t")]
    print("the member's setval, another's insert, and the member's delete:", harm)
    new.execute("ALTER SYSTEM SET synchronous_standby_names = absent")
    new.execute("SELECT pg_reload_conf()")
    while answer(new, "SHOW synchronous_standby_names") != [("absent",)]:
        time.sleep(0.1)
    loader.execute("SET synchronous_commit = local")
    apart.append(answer(loader, "INSERT INTO t VALUES (7)"))
    print("the lost setval, the new server's value, the row's xmins, and the unreplicated insert:", apart)
    verdict(apart == [[(500,)], [(2,)], 2, "INSERT 0 1"] and stayed == [1, [(1,)], 0] and harm[1:] == ["ERROR 2200H", "DELETE 2"], "")
