#!/usr/bin/python3
"""A client cannot have both its transaction's id and the xmin of the rows that it wrote in a moved table, in whichever order it asks."""
from pair import REFUSED, pair
from rig import answer

ID = "SELECT pg_current_xact_id()::xid"
CASES = {  # each is refused at its last statement, and no sooner
    "a_returned": ["BEGIN", ID, "INSERT INTO {} VALUES (1) RETURNING xmin"],
    "a_read": ["BEGIN", ID, "INSERT INTO {} VALUES (1)", "SELECT xmin FROM {} WHERE k = 1"],
    "a_viewed": ["BEGIN", ID, "INSERT INTO {} VALUES (1)", "TABLE stamped"],
    "a_backwards": ["BEGIN", "INSERT INTO {} VALUES (1) RETURNING xmin", ID],
    "a_later": ["BEGIN", ID, "INSERT INTO {} VALUES (1)", "COMMIT", "SELECT xmin FROM {} WHERE k = 1"],
    "a_at_once": ["INSERT INTO {} VALUES (1) RETURNING txid_current()", "SELECT xmin FROM {}"],
    "a_versioned": ["INSERT INTO {} VALUES (1) RETURNING xmin", "BEGIN", "INSERT INTO {} VALUES (2)", ID, "COMMIT"],
    "a_called": ["BEGIN", ID, "INSERT INTO {} VALUES (1)", "SELECT xmin(t) FROM {} t"],
    "a_locked": ["BEGIN", ID, "INSERT INTO {} VALUES (1) RETURNING xmax = 0", "SELECT FROM {} FOR UPDATE", "SELECT xmax FROM {}"],
    "a_dynamic": ["BEGIN", ID, "INSERT INTO {} VALUES (1)", "SELECT field('k')", "SELECT field('xmin')"],
    "a_quoted": ["BEGIN", ID, "INSERT INTO {} VALUES (1)", "SELECT quoted()"],
    "a_locker": ["BEGIN", ID, "SELECT upsert()", "SELECT locker()"],
    "a_copied": ["BEGIN", ID, "INSERT INTO {} VALUES (1)", "UPDATE {} SET k = 2 RETURNING was"],
    "a_audited": ["INSERT INTO {} VALUES (1)", "TABLE a_audit", "SELECT xmin FROM {}"],
    "a_watched": ["INSERT INTO {} VALUES (1) RETURNING xmin", "TABLE a_watch"],
    "a_stamped": ["INSERT INTO {} VALUES (1)", "SELECT xmin FROM {}"],
}
SCHEMA = "".join(f"CREATE TABLE {table} (k int PRIMARY KEY);" for table in [*CASES, "here"]) + """CREATE VIEW stamped AS SELECT xmin AS stamp FROM a_viewed;
    ALTER TABLE a_stamped ADD tx bigint DEFAULT txid_current(); CREATE TABLE a_audit (tx bigint); CREATE TABLE a_watch (tx bigint DEFAULT txid_current());
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO a_audit VALUES (txid_current()); RETURN NULL; END';
    CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO a_watch DEFAULT VALUES; RETURN NULL; END';
    CREATE FUNCTION field(name text, OUT v text) LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM a_dynamic; EXECUTE format('SELECT %I FROM a_dynamic', name) INTO v; END $$;
    CREATE FUNCTION quoted(OUT v text) LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM a_quoted; EXECUTE 'SELECT xmin FROM a_quoted' INTO v; END $$;
    CREATE FUNCTION upsert() RETURNS boolean LANGUAGE sql AS 'INSERT INTO a_locker VALUES (1) ON CONFLICT DO NOTHING RETURNING xmax = 0';
    CREATE FUNCTION locker() RETURNS xid LANGUAGE sql AS 'SELECT xmax FROM a_locker';
    ALTER TABLE a_copied ADD was xid; CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.was := OLD.xmin; RETURN NEW; END';
    CREATE TRIGGER keep BEFORE UPDATE ON a_copied FOR EACH ROW EXECUTE FUNCTION keep();
    CREATE TRIGGER audit AFTER INSERT ON a_audited FOR EACH ROW EXECUTE FUNCTION audit();
    CREATE TRIGGER watch AFTER INSERT ON a_watched FOR EACH ROW EXECUTE FUNCTION watch()"""

with pair(SCHEMA, s2="") as p:
    p.outrun_other_stores()
    for table, statements in CASES.items():
        refused = [answer(p.ours, sql.format(table)) == REFUSED for sql in statements]
        p.judge(table, [False] * (len(statements) - 1) + [True], refused)
        p.ours.execute("ROLLBACK")
    p.judge("a refused commit applies nothing", [(1,)], answer(p.ours, "TABLE a_versioned"))
    p.ours.execute("BEGIN")
    p.judge("in the first store they are equal", answer(p.ours, ID), answer(p.ours, "INSERT INTO here VALUES (1) RETURNING xmin"))
    p.judge("beside another table's version", 1, len(answer(p.ours, "SELECT xmin FROM a_versioned")))
    p.judge("and that commits", "COMMIT", answer(p.ours, "COMMIT"))
    p.finish()
