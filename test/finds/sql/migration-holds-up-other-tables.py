#!/usr/bin/python3
"""While a router has yet to load the catalog of an ALTER TABLE, statements on other tables go on. Those that it may concern wait, and keep
what their new code leaves in the session. CONTROL=1 lets the router load it at once.
"""
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

VERSION = "SELECT version FROM cleave.catalog"
CASES = {  # each makes its statement set app.mark
    "ALTER TABLE altered ADD b text, ALTER b SET DEFAULT set_config('app.mark', 'on', false)": "INSERT INTO altered VALUES (1)",
    "ALTER TABLE early.spare RENAME TO hidden": "INSERT INTO hidden VALUES (1)",
    "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE": "DELETE FROM parent",
    "ALTER TABLE altered ADD c int; CREATE TRIGGER mark AFTER INSERT ON later EXECUTE FUNCTION mark(); ALTER TABLE altered ADD d int": "INSERT INTO later VALUES (1)",
}

with cluster(nodes=1, routers=1) as c, ThreadPoolExecutor() as threads:
    client, admin, holder = connect(c.routers()[0], options="-c search_path=early,public"), *(connect(c.primary("shared")["dsn"]) for _ in range(2))
    client.execute("".join(f"CREATE TABLE public.{name} (id int UNIQUE);" for name in ("altered", "hidden", "parent", "child", "later", "here", "there")) + """
        CREATE SCHEMA early; CREATE TABLE early.spare (id int, b text DEFAULT set_config('app.mark', 'on', false));
        CREATE FUNCTION public.mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET app.mark = 'on'; RETURN NULL; END $$;
        CREATE TRIGGER mark AFTER DELETE ON child EXECUTE FUNCTION mark(); INSERT INTO parent VALUES (1)""")
    c.split("g", "there", "s1")
    migration = connect(c.routers()[0])

    def overtaken(ddl: str, sql: str, patience: float) -> tuple[bool, object]:
        """Returns whether a statement was answered before the router could load the catalog, and its answer."""
        client.execute("SET app.mark = off; COMMENT ON TABLE here IS ''")  # which returns once the router has the latest
        holder.execute("BEGIN" if CONTROL else "BEGIN; LOCK cleave.catalog_copy")
        version, migrated = answer(admin, VERSION), threads.submit(migration.execute, ddl)
        while answer(admin, VERSION) == version and not migrated.done():
            wait([migrated], 0.01)
        ran = threads.submit(answer, client, sql)
        early = bool(wait([ran], patience).done)
        holder.execute("COMMIT")
        print(f"{sql}: answered early: {early}", flush=True)
        migrated.result()
        return early, ran.result()

    wrong = [sql for sql in ("SELECT id FROM here", "INSERT INTO there VALUES (NULL)")
             if not any(overtaken("ALTER TABLE altered ALTER id SET STATISTICS 1", sql, 2)[0] for _ in range(5))]  # a lease that lapses holds up all work
    for ddl, sql in CASES.items():
        if overtaken(ddl, sql, 0.3)[1] != "ERROR 40001" and answer(client, "SELECT current_setting('app.mark'), count(*) FROM there")[0][0] != "on":
            wrong.append(sql)
    verdict(not wrong, f"these were held up, or lost their setting: {wrong}")
