#!/usr/bin/python3
"""The release of format 11 leaves copies that it calls equal: with rows lost to a key's collation, with another generated value, with a changed jsonpath
or box, and with an index that nothing keeps up. After an upgrade in mid-move none of them flips until it is right. CONTROL=1 changes nothing.
"""
import subprocess

from upgrade_kit import NEW, OLD, names, until, use

from rig import answer, cluster, connect, verdict

QUERIES = {
    "coupons": "SELECT count(*), sum(worth) FROM coupons",
    "files": "SELECT label FROM files",
    "rules": """SELECT jsonb_path_query('{"a": 5}', path) FROM rules""",
    "users": "INSERT INTO users VALUES (0, '7') ON CONFLICT DO NOTHING RETURNING id",
}


def flips(name: str) -> bool:
    done = c("flip", name, "--force", check=False)
    print(name, done.returncode, done.stderr.strip().splitlines()[-1:], flush=True)
    return done.returncode == 0


use(OLD)
with cluster("shared,s1", nodes=1, routers=1) as c:
    db, migration = connect(c.routers()[0]), connect(c.routers()[0])
    db.execute("""CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE coupons (code text NOT NULL, worth int); CREATE UNIQUE INDEX ON coupons (code COLLATE any_case);
        INSERT INTO coupons SELECT 'save' || n, n FROM generate_series(100001, 120000) n;
        CREATE TABLE files (id int PRIMARY KEY, score float8, label text GENERATED ALWAYS AS (score::text) STORED);
        CREATE TABLE rules (path jsonpath); INSERT INTO rules VALUES ('(-($.a + 10)).abs() * 2');
        CREATE TABLE users (id int PRIMARY KEY, email text, about text); INSERT INTO users SELECT n, n, repeat('x', 200) FROM generate_series(1, 60000) n""")
    if answer(db, "SELECT 1 FROM pg_available_extensions WHERE name = 'postgis'"):
        db.execute("CREATE EXTENSION postgis; CREATE TABLE areas AS SELECT Box2D(ST_MakePoint(1 / 3::float8, 0)) AS flat")
        QUERIES["areas"] = "SELECT ST_XMax(flat) FROM areas"
    for name in QUERIES:
        c("group", "create", name, "--owner", name, "--tables", name)
        if name != "users":
            c("move", name, "--to", "s1")
    db.execute("CREATE TABLE earlier (n int)")
    c.split("earlier", "earlier", "s1")
    move = subprocess.Popen([OLD, "move", "users", "--to", "s1", "--rows-per-second", "1000"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert until(lambda: any(g["name"] == "users" and g["rows_copied"] for g in c.status()["groups"]), 120)
    migration.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE earlier")
    c("throttle", "users", 0)
    assert move.wait(180) == 0
    migration.execute("CREATE UNIQUE INDEX ON users (email); COMMIT")
    db.execute("""UPDATE coupons SET code = upper(code COLLATE "C"); SET LOCAL extra_float_digits = 0; INSERT INTO files VALUES (1, 0.1::float8 + 0.2::float8)""")
    follower = connect(c.primary("s1")["dsn"], options="-c cleave.relay=on")
    assert until(lambda: answer(follower, "SELECT label FROM files"), 120)
    until(lambda: answer(follower, QUERIES["coupons"]) != answer(db, QUERIES["coupons"]), 10)  # how many it loses is up to a race
    print("the follower has", answer(follower, QUERIES["coupons"]), "coupons")
    expected = {name: answer(db, query) for name, query in QUERIES.items()}

    members, first = names(c, "movers") + names(c, "coordinators") + names(c, "routers"), connect(c.primary("shared")["dsn"])
    use(NEW)
    for name in members:
        c("dev", "stop", name, "--dir", c.dir)
        c.start(name)
    assert until(lambda: answer(first, "SELECT 1 FROM cleave.meta LEFT JOIN cleave.upgrade ON true WHERE admitted OR meta.format > 11") == [(1,)], 120)  # status fails for the damage
    db = connect(c.routers()[0])
    for name in QUERIES:
        if not flips(name) and name not in ("rules", "areas"):
            c("verify", name, "--repair", check=False)
            if not flips(name):
                verdict(False, f"expected {name} to flip after a repair")
    got = {name: answer(db, query) for name, query in QUERIES.items()}
    verdict(got == expected, f"expected {expected}, got {got}")
