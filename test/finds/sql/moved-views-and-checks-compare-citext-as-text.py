#!/usr/bin/python3
"""Views, checks, triggers, policies and generated columns that compare an extension's type keep their meaning in a seeded store,
also those that are defined again there because they read the time."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE EXTENSION citext;
CREATE TABLE other (id int PRIMARY KEY);
CREATE TABLE a_users (
    id int PRIMARY KEY, email citext, verified bool DEFAULT true,
    backup citext CHECK (backup IS DISTINCT FROM email),
    plan citext, pays bool GENERATED ALWAYS AS (CASE plan WHEN 'free' THEN false ELSE true END) STORED);
CREATE TABLE a_optouts (email citext PRIMARY KEY);
INSERT INTO a_users (id, email, plan) VALUES (1, 'Ann@example.org', 'free'), (2, 'bob@example.org', 'free');
INSERT INTO a_optouts VALUES ('ann@example.org');
CREATE VIEW may_be_mailed AS SELECT u.id FROM a_users u LEFT JOIN a_optouts o USING (email) WHERE o.email IS NULL;
CREATE FUNCTION unverify() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.verified := false; RETURN NEW; END $$;
CREATE TRIGGER new_address BEFORE UPDATE ON a_users FOR EACH ROW WHEN (OLD.email IS DISTINCT FROM NEW.email) EXECUTE FUNCTION unverify();
CREATE ROLE clerk;
CREATE TABLE a_files (id int PRIMARY KEY, level citext);
INSERT INTO a_files VALUES (1, 'Secret'), (2, 'open');
ALTER TABLE a_files ENABLE ROW LEVEL SECURITY;
CREATE POLICY no_secrets ON a_files USING (level IS DISTINCT FROM 'secret');
GRANT SELECT ON a_files TO clerk;
CREATE VIEW mailed_now AS SELECT u.id FROM a_users u LEFT JOIN a_optouts o USING (email) WHERE o.email IS NULL AND now() > '2000-01-01';
CREATE FUNCTION is_free(plan citext) RETURNS bool STABLE RETURN NULLIF(plan, 'FREE') IS NULL AND now() > '2000-01-01';
CREATE TABLE a_leases (holder citext CHECK (holder IS DISTINCT FROM 'nobody' AND now() > '2000-01-01'));
INSERT INTO a_leases VALUES ('Secret');
ALTER TABLE a_leases ENABLE ROW LEVEL SECURITY;
CREATE POLICY no_secrets ON a_leases USING (holder IS DISTINCT FROM 'secret' AND now() > '2000-01-01');
GRANT SELECT ON a_leases TO clerk;
"""

with pair(SCHEMA, s1="other" if CONTROL else "a_*", s2="") as p:
    p.compare("SELECT * FROM may_be_mailed ORDER BY id")
    p.compare("UPDATE a_users SET email = 'Bob@example.org' WHERE id = 2 RETURNING verified")
    p.compare("UPDATE a_users SET backup = 'ANN@example.org' WHERE id = 1")
    p.compare("INSERT INTO a_users (id, email, plan) VALUES (3, 'cy@example.org', 'Free') RETURNING pays")
    p.compare("SELECT * FROM mailed_now ORDER BY id")
    p.compare("SELECT id, is_free(plan) FROM a_users ORDER BY id")
    p.compare("INSERT INTO a_leases VALUES ('NOBODY')")
    p.both("CREATE VIEW later AS SELECT id, CASE plan WHEN 'FREE' THEN CURRENT_DATE END IS NULL AS pays FROM a_users")
    p.compare("SELECT * FROM later ORDER BY id")
    p.both("SET ROLE clerk")
    p.compare("SELECT * FROM a_leases")
    p.compare("SELECT * FROM a_files ORDER BY id")
    print("cleave reconcile exits with", p.cluster("reconcile", check=False).returncode)
    p.finish()
