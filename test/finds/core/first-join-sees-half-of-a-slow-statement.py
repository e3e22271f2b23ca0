#!/usr/bin/python3
"""A statement that spans stores sees all or none of another client's single statement, also one that began before its tables were
first joined. CONTROL=1 joins them beforehand.
"""
import threading
import time

from common import until
from rig import CONTROL, answer, cluster, connect, verdict

CLERKS = 40
AUDIT = "INSERT INTO audits SELECT (SELECT sum(amount) FROM checking) + (SELECT sum(amount) FROM savings) RETURNING total"
TRANSFER = """WITH taken AS (UPDATE checking SET amount = amount - 1 WHERE id = {0} RETURNING pg_sleep({1}))
    UPDATE savings SET amount = amount + 1 FROM taken WHERE id = {0}"""

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    auditor = connect(dsns[0])
    auditor.execute("CREATE TABLE audits (total int)")
    for table in ("checking", "savings"):
        auditor.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int) PARTITION BY HASH (id);"
                        + "".join(f"CREATE TABLE {table}_{i} PARTITION OF {table} FOR VALUES WITH (MODULUS 32, REMAINDER {i});" for i in range(32))
                        + f"INSERT INTO {table} SELECT generate_series(1, 100), 5")
    c.split("g", "checking,savings", "s1")
    if CONTROL:  # the tables have been joined before
        answer(auditor, AUDIT)
    store, clerks = connect(c.primary("s1")["dsn"]), [connect(dsns[1]) for _ in range(CLERKS)]
    threads = [threading.Thread(target=answer, args=(clerk, TRANSFER.format(i + 1, 3 + i * 0.05))) for i, clerk in enumerate(clerks)]
    for thread in threads:
        thread.start()
    until(lambda: store.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount >= CLERKS / 2, 10, "the transfers did not begin")
    time.sleep(0.5)
    totals = []
    while any(thread.is_alive() for thread in threads):
        totals.append(answer(auditor, AUDIT))
    wrong = [total for total in totals if total not in ([(1000,)], "ERROR 40001")]
    verdict(not wrong, f"every total must be 1000; of {len(totals)} these are not: {wrong}")
