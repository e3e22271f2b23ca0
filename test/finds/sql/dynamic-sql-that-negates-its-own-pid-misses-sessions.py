#!/usr/bin/python3
"""Dynamic SQL beside a moved table leaves its own session out by negating `pid = pg_backend_pid()`. It was let pass, and missed a live worker, as a reaper would.
What does keep to its own session must still run. CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL, connect

OTHERS = "NOT (state = 'active' AND pid = pg_backend_pid())", "(pid = pg_backend_pid()) IS FALSE", "(pid = pg_backend_pid()) = false"
with pair("""CREATE TABLE a_jobs (n int, query text); CREATE TABLE notes ();
    CREATE FUNCTION run(query text) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE got bigint; BEGIN EXECUTE query INTO got; RETURN got; END $$""",
          s1="" if CONTROL else "a_*", s2="") as p:
    workers = [connect(dsn, application_name="worker") for dsn in p.dsns]
    for worker in workers:
        worker.execute("BEGIN; SELECT FROM notes")
    for n, others in enumerate(OTHERS):
        p.both(f"INSERT INTO a_jobs VALUES ({n}, $$SELECT count(*) FROM pg_stat_activity WHERE application_name = 'worker' AND {others}$$)")
        p.compare(f"SELECT run(query) FROM a_jobs WHERE n = {n}")

    def ask(query: str, may_refuse: bool) -> None:
        print(query)
        p.both(f"UPDATE a_jobs SET query = $${query}$$ WHERE n = 0")
        p.compare("SELECT run(query) FROM a_jobs WHERE n = 0", may_refuse)

    OWN, WORKERS = "pid = pg_backend_pid()", "SELECT count(*) FROM pg_stat_activity a WHERE application_name = 'worker'"
    for query in (f"{WORKERS} AND {OWN} IS NOT TRUE", f"{WORKERS} AND NOT ((true AND ({OWN})))", f"{WORKERS} AND false IN (true AND {OWN})",
                  f"{WORKERS} AND CASE WHEN true AND {OWN} AND true THEN false ELSE true END", f"{WORKERS} AND true IS DISTINCT FROM (true AND {OWN})",
                  f"{WORKERS} AND (true AND {OWN}) <> (true)", f"{WORKERS} -- AND {OWN}", f"{WORKERS} AND query <> ' AND {OWN} AND '",
                  f"{WORKERS} GROUP BY true AND {OWN}", f"{WORKERS} AND NOT EXISTS (SELECT WHERE {OWN})", f"{WORKERS} AND a.pid = a.pid AND EXISTS (SELECT FROM pg_locks WHERE {OWN})",
                  f"SELECT count(*) - count(*) FILTER (WHERE {OWN}) FROM pg_stat_activity WHERE application_name = 'worker'",
                  f"SELECT count(*) FROM pg_stat_activity a, pg_stat_activity me WHERE me.{OWN} AND me.{OWN} AND a.application_name = 'worker'",
                  f"SELECT count(*) FROM pg_stat_activity a LEFT JOIN pg_stat_activity me ON me.{OWN} AND a.pid = me.pid WHERE a.application_name = 'worker' AND a.pid <> pg_backend_pid()"):
        ask(query, may_refuse=True)
    ITSELF = f"SELECT count(*) FROM pg_stat_activity WHERE {OWN}"
    for query in (ITSELF, f"{ITSELF} LIMIT 1;", f"{ITSELF} AND (state = 'active' OR state IS NULL)", f"{ITSELF} AND NOT (state = 'idle') -- it's this one, or none",
                  f"SELECT ({ITSELF}) WHERE true OR false", f"SELECT CASE WHEN true THEN coalesce(({ITSELF}), 0) END", f"({ITSELF}) UNION {ITSELF}",
                  f"WITH me AS ({ITSELF}) SELECT count FROM me WHERE 'this or that' <> 'advisory pg_locks'", "SELECT count(*) FROM pg_stat_get_activity(pg_backend_pid())",
                  f"SELECT count(*) FROM (pg_stat_activity a JOIN pg_stat_ssl AS s ON ((a.pid = s.pid))) WHERE ((state = 'active') AND (a.{OWN}))",
                  f"SELECT count(*) FROM pg_stat_activity LEFT JOIN pg_stat_ssl USING (pid) WHERE {OWN}",
                  f"SELECT count(pg_stat_activity.state) FROM pg_catalog.pg_stat_activity WHERE pg_stat_activity.{OWN}"):
        ask(query, may_refuse=False)
    p.both(f"""CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN NEW.query := concat((SELECT usename FROM pg_stat_activity WHERE {OWN}), TG_OP = 'INSERT' OR TG_OP = 'UPDATE'); RETURN NEW; END $$;
        CREATE TRIGGER audit BEFORE INSERT ON a_jobs FOR EACH ROW EXECUTE FUNCTION audit()""")
    ask("INSERT INTO a_jobs VALUES (9) RETURNING length(query)", may_refuse=False)
    p.finish()
