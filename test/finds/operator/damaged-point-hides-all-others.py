#!/usr/bin/python3
"""The file of the last restore point is cut short, with and without a cipher. The point before it still restores."""
from archive_kit import repository, restore, start_archive, try_point, until
from rig import cluster, verdict

complaints = []
for cipher in "", "repo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example\n":
    with repository(cipher) as conf, cluster("shared", nodes=1, routers=1) as c:
        start_archive(c, conf)
        good, bad = (until(lambda: try_point(c), 200) for _ in range(2))
        file, = conf.parent.rglob(f"*{bad}*")
        file.write_bytes(file.read_bytes()[:21])
        complaints.append(restore(c, conf, good))
verdict(complaints == [None, None], f"the restores say {complaints}")
