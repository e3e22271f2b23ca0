#!/usr/bin/python3
"""An insert with triggers, policies, functions or natural keys gets one PostgreSQL's answers and rows, and is deferred only if it runs none of the application's code."""
import itertools
from typing import Any

from crowd import SELL, STOCK, heat
from rig import answer, cluster, connect, plain, verdict


def trigger(body: str, when: str = "AFTER INSERT", options: str = "", name: str = "a") -> str:
    return f"""CREATE FUNCTION @_{name}() RETURNS trigger LANGUAGE plpgsql {options} AS $$ BEGIN {body}; RETURN NEW; END $$;
        CREATE TRIGGER {name} {when} ON @ FOR EACH ROW EXECUTE FUNCTION @_{name}();"""


def early(body: str, events: str = "INSERT", **more: str) -> str:
    return trigger(body, "BEFORE " + events, **more)


def log(value: str, table: str = "@_log") -> str:
    return f"INSERT INTO {table} (what) VALUES ({value})"


def policy(*clauses: str) -> str:
    return "ALTER TABLE @ ENABLE ROW LEVEL SECURITY;" + "".join(f"CREATE POLICY p{i} ON @ {clause};" for i, clause in enumerate(clauses))


def default(body: str, sequence: str = "") -> str:
    return f"""CREATE SEQUENCE @_number {sequence}; CREATE FUNCTION @_note() RETURNS text LANGUAGE plpgsql AS $$ BEGIN {body}; END $$;
        ALTER TABLE @ ALTER note SET DEFAULT @_note();"""


def natural(kind: str, value: str) -> str:
    return f"CREATE TABLE @_key (k {kind} PRIMARY KEY); INSERT INTO @_key VALUES ('{value}'); ALTER TABLE @ ADD k {kind} REFERENCES @_key;"


ADD = "INSERT INTO @ (id, n) VALUES (#, 1)"
SHOWN, AMEND, READ = ADD + " RETURNING note", "UPDATE @ SET n = n + 1 WHERE id = # RETURNING n", "SELECT n, note FROM @ WHERE id = #"
TENANT, OWN = "SET LOCAL app.tenant = 1", "USING (n = current_setting('app.tenant')::int)"
BY_FUNCTION = "CREATE FUNCTION @_tenant() RETURNS int STABLE LANGUAGE sql AS $$ SELECT current_setting('app.tenant')::int $$;" + policy("USING (n = @_tenant())")
AUDIT = "CREATE TABLE audit.@ (id serial PRIMARY KEY, what text);"
# More of the schema, what follows the update, and whether all that is deferred. @ is the case's table, and # a new id.
CASES = {
    "outbox": (trigger(log("to_jsonb(NEW) - 'at' || to_jsonb(current_user || current_setting('app.tenant') || (now() = NEW.at))")), [TENANT, ADD, READ], False),
    "two_rows": (trigger(log("NEW.id")), ["INSERT INTO @ (id) VALUES (#), (-#)"], False),
    "undone": (trigger(log("NEW.id")), ["SAVEPOINT s", "INSERT INTO @ (n) VALUES (1)", "ROLLBACK TO s"], False),
    "null_logged": (trigger(log("NEW.note")), [ADD], False),
    "log_indexed": ("CREATE INDEX ON @_log (what);" + trigger(log("NEW.n")), [ADD], False),
    "log_too_long": ("CREATE INDEX ON @_log (what);" + trigger(log("(SELECT string_agg(md5(i::text), '') FROM generate_series(NEW.n, 200) i)")), [ADD], False),
    "log_index_fails": ("CREATE INDEX ON @_log ((what::int));" + trigger(log("NEW.n || 'x'")), [ADD], False),
    "refers_ahead": ("ALTER TABLE @ ADD FOREIGN KEY (n) REFERENCES @;" + trigger(log("NEW.n")), ["INSERT INTO @ (id, n) VALUES (#, -#), (-#, #)"], False),
    "mistyped": ("ALTER TABLE @_log ADD k int;" + trigger("INSERT INTO @_log (what, k) VALUES ('', NEW.n::text)"), [ADD], False),
    "always_null": (trigger(log("NULL")), [ADD], False),
    "bare_query": (trigger("SELECT 1"), [ADD], False),
    "divides": (trigger(log("1 / (NEW.n - 1)")), [ADD], False),
    "raises": (trigger("IF NEW.n = 1 THEN RAISE 'no'; END IF"), [ADD], False),
    "validates": (trigger("IF NEW.n < 0 THEN RAISE 'no'; ELSIF TG_OP = 'INSERT' THEN " + log("1") + "; ELSE RAISE 'no'; END IF", "BEFORE INSERT"), [ADD], False),
    "raises_else": (trigger("IF NEW.note = '' THEN NULL; ELSE RAISE 'no'; END IF"), [ADD], False),
    "frozen": (trigger("IF NEW.n <> OLD.n THEN RAISE 'no'; END IF", "BEFORE UPDATE"), [ADD, AMEND], False),
    "reads_its_log": ("ALTER TABLE @_log ADD parent int REFERENCES @;" + trigger("INSERT INTO @_log (what, parent) VALUES ('', NEW.id)"), [ADD, "SELECT count(*) FROM @_log WHERE parent = #"], False),
    "sets": (early("NEW.note := 'set'"), [ADD], False),
    "sets_shown": (early("NEW.note := 'set'"), [SHOWN], False),
    "sets_read": (early("NEW.note := 'set'"), [ADD, READ], False),
    "sets_and_runs": (early("NEW.note := 'set'"), [SHOWN, "SELECT count(*) FROM @"], False),
    "fills": ("ALTER TABLE @ ALTER note SET NOT NULL;" + early("NEW.note := 'set'"), [ADD], False),
    "empties": ("ALTER TABLE @ ALTER n SET NOT NULL;" + early("NEW.n := NULL"), [ADD], False),
    "sets_taken": ("ALTER TABLE @ ADD UNIQUE (note);" + early("SELECT 'old' INTO NEW.note"), [ADD], False),
    "adds": (early("NEW.n := NEW.n + 1"), [ADD, READ], False),
    "sets_found": (early("NEW.note := FOUND"), [SHOWN], False),
    "hashes": (early("NEW.note := md5(concat(NEW.note))"), [ADD, READ], False),
    "sets_by_id": (early("NEW.note := 'N' || NEW.id"), ["INSERT INTO @ (n) VALUES (1), (2)"], False),
    "sets_a_number": ("CREATE SEQUENCE @_number;" + early("NEW.note := coalesce(NEW.note, nextval('@_number')::text)"), [SHOWN], False),
    "sets_by_chance": (early("NEW.note := random() < 2"), [SHOWN], False),
    "sets_owner": (early("NEW.note := current_user = 'clerk'", options="SECURITY DEFINER"), [SHOWN], False),
    "sets_tenant": (policy(OWN) + early("NEW.n := current_setting('app.tenant')", options="SECURITY DEFINER SET search_path = ''"),
                    [TENANT, "INSERT INTO @ (id) VALUES (#) RETURNING n, note"], False),
    "sets_by_path": (early("NEW.note := current_schema()", options="SET search_path = pg_catalog"), [SHOWN], False),
    "sets_in_turn": (early("NEW.n := 2") + early("NEW.note := concat(NEW.n, TG_ARGV[0], TG_NAME, TG_WHEN)", name="b").replace("EXECUTE FUNCTION @_b()", "WHEN (NEW.n = 2) EXECUTE FUNCTION @_b('x y')") +
                     "ALTER TABLE @ ADD twice int GENERATED ALWAYS AS (n * 2) STORED;" + trigger(log("NEW.note || NEW.twice"), name="c"), [SHOWN + ", twice"], False),
    "times": (early("IF TG_OP = 'INSERT' THEN NEW.at := now(); NEW.n := 5; ELSE NEW.n := OLD.n + 1; END IF; NEW.note := now()", "INSERT OR UPDATE"),
              [ADD + " RETURNING at = now()", "UPDATE @ SET note = '' WHERE id = # RETURNING n, note = now()::text", AMEND], False),
    "doubles": (early("NEW.n := NEW.n * 2", "UPDATE"), [ADD, AMEND], False),
    "tells": (early("RAISE NOTICE 'seen'"), [ADD], False),
    "history": ("CREATE TABLE @_history (op text, LIKE @);" + trigger("INSERT INTO @_history SELECT TG_OP, NEW.*"), [ADD], False),
    "audit": (trigger("""DECLARE was jsonb; r record; BEGIN IF TG_OP = 'UPDATE' THEN was := to_jsonb(OLD); END IF;
        FOR r IN SELECT * FROM jsonb_each(to_jsonb(NEW) - 'at') LOOP CONTINUE WHEN r.value = was -> r.key; """ + log("r.key || r.value::text || current_setting('app.tenant')") + "; END LOOP; END",
                      "AFTER INSERT OR UPDATE"), [TENANT, ADD, AMEND], False),
    "stamped": (trigger("NEW.at := now()", "BEFORE INSERT", name="b") + trigger(log("NEW.at = now()")), ["INSERT INTO @ (id, at) VALUES (#, NULL) RETURNING at = now()"], False),
    "amended": (trigger(log("concat(TG_OP, OLD.n, NEW.n)"), "AFTER INSERT OR UPDATE"), [ADD, AMEND, AMEND, READ], False),
    "amended_and_run": (trigger(log("concat(TG_OP, OLD.n, NEW.n)"), "AFTER INSERT OR UPDATE"), [ADD, AMEND, "SELECT count(*) FROM @_log"], False),
    "amended_once": (trigger(log("concat(NEW.note, NEW.n)"), "AFTER UPDATE OF n"), [ADD, AMEND, "UPDATE @ SET note = 'x' WHERE id = #"], False),
    "definer": (AUDIT + trigger(log("current_user <> 'clerk'", "audit.@"), options="SECURITY DEFINER SET search_path = pg_catalog"), [ADD], False),
    "invoker": (AUDIT + trigger(log("1", "audit.@")), [ADD], False),
    "calls": ("CREATE FUNCTION @_f(n int) RETURNS void LANGUAGE sql AS $$ " + log("n + 1") + " $$;" + trigger("PERFORM @_f(NEW.n)"), [ADD], False),
    "computes": ("CREATE FUNCTION @_f(n int) RETURNS int LANGUAGE sql AS 'SELECT 1 / n';" + trigger(log("@_f(NEW.n)")), [ADD], False),
    "miscomputes": ("CREATE FUNCTION @_f(n int) RETURNS int LANGUAGE sql AS 'SELECT 1 / n';" + trigger(log("@_f(NEW.n - 1)")), [ADD], False),
    "variable": (trigger("DECLARE v int2 := NEW.n * 100000; BEGIN " + log("v") + "; END"), [ADD], False),
    "unused_variable": (trigger("DECLARE v int2 := NEW.n * 100000; BEGIN END"), [ADD], False),
    "bad_test": (trigger("IF 1 / (NEW.n - 1) > 0 THEN NULL; END IF"), [ADD], False),
    "bad_setting": (trigger(log("current_setting('app.tenant')::uuid")), [TENANT, ADD], False),
    "bad_change": (trigger(log("1 / (NEW.n - OLD.n - 1)"), "AFTER UPDATE"), [ADD, AMEND], False),
    "differs": (trigger(log("(SELECT count(*) FROM jsonb_each(to_jsonb(NEW)) WHERE value IS DISTINCT FROM to_jsonb(OLD) -> key)"), "AFTER INSERT OR UPDATE"), [ADD, AMEND], False),
    "may_not_call": ("CREATE FUNCTION @_f() RETURNS int LANGUAGE sql RETURN 1; REVOKE ALL ON FUNCTION @_f FROM PUBLIC;" + trigger(log("@_f()")), [ADD], False),
    "tenant": (policy(OWN), [TENANT, SHOWN, READ, "UPDATE @ SET note = 'x' WHERE id = #"], False),
    "by_function": (BY_FUNCTION, [TENANT, SHOWN], False),
    "other_tenant": (BY_FUNCTION, ["SET LOCAL app.tenant = 2", ADD], False),
    "changes_tenant": (BY_FUNCTION, [TENANT, ADD, "SET LOCAL app.tenant = 2", READ], False),
    "leaves_tenant": (policy(OWN), [TENANT, ADD, AMEND], False),
    "hidden_key": (policy(OWN), [TENANT, "INSERT INTO @ (id, n) VALUES (0, 1)"], False),
    "hidden_id": (policy(OWN) + "INSERT INTO @ (id) SELECT generate_series(1000001, 1000100);", [TENANT, "INSERT INTO @ (n) VALUES (1)"], False),
    "restrictive": (policy("USING (true)", "AS RESTRICTIVE USING (n > 1)"), [ADD], False),
    "other_role": (policy("TO pg_monitor USING (true)"), [ADD], False),
    "write_only": (policy("FOR INSERT WITH CHECK (true)"), [ADD], False),
    "write_only_shown": (policy("FOR INSERT WITH CHECK (true)"), [SHOWN], False),
    "write_only_read": (policy("FOR INSERT WITH CHECK (true)"), [ADD, READ], False),
    "draft": (policy("FOR INSERT WITH CHECK (n = 1 AND at = now())", "FOR SELECT USING (true)", "FOR UPDATE USING (true)"), [SHOWN, AMEND], False),
    "numbered": (default("RETURN 'N' || nextval('@_number') || current_setting('app.tenant')"), [TENANT, SHOWN], False),
    "cached": (default("RETURN nextval('@_number') > 0", "CACHE 20"), [SHOWN], False),
    "number_taken": (default("RETURN 'old' || repeat('', nextval('@_number')::int)") + "ALTER TABLE @ ADD UNIQUE (note);", [ADD], False),
    "timed": (default("RETURN now()"), [ADD + " RETURNING note = at::text"], False),
    "counts": (default("RETURN (SELECT count(*) FROM @)"), [SHOWN], False),
    "writes": (default(log("1") + "; RETURN ''"), [ADD, "ROLLBACK"], False),
    "asks_server": (default("RETURN current_setting('lock_timeout')"), [SHOWN], False),
    "skipped": ("", ["INSERT INTO @ (id) VALUES (0) ON CONFLICT (id) DO NOTHING RETURNING n"], True),
    "not_skipped": ("ALTER TABLE @ ADD UNIQUE (n);", ["INSERT INTO @ (id) VALUES (0) ON CONFLICT (n) DO NOTHING"], False),
    "code": (natural("char(3)", "EU"), ["INSERT INTO @ (id, k) VALUES (#, 'EU')"], True),
    "no_code": (natural("char(3)", "E"), ["INSERT INTO @ (id, k) VALUES (#, 'EUR')"], False),
    "day": (natural("date", "2027-01-02"), ["INSERT INTO @ (id, k) VALUES (#, '2027-01-02')"], True),
    "rate": (natural("numeric", "0.2"), ["INSERT INTO @ (id, k) VALUES (#, 0.20)"], True),
}
TABLES = """CREATE TABLE @ (id serial PRIMARY KEY, n int, note text, at timestamptz DEFAULT now()); SELECT setval('@_id_seq', 1000000);
    INSERT INTO @ VALUES (0, 0, 'old'); CREATE TABLE @_log (id serial PRIMARY KEY, what text NOT NULL);"""
WRITING = "SELECT count(*) FROM pg_stat_activity WHERE state ^@ 'idle in' AND (backend_xid IS NOT NULL OR state ~ 'aborted') AND application_name !~ '^cleave'"

with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    for dsn in (c.routers()[0], reference):
        connect(dsn).execute(STOCK + "CREATE ROLE clerk; CREATE SCHEMA audit;" + "".join((TABLES + more).replace("@", "t_" + name) for name, (more, _, _) in CASES.items()) +
                             "GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO clerk; REVOKE UPDATE ON t_code_key FROM clerk")
    router, one, direct = connect(c.routers()[0]), connect(reference), connect(c.primary("shared")["dsn"])
    wrong, ids = [], itertools.count(1)
    for name, (_, statements, defers) in CASES.items():
        heat(c.routers()[0])
        for learnt in (False, True):
            new = str(next(ids))
            script = [sql.replace("@", "t_" + name).replace("#", new) for sql in ("SET ROLE clerk", "BEGIN", SELL, *statements)]
            rest = ["COMMIT", "RESET ROLE", f"SELECT id, n, nullif(note, at::text) FROM t_{name} ORDER BY id", f"SELECT what FROM t_{name}_log ORDER BY id"]
            got: list[Any] = [answer(router, sql) for sql in script]
            deferred = answer(direct, WRITING) == [(0,)] and router.info.transaction_status.name == "INTRANS"
            got += [answer(router, sql) for sql in rest]
            if got != (expected := [answer(one, sql) for sql in script + rest]) or learnt and deferred != defers:
                wrong.append(f"{name}: deferred: {deferred}, got {got}, expected {expected}")
    if answer(router, "SELECT what FROM audit.t_definer") != [("true",)] * 2:
        wrong.append("the definer's log")
    verdict(not wrong, "\n".join(wrong))
