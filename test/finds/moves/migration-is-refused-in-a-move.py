#!/usr/bin/python3
"""In each phase of a move, migrations that change rows and then check them, or that fill a column with values of their own, give one PostgreSQL's
answers. The next flip shows the same rows. One that rewrites no row has nothing copied again. CONTROL=1 leaves the migrations out.
"""
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import group, until
from rig import CLEAVE, CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE g_t (k int PRIMARY KEY, body text); CREATE TABLE g_bare (k int REFERENCES g_t);
    CREATE TABLE g_parted (k int PRIMARY KEY) PARTITION BY HASH (k);""" + "".join(
    f"CREATE TABLE part_{n} PARTITION OF g_parted FOR VALUES WITH (MODULUS 3, REMAINDER {n});" for n in range(3))
TABLES = ["g_t", "g_bare", "g_parted"]
LIGHT = "ALTER TABLE g_t ADD at# timestamptz NOT NULL DEFAULT now(), ADD day# date DEFAULT CURRENT_DATE, ADD word# timestamp DEFAULT 'now'; UPDATE g_t SET body = 'x'; ALTER TABLE g_t ADD CHECK (k > 0)"
MIGRATIONS = [
    *[(f"ALTER TABLE {t} ADD a# int; UPDATE {t} SET a# = k; ALTER TABLE {t} ALTER a# SET NOT NULL", None) for t in TABLES],
    ("ALTER TABLE g_t ADD b# text DEFAULT 'none'; ALTER TABLE g_t ALTER b# DROP DEFAULT", None),
    ("ALTER TABLE g_t ADD UNIQUE (b#)", "23505"), ("ALTER TABLE g_t ALTER b# TYPE int USING b#::int", "22P02"),
    ("UPDATE g_t SET b# = k; SAVEPOINT s; CREATE UNIQUE INDEX ON g_t (b#); ROLLBACK TO s; ALTER TABLE g_t ALTER b# TYPE int USING b#::int + random() * 9", None),
    ("ALTER TABLE g_parted ADD u# uuid NOT NULL DEFAULT gen_random_uuid()", None),
    ("ALTER TABLE g_bare ADD s# serial, ADD i# int GENERATED ALWAYS AS IDENTITY", None), ("ALTER TABLE g_bare ADD n# int DEFAULT nextval('g_bare_s#_seq')", None),
    ("ALTER TABLE g_t ADD c# int; UPDATE g_t SET c# = 1; DO $$ BEGIN ALTER TABLE g_t ALTER c# SET NOT NULL;END $$", None),
    ("ALTER TABLE g_t ADD d# int; DO $$ BEGIN UPDATE g_t SET d# = 1;ALTER TABLE g_t ALTER d# SET NOT NULL;END $$", None),
    ("""ALTER TABLE g_t ADD e# int DEFAULT 0; UPDATE g_t SET e# = k; DO $$ BEGIN EXECUTE concat('CREATE UNIQUE INDEX e# ON g', '_t (e#)');
        EXCEPTION WHEN unique_violation THEN NULL;END $$; DROP INDEX e#""", None),
    ("ALTER TABLE g_t ADD f# int; UPDATE g_t SET f# = 1; DO $$ BEGIN EXECUTE format('ALTER TABLE g%s ALTER f# SET NOT NULL', '_t');END $$", None),
    ("ALTER TABLE g_t ADD port# int DEFAULT inet_server_port()", None),
]
wrong = []


def migrate(script: str, error: str | None = None) -> None:
    got = [answer(db, sql) for sql in ["BEGIN", *script.replace("#", f"_{phase}").split("; "), "COMMIT"]]
    if [a for a in got if str(a).startswith("ERROR")] != ([f"ERROR {error}"] if error else []):
        wrong.append(f"{phase}: {script}: {got}")


def rows() -> list[object]:
    return [answer(db, f"SELECT count(*), md5(string_agg(t::text, '' ORDER BY k)) FROM {t} t") for t in TABLES]


def files() -> list[object]:
    return [answer(connect(c.primary(store)["dsn"]), "SELECT pg_relation_filenode('g_t_pkey')") for store in ("shared", "s1")]


with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0], prepare_threshold=None)
    db.execute(SCHEMA + "".join(f"INSERT INTO {t} (k) SELECT generate_series(1, 900);" for t in TABLES))
    c("group", "create", "g", "--owner", "g", "--tables", "g_*")
    move = subprocess.Popen([CLEAVE, "move", "g", "--to", "s1", "--rows-per-second", "20"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert until(lambda: group(c, "g")["rows_copied"] > 0, 60)
    move.kill()
    for phase, command in ("copying", "flip"), ("flipped", "reverse"), ("following", "flip"):
        if phase != "copying":
            before = files()
            migrate(LIGHT)
            db.execute("BEGIN")
            time.sleep(0.3)
            db.execute(f"ALTER TABLE g_t ADD late_{phase} date DEFAULT CURRENT_DATE; COMMIT")
            c("verify", "g")
            if files() != before:
                wrong.append(f"{phase}: a migration that rewrites no row had the table copied again")
        for migration in [] if CONTROL else MIGRATIONS:
            migrate(*migration)
            if phase == "flipped":  # in the others, each meets the copy that the last one has begun
                c("verify", "g")
        before = rows()
        if phase == "following":  # the follower crashes with a copy that a migration has just emptied
            c("pause", "g")
            migrate("ALTER TABLE g_t ADD r float DEFAULT random()")
            before = rows()
            c.crash("s1-1")
            c("resume", "g")
        c("throttle", "g", "0")
        c(command, "g")
        if rows() != before:
            wrong.append(f"the {command} changed the rows")
    verdict(not wrong, "\n".join(wrong))
