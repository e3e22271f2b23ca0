#!/usr/bin/python3
"""Before a flip, `cleave trial` runs the reads that would span stores, with their own values, users and settings. It names each once,
shows no value, and leaves the follower closed to everyone else."""
import json

from kit import expect, finish
from rig import answer, cluster, connect

SCHEMA = """CREATE TYPE mood AS ENUM ('calm', 'cross'); CREATE ROLE web LOGIN PASSWORD 'pw';
    CREATE TABLE issue (id int PRIMARY KEY, tenant int, mood mood, title text); CREATE TABLE note (id int PRIMARY KEY, issue int, body text);
    INSERT INTO issue SELECT n, n % 2, 'calm', md5(n::text) FROM generate_series(1, 5000) n; INSERT INTO note SELECT id, id, title FROM issue;
    GRANT SELECT ON issue, note TO web; ALTER TABLE issue ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON issue USING (tenant = current_setting('app.tenant')::int);
    CREATE TABLE calls (n int); CREATE FUNCTION counted() RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES (1) RETURNING 1'; ANALYZE"""
READS = [
    ("SELECT count(*) FROM issue JOIN note ON upper(title) = upper(body) AND note.id >= issue.id WHERE title <> 'private'", None),
    ("SELECT body FROM issue JOIN note ON note.id = issue.id WHERE issue.id = %s AND mood = %s", [7, "calm"]),
    ("SELECT counted() FROM issue WHERE id = 7", None),
]

with cluster(nodes=1) as c:
    first, second = c.routers()
    connect(first).execute(SCHEMA + "; GRANT ALL ON calls TO web")
    c("group", "create", "g", "--owner", "g", "--tables", "issue")
    for dsn in first, second:
        web = connect(dsn, user="web", password="pw")
        web.execute("SET app.tenant = 1")
        for sql, values in READS:
            web.execute(sql, values)
    expect("before the move", True, "no copy" in c("trial", "g", check=False).stderr)
    c("move", "g", "--to", "s1")
    done = c("trial", "g", "--json", check=False)
    reads = json.loads(done.stdout)["reads"]
    print(done.stdout)
    expect("the reads", [("SELECT body ", True), ("SELECT count", True)], sorted((r["statement"][:12], min(r["now_ms"], r["after_ms"]) > 0) for r in reads))
    expect("a value", False, "private" in done.stdout)
    expect("with a limit", 1, c("trial", "g", "--limit", "1ns", check=False).returncode)
    expect("the calls", [(2,)], answer(web, "SELECT count(*) FROM calls"))
    direct = connect(c.primary("s1")["dsn"], user="web", password="pw", options="-c cleave.trial=on")
    expect("the follower's copy", True, str(answer(direct, "TABLE issue")).startswith("ERROR CL"))
    finish()
