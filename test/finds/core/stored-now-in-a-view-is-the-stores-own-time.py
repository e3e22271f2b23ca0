#!/usr/bin/python3
"""The text 'now' is the transaction's one now() in every store, whatever makes it a time: a view, a function, a cast to an array or a
built-in function. Until a store has needed that, its time types are as PostgreSQL made them.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE @ (word text, doc jsonb, at timestamptz); INSERT INTO @ VALUES ('now', '{"at": "now"}');
    CREATE VIEW @_times AS SELECT word::timestamptz FROM @;
    CREATE VIEW @_arrays AS SELECT (('{' || word || '}')::timestamptz[])[1] FROM @;
    CREATE VIEW @_records AS SELECT (jsonb_populate_record(NULL::@, doc)).at FROM @;
    CREATE VIEW @_xml AS SELECT x.at FROM @, XMLTABLE('/a' PASSING (('<a>' || word || '</a>')::xml) COLUMNS at timestamptz PATH '.') x;
    CREATE FUNCTION @_casts() RETURNS timestamptz LANGUAGE sql AS $$ SELECT (doc ->> 'at')::timestamptz FROM @ $$;
    CREATE FUNCTION @_assigns(OUT t timestamptz) LANGUAGE plpgsql AS $$ DECLARE w text := (SELECT word FROM @); BEGIN t := w; END $$;
    CREATE FUNCTION @_into() RETURNS timestamptz LANGUAGE plpgsql AS $$ DECLARE t timestamptz; BEGIN SELECT word INTO t FROM @; RETURN t; END $$;
    CREATE FUNCTION @_stamps() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.at = NEW.word; RETURN NEW; END $$;
    CREATE TRIGGER stamps BEFORE UPDATE ON @ FOR EACH ROW EXECUTE FUNCTION @_stamps();
    CREATE FUNCTION @_quotes(OUT t text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %L::timestamptz', (SELECT word FROM @)) INTO t; END $$;
    CREATE FUNCTION @_runs(q text, OUT t timestamptz) LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM @; EXECUTE q INTO t; END $$;"""
FORMS = ["TABLE @_times", "SELECT @_quotes()::timestamptz", "TABLE @_arrays", "TABLE @_records", "TABLE @_xml", "SELECT @_casts()", "SELECT @_assigns()", "SELECT @_into()", "UPDATE @ SET doc = doc RETURNING at",
         "SELECT @_runs('TABLE @_times')", "SELECT (('{' || word || '}')::timestamptz[])[1] FROM @", "SELECT (jsonb_populate_record(NULL::@, doc)).at FROM @",
         "SELECT r.at FROM @, jsonb_to_record(doc) r (at timestamptz)", "SELECT timestamptz_in(textout(word), 0, -1) FROM @",
         "SELECT word::moment FROM @", "SELECT lower(('[' || word || ',)')::tstzrange) FROM @", "SELECT @_times.word FROM @_times, (SELECT count(*) FROM near, far) n"]
INPUT = "SELECT typinput::text FROM pg_type WHERE typname = 'date'"

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0], prepare_threshold=None)
    conn.execute("CREATE DOMAIN moment AS timestamptz;" + SCHEMA.replace("@", "near") + SCHEMA.replace("@", "far"))
    c.split("g", "far", "s1")
    wrong: list[object] = []
    conn.execute("BEGIN; SELECT now() FROM near; SELECT now(), at::date FROM far; COMMIT")
    direct = connect(c.primary("s1")["dsn"])
    if (got := answer(direct, INPUT)) != [("date_in",)]:
        wrong.append(("changed with no need", got))
    conn.execute("BEGIN; SET LOCAL statement_timeout = '20s'; SELECT now() FROM near; CREATE TABLE fresh (n int)")  # whose locks must not hold the change up
    if (got := answer(conn, "SELECT word = now() FROM far_times")) != [(True,)]:
        wrong.append(("after DDL", got))
    conn.execute("ROLLBACK")
    if (got := answer(connect(c.primary("shared")["dsn"]), INPUT)) != [("date_in",)]:
        wrong.append(("changed in the store whose time it was", got))
    for first, table in ("near", "far"), ("far", "near"):
        for form in FORMS:
            conn.execute("BEGIN")
            now = answer(conn, f"SELECT now() FROM {first}")
            if (got := answer(conn, form.replace("@", table))) != now:
                wrong.append((table, form, got))
            conn.execute("ROLLBACK")
    direct.execute("SET ROLE pg_monitor")
    for sql, right in [("SELECT 'x'::date", "ERROR 22007"), ("SELECT 'now'::timestamptz = now(), '10:30:01.56'::time(1)::text", [(True, "10:30:01.6")]),
                       ("SELECT cleave_own_cstring(1)", "ERROR 42501"), ("SELECT cleave_own_date_in(1, 0, 0)", "ERROR 42501")]:
        if (got := answer(direct, sql)) != right:
            wrong.append((sql, got))
    direct.execute("RESET ROLE; SELECT cleave.release_built_ins()")
    if (got := answer(direct, INPUT + " AND 'today'::date = now()::date")) != [("date_in",)]:
        wrong.append(("not undone", got))
    verdict(not wrong, f"forms that failed or saw another time: {wrong}")
