#!/usr/bin/python3
"""The first store has an idle_session_timeout for its applications. cleave gives that to every store, and a store whose backup takes longer than the timeout is
then never backed up: it starts over every few seconds, and the cluster has no restore point. (Here 1 s and 60 MB stand for 10 min and 100 GB.)

Promise: R2; recovery.md ("Each managed store's primary then backs it up").
Cause: pgBackRest keeps an idle session between pg_backup_start and pg_backup_stop. recovery.Login and postgres.Archiver give it no PGOPTIONS, and
pgbackrest.Redirects drops the operator's. cleave's other connections all set the timeouts to 0. statement_timeout would end pg_backup_start's checkpoint likewise.
CONTROL=1 sets no timeout."""
import re

from archive_kit import name_archive, repository, try_point, until
from rig import CONTROL, cluster, connect, verdict

with repository() as conf, cluster("shared,s1", nodes=1, routers=1) as c:
    conf.write_text(conf.read_text().replace("compress-type=lz4\n", ""))
    dsn, file = c.routers()[0], c.dir / "cluster.yaml"
    if not CONTROL:
        c("dev", "down", "--dir", c.dir)
        file.write_text(re.sub(r"(?m)^( *)- name: shared\n", r"\g<0>\1  settings: {idle_session_timeout: 1s}\n", file.read_text()))
        c("dev", "up", "--dir", c.dir)
    connect(dsn).execute("CREATE TABLE orders (id uuid)")
    c.split("g", "orders", "s1")
    connect(dsn).execute("INSERT INTO orders SELECT md5(i::text)::uuid FROM generate_series(1, 1400000) i")
    name_archive(c, conf, "live")
    c("dev", "up", "--dir", c.dir)
    point = until(lambda: try_point(c), 60, must=False)
    failures = re.findall(r".*cannot back up.*", (c.dir / "logs/s1-1.log").read_text())
    verdict(bool(point), f"the restore point is {point}; {len(failures)} backups of s1 have failed {[f[-300:] for f in failures[-1:]]}")
