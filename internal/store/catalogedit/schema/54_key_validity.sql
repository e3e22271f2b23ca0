-- Only a router can validate a key between stores, so it sets the flag that PostgreSQL's own validation goes by.
CREATE FUNCTION cleave.mark_key_valid(token text, stand_in int, valid boolean) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token);
    UPDATE pg_constraint SET convalidated = valid WHERE convalidated <> valid AND oid IN (
        SELECT cleave.key_constraints(k.oid) FROM cleave.stand_ins s JOIN pg_constraint k ON (conrelid, conname) = (s.child, s.name)
        WHERE s.id = stand_in);
$$;
