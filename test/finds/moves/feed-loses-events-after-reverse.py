#!/usr/bin/python3
"""The manual's steps carry a publication over a flip and a reversal with every event. No command or DDL leaves one behind, or ends one, unless forced."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

wrong = []


def expect(what: str, got: object, expected: object) -> None:
    if got != expected:
        wrong.append(f"{what}: expected {expected}, got {got}")


with cluster(nodes=1, routers=1) as c:
    for store in ("shared", "s1"):
        connect(c.primary(store)["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
        c("dev", "stop", f"{store}-1", "--dir", c.dir)
        c.start(f"{store}-1")
    while c("status", "--check-members", check=False).returncode:
        time.sleep(0.2)
    app, first, second = connect(c.routers()[0]), connect(c.primary("shared")["dsn"]), connect(c.primary("s1")["dsn"])
    app.execute("""CREATE TABLE event (id serial PRIMARY KEY, state text); CREATE TABLE log (n int) PARTITION BY LIST (n);
        CREATE TABLE log_1 (n int); CREATE TABLE stays (id int)""")
    c("group", "create", "g", "--owner", "g", "--tables", "event,log")

    def subscribe(store) -> None:
        store.execute("CREATE PUBLICATION feed FOR TABLE event")
        store.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")

    def write_and_leave(store, when: str) -> None:
        app.execute("INSERT INTO event DEFAULT VALUES; UPDATE event SET state = 'sent'; DELETE FROM event")
        rows = store.execute("""SELECT chr(get_byte(data, 0)) FROM pg_logical_slot_get_binary_changes(
            'feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'feed')""")
        expect(when, "".join(kind for (kind,) in rows if kind in "IUD"), "IUD")
        store.execute("DROP PUBLICATION feed; SELECT pg_drop_replication_slot('feed')")

    def refused(*command: str, because: str = "publication feed") -> None:
        done = c(*command, check=False)
        if not done.returncode or because not in done.stderr:
            verdict(False, f"{' '.join(command)} was not refused for {because}: {done.stdout}{done.stderr}")

    def warned() -> bool:
        return any("publication feed" in warning for warning in c.status()["warnings"])

    subscribe(first)
    c("move", "g", "--to", "s1")
    refused("flip", "g")
    write_and_leave(first, "before the flip")
    c("flip", "g")
    subscribe(second)
    expect("a warning of the owner's feed", warned(), False)
    expect("publishing the old copy through a router", answer(app, "CREATE PUBLICATION feed FOR TABLE event"), "ERROR 0A000")
    refused("reverse", "g")
    write_and_leave(second, "after the flip")
    c("reverse", "g")
    subscribe(first)
    write_and_leave(first, "after the reversal")

    expect("publishing a follower's table directly", answer(second, "CREATE PUBLICATION feed FOR TABLE event"), "ERROR 0A000")
    c("flip", "g")
    second.execute("DROP PUBLICATION IF EXISTS feed; CREATE PUBLICATION feed FOR TABLE event")
    c("reverse", "g", "--force")
    expect("a warning of the follower's feed", warned(), True)
    refused("abort", "g")
    c.pause("s1-1")
    refused("abort", "g", because="does not say")
    c.resume()
    c("flip", "g")
    first.execute("SELECT pg_create_logical_replication_slot('all', 'test_decoding')")
    refused("finish", "g", because="replication slot all")
    c("reverse", "g", "--force")
    first.execute("CREATE PUBLICATION feed FOR TABLE event; SELECT pg_drop_replication_slot('all')")
    connect(c.primary("s1")["dsn"]).execute("DROP PUBLICATION feed")
    c("flip", "g", "--force")
    refused("finish", "g")
    c("finish", "g", "--force")
    expect("a warning of the feed that has ended", warned(), True)
    refused("move", "g", "--to", "shared")

    app.execute("ALTER PUBLICATION feed SET TABLE log_1, stays")
    expect("a warning once it is mended", warned(), False)
    for ddl in "ALTER TABLE log ATTACH PARTITION log_1 FOR VALUES IN (1)", "ALTER TABLE stays ALTER id SET DEFAULT nextval('event_id_seq')":
        expect(ddl, answer(app, ddl), "ERROR 0A000")
    refused("group", "create", "g", "--owner", "g", "--tables", "event,log,stays", "--replace", "--move")
verdict(not wrong, "\n".join(wrong) or "no event was lost, and no feed ended unasked")
