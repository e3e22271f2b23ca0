#!/usr/bin/python3
"""`cleave trial` runs applications' SELECTs again up to ten times although they have effects that no rollback undoes. It eats the events of a slot that a job
polls by SQL, so that job never sees committed rows, and it runs a function's COPY TO PROGRAM (a mail, an export) again. pg_stat_reset, pg_drop_replication_slot and
pg_logical_emit_message(false, ...) are run too. Breaks check.md: "Reads with side effects or dynamic SQL are skipped."

trial.onlyReads goes by the plan's flags, which know of no volatile built-in and no COPY TO. CONTROL=1 runs no trial.
"""
import sys

sys.dont_write_bytecode = True
from opskit import use_secret_file
from rig import CONTROL, cluster, connect, verdict

POLL = r"""SELECT orders.id, customer.name FROM pg_logical_slot_get_changes('shipping', NULL, NULL) event
    JOIN orders ON orders.id = substring(event.data, 'orders: INSERT: id\[integer\]:(\d+)')::int JOIN customer ON customer.id = orders.customer"""

with cluster(nodes=1, routers=1) as c:
    use_secret_file(c, lambda text: text.replace("- name: shared\n", "- name: shared\n" + text.split("stores:\n")[1].split("-")[0] + "  settings: {wal_level: logical}\n"))
    app, mails = connect(c.routers()[0]), c.dir.parent / "mails"
    mails.touch()
    mails.chmod(0o666)
    app.execute(f"""CREATE TABLE customer (id int PRIMARY KEY, name text); CREATE TABLE orders (id int PRIMARY KEY, customer int); INSERT INTO customer VALUES (1, 'Ann');
        CREATE FUNCTION mail(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN COPY (SELECT 'thank you') TO PROGRAM 'cat >> {mails}'; END $$""")
    app.execute("SELECT pg_create_logical_replication_slot('shipping', 'test_decoding')")
    c("group", "create", "g", "--owner", "g", "--tables", "customer")
    app.execute("INSERT INTO orders VALUES (1, 1)")
    assert app.execute(POLL).fetchall() == [(1, "Ann")]
    app.execute("SELECT mail(name) FROM orders JOIN customer ON customer.id = customer WHERE orders.id = 1")
    c("move", "g", "--to", "s1")
    app.execute("INSERT INTO orders VALUES (2, 1)")
    if not CONTROL:
        print(c("trial", "g", check=False).stdout)
    got, expected = (app.execute(POLL).fetchall(), mails.read_text().count("\n")), ([(2, "Ann")], 1)
    verdict(got == expected, f"the job's next events, and the mails sent: expected {expected}, got {got}")
