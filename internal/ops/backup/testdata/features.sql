-- Each paragraph is a feature of a schema. A seed takes some, in any order, and fills in @ (a schema), $t (a table with the
-- columns id, email, mood and n), $new (an unused name), $id (that name without its quotes) and $role.

ALTER TABLE $t ADD $new int DEFAULT 3, ADD UNIQUE (id, $new);

ALTER TABLE $t ADD $new text; ALTER TABLE $t DROP $new;

ALTER TABLE $t ADD $new bool GENERATED ALWAYS AS (CASE email WHEN 'ANN@x' THEN true ELSE false END) STORED;

ALTER TABLE $t ADD CHECK (email IS DISTINCT FROM 'nobody');

ALTER TABLE $t ADD CHECK (n > 1) NOT VALID;

ALTER TABLE $t ADD CHECK (public.unqualified(n) > 0);

CREATE UNIQUE INDEX ON $t (id) WHERE nullif(email, 'BOB@x') IS NULL;

CREATE VIEW @.$new AS SELECT a.id FROM $t a JOIN $t b USING (email) WHERE (a.n, a.email) < (9, 'Z');

CREATE MATERIALIZED VIEW @.$new AS SELECT id, email, count(*) FROM $t GROUP BY id; CREATE UNIQUE INDEX ON @.$new (id);

CREATE TABLE @.$new (own int) INHERITS ($t); ALTER TABLE $t ADD $new date; INSERT INTO @.$new (id, n, own) VALUES (90, 2, 7);

CREATE TABLE @.$new (mood public.mood) PARTITION BY HASH (mood);
CREATE TABLE @."$id_0" PARTITION OF @.$new FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE @."$id_1" PARTITION OF @.$new FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO @.$new SELECT unnest(enum_range(NULL::public.mood));

CREATE TABLE @.$new (id int GENERATED ALWAYS AS IDENTITY (START 40), parent int REFERENCES $t ON DELETE CASCADE); INSERT INTO @.$new (parent) VALUES (1);

CREATE TRIGGER $new BEFORE UPDATE ON $t FOR EACH ROW WHEN (OLD.email IS DISTINCT FROM NEW.email) EXECUTE FUNCTION public.untouched();

ALTER TABLE $t ENABLE ROW LEVEL SECURITY; CREATE POLICY $new ON $t TO reader, $role USING (email IS DISTINCT FROM 'secret');

GRANT USAGE ON SCHEMA @ TO $role; ALTER TABLE $t OWNER TO $role;

GRANT SELECT (id), UPDATE ON $t TO $role WITH GRANT OPTION;

GRANT USAGE ON SCHEMA @ TO $role; ALTER DEFAULT PRIVILEGES IN SCHEMA @ GRANT SELECT ON TABLES TO $role;

CREATE SEQUENCE @.$new; SELECT setval('@.$new', 77); COMMENT ON SEQUENCE @.$new IS E'a line\n\\. and another';
