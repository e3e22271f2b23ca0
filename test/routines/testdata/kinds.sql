-- Functions in SQL, sets, roles and settings, partitions, and BEFORE triggers. Group east has tables visits and quotes.
CREATE FUNCTION book(new_id int, int) RETURNS bigint LANGUAGE sql AS $$
    INSERT INTO orders (id) VALUES (new_id) RETURNING id;
    SELECT free FROM stock WHERE good = $2 FOR UPDATE;
    UPDATE stock SET free = free - 1 WHERE good = $2 RETURNING free
$$;
CREATE FUNCTION wipe(OUT gone int, wanted int, OUT what text) LANGUAGE sql AS $$
    DELETE FROM log WHERE entry IS NULL; UPDATE stock SET free = 0 WHERE good = $1 RETURNING good, 'a "b"'
$$;
CREATE FUNCTION touch() RETURNS void LANGUAGE sql AS $$ UPDATE stock SET free = 9; INSERT INTO log (entry) VALUES ('touched'); $$;
CREATE FUNCTION stocked(least_free int) RETURNS SETOF goods LANGUAGE sql STABLE AS $$
    SELECT g.* FROM goods g JOIN stock s ON s.good = g.id WHERE s.free >= least_free ORDER BY g.id
$$;
CREATE FUNCTION dearest(least_free int) RETURNS goods LANGUAGE sql STABLE AS $$
    SELECT g FROM goods g JOIN stock s ON s.good = g.id WHERE s.free >= least_free ORDER BY g.price DESC
$$;

CREATE FUNCTION report(n int) RETURNS TABLE (what text, amounts int[]) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO orders (id) VALUES (n);
    RETURN QUERY SELECT 'good ' || s.good, ARRAY[s.free::int, NULL] FROM stock s WHERE s.good <= n ORDER BY s.good;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    BEGIN
        what := 'a "b", \';
        RETURN NEXT;
        UPDATE stock SET free = -1;
    EXCEPTION WHEN check_violation THEN
        RETURN QUERY VALUES (SQLSTATE, '{}'::int[]), (NULL, NULL);
    END;
END $$;
CREATE FUNCTION shelved() RETURNS SETOF stock LANGUAGE plpgsql AS $$
DECLARE
    r record;
    s stock;
BEGIN
    INSERT INTO log (entry) VALUES ('shelved');
    FOR r IN SELECT * FROM stock WHERE good < 3 ORDER BY good LOOP
        r.free := r.free + 1;
        RETURN NEXT r;
    END LOOP;
    RETURN NEXT s;
    RETURN QUERY UPDATE stock SET free = 1 WHERE good = 4 RETURNING *;
END $$;
CREATE FUNCTION prices() RETURNS SETOF int LANGUAGE plpgsql AS $$
BEGIN
    RETURN NEXT (SELECT max(price) FROM goods);
    RETURN NEXT NULL;
    RETURN QUERY SELECT good FROM stock ORDER BY 1;
END $$;

CREATE ROLE keeper;
CREATE SCHEMA vault AUTHORIZATION keeper;
CREATE VIEW vault.log AS SELECT 1 AS n;
GRANT SELECT ON vault.log TO keeper;
GRANT SELECT, UPDATE ON stock TO keeper;
GRANT INSERT ON log TO keeper;
GRANT USAGE ON SEQUENCE log_n_seq TO keeper;
CREATE FUNCTION take(item int) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = vault, public SET app.reason = 'it''s taken' AS $$
BEGIN
    UPDATE stock SET free = free - 6 WHERE good = item;
    INSERT INTO public.log (entry) VALUES (concat_ws(' ', current_user, session_user, current_setting('app.reason'), (SELECT max(n) FROM log)));
    RETURN current_user;
END $$;
ALTER FUNCTION take OWNER TO keeper;
CREATE FUNCTION take_twice(item int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    PERFORM take(item);
    BEGIN
        PERFORM take(item);
    EXCEPTION WHEN check_violation THEN
        INSERT INTO log (entry) VALUES (concat_ws(' ', current_user, current_setting('search_path')));
    END;
    RETURN current_user;
END $$;

CREATE TABLE visits (id int, day int, good int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
CREATE TABLE visits_1 PARTITION OF visits FOR VALUES IN (1);
CREATE TABLE visits_2 (good int, day int NOT NULL, id int NOT NULL);
ALTER TABLE visits ATTACH PARTITION visits_2 FOR VALUES IN (2);
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON visits FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TRIGGER own AFTER INSERT ON visits_2 FOR EACH ROW WHEN (NEW.good > 1) EXECUTE FUNCTION announce();
CREATE TRIGGER gone AFTER DELETE ON visits REFERENCING OLD TABLE AS gone FOR EACH STATEMENT EXECUTE FUNCTION count_gone();
CREATE FUNCTION wear() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = '' AS $$
BEGIN
    UPDATE public.stock SET free = free - 1 WHERE good = NEW.good;
    INSERT INTO public.log (entry) VALUES (current_user || ' ' || TG_RELID::regclass::text);
    RETURN NULL;
END $$;
ALTER FUNCTION wear OWNER TO keeper;
CREATE TRIGGER wear AFTER INSERT ON visits FOR EACH ROW EXECUTE FUNCTION wear();
GRANT INSERT ON visits TO clerk;

CREATE TABLE quotes (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, gone int, good int REFERENCES goods, price numeric(6, 2) NOT NULL CHECK (price < 5), note text UNIQUE,
    twice numeric GENERATED ALWAYS AS (2 * price) STORED, at timestamptz DEFAULT now());
ALTER TABLE quotes DROP gone;
CREATE FUNCTION quote() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    SELECT g.price INTO NEW.price FROM goods g JOIN stock s ON s.good = g.id WHERE g.id = NEW.good AND s.free > 0;
    IF NOT FOUND THEN
        RAISE 'good % is not for sale', NEW.good;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE OF good ON quotes FOR EACH ROW WHEN (NEW.good IS NOT NULL) EXECUTE FUNCTION quote();
CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO log (entry) VALUES (concat_ws(' ', TG_WHEN, TG_OP, TG_ARGV[0], OLD.id, NEW.id, NEW.price, NEW.at = now()));
    IF TG_OP = 'DELETE' THEN
        RETURN CASE WHEN OLD.note IS NULL THEN OLD END;
    ELSIF NEW.note = 'skip' THEN
        RETURN NULL;
    END IF;
    NEW.note := NEW.note || ' "' || NEW.price || '"';
    NEW.at := now();
    RETURN NEW;
END $$;
CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON quotes FOR EACH ROW EXECUTE FUNCTION vet('x');
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON quotes FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TRIGGER whole AFTER INSERT OR DELETE ON quotes FOR EACH STATEMENT EXECUTE FUNCTION audit();
