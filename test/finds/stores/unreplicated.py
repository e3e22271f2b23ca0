"""What the scripts about a direct client's asynchronous commit share."""
from helpers import Background, Isolation, busy
from rig import CONTROL, answer, cluster, connect, verdict


def judge(child: str, write: str) -> None:
    """A direct client commits parent 7 without the standbys, a routed one then writes another store, and the first primary is lost."""
    with cluster("shared,s1", routers=1) as c:
        dsn = c.routers()[0]
        client = connect(dsn)
        client.execute(f"CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child ({child}); INSERT INTO parent VALUES (1)")
        c.split("g", "child", "s1")
        with busy(dsn, "SELECT count(*) FROM parent", "SELECT count(*) FROM child"):
            for _ in range(5):
                client.execute(write.format(1))
            direct, fault = connect(c.primary("shared")["dsn"]), Isolation(c, "shared")
            direct.execute(f"SET synchronous_commit = {'on' if CONTROL else 'local'}")
            fault.cut()
            Background(lambda: direct.execute("INSERT INTO parent VALUES (7)").statusmessage).join(0.1)
            insert = Background(lambda: client.execute(write.format(7)).statusmessage)
            insert.join(0.3)
            fault.lose()
            insert.join(30)
        conn = connect(dsn)
        parents, children = answer(conn, "SELECT id FROM parent WHERE id = 7"), answer(conn, "SELECT p FROM child WHERE p = 7")
        verdict(bool(parents) or not children, f"the write: {insert.result}; afterwards parents {parents}, children {children}")
