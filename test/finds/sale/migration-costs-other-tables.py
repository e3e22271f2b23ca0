#!/usr/bin/python3
"""After ALTER TABLE, statements on other tables stay prepared in the stores, and a checkout with keys and triggers does not wait for the new catalog.
Statements on the altered table get its new types."""
import re
from concurrent.futures import ThreadPoolExecutor, wait

from sale import answer, cluster, connect, open_box_office, verdict

MORE = """CREATE TABLE altered (n int); CREATE TABLE ledger (show int);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ledger VALUES (NEW.show); RETURN NULL; END $$;
    CREATE TRIGGER note AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION note();
    CREATE TABLE holds (show int REFERENCES seats);
    CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
    CREATE TRIGGER touch BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION touch()"""
CHECKOUT = "BEGIN; INSERT INTO bookings (fan) VALUES (1); UPDATE seats SET free = free - 1 WHERE show = 1; COMMIT"
VERSION, READ = "SELECT version FROM cleave.catalog", "SELECT max(price) AS dearest FROM shows WHERE id > %s"


def goes_on(column: str) -> bool:
    """Whether a checkout ends while the router cannot load the catalog."""
    holder.execute("BEGIN; LOCK cleave.catalog_copy")
    version, migrated = answer(admin, VERSION), threads.submit(migration.execute, f"ALTER TABLE altered ADD {column} int")
    while answer(admin, VERSION) == version and not migrated.done():
        wait([migrated], 0.01)
    order = threads.submit(client.execute, CHECKOUT)
    early = bool(wait([order], 2).done)
    holder.execute("COMMIT")
    migrated.result(), order.result()
    return early


def read() -> set[tuple[str, str]]:
    """Returns the backends that have run the query meanwhile, each with its name for that."""
    def logged() -> list:
        return re.findall(r"\[(\d+)\].* bind (cleave\S+): .*AS dearest", (c.dir / "logs/shared-1.log").read_text())
    earlier = len(logged())
    while len(logged()) < earlier + 20:
        client.execute(READ, [0], prepare=True)
    return set(logged()[earlier + 10:])


def stays_prepared(column: str) -> bool:
    with migration.transaction():  # which keeps the client off the connection that runs the DDL
        migration.execute(f"ALTER TABLE altered ADD {column} int")
        before = read()
    after = read()
    with migration.transaction():  # and this off the one that the pool prefers
        migration.execute("LOCK altered")
        return bool(before & (after | read()))


with cluster("shared", nodes=1, routers=1) as c, ThreadPoolExecutor() as threads:
    open_box_office(c, split=False)
    client, migration, admin, holder = (connect(dsn) for dsn in 2 * c.routers() + 2 * [c.primary("shared")["dsn"]])
    client.execute(MORE)
    admin.execute("ALTER SYSTEM SET log_min_duration_statement = 0")
    admin.execute("SELECT pg_reload_conf()")
    # A lease that lapses holds up all work, and a pool may open a connection at any time.
    wrong = [check.__name__ for check in (stays_prepared, goes_on) if not any(check(f"{check.__name__}{n}") for n in range(5))]
    for ddl, value in (("ADD m int", "1"), ("ALTER n TYPE text", "one"), ("RENAME TO old; ALTER TABLE ledger RENAME TO altered", "2")):
        migration.execute(f"ALTER TABLE altered {ddl}")
        migration.execute("ALTER TABLE shows ALTER price SET STATISTICS 1")
        if answer(client, "INSERT INTO Altered VALUES (%s)", [value]) != "INSERT 0 1":
            wrong.append(ddl)
    verdict(not wrong, f"these failed: {wrong}")
