#!/usr/bin/python3
# Expected to fail.
"""A store that has been released keeps cleave's replacement of the extension's function moddatetime. The team's first migration that stamps a `timestamp(3)`
column then makes every update of that table fail with 0A000, "because table ... lives in another store", in a database that has nothing of cleave's left.
No fault is needed. CONTROL=1 gives the column no precision.

Breaks L1, L2 and U10: the release says "a database of its own". Cause: cleave.share_moddatetime (store/schema/26_time_moddatetime.sql) replaces the C function in
each later store, and neither cleave.keep_own_group (93_release.sql) nor cleave.release_built_ins puts it back.
"""
from opskit import own_file, release
from rig import CONTROL, answer, cluster, connect, plain, verdict

MIGRATION = f"""CREATE TABLE drafts (id int PRIMARY KEY, changed timestamp{"" if CONTROL else "(3)"}); INSERT INTO drafts VALUES (1);
    CREATE TRIGGER stamp BEFORE UPDATE ON drafts FOR EACH ROW EXECUTE FUNCTION moddatetime(changed)"""

with cluster(nodes=1, routers=1) as c, plain() as reference:
    own = c.primary("s1")["dsn"]
    for dsn in c.routers()[0], reference:
        with connect(dsn) as conn:
            conn.execute("CREATE EXTENSION moddatetime; CREATE TABLE mail (id int PRIMARY KEY)")
    c.split("mail", "mail", "s1")
    with own_file(c, "s1") as theirs:
        assert release(c, theirs) is None
        answers = []
        for conn in connect(reference), connect(own):
            conn.execute(MIGRATION)
            answers.append(answer(conn, "UPDATE drafts SET id = 2 RETURNING changed IS NOT NULL"))
        verdict(answers[0] == answers[1], "expected {}, got {}".format(*answers))
