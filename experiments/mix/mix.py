#!/usr/bin/python3
"""The mix of journal/mixed-traffic.md: 128 connections share one stream of arrivals over 420 tables, while nine groups move.

    CLEAVE=bin/cleave PORT=20000 RATE=400 OUT=/var/tmp/day experiments/mix/mix.py

The rate is multiplied by BURST for every other 15 s. WITHOUT lists kinds to leave out, and MOVES is the number of groups that move.
With KILLS, the groups move first, and then so many primaries are killed, every other one in a flip.
SLOW slows a fifth store, OUTAGE names one to take down, and SLOW_CATALOG holds up the routers' catalog after each migration for so many seconds.
OUT gets the record, and while a statement is slow, the routers' goroutines and the stores' waits.
"""
import collections
import contextlib
import os
import pathlib
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
import urllib.request

ROOT = pathlib.Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "test/finds/sale"))
from sale import LIMIT, cluster, connect, ticks, verdict
from rig import family, having_title, send

option = os.environ.get
RATE, MOVES, KILLS, TABLES = option("RATE", "300"), int(option("MOVES", 9)), int(option("KILLS", 0)), int(option("TABLES", 414))
OUT, WITHOUT = pathlib.Path(os.environ["OUT"]), option("WITHOUT", "")
SCHEMA = """
CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers SELECT generate_series(1, 5000);
CREATE TABLE orders (id bigserial PRIMARY KEY, customer int NOT NULL REFERENCES customers, total int, at timestamptz DEFAULT now());
CREATE TABLE order_lines (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders, product int);
CREATE TABLE stock (id int PRIMARY KEY, on_hand bigint NOT NULL, held bigint NOT NULL CHECK (held <= on_hand), changed timestamptz);
CREATE TABLE reservations (id bigserial PRIMARY KEY, product int NOT NULL REFERENCES stock, order_id bigint NOT NULL REFERENCES orders);
CREATE TABLE invoices (id bigserial PRIMARY KEY, order_id bigint NOT NULL UNIQUE REFERENCES orders, amount int);
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.changed := now(); RETURN NEW; END $$;
CREATE TRIGGER stamp BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION stamp();
""" + f"INSERT INTO stock SELECT generate_series(1, 60), {option('STOCK', 300)}, 0;" + "".join(f"CREATE TABLE t{t} (id int PRIMARY KEY, n bigint NOT NULL, note text);" for t in range(TABLES))
GROUPS = {"inventory": "stock,reservations", "orders": "orders,order_lines", "billing": "invoices",
          **{f"g{g}": ",".join(f"t{t}" for t in range(g, TABLES, 7)) for g in range(6)}}
STORES = ["shared", "s1", "s2", "s3", "s4"][:5 if option("SLOW") else 4]
WAITS = """SELECT pid, application_name, state, wait_event, round(extract(epoch FROM clock_timestamp() - state_change), 2), pg_blocking_pids(pid),
    round(extract(epoch FROM clock_timestamp() - backend_start), 1), left(query, 110) FROM pg_stat_activity WHERE state <> 'idle' AND backend_type = 'client backend'"""
HELD = "SELECT EXISTS (SELECT FROM cleave.authority WHERE state NOT IN ('owner', 'follower'))"
Played = collections.namedtuple("Played", "due queued took kind slowest at outcome times")


@contextlib.contextmanager
def noted(text: str):
    began = time.time()
    yield
    events.append((began, f"{text} {time.time() - began:.1f}s"))


def step(*argv: str) -> None:
    with noted(" ".join(argv[:2])):
        if (done := c(*argv, check=False)).returncode:
            events.append((time.time(), "FAILED " + done.stderr[-100:].strip()))


def migrate() -> None:
    db, direct = connect(routers[0]), connect(c.primary("shared")["dsn"])
    while not done.wait(7) and "migrate" not in WITHOUT:
        if option("SLOW_CATALOG"):
            direct.execute("BEGIN; LOCK cleave.catalog_copy")
            threading.Timer(float(option("SLOW_CATALOG")), direct.execute, ("COMMIT",)).start()
        with noted("DDL"):
            db.execute(f"ALTER TABLE t{random.randrange(TABLES)} ADD COLUMN c{int(time.time())} int")


def watch_cores() -> None:
    while before := not done.is_set() and ticks():
        time.sleep(1 - (time.time() - start) % 1)
        idle, total = (b - a for a, b in zip(before, ticks()))
        busy[round(time.time() - start) - 1] = 100 - 100 * idle // max(total, 1)


def dump(direct: dict) -> None:
    with (OUT / f"stall-{time.time() - start:06.2f}").open("w") as file:
        for member in status["routers"][:2] + status["coordinators"][:1]:
            with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{member['http']}/debug/pprof/goroutine?debug=1", timeout=1) as page:
                print("==", member["name"], "\n" + page.read().decode(), file=file)
        for name, conn in direct.items():
            for row in conn.execute(WAITS):
                print("PG", name, *(" ".join(str(value).split()) for value in row), file=file)


def trace() -> None:
    direct = {n["name"]: connect(n["dsn"]) for s in status["stores"] for n in s["nodes"] if n["role"] == "primary" and not KILLS and not option("OUTAGE")}
    for _ in player.stdout:
        dump(direct)


def kill(turn: int) -> None:
    """In a flip, it strikes the source and the target by turns."""
    stores = option("VICTIMS", "s1,s2,s3,shared").split(",")
    store, in_flip = stores[turn // 2 % len(stores)], turn % 2 and not option("NO_FLIPS")
    group = dict(zip(STORES[1:], GROUPS)).get(store, "orders")
    verbs = ["reverse", "flip"]
    if in_flip and turn // 2 // len(stores) % 2:
        step(verbs.pop(0), group)
    primary = c.primary(store)
    victim, roots = primary["name"], [primary["pid"]]
    if in_flip:
        flip = threading.Thread(target=step, args=(verbs[0], group))
        with connect(c.primary("shared" if verbs[0] == "flip" else STORES[1 + list(GROUPS).index(group)])["dsn"]) as source:
            flip.start()
            while flip.is_alive() and not source.execute(HELD).fetchone()[0]:
                time.sleep(0.005)
        time.sleep(random.uniform(0, 0.05))
    kills.append((time.time(), victim + f" in {verbs[0]}" * bool(in_flip)))
    events.append((time.time(), f"KILL {victim}"))
    send([pid for root in roots for pid in family(root)], signal.SIGKILL)
    for after in option("DUMPS", "").split():
        threading.Timer(float(after), dump, ({},)).start()
    subprocess.run(f"TURN={turn}; {option('AFTER_KILL', 'sleep 3')}", shell=True)
    c("dev", "stop", victim, "--dir", c.dir)
    c.start(victim)
    while c("status", "--check-members", check=False).returncode:
        time.sleep(0.5)
    if in_flip:
        flip.join()
        for verb in verbs[1:]:
            step(verb, group)
    time.sleep(1)


def slow_down(store: str) -> None:
    """Its backends run for 5 ms, and then stand still for SLOW ms."""
    postmaster = c.primary(store)["postgres_pid"]
    with noted("SLOW"):
        for end in [time.time() + 1 + second for second in range(15)]:
            backends = having_title(family(postmaster), "127.0.0.1(")
            while time.time() < end:
                send(backends, signal.SIGSTOP)
                time.sleep(int(option("SLOW")) / 1000)
                send(backends, signal.SIGCONT)
                time.sleep(0.005)


def outage(store: str) -> None:
    nodes = c.nodes(store)
    with noted("OUTAGE"):
        send([pid for n in nodes for pid in family(n["pid"])], getattr(signal, option("SIGNAL", "SIGKILL")))
        time.sleep(30)
    send([pid for n in nodes if option("SIGNAL") for pid in family(n["pid"])], signal.SIGCONT)
    c("dev", "up", "--dir", c.dir)


def play(name: str, without: str, share: float) -> subprocess.Popen:
    player = subprocess.Popen([OUT / "play", f"-out={OUT}/{name}", f"-rate={share * float(RATE)}", f"-burst={option('BURST', 2)}", f"-without={without}", f"-tables={TABLES}",
                               f"-stall={option('STALL', '700ms')}", *routers], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    player.stdout.readline()
    return player


def report(played: list[Played]) -> None:
    by_second = collections.defaultdict(list)
    for p in played:
        by_second[int(p.due - start)].append(p)
    for second, all_ in sorted(by_second.items()):
        worst = max(all_, key=lambda p: p.took)
        print(second, f"{busy.get(second)}%", len(all_), f"queued {max(p.queued for p in all_):.1f}", f"{worst.took:.2f} {worst.kind} ({worst.slowest:.2f} {worst.at})",
              *(e for t, e in events if int(t - start) == second), sep="  ")
    for kind in sorted({p.kind for p in played}):
        times = sorted(p.queued + p.took for p in played if p.kind == kind)
        print(f"{kind:9} {len(times):6}", *(f"{times[int(share * (len(times) - 1))] * 1000:6.0f}" for share in (0.5, 0.99, 1)), "ms")
    for kind, steps in (("blind", 7), ("locking", 8), ("transfer", 4)):
        columns = zip(*(map(float, p.times.split()) for p in played if p.kind == kind and len(p.times.split()) == steps))
        print(kind, "statements, median/mean ms:", *(f"{statistics.median(times):.1f}/{statistics.mean(times):.1f}" for times in map(list, columns)))
    for at, victim in kills:
        worst = max((p for p in played if at - 1 < p.due < at + 4), key=lambda p: p.queued + p.took)
        print(f"kill {at - start:.1f} {victim}: {worst.queued + worst.took:.2f} s, {worst.kind} due at {worst.due - at:+.2f}, queued {worst.queued:.2f} ({worst.slowest:.2f} {worst.at})")
    for (kind, outcome), n in collections.Counter((p.kind, p.outcome[:110]) for p in played if p.outcome != "ok").most_common(25):
        print(n, kind, outcome)


OUT.mkdir(parents=True, exist_ok=True)
subprocess.run(["go", "build", "-buildvcs=false", "-o", OUT / "play", "./experiments/mix/play"], check=True, cwd=ROOT)
with cluster(",".join(STORES), nodes=int(option("NODES", 3)), routers=int(option("ROUTERS", 2))) as c:
    routers, events, kills, busy, done = c.routers(), [], [], {}, threading.Event()
    with noted("schema"):
        connect(routers[0]).execute(f"DO $do$ BEGIN {SCHEMA} END $do$")
    print(events.pop(), flush=True)
    connect(routers[0]).execute("".join(f"INSERT INTO t{t} SELECT generate_series(1, 100), 0;" for t in range(TABLES)) + "ANALYZE")
    moving, status = list(GROUPS)[:MOVES], c.status()
    steps = [argv for i, g in enumerate(moving) for argv in (
        ("group", "create", g, "--owner", g, "--tables", GROUPS[g]), ("move", g, "--to", STORES[1 + i % (len(STORES) - 1)]), ("flip", g))]
    steps += [("finish", g, "--yes") for g in moving[int(option("UNFINISHED", 3 if KILLS else 0)):]]
    while (KILLS or option("SPLIT")) and steps:
        c(*steps.pop(0))
    apart = option("SLOW") or option("OUTAGE")  # checkouts then have connections of their own
    others = [play("others", WITHOUT + ",blind,locking,restock", 0.75)] if apart else []
    player = play("record", WITHOUT + ",read,update,transfer,job,join,audit,bulk,slow" * bool(apart), 0.25 if apart else 1)
    start = time.time()
    print("started at", time.strftime("%T", time.gmtime(start)) + f"{start % 1:.3f}"[1:], "in", c.dir, flush=True)
    for task in (migrate, watch_cores, trace):
        threading.Thread(target=task, daemon=True).start()
    time.sleep(8)
    for argv in steps:
        step(*argv)
    if option("SLOW"):
        slow_down("s4")
    if option("OUTAGE"):
        outage(option("OUTAGE"))
    for turn in range(KILLS):
        kill(turn)
    time.sleep(max(start + int(option("SECONDS_", 60)) - time.time(), 3))
    done.set()
    for each in player, *others:
        each.stdin.close()
        each.wait()
    played = [Played(*map(float, f[:3]), f[3], float(f[4]), *f[5:]) for f in (line.split("\t") for line in (OUT / "record").read_text().splitlines())]
    report(played)
    late, failed = sum(p.queued + p.took > LIMIT for p in played), sum(p.outcome != "ok" for p in played)
    verdict(not late and (KILLS or not failed), f"of {len(played)}, {late} took over 2 s and {failed} failed")
