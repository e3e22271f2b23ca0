-- Tables named a_* stay in the first store, b_* move to the second, and c_* to the third.
CREATE ROLE owner;
CREATE ROLE clerk;
GRANT CREATE ON SCHEMA public TO owner, clerk;
SET ROLE owner;

CREATE TABLE a_customer (id int PRIMARY KEY);
CREATE TABLE b_order (id int PRIMARY KEY, customer int REFERENCES a_customer ON DELETE CASCADE);
CREATE TABLE b_invoice (customer int REFERENCES a_customer ON DELETE CASCADE, "order" int REFERENCES b_order);

CREATE TABLE a_parted (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE a_low PARTITION OF a_parted FOR VALUES FROM (0) TO (10);
CREATE TABLE a_high PARTITION OF a_parted DEFAULT;
CREATE TABLE b_tree (id int PRIMARY KEY REFERENCES a_parted ON DELETE CASCADE, up int REFERENCES b_tree);

CREATE TABLE a_kind (id int PRIMARY KEY);
CREATE TABLE b_item (kind int DEFAULT 1 REFERENCES a_kind ON DELETE SET DEFAULT INITIALLY DEFERRED);

CREATE TABLE a_user (id int PRIMARY KEY);
CREATE TABLE b_message (sender int REFERENCES a_user, reader int REFERENCES a_user ON DELETE CASCADE);

CREATE TABLE b_person (id int PRIMARY KEY);
CREATE TABLE b_letter (sender int REFERENCES b_person, reader int REFERENCES b_person ON DELETE CASCADE);
COMMENT ON CONSTRAINT b_letter_reader_fkey ON b_letter IS 'first by name';

CREATE TABLE a_shop (id int PRIMARY KEY);
CREATE TABLE b_shelf (id int PRIMARY KEY, shop int REFERENCES a_shop ON DELETE CASCADE);
CREATE TABLE b_stock (shelf int REFERENCES b_shelf ON DELETE CASCADE, shop int REFERENCES a_shop);

CREATE TABLE a_team (id int PRIMARY KEY);
CREATE TABLE a_desk (id int PRIMARY KEY, team int REFERENCES a_team ON DELETE CASCADE);
CREATE TABLE a_lamp (id int PRIMARY KEY, desk int REFERENCES a_desk ON DELETE CASCADE);
CREATE TABLE c_lease (id int PRIMARY KEY, team int REFERENCES a_team ON DELETE CASCADE);
CREATE TABLE a_bulb (lamp int REFERENCES a_lamp, lease int REFERENCES c_lease ON DELETE CASCADE);

CREATE TABLE a_site (id int PRIMARY KEY);
CREATE TABLE a_room (id int PRIMARY KEY, site int REFERENCES a_site ON DELETE CASCADE);
CREATE TABLE c_permit (id int PRIMARY KEY, site int REFERENCES a_site ON DELETE CASCADE);
CREATE TABLE a_corner (id int PRIMARY KEY, room int REFERENCES a_room ON DELETE CASCADE);
CREATE TABLE a_chair (corner int REFERENCES a_corner ON DELETE CASCADE, permit int REFERENCES c_permit);

CREATE TABLE a_first (id int PRIMARY KEY);
CREATE TABLE b_second (id int PRIMARY KEY REFERENCES a_first ON DELETE CASCADE);
CREATE TABLE c_third (id int NOT NULL REFERENCES a_first ON UPDATE SET NULL);
CREATE TABLE b_fourth (id int REFERENCES a_first);

CREATE TABLE a_account (id int PRIMARY KEY);
CREATE TABLE a_card (id int PRIMARY KEY REFERENCES a_account ON DELETE CASCADE);
CREATE TABLE b_charge (id int REFERENCES a_card ON DELETE CASCADE);
CREATE TABLE b_audit (who text);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO b_audit VALUES (current_user); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER DELETE ON b_charge FOR EACH ROW EXECUTE FUNCTION audit();
GRANT ALL ON a_account, b_charge, b_audit TO clerk;
SET ROLE clerk;
CREATE FUNCTION close_account() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'DELETE FROM a_account';
RESET ROLE;

-- case: a store's own check waits for another cascade
INSERT INTO a_customer VALUES (1), (2)
INSERT INTO b_order VALUES (1, 1), (2, 2)
INSERT INTO b_invoice VALUES (1, 1), (2, 1), (2, 2)
DELETE FROM a_customer
SELECT count(*) FROM b_invoice

-- case: and fails if that leaves the child
INSERT INTO a_customer VALUES (1), (2)
INSERT INTO b_order VALUES (1, 1)
INSERT INTO b_invoice VALUES (2, 1)
DELETE FROM a_customer WHERE id = 1

-- case: and waits for more parents than a batch holds
INSERT INTO a_customer SELECT generate_series(1, 5001)
INSERT INTO b_order VALUES (1, 1)
INSERT INTO b_invoice VALUES (5001, 1)
DELETE FROM a_customer

-- case: parents of two partitions cascade together
INSERT INTO a_parted VALUES (1), (11)
INSERT INTO b_tree VALUES (1, NULL), (11, 1)
DELETE FROM a_parted

-- case: the default goes before its children come
INSERT INTO a_kind VALUES (1), (2)
INSERT INTO b_item VALUES (2)
DELETE FROM a_kind
SELECT * FROM b_item
SET CONSTRAINTS ALL IMMEDIATE

-- case: the default goes after they have come
INSERT INTO a_kind VALUES (4), (1)
INSERT INTO b_item VALUES (4)
DELETE FROM a_kind WHERE id + 0 > 0

-- case: an earlier row's cascade satisfies a later row's check
INSERT INTO a_user VALUES (1), (2)
INSERT INTO b_message VALUES (2, 1)
DELETE FROM a_user

-- case: a later row's does not
INSERT INTO a_user VALUES (1), (2)
INSERT INTO b_message VALUES (1, 2)
DELETE FROM a_user

-- case: a store's own keys keep their order when they move
INSERT INTO b_person VALUES (1)
INSERT INTO b_letter VALUES (1, 1)
DELETE FROM b_person

-- case: a check comes before a deeper cascade
INSERT INTO a_shop VALUES (1)
INSERT INTO b_shelf VALUES (1, 1)
INSERT INTO b_stock VALUES (1, 1)
DELETE FROM a_shop

-- case: the first store's check cannot wait for a cascade that comes back
INSERT INTO a_team VALUES (1)
INSERT INTO a_desk VALUES (1, 1)
INSERT INTO a_lamp VALUES (1, 1)
INSERT INTO c_lease VALUES (1, 1)
INSERT INTO a_bulb VALUES (1, 1)
DELETE FROM a_team -- refused: a_bulb_lamp_fkey

-- case: nor its cascade for a check that comes back
INSERT INTO a_site VALUES (1)
INSERT INTO a_room VALUES (1, 1)
INSERT INTO a_corner VALUES (1, 1)
INSERT INTO c_permit VALUES (1, 1)
INSERT INTO a_chair VALUES (1, 1)
DELETE FROM a_site -- refused: a_chair_permit_fkey

-- case: of one row's violations between stores, the oldest key's is reported
INSERT INTO a_first VALUES (1)
INSERT INTO c_third VALUES (1)
INSERT INTO b_fourth VALUES (1)
UPDATE a_first SET id = 2

-- case: a definer function cascades in its own store first
INSERT INTO a_account VALUES (1)
INSERT INTO a_card VALUES (1)
INSERT INTO b_charge VALUES (1)
SET ROLE clerk
SELECT close_account()
SELECT * FROM b_audit
