#!/usr/bin/python3
# Judges time.
"""A write that a migration does not concern goes on while its router is slow to load the new catalog, as on a machine that is short of CPU.

A lock stands for that shortage, and the control leaves it out.
"""
from concurrent.futures import ThreadPoolExecutor, wait

from sale import CONTROL, LIMIT, answer, cluster, connect, open_box_office, verdict

VERSION = "SELECT version FROM cleave.catalog"

with cluster("shared", nodes=1, routers=1) as c, ThreadPoolExecutor() as threads:
    open_box_office(c, split=False)
    client, migration, admin, holder = (connect(dsn) for dsn in 2 * c.routers() + 2 * [c.primary("shared")["dsn"]])
    holder.execute("BEGIN" if CONTROL else "BEGIN; LOCK cleave.catalog_copy")
    version, migrated = answer(admin, VERSION), threads.submit(migration.execute, "CREATE TABLE reviews (id int)")
    while answer(admin, VERSION) == version and not migrated.done():
        wait([migrated], 0.01)
    early = bool(wait([threads.submit(client.execute, "INSERT INTO bookings (fan) VALUES (1)")], LIMIT).done)
    holder.execute("COMMIT")
    verdict(early, f"the write ended within 2 s: {early}")
