#!/usr/bin/python3
"""A reaper deletes the jobs whose worker is not in pg_stat_activity. After the table has moved it sees only that store's sessions, and deletes a live worker's
job with no error, if anything near it calls pg_backend_pid(): the usual `WHERE pid <> pg_backend_pid()`, a line of a function's log, or an audit trigger on the table.
So does a reaper whose DELETE is in an EXECUTE.

Breaks the rule of one PostgreSQL's answer, and docs/sql.md, which says that this is refused.
CONTROL=1 leaves the tables in the first store."""
from pair import REFUSED, pair
from rig import CONTROL, answer, connect

JOBS, AUDITED, LOG = (("" if CONTROL else "a_") + name for name in ("jobs", "audited_jobs", "log"))
DEAD = "worker NOT IN (SELECT application_name FROM pg_stat_activity{})"
with pair(f"""CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE {LOG} (process int);
    CREATE TABLE {JOBS} (id int PRIMARY KEY, worker text); INSERT INTO {JOBS} VALUES (7, 'w7'); CREATE TABLE {AUDITED} (LIKE {JOBS} INCLUDING ALL); INSERT INTO {AUDITED} TABLE {JOBS};
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO {LOG} VALUES (pg_backend_pid()); RETURN NULL; END $$;
    CREATE TRIGGER audit AFTER DELETE ON {AUDITED} FOR EACH ROW EXECUTE FUNCTION audit();
    CREATE FUNCTION reap_and_log() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'reaper %', pg_backend_pid(); DELETE FROM {JOBS} WHERE {DEAD.format("")}; END $$;
    CREATE FUNCTION reap_dynamically() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM {JOBS}; EXECUTE 'DELETE FROM {JOBS} WHERE {DEAD.format("")}'; END $$""", s2="") as p:
    workers = p.connect()
    for conn in workers:
        conn.execute("SET application_name = w7; SELECT pg_advisory_lock(7)")
    for table, reap in ((JOBS, f"DELETE FROM {JOBS} WHERE " + DEAD.format(" WHERE pid <> pg_backend_pid()")), (AUDITED, f"DELETE FROM {AUDITED} WHERE " + DEAD.format("")),
                        (JOBS, "SELECT reap_and_log()"), (JOBS, "SELECT reap_dynamically()")):
        print(reap)
        p.both("BEGIN")
        if answer(p.ours, reap) != REFUSED:
            p.theirs.execute(reap)
            p.judge(reap[:40], answer(p.theirs, f"TABLE {table}"), answer(p.ours, f"TABLE {table}"))
        p.both("ROLLBACK")

    p.both(f"""CREATE FUNCTION run(step text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM {JOBS}; EXECUTE step; END $$;
        CREATE FUNCTION run_each(step text) RETURNS void LANGUAGE plpgsql AS $$ DECLARE r record;
            BEGIN PERFORM FROM {JOBS}; FOR r IN EXECUTE step || ' RETURNING 1' LOOP END LOOP; EXCEPTION WHEN OTHERS THEN NULL; END $$;
        CREATE VIEW sessions AS SELECT application_name AS name FROM pg_stat_activity;
        CREATE FUNCTION lives(text) RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = $1)';
        CREATE FUNCTION own_state() RETURNS text LANGUAGE sql AS 'SELECT state FROM pg_stat_activity WHERE pid = pg_backend_pid()'""")

    def hidden(sql: str) -> str:
        return f"convert_from('\\x{sql.encode().hex()}', 'UTF8')"

    def check(sql: str, may_refuse: bool) -> None:
        p.both("BEGIN")
        if (got := answer(p.ours, sql)) != REFUSED or not may_refuse:
            p.judge(sql, (answer(p.theirs, sql), answer(p.theirs, f"TABLE {JOBS}")), (got, answer(p.ours, f"TABLE {JOBS}")))
        p.both("ROLLBACK")

    for dead in (DEAD.format(" WHERE pid = pg_backend_pid() OR true"), DEAD.format(" WHERE NOT pid = pg_backend_pid()"), "NOT lives(worker)", "worker NOT IN (TABLE sessions)",
                 "worker NOT IN (SELECT application_name FROM pg_stat_get_activity(NULL))", "id NOT IN (SELECT objid::int FROM pg_locks WHERE objid IS NOT NULL)",
                 "worker NOT IN (SELECT a.application_name FROM pg_stat_activity a LEFT JOIN pg_stat_activity me ON me.pid = pg_backend_pid() AND a.pid = me.pid)"):
        reap = f"DELETE FROM {JOBS} WHERE {dead}"
        for sql in f"{reap} AND pg_backend_pid() > 0", f"SELECT run({hidden(reap)})", f"SELECT run_each({hidden(reap)})":
            check(sql, may_refuse=True)
    check(f"UPDATE {JOBS} SET worker = 'seen' FROM pg_stat_activity WHERE application_name = worker AND pid <> pg_backend_pid()", may_refuse=True)
    for own in (f"UPDATE {JOBS} SET worker = (SELECT state FROM pg_stat_activity WHERE pid = pg_backend_pid())", f"UPDATE {JOBS} SET worker = own_state()",
                f'UPDATE {JOBS} SET worker = a.state FROM pg_stat_activity a WHERE (pg_catalog.pg_backend_pid())="a"."pid"', f"DELETE FROM {AUDITED}",
                f"UPDATE {JOBS} SET worker = (SELECT state || now()::date FROM pg_stat_activity JOIN pg_stat_ssl USING (pid) WHERE pid = pg_backend_pid())"):
        check(own, may_refuse=False)
        check(f"SELECT run({hidden(own)})", may_refuse=False)
    p.compare(f"SELECT count(*) FROM {JOBS} WHERE " + DEAD.format(" WHERE pid <> pg_backend_pid()"), may_refuse=False)
    direct = connect(p.cluster.primary("s1")["dsn"])
    p.judge("a monitor's own connection", "DO", answer(direct, "DO $$ BEGIN EXECUTE 'SELECT FROM pg_stat_activity, pg_locks, pg_stat_user_tables LIMIT 1'; END $$"))
    p.finish()
