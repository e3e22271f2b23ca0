#!/usr/bin/python3
"""If pgBackRest's file gives each stanza its own passphrase, in the stanza's section, every point is confirmed and none can be listed or restored. Breaks R2 and R5.

put() pushes the point with the first store's stanza, which encrypts it. survey.read calls repo-get with no stanza, so it gets the ciphertext.
CONTROL=1 has one passphrase under [global].
"""
import sys

sys.dont_write_bytecode = True
from archive_kit import repository, restore, start_archive, try_point, until
from rig import CONTROL, cluster, verdict

with repository("[live-shared]\n" * (not CONTROL) + "repo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example\n") as conf, cluster("shared", nodes=1, routers=1) as c:
    start_archive(c, conf)
    point = until(lambda: try_point(c))
    complaint = restore(c, conf, point)
    verdict(complaint is None, f"point {point} was confirmed, and its restore says: {complaint}")
