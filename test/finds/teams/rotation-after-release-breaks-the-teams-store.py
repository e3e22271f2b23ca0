#!/usr/bin/python3
"""After the four steps of deploy.md's "Let a team take its store", the team's store of three nodes looks well, but stops for good when it loses its primary:
the standbys get "password authentication failed for user cleave". Breaks B3, T16 and "Clients notice nothing" of a rotation.

The released nodes still run on the OLD cluster file, and watch its secret_file (config.Watch). No step restarts them. So they follow step 4's rotation, which
skips their store, whose role keeps the old password. (They also learn the new secret, which step 4 is meant to keep from the team.) If NEW-FILE names the same
secret_file, as "the same secret" invites, the only copy of the store's secret is overwritten too. CONTROL=1 leaves step 4 out.
"""
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from opskit import own_file, release, say, until, use_secret_file
from rig import CONTROL, cluster, connect, family, send, verdict

with cluster("shared,s1", routers=1) as c:
    use_secret_file(c)
    connect(c.routers()[0]).execute("CREATE TABLE mail (id serial PRIMARY KEY)")
    c.split("mail", "mail", "s1")
    nodes, primary = c.nodes("s1"), c.primary("s1")

    def writes():
        return any(subprocess.run(["timeout", "3", "psql", n["dsn"], "-c", "INSERT INTO mail DEFAULT VALUES"], capture_output=True).returncode == 0 for n in nodes)

    with own_file(c, "s1") as theirs:
        assert not release(c, theirs)
        if not CONTROL:
            say(c("rotate-secret").stdout.strip())
        time.sleep(3)
        say("the team writes:", writes())
        send(family(primary["pid"]), signal.SIGKILL)
        say("its primary is killed")
        back = until(writes, 40, must=False)
        say("the team writes:", back)
        verdict(bool(back), "the released store has failed over" if back else "the released store takes no write 40 s after it lost one node of three")
