#!/usr/bin/python3
"""Views, checks, triggers, policies and generated columns that compare an extension's type keep their meaning in a seeded store."""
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
"""

with pair(SCHEMA, s1="other" if CONTROL else "a_*", s2="") as p:
    p.compare("SELECT * FROM may_be_mailed ORDER BY id")
    p.compare("UPDATE a_users SET email = 'Bob@example.org' WHERE id = 2 RETURNING verified")
    p.compare("UPDATE a_users SET backup = 'ANN@example.org' WHERE id = 1")
    p.compare("INSERT INTO a_users (id, email, plan) VALUES (3, 'cy@example.org', 'Free') RETURNING pays")
    p.both("SET ROLE clerk")
    p.compare("SELECT * FROM a_files ORDER BY id")
    print("cleave reconcile exits with", p.cluster("reconcile", check=False).returncode)
    p.finish()
