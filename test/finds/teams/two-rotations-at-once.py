#!/usr/bin/python3
"""A rotation of the secret is refused while another is paused, and that one then ends well."""
import signal
import subprocess

from opskit import use_secret_file, whole
from rig import CLEAVE, cluster, verdict

with cluster("shared", nodes=1, routers=1) as c:
    use_secret_file(c)
    first = subprocess.Popen([CLEAVE, "rotate-secret"], env=c.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert any("waiting for" in line for line in first.stdout)
    first.send_signal(signal.SIGSTOP)
    try:
        second = c("rotate-secret", check=False)
    finally:
        first.send_signal(signal.SIGCONT)
    if "another rotation" not in second.stderr:
        first.kill()
        verdict(False, "the second was not refused")
    said = first.communicate(timeout=200)[0]
    whole(c)
    verdict(first.returncode == 0, "the first ends with: " + said[-200:])
