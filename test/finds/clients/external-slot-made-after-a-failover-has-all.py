#!/usr/bin/python3
"""A flip out of an external store waits for a reader. That store goes to another timeline and loses the slot, which the reader makes again. It is not told that it has all."""
import signal
import subprocess

from feedkit import logical, poll
from rig import AS_SERVER, CLEAVE, PG_BIN, answer, connect, plain, verdict
from stores.helpers import add_external

with logical("shared", nodes=1) as c, plain(settings="-c wal_level=logical -c max_prepared_transactions=100") as external:
    app, make = connect(c.routers()[0]), "SELECT pg_create_logical_replication_slot('reader', 'pgoutput')"
    app.execute("CREATE TABLE item (id int PRIMARY KEY)")
    add_external(c, "outside", external, "not asked for")
    c.split("g", "item", "outside", finish=False)
    direct = connect(external)
    for sql in "CREATE PUBLICATION changes FOR TABLE item", make, "INSERT INTO item VALUES (1)":
        direct.execute(sql)
    flip = subprocess.Popen([CLEAVE, "reverse", "g", "--carry-feeds"], env=c.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert any("waiting for the reader" in line for line in flip.stdout)
    flip.send_signal(signal.SIGINT)
    flip.wait(60)
    (data,), = answer(direct, "SHOW data_directory")
    direct.execute("SELECT pg_drop_replication_slot('reader')")
    for argv in ["touch", f"{data}/standby.signal"], [f"{PG_BIN}/pg_ctl", "restart", "-s", "-D", data, "-l", f"{data}/log"], [f"{PG_BIN}/pg_ctl", "promote", "-s", "-D", data]:
        subprocess.run(argv, check=True, **AS_SERVER)
    connect(external).execute(make)
    got, done = poll(external, "reader", "changes"), c("feeds", "g", check=False)
    verdict(got == [] and "afresh" in done.stderr and "has all" not in done.stdout, f"the reader got {got}, and is told: {done.stdout[:100]}{done.stderr[-200:]}")
