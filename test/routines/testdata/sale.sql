-- A sale whose checkout is in triggers, and in a function. Group east has baskets and items, and group west has shelves and picks.
CREATE TABLE news (id bigserial PRIMARY KEY, source text NOT NULL, body jsonb NOT NULL, at timestamptz NOT NULL DEFAULT now());
CREATE TABLE baskets (id bigserial PRIMARY KEY, token int NOT NULL, note text, at timestamptz NOT NULL DEFAULT now());
CREATE TABLE items (id bigserial PRIMARY KEY, basket bigint NOT NULL REFERENCES baskets, shelf int NOT NULL, quantity amount);
CREATE TABLE shelves (id int PRIMARY KEY, free int NOT NULL, changed timestamptz);
CREATE TABLE picks (id bigserial PRIMARY KEY, shelf int NOT NULL REFERENCES shelves, basket bigint NOT NULL REFERENCES baskets, quantity int, note text);
INSERT INTO shelves VALUES (1, 1000000), (2, 1000000), (3, 40);

CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.changed := now(); RETURN NEW; END $$;
CREATE TRIGGER stamp BEFORE UPDATE ON shelves FOR EACH ROW EXECUTE FUNCTION stamp();

CREATE FUNCTION pick() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE shelves SET free = free - NEW.quantity WHERE id = NEW.shelf AND free >= NEW.quantity;
    IF NOT FOUND THEN
        RAISE 'shelf % is empty', NEW.shelf;
    END IF;
    INSERT INTO picks (shelf, basket, quantity, note) VALUES (NEW.shelf, NEW.basket, NEW.quantity, CASE NEW.shelf WHEN 1 THEN 'a "b", \c' WHEN 2 THEN '' END);
    RETURN NULL;
END $$;
CREATE TRIGGER pick AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION pick();

CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO news (source, body) VALUES (TG_TABLE_NAME, to_jsonb(NEW) || jsonb_build_object('note', NEW.note));
    RETURN NULL;
END $$;
CREATE TRIGGER tell AFTER INSERT ON picks FOR EACH ROW EXECUTE FUNCTION tell();

CREATE FUNCTION tell_all() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO news (source, body) SELECT TG_TABLE_NAME, to_jsonb(added) || jsonb_build_object('shelf', shelf, 'basket', added.basket) FROM added;
    RETURN NULL;
END $$;
CREATE TRIGGER tell AFTER INSERT ON items REFERENCING NEW TABLE AS added FOR EACH STATEMENT EXECUTE FUNCTION tell_all();

CREATE FUNCTION buy(given int, other int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    made bigint;
BEGIN
    INSERT INTO baskets (token) VALUES (given) RETURNING id INTO made;
    INSERT INTO items (basket, shelf, quantity) VALUES (made, 1, 1), (made, other, 2);
    RETURN made;
END $$;

-- The generated code's transactions take turns on this row, and leave their order in the other table.
CREATE TABLE turn (id int PRIMARY KEY, taken int NOT NULL);
CREATE TABLE turns (n bigserial PRIMARY KEY, token int NOT NULL);
INSERT INTO turn VALUES (1, 0);
