-- One id for a transaction in every store: the first store's. Its counter is the one that the application's rows have seen,
-- and its snapshots are the ones that clients get. As with now(), stored code in the other stores calls these functions
-- in place of the built-in ones, and a router gives them the value.

CREATE FUNCTION cleave.set_transaction_id(given text, id xid8) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    PERFORM set_config('cleave.xact', cleave.time_signature('id ' || id) || id, true);
END $$;

CREATE FUNCTION cleave.first_id() RETURNS xid8 LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    setting text := current_setting('cleave.xact', true);
BEGIN
    IF left(setting, 64) = cleave.time_signature('id ' || substr(setting, 65)) THEN
        RETURN substr(setting, 65);
    ELSIF NOT cleave.is_ungrouped_here(0) THEN
        PERFORM cleave.doom('0A000', 'the transaction''s id is the first store''s, and this store has not been told it', -- unsupported.StoreNumber
            'Connect through a router, and name the table that needs the id in the statement.');
    END IF;
    RETURN pg_current_xact_id();
END $$;

-- The built-in ones are never reached, but PostgreSQL checks the caller's right to them.
CREATE FUNCTION cleave.pg_current_xact_id() RETURNS xid8 LANGUAGE sql STABLE RETURN coalesce(cleave.first_id(), pg_catalog.pg_current_xact_id());
CREATE FUNCTION cleave.txid_current() RETURNS bigint LANGUAGE sql STABLE RETURN coalesce(cleave.first_id()::text::bigint, pg_catalog.txid_current());
