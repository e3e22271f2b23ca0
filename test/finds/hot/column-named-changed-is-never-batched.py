#!/usr/bin/python3
# Expected to fail.
"""A hot table that has a column named changed, last or step is never batched, whatever the update does with that column. Each order is a holder,
so the sale is a lock convoy. No listed exception applies, and the reason that is shown is "its rehearsal has failed". Breaks H2 and B9.

FoldSQL (hot/batch/rows.go) writes `UPDATE ... t ... FROM fold f WHERE step = last AND changed`, where those names are then ambiguous.
checkFold (router/deferral/template.go) takes the store's error for an obstacle.

CONTROL=1 gives the columns other names.
"""
import re
import urllib.request

from crowd import heat
from rig import CONTROL, cluster, connect, verdict

COLUMNS = {"changed": "timestamptz", "last": "text", "step": "int"}

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    for name, kind in COLUMNS.items():
        connect(router).execute(f"""CREATE TABLE stock_{name} (id int PRIMARY KEY, qty int, {name}{'_one' * CONTROL} {kind});
            INSERT INTO stock_{name} VALUES (1, 1000)""")
    for name in 3 * list(COLUMNS):
        heat(router, f"UPDATE stock_{name} SET qty = qty - 1 WHERE id = 1")
    page = urllib.request.urlopen(f"http://{c.status()['routers'][0]['http']}/metrics").read().decode()
    batched = set(re.findall(r'^cleave_hot_deferred_total\{table="public.stock_(\w+)"\} [1-9]', page, re.M))
    verdict(batched == set(COLUMNS), f"expected updates to be deferred in the tables with each of {sorted(COLUMNS)}, got {sorted(batched)}")
