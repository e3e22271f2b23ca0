#!/usr/bin/python3
"""Draws an operator's commands and faults from SEED, STEPS of them, on two stores. After each, some restore point must be listed, none may have gone unless a later one
stays, and a command that fails or runs dry must have removed no backup. In the end every listed point is restored, and must have the rows of its moment.

A file is damaged only where an earlier backup can stand in, so nothing excuses a loss. PLANT=expiry removes backups as pgBackRest alone would, and PLANT=log damages
the log that the newest point needs. Either must make it fail.
"""
import os
import random
import subprocess

from archivekit import NO_RETRY, backups, full_backup, listed, repository, restore, rot, say, start_archive, stop, try_point, until, whole
from rig import AS_SERVER, answer, cluster, connect, verdict

SEED, STEPS, PLANT = int(os.environ.get("SEED", 1)), int(os.environ.get("STEPS", 12)), os.environ.get("PLANT")
STORES = "shared", "s1"
draw = random.Random(SEED)
sums = {}  # at each point that the script has taken


def all_backups():
    return {(store, label) for store in STORES for label in backups(conf, f"live-{store}") if (folder(store, label) / "backup.manifest").exists()}


def folder(store, label):
    return conf.parent / f"files/backup/live-{store}" / label


def rows():
    [(here, there)] = answer(connect(dsn), "SELECT (SELECT count(*) FROM here), (SELECT count(*) FROM there)")
    return here, there


def point(_=None):
    until(lambda: connect(dsn).execute("BEGIN; INSERT INTO here VALUES (1); INSERT INTO there VALUES (1); COMMIT"))
    sums[until(lambda: try_point(c))] = rows()


def command(store, *words):
    before, done = all_backups(), c("pgbackrest", f"{store}-1", "--", *words, check=False)
    gone = {label for owner, label in before - all_backups() if owner == store}
    say(" ", *words, "exits with", done.returncode, "and removes", sorted(gone), done.stderr.strip().rpartition("\n")[2][:200])
    if unshown := {label for label in gone if done.returncode or f"Removed backup {label} " not in done.stdout}:
        until(lambda: all(label in (c.dir / f"logs/{store}-1.log").read_text() for label in unshown), 10, must=False) or \
            verdict(False, f"{words} has removed {unshown}, and has not said so")  # unless the primary has


def backup(store):
    command(store, "backup", "--start-fast", "--type=" + draw.choice(["full", "full", "diff", "incr"]), *draw.choice([[], [], ["--no-expire-auto"]]))


def expire(store):
    labels = backups(conf, f"live-{store}")
    command(store, *draw.choice([
        ["expire"], ["expire", "--repo1-retention-full=1"], ["expire", "--repo1-retention-archive=1", "--repo1-retention-archive-type=incr"],
        ["expire", "--set=" + labels[int(draw.random() * len(labels))]], ["expire", "--dry-run", "--repo1-retention-full=1"],
        ["expire", "--stanza=other", "--repo1-retention-full=1"], ["repo-rm", "--recurse", f"backup/live-{store}"], ["stanza-delete", "--force"]]))


def crash(store):
    c.crash(f"{store}-1")
    whole(c)


def outage(store):
    """The other store is backed up, and told to keep one backup, while no point can be taken."""
    other = STORES[store == STORES[0]]
    full_backup(c, f"{other}-1", "--no-expire-auto")
    stop(c, f"{store}-1")
    if PLANT == "expiry":
        subprocess.run(["pgbackrest", f"--config={conf}", f"--stanza=live-{other}", f"--lock-path={conf.parent}/plant", "--log-level-file=off", "--repo1-retention-full=1", "expire"], **AS_SERVER)
    command(other, "expire", "--repo1-retention-full=1")
    check()
    c.start(f"{store}-1")
    whole(c)


def damage(store):
    """Takes a full backup that has no point yet, and spoils it."""
    full_backup(c, f"{store}-1", "--no-expire-auto")
    file = folder(store, max(label for label in backups(conf, f"live-{store}") if label.endswith("F"))) / "bundle/1"
    draw.choice([rot, rot, os.unlink])(file)
    point()
    command(store, "expire", "--repo1-retention-full=1")


def check():
    now = listed(c)
    if not now or max(now) < max(sums):
        verdict(False, f"expected the point {max(sums)} or a later one, got {now}: {c('restore-point', 'list').stderr}")
    return now


CIPHER = "repo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example\n"

with repository(draw.choice([1, 2]), NO_RETRY + CIPHER * (SEED % 2 == 0)) as conf, cluster(nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE here (n int); CREATE TABLE there (n int)")
    c.split("there", "there", "s1")
    start_archive(c, conf)
    sums[until(lambda: try_point(c))] = rows()
    steps = [outage, damage] + draw.choices([point, backup, expire, crash], [3, 3, 4, 1], k=STEPS - 2)
    draw.shuffle(steps)
    for step in steps:
        say(step.__name__, store := draw.choice(STORES))
        step(store)
        check()
    if PLANT == "log":
        for file in conf.parent.glob("files/archive/live-s1/*/*/*-*.lz4"):
            rot(file)
    c("dev", "down", "--dir", c.dir)
    for n, name in enumerate(points := check()):
        # Rows are written only just before a point of the script's, so any other has those of the one before, or of the one after.
        near = [sums[name]] if name in sums else [sums[p] for p in (max((p for p in sums if p < name), default=None), min((p for p in sums if p > name), default=None)) if p]
        got = restore(c, conf, name, f"restored{n}") or rows()
        say("point", name, "has", got)
        if got not in near:
            verdict(False, f"with seed {SEED}, expected the listed point {name} to have {near}, got {got}")
    verdict(True, f"all {len(points)} listed points restore, with seed {SEED}")
