#!/usr/bin/python3
"""pgBackRest reads the files in the conf.d beside its configuration, where a passphrase is often kept. The archive must be encrypted by it."""
from archive_kit import repository, restore, start_archive, try_point, until
from rig import cluster, verdict

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    (conf.parent / "conf.d").mkdir()
    (conf.parent / "conf.d/secret.conf").write_text("[global]\nrepo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example\n")
    start_archive(c, conf)
    point = until(lambda: try_point(c))
    got = {file.read_bytes()[:8] for file in conf.parent.glob("files/*/*/*.info")}, restore(c, conf, point)
    verdict(got == ({b"Salted__"}, None), f"expected encrypted files and a restore, got {got}")
