CREATE DOMAIN @small AS int CHECK (VALUE < 100);
CREATE DOMAIN @moment AS timestamptz;
CREATE TABLE @customer (id int PRIMARY KEY);
CREATE TABLE @stock (
    id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0), code text UNIQUE, keeper int REFERENCES @customer, note text,
    open bool NOT NULL DEFAULT true, twice int GENERATED ALWAYS AS (2 * n) STORED CHECK (twice < 1000), limited @small);
CREATE UNIQUE INDEX ON @stock (keeper) WHERE open;
CREATE TABLE @reservation (id bigserial PRIMARY KEY, stock int REFERENCES @stock, n int);
ALTER SEQUENCE @reservation_id_seq RESTART 1000000000;
CREATE TABLE @bin (id int PRIMARY KEY, n int);
CREATE FUNCTION @guard() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.n < 0 THEN RAISE 'only % left', OLD.n USING ERRCODE = 'ZZ001'; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER guard BEFORE UPDATE ON @bin FOR EACH ROW EXECUTE FUNCTION @guard();
CREATE TABLE @brand (id int PRIMARY KEY);
CREATE TABLE @tally (id int PRIMARY KEY, n int, brand int REFERENCES @brand ON DELETE SET NULL, label text);
CREATE INDEX ON @tally (label);
CREATE INDEX ON @tally ((1000 / n)) WHERE id < 9;

CREATE TABLE @purchase (
    id bigint GENERATED ALWAYS AS IDENTITY (START 2000000000) PRIMARY KEY, key text UNIQUE, customer int REFERENCES @customer,
    state varchar(6) NOT NULL DEFAULT 'open', size @small, due @moment, span interval day,
    a int, b int, UNIQUE NULLS NOT DISTINCT (key, a, b));
CREATE TABLE @line (purchase bigint REFERENCES @purchase ON DELETE CASCADE, n int, total int GENERATED ALWAYS AS (10 * n) STORED);
CREATE TABLE @dose (purchase bigint REFERENCES @purchase ON DELETE CASCADE, grams numeric, n int CHECK (n > 0), UNIQUE (purchase, grams));
CREATE TABLE @pick (
    purchase bigint REFERENCES @purchase ON DELETE CASCADE, stock int REFERENCES @stock, n int CHECK (n > 0), UNIQUE (purchase, stock));
CREATE TABLE @part (k int PRIMARY KEY, v text) PARTITION BY RANGE (k);
CREATE TABLE @part_low PARTITION OF @part FOR VALUES FROM (0) TO (10);
CREATE TABLE @part_high PARTITION OF @part FOR VALUES FROM (10) TO (20);

CREATE TABLE @stamped (k int PRIMARY KEY, token uuid);
CREATE FUNCTION @mint() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.token := gen_random_uuid(); RETURN NEW; END $$;
CREATE TRIGGER mint BEFORE INSERT ON @stamped FOR EACH ROW EXECUTE FUNCTION @mint();
CREATE TABLE @signed (k int PRIMARY KEY, who text);
CREATE FUNCTION @sign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.who := current_setting('shop.who', true); RETURN NEW; END $$;
CREATE TRIGGER sign BEFORE INSERT ON @signed FOR EACH ROW EXECUTE FUNCTION @sign();

INSERT INTO @customer VALUES (0);
INSERT INTO @stock (id, n) VALUES (0, 1);
GRANT SELECT, UPDATE ON @stock TO clerks;
GRANT SELECT, INSERT ON @purchase, @line, @reservation TO clerks;
GRANT SELECT ON @customer TO clerks;
GRANT USAGE ON @reservation_id_seq TO clerks
