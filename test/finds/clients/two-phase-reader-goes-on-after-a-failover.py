#!/usr/bin/python3
"""Over two failovers, readers with two_phase get each PREPARE once and then its end. One transaction is prepared before a reader asks for two_phase,
and so comes with its commit. Another has been read as prepared, and must not come again. CONTROL=1 leaves the failovers out."""
from feedkit import logical, until
from rig import CONTROL, connect, verdict

READ = "SELECT data FROM pg_logical_slot_get_binary_changes(%s, NULL, NULL, 'proto_version', '3', 'two_phase', %s, 'publication_names', 'changes')"
STEPS = {b"P": "prepare", b"K": "commit", b"r": "rollback"}


def read(slot, two_phase="on"):
    """Both kinds of message end with the transaction's name, which has one letter."""
    with connect(router) as conn:
        return [f"{STEPS[data[:1]]} {data[-2:-1].decode()}" for data, in conn.execute(READ, [slot, two_phase]) if data[:1] in STEPS]


def direct(*statements):
    with connect(c.primary("shared")["dsn"]) as conn:
        for sql in statements:
            conn.execute(sql)


def prepare(name):
    direct("BEGIN", f"INSERT INTO parcels VALUES ('{name}')", f"PREPARE TRANSACTION '{name}'")


def fail_over():
    if not CONTROL:
        assert until(lambda: all(n["role"] == "primary" or n.get("keeps_slots") for n in c.nodes("shared")) and c("status", "--check-members"), 200)
        c("switchover", "shared")


with logical("shared") as c:
    router = c.routers()[0]
    app = connect(router)
    app.execute("CREATE TABLE parcels (name text PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE parcels")
    app.execute("SELECT pg_create_logical_replication_slot('born', 'pgoutput', false, true)")
    app.execute("SELECT pg_create_logical_replication_slot('later', 'pgoutput')")
    prepare("a")
    got = {"born": read("born"), "later": read("later", "off")}
    for step in lambda: prepare("b"), lambda: prepare("c"), fail_over, lambda: direct("ROLLBACK PREPARED 'c'"), fail_over, lambda: direct("COMMIT PREPARED 'a'", "COMMIT PREPARED 'b'"):
        if step is fail_over:  # a reader may get again what it has read since the slot was last noted
            direct("SELECT cleave.keep_slots()")
        step()
        for slot in got:
            got[slot] += read(slot)
    wanted = {"born": ["prepare a", "prepare b", "prepare c", "rollback c", "commit a", "commit b"],
              "later": ["prepare b", "prepare c", "rollback c", "prepare a", "commit a", "commit b"]}
    verdict(got == wanted, f"expected {wanted}, got {got}")
