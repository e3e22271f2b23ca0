#!/usr/bin/python3
"""The MAXVALUE and the type of a moved sequence can be lowered, also by a function. CONTROL=1 leaves the move out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE invoices (id bigint GENERATED ALWAYS AS IDENTITY, total int); CREATE SEQUENCE plain")
    db.execute("INSERT INTO invoices (total) VALUES (1)")
    if not CONTROL:
        c.split("g", "invoices", "s1")
    got = [answer(db, "ALTER TABLE invoices ALTER id SET MAXVALUE 999999"), answer(db, "ALTER TABLE invoices ALTER id TYPE int")]
    db.execute("CREATE FUNCTION run(ddl text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE ddl; RETURN 1; END'")
    got += [answer(db, sql) for sql in (
        "DO $$ BEGIN ALTER TABLE invoices ALTER id SET MAXVALUE 99999; END $$",
        "DO $$ BEGIN ALTER TABLE invoices ALTER id TYPE int, ALTER total TYPE bigint; END $$",
        """SELECT run('alter sequence if exists public."invoices_id_seq" maxvalue 9999')""",
        "SELECT run('ALTER SEQUENCE plain AS smallint') FROM invoices",
        "SELECT run('ALTER TABLE invoices ADD IF NOT EXISTS total int GENERATED ALWAYS AS IDENTITY')",
        "INSERT INTO invoices (total) VALUES (2) RETURNING id", "SELECT nextval('plain')",
        "SELECT max_value FROM pg_sequences WHERE schemaname = 'public' ORDER BY 1")]
    right = ["ALTER TABLE"] * 2 + ["DO"] * 2 + [[(1,)]] * 3 + [[(2,)], [(1,)], [(9999,), (32767,)]]
    for change in "ADD total int CHECK (total::text <> 'type')", "ALTER total TYPE date":
        got.append(answer(db, f"DO $$ BEGIN ALTER TABLE invoices {change}; EXCEPTION WHEN duplicate_column OR datatype_mismatch THEN NULL; END $$"))
        right.append("DO")
    for text in ("COMMENT ON TABLE invoices IS '--'; ALTER SEQUENCE plain MAXVALUE 999", "ALTER SEQUENCE /* it's /* a */ b */ plain MAXVALUE 99"):
        got.append(answer(db, "SELECT run(%s) FROM invoices LIMIT 1", [text]))
        right.append([(1,)])
    other = "; ALTER SEQUENCE plain MAXVALUE 9"
    for text in f"'{other}'", f"E'\\'{other}'", f"$x${other}$x$", f"/* /* */ {other} */ 'x'", f"'x' -- {other}\n":
        failing = f"ALTER TABLE invoices ADD total text DEFAULT {text}"
        got.append(answer(db, f"DO $do$ BEGIN PERFORM FROM invoices; {failing}; EXCEPTION WHEN duplicate_column THEN NULL; END $do$"))
        right.append("DO")
    for store, sequence in () if CONTROL else (("shared", "invoices_id_seq"), ("s1", "plain")):
        got.append(answer(connect(c.primary(store)["dsn"]), f"SELECT nextval('{sequence}')"))
        right.append("ERROR 2200H")
    verdict(got == right and c("reconcile"), f"expected {right}, got {got}")
