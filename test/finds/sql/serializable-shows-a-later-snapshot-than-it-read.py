#!/usr/bin/python3
"""An outbox's reader, at SERIALIZABLE, reads a moved table and then keeps pg_current_snapshot() as its position, in a statement of its own as docs/copying.md advises.
That snapshot is of a later moment: it counts an event as seen that the read did not return, so the reader skips that event for good. A catalog query shows the later moment too.

Breaks P3 and P4. CONTROL=1 uses REPEATABLE READ."""
from pair import pair
from rig import CONTROL, answer

with pair("CREATE TABLE a_outbox (event text, writer xid8 DEFAULT pg_current_xact_id())", s2="") as p:
    results = []
    for reader, writer in zip((p.ours, p.theirs), p.connect()):
        reader.execute("BEGIN ISOLATION LEVEL " + ("REPEATABLE READ" if CONTROL else "SERIALIZABLE"))
        read = answer(reader, "SELECT event FROM a_outbox")
        writer.execute("INSERT INTO a_outbox VALUES ('paid')")
        position = answer(reader, "SELECT pg_current_snapshot()::text")
        if isinstance(position, str) or answer(reader, "COMMIT") != "COMMIT":
            p.finish()  # a clear error
        (event, its_writer), = reader.execute("SELECT event, writer::text FROM a_outbox")
        seen, = reader.execute("SELECT pg_visible_in_snapshot(%s::xid8, %s::pg_snapshot)", [its_writer, position[0][0]]).fetchone()
        results.append(read + ([] if seen else [(event,)]))
    p.judge("the events of two rounds", results[1], results[0])
    p.finish()
