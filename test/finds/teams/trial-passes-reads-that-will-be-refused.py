#!/usr/bin/python3
"""`cleave trial` exits 0, and even gives a time, for a join of a SERIALIZABLE session, which gets 0A000 after the flip. It says nothing of a join that reads tableoid,
which is refused too. Breaks check.md: "The command fails if one would be refused". (The flip is forced, so that the script does not depend on `cleave check`.)

placing.connect runs every sample at REPEATABLE READ, and what onlyReads leaves out is never named. CONTROL=1 sends a plain join at READ COMMITTED.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    app, strict = connect(c.routers()[0]), connect(c.routers()[0], options="-c default_transaction_isolation=serializable")
    app.execute("CREATE TABLE issue AS SELECT 1 AS id; CREATE TABLE note AS SELECT 1 AS id; ANALYZE")
    c("group", "create", "g", "--owner", "g", "--tables", "issue")

    def read():
        reads = [(app, "id")] if CONTROL else [(strict, "id"), (app, "issue.tableoid::regclass")]
        return [answer(conn, f"SELECT {column} FROM issue JOIN note USING (id)") for conn, column in reads]

    before = read()
    c("move", "g", "--to", "s1")
    trial = c("trial", "g", check=False)
    print(trial.stdout)
    c("flip", "g", "--force")
    after = read()
    verdict((trial.returncode == 0) == (before == after), f"the trial's exit code is {trial.returncode}; before the flip {before}, and after it {after}")
