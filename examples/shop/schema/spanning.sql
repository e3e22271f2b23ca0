-- A sale day's stored code that uses several groups. Each way sells a unit as a client would: it takes it from the bin, and adds a hold and a bill.
DO $do$
DECLARE
    habit text;
BEGIN
    FOREACH habit IN ARRAY '{plain,logged,guarded}'::text[] LOOP
        EXECUTE format($sql$
            CREATE FUNCTION %1$s_bins_take(purchase bigint, which bigint) RETURNS void LANGUAGE plpgsql AS $$
            BEGIN
                UPDATE %1$s_bins SET held = held + 1 WHERE id = which AND held < on_hand;
                IF NOT FOUND THEN
                    RAISE check_violation USING MESSAGE = 'sold out';
                END IF;
                INSERT INTO %1$s_holds (purchase_id, bin) VALUES (purchase, which);
                INSERT INTO bills (purchase_id, bin) VALUES (purchase, which);
            END $$;

            CREATE FUNCTION %1$s_bins_turn(purchase bigint, which bigint) RETURNS bigint LANGUAGE plpgsql AS $$
            DECLARE
                turn bigint;
            BEGIN
                UPDATE %1$s_bins SET held = held + 1 WHERE id = which AND held < on_hand RETURNING held - 1 INTO turn;
                IF NOT FOUND THEN
                    RAISE check_violation USING MESSAGE = 'sold out';
                END IF;
                INSERT INTO %1$s_holds (purchase_id, bin) VALUES (purchase, which);
                INSERT INTO bills (purchase_id, bin) VALUES (purchase, which);
                RETURN turn;
            END $$;

            CREATE FUNCTION %1$s_bins_buy(which bigint, purchase bigint, its_ref bigint, customer bigint) RETURNS bigint LANGUAGE plpgsql AS $$
            BEGIN
                INSERT INTO purchases (id, ref, customer_id) VALUES (purchase, its_ref, customer);
                INSERT INTO purchase_lines (purchase_id, bin) VALUES (purchase, which);
                RETURN %1$s_bins_turn(purchase, which);
            END $$;

            CREATE FUNCTION %1$s_bins_in_turn(which bigint, OUT in_bin bigint, OUT in_bills bigint) LANGUAGE plpgsql AS $$
            BEGIN
                SELECT held INTO in_bin FROM %1$s_bins WHERE id = which;
                SELECT coalesce(sum(units), 0) INTO in_bills FROM bills WHERE bin = which;
            END $$;

            CREATE FUNCTION %1$s_bins_at_once(which bigint, OUT in_bin bigint, OUT in_bills bigint) STABLE LANGUAGE sql AS $$
                SELECT held, (SELECT coalesce(sum(units), 0) FROM bills WHERE bin = which) FROM %1$s_bins WHERE id = which
            $$;
        $sql$, habit);
    END LOOP;
END $do$;

CREATE TABLE requests (id bigserial PRIMARY KEY, purchase_id bigint NOT NULL, bin bigint NOT NULL, habit text NOT NULL);
CREATE FUNCTION serve_request() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    CASE NEW.habit
        WHEN 'plain' THEN PERFORM plain_bins_take(NEW.purchase_id, NEW.bin);
        WHEN 'logged' THEN PERFORM logged_bins_take(NEW.purchase_id, NEW.bin);
        ELSE PERFORM guarded_bins_take(NEW.purchase_id, NEW.bin);
    END CASE;
    RETURN NULL;
END $$;
CREATE TRIGGER serve AFTER INSERT ON requests FOR EACH ROW EXECUTE FUNCTION serve_request();

CREATE TABLE claims (id bigserial PRIMARY KEY, purchase_id bigint NOT NULL, bin bigint NOT NULL, habit text NOT NULL, turn bigint NOT NULL);
CREATE FUNCTION serve_claim() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    CASE NEW.habit
        WHEN 'plain' THEN NEW.turn := plain_bins_turn(NEW.purchase_id, NEW.bin);
        WHEN 'logged' THEN NEW.turn := logged_bins_turn(NEW.purchase_id, NEW.bin);
        ELSE NEW.turn := guarded_bins_turn(NEW.purchase_id, NEW.bin);
    END CASE;
    RETURN NEW;
END $$;
CREATE TRIGGER serve BEFORE INSERT ON claims FOR EACH ROW EXECUTE FUNCTION serve_claim();

GRANT ALL ON requests, claims, requests_id_seq, claims_id_seq TO clerk;
