#!/usr/bin/python3
# Expected to fail.
"""Many connectors have their slot made by SELECT pg_create_logical_replication_slot. A router acknowledges that before the slot is noted for a failover, which happens up to
a second later. If the primary is lost meanwhile, the slot is gone, with the changes that were committed behind it, although nobody has read it past the routers. A slot that was
dropped in the same way comes back, and keeps the store's log for nobody. Breaks P1, F1 and F9; docs/feeds.md says that a drop through a router is safe.
Cause: only a passed-through connection calls Primary.KeepSlots (feed.confirm in internal/router/front/feeds.go). For an ordinary session, analysis.builtin in
internal/sql/analyze/function.go only sends these functions to the first store. CONTROL=1 sends the same statements on a passed-through connection."""
import pathlib
import signal
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical, until
from rig import CONTROL, answer, connect, family, send, verdict

SLOTS = "SELECT slot_name FROM pg_replication_slots WHERE slot_name IN ('old', 'new')"

with logical("shared") as c:
    router, first = c.routers()[0], c.primary("shared")
    app, direct = connect(router), connect(first["dsn"])
    operator = connect(router, options="--cleave.store=shared") if CONTROL else app
    app.execute("CREATE TABLE t (k int PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE t")
    operator.execute("SELECT pg_create_logical_replication_slot('old', 'pgoutput')")
    assert until(lambda: direct.execute("SELECT FROM cleave.slots WHERE name = 'old'").rowcount)  # so the primary's next look is a second away
    said = [answer(operator, sql) for sql in ("SELECT pg_drop_replication_slot('old')", "SELECT pg_create_logical_replication_slot('new', 'pgoutput')")]
    app.execute("INSERT INTO t VALUES (1)")
    send([first["pid"], first["postgres_pid"], *family(first["postgres_pid"])], signal.SIGKILL)
    if any(str(reply).startswith("ERROR") for reply in said):
        verdict(True, f"refused: {said}")
    assert until(lambda: c.primary("shared")["name"] != first["name"])
    got = until(lambda: [connect(router, options="--cleave.store=shared").execute(SLOTS).fetchall()])[0]
    verdict(got == [("new",)], f"expected only the slot 'new' after the failover, got {got}")
