#!/usr/bin/python3
"""A write waits for CREATE TRIGGER and then fires it. Its session keeps the setting that the trigger makes. CONTROL=1 migrates first."""
# Expected to fail.
import threading

from common import until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    client, migration, store = connect(c.routers()[0]), connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    client.execute("""CREATE TABLE logins (n int);
        CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', '7', false); RETURN NULL; END $$""")
    migration.execute("BEGIN; CREATE TRIGGER enter AFTER INSERT ON logins EXECUTE FUNCTION enter()" + "; COMMIT" * CONTROL)
    write = threading.Thread(target=client.execute, args=("INSERT INTO logins VALUES (1)",))
    write.start()
    until(lambda: not write.is_alive() or store.execute("SELECT FROM pg_locks WHERE locktype = 'relation' AND NOT granted").rowcount, 30, "nothing waits")
    migration.execute("COMMIT")
    write.join()
    got = answer(client, "SELECT current_setting('app.tenant', true) FROM logins")
    verdict(got == [("7",)], f"expected tenant 7, got {got}")
