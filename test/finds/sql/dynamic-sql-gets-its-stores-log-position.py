#!/usr/bin/python3
"""Beside a moved table, pg_current_wal_lsn must not give that store's position if the call is in a text that the router does not read.
Positions would go back, and a reader that compares them would miss rows. CONTROL=1 moves nothing."""
from pair import REFUSED, pair
from rig import CONTROL, answer, connect, verdict

with pair("""CREATE TABLE a_probes (query text); INSERT INTO a_probes VALUES ('SELECT pg_current_wal_lsn()');
    CREATE FUNCTION run(query text) RETURNS pg_lsn LANGUAGE plpgsql AS $$ DECLARE got pg_lsn; BEGIN EXECUTE query INTO got; RETURN got; END $$""",
          s1="" if CONTROL else "a_*", s2="") as p:
    first = connect(p.cluster.primary("shared")["dsn"])
    for _ in range(20):
        first.execute("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
    (before,), = answer(p.ours, "SELECT pg_current_wal_lsn()")
    calls = ("run(query)", "run('SELECT pg_current_' || 'wal_lsn()')",
             "(xpath('//at/text()', query_to_xml('SELECT pg_current_wal_lsn() AS at', false, true, '')))[1]::text::pg_lsn")
    wrong = [call for call in calls if answer(p.ours, f"SELECT {call} >= '{before}' FROM a_probes") not in ([(True,)], REFUSED)]
    verdict(not wrong, f"expected no position before {before}, got one from {wrong or 'none'}")
