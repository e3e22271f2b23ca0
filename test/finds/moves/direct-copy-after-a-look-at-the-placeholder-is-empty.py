#!/usr/bin/python3
"""A client that bypasses the routers measures, describes, vacuums or alters a table that has left the store, and then runs COPY table TO on the
same connection. It is refused, where it once got no rows or stale ones. So is a moved sequence's value in pg_sequences. CONTROL=1 leaves the looks out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict

SIZE, LOOK, FAILING = "SELECT pg_total_relation_size('t')", "SELECT pg_get_indexdef('t_pkey'::regclass)", "SELECT 1 / (length(pg_get_indexdef('t_pkey'::regclass)) * 0)"
LOOKS = [[SIZE], ["BEGIN", SIZE], ["BEGIN READ ONLY", SIZE],
         [LOOK], [LOOK, LOOK], ["BEGIN", LOOK], [FAILING], ["BEGIN", LOOK, "SAVEPOINT s", FAILING, "ROLLBACK TO s"], ["BEGIN", LOOK, "ROLLBACK"],
         ["SELECT sum(pg_total_relation_size(oid)) FROM pg_class"], ["BEGIN", "SELECT count(column_default) FROM information_schema.columns"],
         ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT pg_get_indexdef('t_pkey'::regclass)"], ["VACUUM t"], ["VACUUM"], ["VACUUM FULL t"], ["ANALYZE t"],
         ["REINDEX TABLE t"], ["CLUSTER t USING t_pkey"], ["BEGIN", "ALTER TABLE t ADD n int, ALTER v SET DEFAULT 1"],
         ["BEGIN", "CREATE INDEX ON t (k)"], ["BEGIN", "COMMENT ON TABLE t IS 'x'"], ["BEGIN", "CREATE TEMP TABLE u (LIKE t)"],
         ["BEGIN", "CREATE TABLE u (k int REFERENCES t)", "DROP TABLE u"], ["ALTER TABLE t DROP missing"]]
REFUSED = [["BEGIN READ ONLY", LOOK], ["BEGIN", "REINDEX TABLE t"], ["BEGIN", "ANALYZE t"],
           ["SELECT last_value FROM pg_sequences"], ["SELECT pg_sequence_last_value('t_k_seq')"]]
wrong = []


def export(conn: psycopg.Connection) -> object:
    try:
        with conn.cursor().copy("COPY t TO STDOUT") as copy:
            return list(copy.rows())
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate}"


with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("""CREATE TABLE t (k serial PRIMARY KEY, v text); INSERT INTO t DEFAULT VALUES; CREATE SEQUENCE stays; SELECT nextval('stays');
        CREATE ROLE monitor LOGIN PASSWORD 'monitor' IN ROLE pg_monitor""")
    c.split("g", "t", "s1", finish=False)
    dsn = c.primary("shared")["dsn"]
    for phase in "flipped", "finished":
        for look in [[]] if CONTROL else LOOKS:
            direct = connect(dsn)
            got = [answer(direct, sql) for sql in look] + [export(direct)]
            if got[-1] not in ("ERROR CL001", "ERROR P0004") or any(str(a).startswith("ERROR") and a not in ("ERROR 22012", "ERROR 42703") for a in got[:-1]):
                wrong.append(f"{phase}, {look}: {got}")
            direct.close()
        for look in REFUSED:
            direct = connect(dsn)
            if (got := [answer(direct, sql) for sql in look])[-1] != "ERROR CL001":
                wrong.append(f"{phase}, {look}: {got}")
            direct.close()
        monitor = connect(dsn, user="monitor", password="monitor", options="-c default_transaction_read_only=on")
        got = [answer(monitor, f"{SIZE} > 0"), answer(connect(dsn), "SELECT last_value FROM pg_sequences WHERE sequencename = 'stays'"),
               answer(connect(dsn), "SELECT count(*) FROM pg_constraint WHERE conname ^@ 'cleave_decoy'")]
        if got != [[(True,)], [(1,)], [(0,)]]:
            wrong.append(f"{phase}, a monitor's size, a sequence that stayed, and leftovers: {got}")
        c("finish", "g", "--yes")
    verdict(not wrong, "\n".join(wrong))
