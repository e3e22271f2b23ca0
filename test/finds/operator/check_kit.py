"""What the scripts share in which `cleave check` passes recorded traffic that is refused after the flip. CONTROL=1 withholds the flip."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE customers (id serial PRIMARY KEY, profile json DEFAULT '{}', gone boolean DEFAULT false); INSERT INTO customers DEFAULT VALUES;
    CREATE TABLE orders (id serial PRIMARY KEY, customer int, number int); INSERT INTO orders (customer) VALUES (1);"""


def judge(sessions, schema="", harmless=()):
    """Each session is a list of statements. The table orders moves. The harmless statements run too, and must not be named."""
    def failing():
        failed = []
        for statements in [*sessions, harmless]:
            with connect(dsn, application_name="web") as conn:
                failed += [sql for sql in statements if str(answer(conn, sql)).startswith("ERROR")][:1]
        return failed

    with cluster("shared,s1", nodes=1, routers=1) as c:
        dsn = c.routers()[0]
        connect(dsn).execute(SCHEMA + schema)
        c("group", "create", "g", "--owner", "g", "--tables", "orders")
        for command in ("move", "g", "--to", "s1"), ("check", "g", "--to", "s1", "--all"), ("verify" if CONTROL else "flip", "g"):
            assert not any(failing() for _ in range(6))
            time.sleep(2.5)
            done = c(*command, check=False)
            print(done.stdout)
            if done.returncode:
                blockers = done.stdout.count("--forget-traffic")
                verdict(command[0] == "check" and blockers >= len(sessions) and not any(sql in done.stdout for sql in harmless), f"{command[0]} is refused for {blockers} of {len(sessions)} uses")
        failed = failing() and failing()
        verdict(not failed, f"check let the flip through, and these recorded statements now fail: {failed}")
