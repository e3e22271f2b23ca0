#!/usr/bin/python3
"""A crowd that is shown its row's value gets no 40001 when a policy on that table reads a setting."""
from concurrent.futures import ThreadPoolExecutor

from crowd import run
from rig import cluster, connect, verdict
from turns import SCHEMA, TAKE

POLICY = """; CREATE ROLE buyer; GRANT ALL ON stock TO buyer; ALTER TABLE stock ADD tenant int DEFAULT 7, ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON stock USING (tenant = current_setting('app.tenant')::int)"""

with cluster("shared", nodes=1, routers=1) as c:
    router, script = c.routers()[0], ["SET ROLE buyer", "SET app.tenant = 7", *["BEGIN", TAKE.format(1), "COMMIT"] * 30]
    connect(router).execute(SCHEMA + POLICY)
    with ThreadPoolExecutor(8) as pool:
        told = [answer for answers in pool.map(lambda _: run(router, script), range(8)) for answer in answers]
    turns = sorted(answer[0][0] for answer in told if isinstance(answer, list))
    verdict(turns == list(range(1, 241)) and told.count("COMMIT") == 240, f"{told.count('COMMIT')} of 240 were committed")
