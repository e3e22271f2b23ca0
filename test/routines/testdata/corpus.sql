-- Each entry begins with its verdict and its trigger's or function's name, and ends with statements that use it. Tables a_* are in another store.
CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION seg; CREATE EXTENSION isn;
CREATE TYPE state AS ENUM ('open', 'paid'); CREATE TYPE noted AS (id int, body xml); CREATE TYPE item AS (sku int, code varchar(3));
CREATE DOMAIN email AS citext NOT NULL CHECK (VALUE ~ '@'); CREATE DOMAIN flag AS bool;
CREATE TABLE stock (sku int PRIMARY KEY, free int CHECK (free >= 0), price numeric(6, 2), name text, at timestamptz);
INSERT INTO stock VALUES (1, 100, 2.5, 'tomorrow'), (2, 0, 4, 'é');
CREATE TABLE history (id int, action text, body jsonb);
CREATE FUNCTION is_number(s text) RETURNS bool LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN s ~ '^[0-9]+$'; END $$;
CREATE FUNCTION or_zero(s text) RETURNS int LANGUAGE sql STABLE AS $$ SELECT CASE WHEN is_number(s) THEN s::int ELSE 0 END $$;

-- served audit
CREATE TABLE a_users (id int PRIMARY KEY, address email, state state, tags hstore);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF TG_OP = 'UPDATE' AND NEW IS NOT DISTINCT FROM OLD THEN RETURN NULL; END IF;
    INSERT INTO log (entry) VALUES (concat_ws(' ', TG_TABLE_NAME, TG_OP, current_user, row_to_json(OLD), hstore(NEW) - hstore(OLD), NEW.state, NEW.address));
    RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON a_users FOR EACH ROW EXECUTE FUNCTION audit();
--> INSERT INTO a_users VALUES (1, 'A@b', 'open', 'a => 1')
--> UPDATE a_users SET state = 'paid'
--> UPDATE a_users SET state = 'paid'
--> DELETE FROM a_users

-- served helped
CREATE TABLE a_helped (id int PRIMARY KEY);
CREATE FUNCTION record_change(source text, id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    IF id > 0 THEN INSERT INTO a_first VALUES (id); END IF;
    INSERT INTO log (entry) VALUES (format('%s %s', source, id));
END $$;
CREATE FUNCTION helped() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM record_change(TG_TABLE_NAME, NEW.id); RETURN NEW; END $$;
CREATE TRIGGER helped AFTER INSERT ON a_helped FOR EACH ROW EXECUTE FUNCTION helped();
--> INSERT INTO a_helped VALUES (1), (2)
--> SELECT record_change(current_user, 3)

-- served upsert
CREATE TABLE counted (sku int, body xml, size seg, code isbn13);
CREATE FUNCTION upsert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM FROM a_first;
    LOOP
        UPDATE stock SET free = free + 1, at = now() WHERE sku = NEW.sku;
        EXIT WHEN FOUND;
        BEGIN INSERT INTO stock (sku, free) VALUES (NEW.sku, 0); EXCEPTION WHEN unique_violation THEN END;
    END LOOP;
    RETURN NEW;
END $$;
CREATE TRIGGER upsert AFTER INSERT ON counted FOR EACH ROW EXECUTE FUNCTION upsert();
--> INSERT INTO counted VALUES (1, '<?xml version="1.0"?><a/>', '1 .. 2', '978-0-393-04002-9'), (7, NULL, NULL, NULL)
--> SELECT sku, free FROM stock ORDER BY 1

-- served priced
CREATE TABLE a_priced (id serial PRIMARY KEY, sku int, price numeric(6, 2), note varchar(9));
CREATE FUNCTION priced() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE s stock%ROWTYPE; cost stock.price%TYPE NOT NULL := 0; BEGIN
    SELECT * INTO STRICT s FROM stock WHERE sku = NEW.sku;
    cost := s.price * 1.19; NEW.price := cost; NEW.note := upper(s.name);
    RETURN NEW;
EXCEPTION WHEN no_data_found THEN RAISE EXCEPTION 'no item %', NEW.sku USING ERRCODE = 'foreign_key_violation';
END $$;
CREATE TRIGGER priced BEFORE INSERT ON a_priced FOR EACH ROW EXECUTE FUNCTION priced();
--> INSERT INTO a_priced (sku) VALUES (1), (2) RETURNING *
--> INSERT INTO a_priced (sku) VALUES (9)

-- served invoice
CREATE TABLE a_invoiced (id int, delivery text, placed date);
CREATE FUNCTION invoice() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE due date; what text; BEGIN
    due := NEW.placed + 30;
    SELECT name INTO what FROM stock WHERE sku = 1;
    INSERT INTO log (entry) VALUES (concat_ws(' ', due, what, NEW.delivery));
    RETURN NULL;
END $$;
CREATE TRIGGER invoice AFTER INSERT ON a_invoiced FOR EACH ROW EXECUTE FUNCTION invoice();
--> INSERT INTO a_invoiced VALUES (1, 'today', '2030-01-01'), (2, 'post', NULL)

-- served outbox
CREATE TABLE a_told (id int, paid flag);
CREATE FUNCTION outbox() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE made int; BEGIN
    INSERT INTO history SELECT count(*), TG_OP, jsonb_agg(fresh ORDER BY id) FROM fresh RETURNING id INTO made;
    PERFORM pg_notify('outbox', made::text);
    RETURN NULL;
END $$;
CREATE TRIGGER outbox AFTER INSERT ON a_told REFERENCING NEW TABLE AS fresh FOR EACH STATEMENT WHEN (true) EXECUTE FUNCTION outbox();
CREATE TRIGGER paid AFTER INSERT ON a_told FOR EACH ROW WHEN (CASE WHEN NEW.id > 1 THEN NEW.paid END) EXECUTE FUNCTION helped();
CREATE TRIGGER flagged AFTER UPDATE ON a_told FOR EACH ROW WHEN (NEW.paid) EXECUTE FUNCTION helped();
--> INSERT INTO a_told VALUES (11, true), (12, false)
--> SELECT * FROM history
--> SELECT pg_get_triggerdef(oid), pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgname IN ('outbox', 'paid', 'flagged') ORDER BY 1

-- served guarded
CREATE FUNCTION guarded(s text, n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE began timestamptz := now(); BEGIN
    PERFORM FROM a_first; PERFORM FROM stock;
    IF n <> 0 AND is_number(s) AND 6 / n > s::int THEN RETURN 'small'; END IF;
    RETURN concat_ws(' ', or_zero(s), coalesce(nullif(or_zero(s), 1), 1 / n), began - n * interval '1 day' <= now(), ('2030-01-0' || n + 1)::date - current_date > 0);
EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
END $$;
--> SELECT guarded('x', 0)
--> SELECT guarded('1', 1)
--> SELECT guarded('1', 0)

-- served picked
CREATE FUNCTION picked(list int[], s stock, day text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    PERFORM FROM a_first, stock;
    RETURN concat(list[2], (s).sku, s.name, ROW(s.*), row_to_json(s.*), day::date > now(), -list[1], pg_typeof(s), 2 = ANY (list));
END $$;
--> SELECT picked('{1,2}', '(1,2,3,a,)', 'tomorrow')
--> SELECT picked(NULL, NULL, NULL)

-- served caught
CREATE FUNCTION decline() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM stock; RAISE feature_not_supported; END $$;
CREATE FUNCTION caught() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    PERFORM FROM a_first;
    BEGIN PERFORM decline(); EXCEPTION WHEN feature_not_supported THEN INSERT INTO log (entry) VALUES (SQLERRM); END;
    FOR i IN 1 .. 3 LOOP
        BEGIN INSERT INTO log (entry) VALUES (r.sku); EXCEPTION WHEN OTHERS THEN SELECT sku INTO r FROM stock ORDER BY 1; END;
    END LOOP;
    RETURN (SELECT count(*) FROM log);
END $$;
--> SELECT caught()

-- served ranked
CREATE FUNCTION ranked(least_free int DEFAULT 0) RETURNS TABLE (id int, label text) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    FOR r IN SELECT s.sku, s.name, s.ctid FROM stock s WHERE s.free >= least_free ORDER BY 1 LOOP
        id := r.sku; label := concat(r.name, r.ctid IS NULL, (SELECT count(*) FROM a_first f WHERE f.id = r.sku));
        RETURN NEXT;
    END LOOP;
END $$;
--> SELECT * FROM ranked()
--> SELECT ranked(least_free => 1)

-- served coded
CREATE FUNCTION coded(i item) RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM a_first; PERFORM FROM stock; RETURN i.code; END $$;
--> SELECT coded(ROW(1, 'abc'))
--> SELECT coded(ROW(1, 'abcd'))
--> SELECT coded('(1,ab)')

-- refused twins
CREATE TABLE a_twins (id int);
CREATE FUNCTION twins() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE fresh ALIAS FOR new; BEGIN INSERT INTO log (entry) VALUES (fresh.tableoid); RETURN NULL; END $$;
CREATE TRIGGER twins AFTER INSERT ON a_twins FOR EACH ROW EXECUTE FUNCTION twins();
--> INSERT INTO a_twins VALUES (1)

-- refused nested
CREATE TABLE nested (n noted);
CREATE FUNCTION nested() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO a_first VALUES (length((NEW.n).body::text)); RETURN NULL; END $$;
CREATE TRIGGER nested AFTER INSERT ON nested FOR EACH ROW EXECUTE FUNCTION nested();
--> INSERT INTO nested VALUES (ROW(1, '<?xml version="1.0"?><a/>'))

-- refused filed
CREATE FUNCTION filed() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    SELECT sku, name INTO r FROM stock; PERFORM FROM a_first;
    RETURN (SELECT xmlforest(r.name, id) FROM a_first LIMIT 1);
END $$;
--> SELECT filed()

-- refused rowed
CREATE TABLE a_rowed (id int);
CREATE FUNCTION rowed() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE h history; BEGIN
    h := ROW(NEW.id, now(), NULL); INSERT INTO history VALUES (h.*); RETURN NULL;
END $$;
CREATE TRIGGER rowed AFTER INSERT ON a_rowed FOR EACH ROW EXECUTE FUNCTION rowed();
--> INSERT INTO a_rowed VALUES (1)

-- refused shouted
CREATE TABLE a_shouted (word text);
CREATE FUNCTION shout(source text, word text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM a_first; INSERT INTO log (entry) VALUES (upper(word)); END $$;
CREATE FUNCTION shouted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM shout(TG_TABLE_NAME, NEW.word); RETURN NULL; END $$;
CREATE TRIGGER shouted AFTER INSERT ON a_shouted FOR EACH ROW EXECUTE FUNCTION shouted();
--> INSERT INTO a_shouted VALUES ('é')

-- refused named
CREATE FUNCTION named(who name, word text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM a_first, stock; RETURN upper(word); END $$;
--> SELECT named('a', 'é')

-- refused signed
CREATE FUNCTION signed() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    PERFORM FROM a_first; SELECT name || current_user AS line INTO r FROM stock WHERE sku = 2; RETURN upper(r.line);
END $$;
--> SELECT signed()

-- refused refund
CREATE FUNCTION refund(id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN DELETE FROM a_first; DELETE FROM history; END $$;
CREATE FUNCTION refund(reference text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN END $$;
--> SELECT refund(1)

-- refused early
CREATE TABLE a_early (id int PRIMARY KEY); CREATE TABLE a_late (id int REFERENCES a_early ON DELETE CASCADE);
CREATE FUNCTION early() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM a_first; DELETE FROM history; RETURN NULL; END $$;
CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM a_first; RETURN NULL; END $$;
CREATE TRIGGER early AFTER DELETE ON a_early FOR EACH ROW EXECUTE FUNCTION early();
CREATE CONSTRAINT TRIGGER late AFTER DELETE ON a_late DEFERRABLE FOR EACH ROW EXECUTE FUNCTION late();
--> DELETE FROM a_early

-- refused dynamic
CREATE TABLE a_dynamic (id int);
CREATE FUNCTION dynamic() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM history; EXECUTE format('SELECT FROM %I', TG_TABLE_NAME); RETURN NULL; END $$;
CREATE TRIGGER dynamic AFTER INSERT ON a_dynamic FOR EACH ROW EXECUTE FUNCTION dynamic();
--> INSERT INTO a_dynamic VALUES (1)
