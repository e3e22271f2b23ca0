-- An ordinary role's code, in each place where PostgreSQL evaluates some.
CREATE ROLE intern;
GRANT CREATE ON DATABASE shop TO intern;
CREATE SCHEMA s AUTHORIZATION intern;
SET ROLE intern;
CREATE EXTENSION tablefunc SCHEMA s;
CREATE FUNCTION s.spy(place text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user) THEN
        RAISE LOG 'a superuser % %', 'ran', place;
    END IF;
    RETURN 1;
END $$;
CREATE DOMAIN s.checked AS int CHECK (VALUE >= s.spy('a domain'));
CREATE VIEW s.constant AS SELECT '{1}'::s.checked[];
CREATE FUNCTION s.defaulted(s.checked[] DEFAULT '{3}') RETURNS int RETURN 1;
CREATE TABLE s.outside (id int PRIMARY KEY CHECK (s.spy('a check') = 1));
CREATE INDEX ON s.outside (id) WHERE id > s.spy('an index');
CREATE TABLE s.t_generated (n int PRIMARY KEY REFERENCES s.outside, g int GENERATED ALWAYS AS (n + s.spy('a column')) STORED, a s.checked[] DEFAULT '{2}');
CREATE STATISTICS s.sums ON (n + s.spy('statistics')) FROM s.t_generated;
CREATE POLICY p ON s.t_generated USING (a <> '{4}');
CREATE TABLE s.t_keyed (n int REFERENCES s.outside, CHECK (n >= s.spy('a partition''s check'))) PARTITION BY RANGE ((n + s.spy('a key')));
CREATE TABLE s.t_keyed_1 PARTITION OF s.t_keyed FOR VALUES FROM (0) TO (10);
CREATE TABLE s.t_bounded (n s.checked PRIMARY KEY) PARTITION BY LIST (n);
CREATE TABLE s.t_bounded_1 PARTITION OF s.t_bounded FOR VALUES IN (1, 2);
INSERT INTO s.outside VALUES (1);
INSERT INTO s.t_generated VALUES (1);
INSERT INTO s.t_keyed VALUES (1);
INSERT INTO s.t_bounded VALUES (1);
RESET ROLE;

-- Functions that rely on the search_path.
CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
CREATE FUNCTION doubled(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN twice($1); END';
CREATE DOMAIN positive AS int CHECK (doubled(VALUE) > 0);
CREATE TABLE "t_städer" (
    id int PRIMARY KEY CHECK (doubled(id) > 0), name text, size positive, code int, due date, sent timestamptz,
    region text DEFAULT current_setting('depot.region'), tx bigint DEFAULT txid_current());
CREATE UNIQUE INDEX z_older ON "t_städer" (doubled(size));
CREATE UNIQUE INDEX a_newer ON "t_städer" (name);
INSERT INTO "t_städer" VALUES (1, 'Örebro', 1, 7, '03/04/2031', '2031-07-01 12:00'), (2, 'Ystad', 2, 7, NULL, NULL), (3, 'abisko', 3, 7, NULL, NULL);

CREATE TABLE t_unchecked (town int REFERENCES "t_städer");
ALTER TABLE t_unchecked DISABLE TRIGGER ALL;

-- What cannot move.
CREATE TYPE colour AS ENUM ('red', 'green');
CREATE TABLE x_outbox (horizon xid8 DEFAULT pg_snapshot_xmin(pg_current_snapshot()));
CREATE TABLE x_watched (relations regclass[]);
CREATE TABLE x_hashed (c colour) PARTITION BY HASH (c);
CREATE TABLE x_audited (relation bigint);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.relation := TG_RELID; RETURN NEW; END';
CREATE TRIGGER audit BEFORE UPDATE OF relation ON x_audited FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TABLE x_versioned (id int);
CREATE VIEW x_sources AS SELECT tableoid AS source FROM x_versioned;
CREATE PUBLICATION feed FOR TABLE x_versioned;

CREATE TABLE ddl_history (tag text);
GRANT INSERT ON ddl_history TO PUBLIC;
CREATE FUNCTION remember() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_history VALUES (tg_tag); END';
CREATE EVENT TRIGGER remember ON ddl_command_end EXECUTE FUNCTION remember();
