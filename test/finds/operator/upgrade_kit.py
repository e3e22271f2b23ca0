"""What the scripts about the upgrade from format 11 share."""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(sys.path[0]))
import rig

NEW, OLD = rig.CLEAVE, os.environ["CLEAVE_OF_FORMAT_11"]


def use(program):
    rig.CLEAVE = program


def until(test, seconds):
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


def names(c, kind):
    return [member["name"] for member in c.status()[kind]]


def restart_as_new(c, *members):
    """Returns once the stores admit this version."""
    use(NEW)
    for name in members:
        c("dev", "stop", name, "--dir", c.dir)
        c.start(name)
    assert until(lambda: not c("status", "--check-members", check=False).returncode, 120)
