"""What this folder's scripts share."""
import pathlib
import signal
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import Cluster, answer, connect, send

# A commit of orders takes half a second, which gives a fault its place between the PREPARE and the COMMIT PREPARED.
SHOP = """CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY);
    CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()"""


def until(good: Callable[[], Any], limit: float, what: str) -> Any:
    deadline = time.monotonic() + limit
    while not (got := good()):
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.02)
    return got


def stop(c: Cluster, *names: str) -> None:
    for name in names:
        c("dev", "stop", name, "--dir", c.dir)


def lose_router_in_commit(c: Cluster, decider: str) -> None:
    """Commits order 1 and invoice 1 through router-1, and kills that while the order's store is committing the decision."""
    router, store, writer = c.pids("router-1"), connect(c.primary(decider)["dsn"]), connect(c.routers()[0])
    writer.execute("BEGIN; INSERT INTO orders VALUES (1); NOTIFY makes_this_store_decide; INSERT INTO invoices VALUES (1)")
    threading.Thread(target=answer, args=(writer, "COMMIT"), daemon=True).start()
    until(lambda: store.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount, 10, "the decider did not begin to commit")
    send(router, signal.SIGKILL)
    until(lambda: store.execute("SELECT FROM orders").rowcount, 10, "the decider did not commit")
    store.close()


def add_external(c: Cluster, name: str, url: str) -> None:
    """Appends an external store to the cluster file, and restarts the other processes."""
    status, file = c.status(), c.dir / "cluster.yaml"
    members = [m["name"] for kind in ("routers", "coordinators", "movers") for m in status[kind]] + [n["name"] for n in status["stores"][0]["nodes"]]
    (c.dir / f"{name}.password").touch(0o600)
    (c.dir / f"{name}.password").write_text("not asked for\n")
    text = file.read_text()
    indent = text.split("stores:\n")[1].split("-")[0]
    text = text.replace(f"{indent}  nodes:", f"{indent}  settings: {{lc_messages: C}}\n{indent}  nodes:", 1)
    file.write_text(text.replace("\nrouters:", f"\n{indent}- {{name: {name}, password_file: {name}.password, external: '{url}'}}\nrouters:"))
    stop(c, *members)
    for member in reversed(members):
        c.start(member)
    until(lambda: c("status", "--check", check=False).returncode == 0, 60, "the cluster did not become whole")
