#!/usr/bin/python3
"""A backup restores on a server that lacks the tablespaces which a role's temp_tablespaces names."""
import pathlib
import shutil
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import adopted, restore, with_password
from rig import AS_SERVER, CONTROL, PORT, answer, connect, plain, verdict

with adopted() as c, plain() as database, plain(PORT + 198) as target:
    folder, direct = c.dir.parent / "scratch", connect(with_password(database))
    folder.mkdir()
    if AS_SERVER:
        shutil.chown(folder, AS_SERVER["user"])
    direct.execute(f"CREATE TABLESPACE scratch LOCATION '{folder}'")
    direct.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE ROLE reports")
    direct.execute(f"ALTER ROLE reports SET {'default_tablespace' if CONTROL else 'temp_tablespaces'} = scratch")
    c.init(with_password(database), "s1")
    assert c.run()
    script = c.dir.parent / "backup.sql"
    c("backup", script)
    done = restore(target, script)
    print("restore: exit", done.returncode, done.stderr.strip())
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    check, move = c("check", "g", "--to", "s1", check=False), c("move", "g", "--to", "s1", check=False)
    print("check: exit", check.returncode, "; move: exit", move.returncode, move.stderr.strip())
    c.stop()
    got = answer(connect(target), "SELECT * FROM t")
    verdict(done.returncode == 0 and got == [(1,)], f"expected [(1,)] in the restored database, got {got}")
