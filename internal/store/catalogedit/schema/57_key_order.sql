-- PostgreSQL fires a table's keys in the order of their triggers' names, which have the triggers' OIDs as text. So a new key
-- can come first in a store whose OIDs have grown a digit, and last in another. Each store follows the first one's order.

CREATE FUNCTION cleave.native_triggers(rel oid) RETURNS TABLE (id oid, name name, purpose text, is_new boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
    SELECT t.oid, tgname, concat_ws(' ', conrelid::regclass, quote_ident(conname), tgfoid::regproc), cleave.is_recent(t.xmin)
    FROM pg_trigger t, LATERAL (SELECT * FROM pg_constraint WHERE oid = tgconstraint OFFSET 0) k WHERE tgrelid = rel AND contype = 'f'
$$;
REVOKE ALL ON FUNCTION cleave.native_triggers FROM PUBLIC;

-- The order of those triggers, for each table that this transaction has given one.
CREATE FUNCTION cleave.key_order(token text) RETURNS json LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET jit = off AS $$
BEGIN
    PERFORM cleave.require_token(token);
    RETURN (SELECT json_object_agg(rel::regclass, purposes) FROM unnest(cleave.locked_relations()) rel, LATERAL (
        SELECT json_agg(purpose ORDER BY name) FROM cleave.native_triggers(rel) HAVING bool_or(is_new) AND count(*) > 1) t (purposes));
END $$;

-- Deals the names that a table's triggers have out again, in that order.
CREATE FUNCTION cleave.adopt_key_order(token text, tables json) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    rel      regclass;
    purposes json;
    ids      oid[];
    names    name[];
BEGIN
    PERFORM cleave.require_token(token);
    FOR rel, purposes IN SELECT to_regclass(key), value FROM json_each(tables) LOOP
        SELECT array_agg(id ORDER BY place), array_agg(name ORDER BY name) INTO ids, names
        FROM cleave.native_triggers(rel) JOIN json_array_elements_text(purposes) WITH ORDINALITY wanted (purpose, place) USING (purpose)
        HAVING array_agg(id ORDER BY place) <> array_agg(id ORDER BY name);
        IF FOUND THEN
            UPDATE pg_trigger SET tgname = tgname || '~' WHERE oid = ANY (ids); -- names must be unique at every step
            UPDATE pg_trigger SET tgname = names[array_position(ids, oid)] WHERE oid = ANY (ids);
            UPDATE pg_class SET relhastriggers = true WHERE oid = rel; -- so that every backend reads them again
        END IF;
    END LOOP;
END $$;
