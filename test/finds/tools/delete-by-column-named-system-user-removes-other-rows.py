#!/usr/bin/python3
"""On PostgreSQL 15, the words that 16 and 17 made keywords are names: in statements, functions, views and defaults, before a split and after it.
A newer store takes no schema that has such a name."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, newer_bin, server
from rig import PORT, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE task (id int PRIMARY KEY, system_user text); INSERT INTO task VALUES (1, 'batch'), (2, 'web'), (3, 'batch');
    CREATE DOMAIN json_scalar AS int;
    CREATE FUNCTION json_query(json text) RETURNS text LANGUAGE sql IMMUTABLE RETURN upper(json);
    CREATE TABLE attempt (id json_scalar PRIMARY KEY, task int, system_user text CHECK (system_user <> ''), note text DEFAULT json_query('a') || now()::date);
    INSERT INTO attempt VALUES (1, 1, 'web'), (2, 2, 'batch'), (3, 3, 'web');
    CREATE TABLE system_user (id int); INSERT INTO system_user VALUES (1);
    CREATE FUNCTION json_value(int, int) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
        DECLARE system_user bigint; BEGIN SELECT count(*) INTO system_user FROM attempt; RETURN system_user; END $$;
    CREATE FUNCTION merge_action() RETURNS text LANGUAGE sql STABLE AS 'SELECT min(system_user) FROM attempt';
    CREATE VIEW tries AS SELECT task.id, json_query(a.system_user) FROM task JOIN attempt a ON a.task = task.id"""
STATEMENTS = [
    "SELECT json_value(1, 2), merge_action(), json_object('{a,1}')::text, 1::json_scalar",
    "SELECT * FROM tries ORDER BY 1",
    "SELECT system_user, json_query(system_user), count(*) FROM task JOIN attempt USING (system_user) GROUP BY system_user ORDER BY 1",
    "SELECT json.task FROM attempt json JOIN system_user USING (id)",
    "BEGIN", "INSERT INTO attempt (id, system_user) SELECT id + 10, system_user FROM task RETURNING id, system_user, left(note, 1)",
    "DELETE FROM task WHERE id IN (SELECT task FROM attempt WHERE system_user = 'batch')", "SELECT id FROM task ORDER BY id", "ROLLBACK"]
wrong = []


def expect(what: str, got: object, expected: object) -> None:
    if got != expected:
        wrong.append(f"{what}: expected {expected}, got {got}")


with cluster(nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    if theirs.info.server_version >= 160000:
        verdict(True, "these are keywords to this PostgreSQL")
    for sql in [SCHEMA, *STATEMENTS]:
        expect(sql[:60], answer(ours, sql), answer(theirs, sql))
    if wrong:
        verdict(False, "\n".join(wrong))
    c.split("g", "attempt", "s1")
    for sql in STATEMENTS:
        expect(sql, answer(ours, sql), answer(theirs, sql))

with server(PORT + 190) as first, adopted(newer_bin()) as c:
    connect(first).execute("CREATE TABLE login (system_user text, json json, json_value int PRIMARY KEY CHECK (json_value > 0)); INSERT INTO login VALUES ('web', '1', 2)")
    c.init(first)
    c.run()
    c("group", "create", "g", "--owner", "g", "--tables", "login")
    move = c("move", "g", "--to", "s1", check=False)
    expect("the move is blocked", move.returncode != 0 and "column system_user of table public.login" in " ".join((move.stdout + move.stderr).split()), True)
    ours = connect(c.router())
    ours.execute("ALTER TABLE login RENAME system_user TO who")
    c("move", "g", "--to", "s1", timeout=40)
    c("flip", "g")
    expect("an alias", answer(ours, "SELECT system_user, json, json_value FROM login l (system_user)"), [("web", 1, 2)])
    ours.execute("DO $$ DECLARE system_user text := 'batch'; BEGIN UPDATE login SET who = system_user; END $$")
    expect("a block's variable", answer(ours, "SELECT who FROM login"), [("batch",)])
    dynamic = """DO $$ BEGIN PERFORM FROM login; EXECUTE 'UPDATE login SET who = (SELECT upper({0}system' || '_user{0}) FROM (SELECT who AS system_user) l)';
        EXCEPTION WHEN OTHERS THEN NULL; END $$"""
    expect("an alias in dynamic SQL", (answer(ours, dynamic.format("")), answer(ours, "SELECT who FROM login")), ("ERROR 0A000", [("batch",)]))
    expect("the same in quotes", (answer(ours, dynamic.format('"')), answer(ours, "SELECT who FROM login")), ("DO", [("BATCH",)]))
    ours.execute("UPDATE login SET json_value = 3; ALTER TABLE login ADD json_query int DEFAULT 4")
    c("reverse", "g")
    expect("the way back", answer(ours, "SELECT json_value, json_query FROM login"), [(3, 4)])
    for ddl in ('ALTER TABLE login ADD "system_user" text', 'CREATE FUNCTION "json_value"(json, text) RETURNS int RETURN 1',
                "CREATE FUNCTION f() RETURNS text LANGUAGE sql AS 'SELECT system_user FROM login l (\"system_user\")'"):
        expect(ddl, answer(ours, ddl), "ERROR 0A000")
    expect("other DDL", answer(ours, "CREATE TABLE other (json_query text DEFAULT 'system_user')"), "CREATE TABLE")
verdict(not wrong, "\n".join(wrong) or "all as in PostgreSQL 15")
