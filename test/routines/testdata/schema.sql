-- Group east has orders and lines, group west has stock and holds, and the rest stays.
CREATE TYPE mood AS ENUM ('calm', 'rushed');
CREATE DOMAIN amount AS int CHECK (VALUE >= 0);
CREATE TABLE log (n bigserial PRIMARY KEY, entry text, at timestamptz NOT NULL DEFAULT CURRENT_TIMESTAMP);
CREATE TABLE goods (id int PRIMARY KEY, price numeric(6, 2));
CREATE TABLE orders (id int PRIMARY KEY, mood mood, code char(4), tags text[], body jsonb, weight float8, due interval, secret text, at timestamptz DEFAULT now());
CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders, good int, quantity amount);
CREATE TABLE wishes (id int PRIMARY KEY, good int, quantity int);
CREATE TABLE parcels (id int PRIMARY KEY, label text);
CREATE TABLE boxes (id int PRIMARY KEY, parcel int REFERENCES parcels ON DELETE CASCADE ON UPDATE CASCADE, inside int REFERENCES boxes ON DELETE SET NULL);
CREATE TABLE stock (good int PRIMARY KEY REFERENCES goods, free amount);
CREATE TABLE holds (n bigserial PRIMARY KEY, order_id int REFERENCES orders, good int REFERENCES stock, quantity int, at timestamptz DEFAULT now());
INSERT INTO goods SELECT n, n * 1.25 FROM generate_series(1, 4) n;
INSERT INTO stock SELECT id, 10 FROM goods;

CREATE FUNCTION reserve() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE stock SET free = free - NEW.quantity WHERE good = NEW.good AND free >= NEW.quantity;
    IF NOT FOUND THEN
        RAISE 'good % is sold out', NEW.good USING HINT = 'Take ' || (SELECT free FROM stock WHERE good = NEW.good)::text, ERRCODE = 'P0042';
    END IF;
    INSERT INTO holds (order_id, good, quantity) VALUES (NEW.order_id, NEW.good, NEW.quantity);
    RAISE NOTICE 'reserved % after % entries', NEW.id, (SELECT count(*) FROM log);
    RETURN NULL;
END $$;
CREATE TRIGGER reserve AFTER INSERT ON lines FOR EACH ROW WHEN (NEW.quantity > 0 OR NEW.id < 0) EXECUTE FUNCTION reserve();

CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    head text := concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_RELID::regclass::text, TG_NARGS, TG_ARGV, TG_ARGV[0]);
BEGIN
    INSERT INTO log (entry) VALUES (concat_ws(' ', head, to_jsonb(OLD) - 'at' - 'n', to_jsonb(NEW) - 'at' - 'n', current_user));
    RETURN COALESCE(NEW, OLD);
END $$;
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION audit('a, "b"', 'NULL', '');
CREATE TRIGGER "Moods" AFTER UPDATE OF mood ON orders FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION audit();
CREATE TRIGGER whole AFTER INSERT OR DELETE ON orders FOR EACH STATEMENT EXECUTE FUNCTION audit('statement');
CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON holds FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TRIGGER a_first AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION audit();

-- It stays in its table's store, comes back to it, and must still fire in its turn.
CREATE FUNCTION weigh() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE orders SET weight = coalesce(weight, 0) + 0.1 WHERE id = NEW.order_id;
    RETURN NEW;
END $$;
CREATE TRIGGER weigh AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION weigh();

CREATE FUNCTION restock() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    changed int;
BEGIN
    UPDATE stock s SET free = free + d.back FROM (
        SELECT o.good, sum(o.quantity - n.quantity) AS back FROM before o JOIN after n USING (id) GROUP BY 1) d WHERE s.good = d.good;
    GET DIAGNOSTICS changed = ROW_COUNT;
    INSERT INTO log (entry) SELECT changed || ' ' || to_jsonb(after) FROM after ORDER BY id;
    RETURN NULL;
END $$;
CREATE TRIGGER restock AFTER UPDATE ON lines REFERENCING OLD TABLE AS before NEW TABLE AS after FOR EACH STATEMENT EXECUTE FUNCTION restock();

CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO log (entry) VALUES (concat_ws(' ', TG_OP, TG_TABLE_NAME, TG_ARGV[0], row_to_json(OLD), NEW.id));
    INSERT INTO log (entry) SELECT x::text FROM (SELECT NEW.*) x;
    RETURN NEW;
END $$;
CREATE TRIGGER "ANNOUNCE" AFTER INSERT OR UPDATE OR DELETE ON parcels FOR EACH ROW EXECUTE FUNCTION announce('first');
CREATE TRIGGER announce AFTER UPDATE OR DELETE ON parcels FOR EACH ROW EXECUTE FUNCTION announce();
CREATE TRIGGER announce AFTER UPDATE OR DELETE ON boxes FOR EACH ROW EXECUTE FUNCTION announce();
CREATE FUNCTION count_gone() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO log (entry) SELECT 'gone: ' || array_agg(g.id ORDER BY g.id)::text FROM gone g;
    RETURN NULL;
END $$;
CREATE TRIGGER gone AFTER DELETE ON boxes REFERENCING OLD TABLE AS gone FOR EACH STATEMENT EXECUTE FUNCTION count_gone();

CREATE FUNCTION place(new_id int, wanted int[], each int DEFAULT 1) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
    total numeric := 0;
    item int;
    made orders;
BEGIN
    INSERT INTO orders (id, mood, code) VALUES ($1, 'calm', 'ab') RETURNING * INTO made;
    FOREACH item IN ARRAY wanted LOOP
        INSERT INTO lines VALUES (made.id * 10 + item, made.id, item, each);
        total := total + (SELECT price FROM goods WHERE id = item);
    END LOOP;
    RETURN total + length(made.code);
END $$;

CREATE FUNCTION try_each(new_id int, OUT placed int, OUT problems text) LANGUAGE plpgsql AS $$
<<outermost>>
DECLARE
    began timestamptz := now();
    r record;
    key_name text;
BEGIN
    placed := 0;
    FOR r IN SELECT g.id, s.free FROM goods g JOIN stock s ON s.good = g.id ORDER BY 1 LOOP
        BEGIN
            INSERT INTO log (entry) VALUES ('trying ' || r.id);
            BEGIN
                PERFORM place(new_id + r.id / 2, ARRAY[r.id], each => r.id * 3);
                CONTINUE WHEN r.id = 1;
                INSERT INTO holds (order_id, good) VALUES (-1, r.id);
            EXCEPTION WHEN foreign_key_violation THEN
                GET STACKED DIAGNOSTICS key_name = CONSTRAINT_NAME;
                INSERT INTO log (entry) VALUES (concat_ws(' ', SQLSTATE, key_name));
            END;
            placed := placed + 1 / (r.id - 3);
        EXCEPTION WHEN OTHERS THEN
            problems := concat_ws('; ', problems, SQLERRM);
        END;
    END LOOP;
    IF began <> now() THEN
        RAISE 'two times';
    ELSIF EXISTS (SELECT FROM holds WHERE at = began) THEN
        problems := problems || ' held';
    END IF;
END $$;

CREATE FUNCTION drain(item int) RETURNS void LANGUAGE plpgsql STRICT AS $$
DECLARE
    rest int;
BEGIN
    WHILE (SELECT free FROM stock WHERE good = item) > 6 LOOP
        UPDATE stock SET free = free - 1 WHERE good = drain.item;
    END LOOP;
    LOOP
        UPDATE stock SET free = free - 2 WHERE good = item AND free > 1;
        EXIT WHEN NOT FOUND;
        RAISE NOTICE 'took two';
    END LOOP;
    SELECT free INTO STRICT rest FROM stock WHERE good >= item;
    CASE rest WHEN 0 THEN INSERT INTO log (entry) VALUES ('empty'); END CASE;
END $$;

CREATE FUNCTION copy_order(old_id int) RETURNS orders LANGUAGE plpgsql AS $$
DECLARE
    o orders%ROWTYPE;
BEGIN
    SELECT * INTO o FROM orders WHERE id = old_id FOR UPDATE;
    o.id := o.id + 100;
    o.at := NULL;
    INSERT INTO orders SELECT o.*;
    RETURN o;
END $$;

-- Each of these values is made once, however often a copy runs.
CREATE EXTENSION pgcrypto;
CREATE FUNCTION draw(flag character, OUT same boolean) LANGUAGE plpgsql AS $$
DECLARE
    token text := concat(gen_random_uuid(), random(), clock_timestamp(), gen_random_bytes(4));
    other text := gen_random_uuid();
    bytes bytea := gen_random_bytes(4);
    moment text := timeofday();
    entry_id bigint;
    rest int;
BEGIN
    INSERT INTO log (entry) VALUES (concat(token, other, bytes, moment, flag)) RETURNING n INTO entry_id;
    SELECT s.free INTO rest FROM stock s JOIN goods g ON g.id = s.good ORDER BY g.id FOR UPDATE OF s;
    PERFORM FROM orders;
    same := entry_id = lastval() AND CURRENT_TIMESTAMP = now() AND length(flag) = 3;
    DELETE FROM log WHERE entry = concat(token, other, bytes, moment, flag) AND at = CURRENT_TIMESTAMP;
    same := same AND FOUND;
END $$;

CREATE FUNCTION take_all() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    rest int;
BEGIN
    DELETE FROM orders WHERE id = -1;
    UPDATE stock SET free = 0 RETURNING free INTO rest;
EXCEPTION WHEN too_many_rows THEN
    RETURN FOUND;
END $$;

CREATE FUNCTION dawdle(rounds int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO orders (id) VALUES (rounds);
    UPDATE stock SET free = 0;
    FOR i IN 1 .. rounds LOOP
        BEGIN
            PERFORM pg_sleep(0.02);
        EXCEPTION WHEN OTHERS THEN NULL;
        END;
    END LOOP;
END $$;

CREATE ROLE clerk;
GRANT SELECT (id), INSERT, UPDATE ON orders, lines TO clerk;
GRANT INSERT ON log TO clerk;
GRANT USAGE ON SEQUENCE log_n_seq TO clerk;
REVOKE ALL ON FUNCTION drain FROM PUBLIC;
