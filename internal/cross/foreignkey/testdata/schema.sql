-- Tables named a_* stay in the first store, b_* move to the second, and c_* to the third.
CREATE EXTENSION citext;
CREATE ROLE owner;
CREATE ROLE clerk;
GRANT CREATE ON SCHEMA public TO owner;
SET ROLE owner;

CREATE TABLE a_plain (id int PRIMARY KEY, note text);
CREATE TABLE b_no_action (id int PRIMARY KEY, p bigint REFERENCES a_plain);
CREATE TABLE b_restrict (id int PRIMARY KEY, p int REFERENCES a_plain ON DELETE RESTRICT ON UPDATE RESTRICT);
CREATE TABLE b_cascade (id int PRIMARY KEY, p int REFERENCES a_plain ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE b_null (id int PRIMARY KEY, p int REFERENCES a_plain ON DELETE SET NULL ON UPDATE SET NULL);
CREATE TABLE b_default (id int PRIMARY KEY, p int DEFAULT 1 REFERENCES a_plain ON DELETE SET DEFAULT ON UPDATE SET DEFAULT);
CREATE TABLE b_deferred (id int PRIMARY KEY, p int REFERENCES a_plain DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE b_deferrable (id int PRIMARY KEY, p int REFERENCES a_plain DEFERRABLE);
CREATE TABLE c_grandchild (id int PRIMARY KEY, p int REFERENCES b_cascade ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE a_full_circle (id int PRIMARY KEY, p int REFERENCES c_grandchild);

CREATE TABLE a_pair ("Tenant" text, id int, UNIQUE ("Tenant", id));
CREATE TABLE b_simple (id int PRIMARY KEY, "T{x}" varchar(9), p int,
    FOREIGN KEY ("T{x}", p) REFERENCES a_pair ("Tenant", id) ON DELETE SET NULL (p) ON UPDATE CASCADE);
CREATE TABLE b_full (id int PRIMARY KEY, t text, p int, FOREIGN KEY (t, p) REFERENCES a_pair ("Tenant", id) MATCH FULL DEFERRABLE);

CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE DOMAIN amount AS numeric CHECK (VALUE >= 0);
CREATE TABLE a_types (at timestamptz, f float8, n amount, m mood, name citext, raw bytea, span interval, code char(3),
    PRIMARY KEY (at, f, n, m, name, raw, span, code));
CREATE TABLE b_types (at timestamptz, f float8, n int, m mood, name citext, raw bytea, span interval, code char(5),
    FOREIGN KEY (at, f, n, m, name, raw, span, code) REFERENCES a_types ON DELETE CASCADE);

CREATE TABLE a_parted (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE a_parted_low PARTITION OF a_parted FOR VALUES FROM (0) TO (10);
CREATE TABLE a_parted_high PARTITION OF a_parted FOR VALUES FROM (10) TO (99);
CREATE TABLE b_parted (id int, p int REFERENCES a_parted ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY RANGE (p);
CREATE TABLE b_parted_low PARTITION OF b_parted FOR VALUES FROM (0) TO (10);
CREATE TABLE b_parted_high PARTITION OF b_parted FOR VALUES FROM (10) TO (99);
CREATE TABLE c_parted (id int, p int REFERENCES a_parted);

-- Row security that binds the owner, and a trigger that relies on the session's search_path.
CREATE TABLE a_private (id int PRIMARY KEY);
CREATE TABLE b_private (id int PRIMARY KEY, p int REFERENCES a_private ON DELETE CASCADE, q int REFERENCES a_private);
CREATE TABLE b_log (id int);
CREATE FUNCTION log_delete() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO b_log VALUES (OLD.id); RETURN OLD; END $$;
CREATE TRIGGER log_delete BEFORE DELETE ON b_private FOR EACH ROW EXECUTE FUNCTION log_delete();
ALTER TABLE b_private ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY insert_only ON b_private FOR INSERT WITH CHECK (true);
GRANT INSERT ON b_private TO clerk;
GRANT DELETE ON a_private TO clerk;

CREATE FUNCTION add_child_and_undo(k int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO b_no_action VALUES (999, k);
    RAISE division_by_zero;
EXCEPTION WHEN division_by_zero THEN NULL;
END $$;
CREATE FUNCTION delete_parent_and_undo(k int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM a_plain WHERE id = k;
    RAISE division_by_zero;
EXCEPTION WHEN division_by_zero THEN NULL;
END $$;
CREATE FUNCTION lock_any(t text, k int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT FROM %I WHERE id = $1 FOR UPDATE', t) USING k; END $$;
CREATE FUNCTION lock_parent(k int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM a_plain WHERE id = k FOR UPDATE; END $$;
CREATE FUNCTION add_parent_and_undo(k int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO a_plain VALUES (k);
    RAISE division_by_zero;
EXCEPTION WHEN division_by_zero THEN NULL;
END $$;

-- A trigger that writes a child only as the transaction commits.
CREATE TABLE b_late (p int);
CREATE FUNCTION add_child() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO b_no_action VALUES (NEW.p, NEW.p); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER add_child AFTER INSERT ON b_late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_child();
RESET ROLE;
CREATE INDEX ON b_cascade (p);
